package harbor.node.story;

import static java.util.Objects.requireNonNull;

import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Streams to the home server. */
final class Internet {
  private static final long DELAY_MILLIS = 40;

  /** When each stream was opened. A stream's number is its place here. */
  final List<Long> openedAt = new ArrayList<>();

  /** What has been sent to or from a peer that is {@link #throttle throttled}. */
  long throttledBytes;

  private final Conference conference;
  private final Map<Peer, Integer> bitsPerSecond = new HashMap<>();
  private final Map<Long, End> diallers = new HashMap<>();
  private @Nullable End home;
  private boolean cut;
  private @Nullable Predicate<Item> jammed;

  Internet(Conference conference) {
    this.conference = conference;
  }

  void serve(Peer server) {
    home = new End(server);
    server.plugIn(home);
  }

  void connect(Peer peer) {
    peer.plugIn(new End(peer));
  }

  /** From now on this peer's line carries so much each way, and queues the rest. */
  void throttle(Peer peer, int rate) {
    bitsPerSecond.put(peer, rate);
  }

  /** From now on these items are taken out of every frame. */
  void jam(Predicate<Item> items) {
    jammed = items;
  }

  /** The open streams carry nothing more, and neither end is told. New ones work. */
  void stall() {
    diallers.clear();
  }

  /** As {@link #stall}, and no new stream can be opened. */
  void cut() {
    stall();
    cut = true;
  }

  private final class End implements Link {
    private final Peer owner;

    /** When a dialler's line will have carried all that it has taken, by the end that sent it. */
    private final Map<End, Long> idleAt = new HashMap<>();

    End(Peer owner) {
      this.owner = owner;
    }

    @Override
    public Medium medium() {
      return Medium.INTERNET;
    }

    @Override
    public Mode mode() {
      return Mode.UNICAST;
    }

    @Override
    public int mtu() {
      return STREAM_MTU;
    }

    @Override
    public void send(long stream, byte[] sent) {
      byte[] frame = withoutWhatIsJammed(sent);
      owner.requireNothingUnsynced();
      End dialler = diallers.get(stream);
      if (dialler == null) return;
      End other = this == home ? dialler : requireNonNull(home);
      conference.after(
          DELAY_MILLIS + dialler.millisToCarry(frame, this),
          () -> other.owner.tell(replica -> replica.heard(other, stream, frame)));
    }

    private byte[] withoutWhatIsJammed(byte[] bytes) {
      if (jammed == null) return bytes;
      Frame frame = Frame.decode(bytes);
      return frame.items().removeIf(jammed) ? frame.encode() : bytes;
    }

    private long millisToCarry(byte[] frame, End sender) {
      Integer rate = bitsPerSecond.get(owner);
      if (rate == null) return 0;
      throttledBytes += frame.length;
      long now = conference.steadyMillis();
      long end = Math.max(now, idleAt.getOrDefault(sender, now)) + 8_000L * frame.length / rate;
      idleAt.put(sender, end);
      return end - now;
    }

    @Override
    public void dial() {
      if (this == home || cut) return;
      long stream = openedAt.size();
      openedAt.add(conference.steadyMillis());
      diallers.put(stream, this);
      for (End end : List.of(this, requireNonNull(home))) {
        conference.after(
            DELAY_MILLIS, () -> end.owner.tell(replica -> replica.peerCame(end, stream)));
      }
    }

    @Override
    public void hangUp(long stream) {
      diallers.remove(stream);
    }
  }
}
