package harbor.lab.sim;

import harbor.lab.scenario.NodeSpec;
import harbor.lab.time.Agenda;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.Notary;
import harbor.room.identity.Venue;
import harbor.room.identity.VerifyingKey;
import java.util.Random;

/**
 * The time that a node's thread spends, from one start to the next power cut. A simulated call
 * returns at once, so each piece of work puts the node's own time ahead of the agenda's, and the
 * node is busy until the agenda has caught up.
 *
 * <p>The figures are those of real processes with a core each: journal/an-honest-lab.md.
 */
final class Processor {
  /** What the thread does, and its microseconds on a phone and on a server. */
  enum Work {
    /** What only the first turn does. */
    FIRST_TURN(50_000, 70_000, false),
    TURN(350, 500, true),
    FRAME(350, 100, true),
    /** With placing and storing its event. */
    SIGNATURE(250, 200, true),
    /** Without the wait for the disk. */
    COMMIT(2_000, 2_000, false);

    private final int phoneMicros;
    private final int serverMicros;
    private final boolean warmsUp;

    Work(int phoneMicros, int serverMicros, boolean warmsUp) {
      this.phoneMicros = phoneMicros;
      this.serverMicros = serverMicros;
      this.warmsUp = warmsUp;
    }
  }

  private static final int PHONE_START_MICROS = 600_000;
  private static final int SERVER_START_MICROS = 1_000_000;
  private static final double START_SPREAD = 0.15;

  /**
   * Code is loaded and compiled as it is first used, so the nth time takes 1 + this / n as long.
   */
  private static final double COLD_FACTOR = 50;

  private final Agenda agenda;
  private final NodeSpec node;
  private final long[] times = new long[Work.values().length];
  private long doneMicros;

  /** It is busy for as long as its start takes. */
  Processor(Agenda agenda, NodeSpec node, long startMicros) {
    this.agenda = agenda;
    this.node = node;
    this.doneMicros = agenda.nowMicros() + startMicros;
  }

  /** From the power's coming on to the links'. */
  static long drawStartMicros(NodeSpec node, Random random) {
    int usual = node.role() == NodeSpec.Role.PHONE ? PHONE_START_MICROS : SERVER_START_MICROS;
    return Math.round(
        usual * node.slowdown() * random.nextDouble(1 - START_SPREAD, 1 + START_SPREAD));
  }

  /** The node's own time, at which all the work so far is done. */
  long nowMicros() {
    return Math.max(doneMicros, agenda.nowMicros());
  }

  boolean isBusy() {
    return doneMicros > agenda.nowMicros();
  }

  void spend(Work work) {
    double micros = node.role() == NodeSpec.Role.PHONE ? work.phoneMicros : work.serverMicros;
    if (work.warmsUp) micros *= 1 + COLD_FACTOR / ++times[work.ordinal()];
    doneMicros = nowMicros() + Math.round(micros * node.slowdown());
  }

  /** The nodes share their checks, but each pays for its own. */
  Notary payingFor(Notary shared) {
    return new Notary() {
      @Override
      public Event decode(byte[] bytes) {
        return shared.decode(bytes);
      }

      @Override
      public boolean isGenuine(Enrolment enrolment, Venue venue) {
        spend(Work.SIGNATURE);
        return shared.isGenuine(enrolment, venue);
      }

      @Override
      public boolean isSignedBy(Event event, Venue venue, VerifyingKey key) {
        spend(Work.SIGNATURE);
        return shared.isSignedBy(event, venue, key);
      }
    };
  }
}
