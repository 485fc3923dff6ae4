package harbor.lab.scenario;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Something that happens at a set time. */
public sealed interface Step {
  /** In seconds. Steps before zero are the set-up. */
  double at();

  /**
   * A user asks their own node for something.
   *
   * @param index the place among all the scenario's steps, by which a record names it
   */
  record Chat(double at, int index, String node, String room, Deed deed) implements Step {}

  record Enter(double at, String cell, List<String> nodes) implements Step {
    public Enter {
      nodes = List.copyOf(nodes);
    }
  }

  record Exit(double at, String cell, List<String> nodes) implements Step {
    public Exit {
      nodes = List.copyOf(nodes);
    }
  }

  /** On a floor, in a straight line from where the node is. */
  record Walk(double at, String node, Point to, double seconds) implements Step {}

  /** Screens go off, or on again. */
  record Pocket(double at, List<String> nodes, boolean inPocket) implements Step {
    public Pocket {
      nodes = List.copyOf(nodes);
    }
  }

  /** The cell's conditions from now on, whole: what the file leaves out is filled in. */
  record Tune(double at, String cell, Conditions conditions) implements Step {}

  /** By radio, the nodes stop hearing the others, who still hear them; or hear them again. */
  record Deafness(double at, List<String> nodes, List<String> others, boolean deaf)
      implements Step {
    public Deafness {
      nodes = List.copyOf(nodes);
      others = List.copyOf(others);
    }
  }

  /** Wall clocks jump, or disks change their pace. Null leaves a thing as it is. */
  record TuneDevice(
      double at, List<String> nodes, @Nullable Double clockSkewSeconds, @Nullable Double syncMillis)
      implements Step {
    public TuneDevice {
      nodes = List.copyOf(nodes);
    }
  }

  /** Something befalls devices or their disks, or ends. */
  record Fault(double at, Fault.Kind kind, List<String> nodes) implements Step {
    public enum Kind {
      KILL,
      START,
      PAUSE,
      RESUME,
      DESTROY,
      SNAPSHOT,
      RESTORE,
      WIPE,
      FILL_DISK,
      FAIL_DISK,
      FREE_DISK
    }

    public Fault {
      nodes = List.copyOf(nodes);
    }
  }

  /** The node is hostile from here on. Its messages are named {@code id.0}, {@code id.1}, … */
  record Attack(
      double at,
      String node,
      String room,
      String id,
      Attack.Kind kind,
      int count,
      double seconds,
      @Nullable String target)
      implements Step {
    public enum Kind {
      FORGE,
      BACKDATE,
      FORK,
      PHANTOM,
      REPLAY,
      GARBAGE,
      FLOOD,
      LIE,
      // The rest are this lab's own.
      DANGLE,
      NEW_KEY,
      BACKDATE_BAN,
      POISON,
      SMEAR,
      SPLICE,
      MORE,
      BABBLE,
      HAVE,
      SUMMARY,
      LISTING,
      SKETCH,
      HIDE,
      USURP,
      TAINT,
      PARCEL,
      SHORTAGE,
      ENCORE,
      WANT,
      ASK,
      ORPHAN,
      PESTER,
      PULSE,
      HUB,
      BRIDGE,
      LURE,
      UNSEAT,
      FLAP,
      GAPS,
      ROUND_TRIP,
      PONG,
      BACKLOG,
      CROWD,
      RECEIPT,
      ROOM_SKETCH,
      ROOM_WANT,
      DEPOSE,
      MISCOUNT,
      UNITE,
      DISOWN,
      HAUNT,
      OUTRANK,
      PLEAD,
      SCRAMBLE,
      WELL,
      GREED,
      RECALLED,
      ASLEEP,
      TOUR,
      DENY,
      BOAST,
      COUNTERFEIT,
      SINKHOLE;

      boolean needsTarget() {
        return this == FORGE || this == BACKDATE_BAN;
      }
    }
  }
}
