package harbor.sync.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.frame.AirPlan;
import harbor.sync.held.HeldRooms;
import harbor.sync.link.Demand;
import harbor.sync.time.Timers;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The root of 300 phones decides what is broadcast. */
class AirPlannerTest {
  private static final int KEYNOTE = 1_000;
  private static final int CHAT = 2_000;

  private final Timers timers = new Timers(0);
  private final AirPlanner airPlanner = new AirPlanner(timers);
  private final Demand tree = new Demand();

  @BeforeEach
  void subscribe() {
    tree.set(HeldRooms.VENUE, 300);
    tree.set(KEYNOTE, 280);
    tree.set(CHAT, 3);
  }

  @Test
  void whatEveryoneReadsIsBroadcast() {
    talk(60, KEYNOTE, KEYNOTE, KEYNOTE);
    assertThat(airPlanner.plan(true)).isEqualTo(AirPlan.ALL_ROOMS);
  }

  @Test
  void smallRoomsLeaveTheAirUntilAWhileAfterTheirTalk() {
    talk(10, CHAT, CHAT);
    assertThat(airPlanner.plan(true)).isEqualTo(AirPlan.SILENT);
    talk(30);
    assertThat(airPlanner.plan(true)).isEqualTo(AirPlan.SILENT);
    talk((int) AirPlanner.HOLD_MILLIS / 1_000);
    assertThat(airPlanner.plan(true)).isEqualTo(AirPlan.ALL_ROOMS);
  }

  @Test
  void aBusyRoomIsBroadcastBesideThem() {
    talk(20, CHAT, CHAT, KEYNOTE);
    assertThat(airPlanner.plan(true).airs(KEYNOTE)).isTrue();
    assertThat(airPlanner.plan(true).airs(CHAT)).isFalse();
  }

  @Test
  void aFewAnnouncementsStartNoElection() {
    talk(10, CHAT, CHAT);
    talk(3, KEYNOTE);
    assertThat(airPlanner.plan(true)).isEqualTo(AirPlan.SILENT);
  }

  @Test
  void aNewRootKeepsItsParentsPlanUntilItHasSeenTheTalkItself() {
    airPlanner.follow(AirPlan.SILENT);
    talk(10);
    assertThat(airPlanner.plan(true)).isEqualTo(AirPlan.SILENT);
    talk((int) AirPlanner.HOLD_MILLIS / 1_000);
    assertThat(airPlanner.plan(true)).isEqualTo(AirPlan.ALL_ROOMS);
  }

  /** One message a second for each room that is named. */
  private void talk(int seconds, int... rooms) {
    for (int second = 0; second < seconds; second++) {
      timers.moveTo(timers.now() + 1_000);
      for (int room : rooms) airPlanner.noteTalk(room, true, tree, true);
    }
  }
}
