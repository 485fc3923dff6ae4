package harbor.lab.record;

import harbor.sync.frame.TrafficClass;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One line of a run's record: what a node's client was told, or what a cell carried, and never a
 * node's inner state. See docs/scenarios.md.
 */
public sealed interface Line {
  /** Seconds on the scenario's clock. */
  double t();

  enum Mode {
    SIMULATED,
    PROCESSES
  }

  /** The first line. */
  record Run(double t, Mode mode) implements Line {}

  /**
   * The node confirmed a message.
   *
   * @param bytes the signed event as it travels
   * @param stamp the time that clients show for it, on the scenario's clock
   */
  record Sent(double t, String node, String id, int bytes, double stamp, @Nullable String replyTo)
      implements Line {
    /** Shown with its true time. */
    public Sent(double t, String node, String id, int bytes, @Nullable String replyTo) {
      this(t, node, id, bytes, t, replyTo);
    }
  }

  /** The node confirmed a chat step that is not a message. */
  record Done(double t, String node, int step) implements Line {}

  record Refused(double t, String node, int step, String why) implements Line {}

  /**
   * @param bytes what they cost on the air; 0 if the record does not say
   */
  record Attacked(double t, String node, String id, int count, int bytes) implements Line {}

  /** The sender now shows that the message has left the device. */
  record Left(double t, String node, String id) implements Line {}

  record Shown(double t, String node, String id) implements Line {}

  record Hidden(double t, String node, String id) implements Line {}

  /**
   * The client was told that the room is whole from one message on, and lacks earlier ones.
   *
   * @param from null if it lacks none
   */
  record Window(double t, String node, String room, @Nullable String from) implements Line {}

  /**
   * What was sent in a cell in the second that ends at {@code t}.
   *
   * @param kinds what the bytes were spent on, with each frame's cost as header; may be empty
   * @param senders how many of the frames each node sent; may be empty
   */
  record Air(
      double t,
      String cell,
      long bytes,
      long frames,
      Map<TrafficClass, Long> kinds,
      Map<String, Long> senders)
      implements Line {
    public Air {
      kinds = Collections.unmodifiableMap(new TreeMap<>(kinds));
      senders = Collections.unmodifiableMap(new TreeMap<>(senders));
    }
  }

  /**
   * A room as one node's client sees it.
   *
   * @param texts the SHA-256 of the messages' texts, each followed by a line feed
   * @param state a digest of the whole room state
   */
  record View(
      double t,
      String node,
      String room,
      List<String> messages,
      String texts,
      int joined,
      List<String> banned,
      @Nullable String topic,
      String state)
      implements Line {
    public View {
      messages = List.copyOf(messages);
      banned = List.copyOf(banned);
    }
  }

  /** The last line: what all the nodes took together. */
  record Cost(double t, double cpuSeconds, double peakMib, double diskMib, Usage usage)
      implements Line {
    public Cost(double t, double cpuSeconds, double peakMib, double diskMib) {
      this(t, cpuSeconds, peakMib, diskMib, Usage.NONE);
    }
  }
}
