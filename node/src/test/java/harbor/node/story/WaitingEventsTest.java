package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.sync.frame.Item;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An event that a phone cannot place must not keep it in doubt for good. */
class WaitingEventsTest {
  private static final int MINUTE = 60_000;

  private final Conference venue = new Conference(1);
  private final Peer ana = venue.member("ana");

  @Test
  void aWipedPhoneCatchesUpThoughItOverhearsTalkInOtherRooms() {
    Peer gateway = venue.gateway("gateway");
    venue.home();
    venue.internet.connect(gateway);
    venue.pass(MINUTE);
    Action create = new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL);
    EventId hallway = gateway.actIn(EventId.VENUE, create).id();
    for (int i = 0; i < Item.Appetite.EVENTS_MAX + 1_000; i++)
      gateway.actIn(hallway, TwoHalls.TALK);
    venue.pass(10 * MINUTE);
    new Cable(venue, gateway, ana);
    venue.pass(MINUTE);

    ana.restartWith(new MemoryStore());
    for (int i = 0; i < 20; i++, venue.pass(4_000)) gateway.actIn(hallway, TwoHalls.TALK);

    assertThat(ana.replica().isPartial()).isTrue();
    assertThat(ana.replica().status().catchingUp()).isFalse();
  }

  @Test
  void aRoomIsInDoubtForALostNeedOnlyUntilAServerHasBeenAsked() {
    venue.home();
    giveAnaAMessageWhosePredecessorIsLost();
    venue.pass(10 * MINUTE);
    assertThat(isInDoubt()).isTrue();

    venue.internet.connect(ana);

    venue.pass(MINUTE);
    assertThat(isInDoubt()).isTrue();
    venue.within(2 * MINUTE, () -> !isInDoubt());
  }

  @Test
  void orForAQuarterOfAnHourOfEachRun() {
    giveAnaAMessageWhosePredecessorIsLost();
    ana.restart();
    assertThat(isInDoubt()).isTrue();

    venue.pass(15 * MINUTE);

    assertThat(isInDoubt()).isFalse();
  }

  /** It has a parent too, so that no server can release it. */
  private void giveAnaAMessageWhosePredecessorIsLost() {
    Peer bob = venue.bystander("bob");
    Event join = bob.act(new Action.Join());
    Event lost = bob.post("Lost with its gateway");
    Event answer = bob.act(new Action.Post("Two", lost.id()));
    List.of(bob.device.enrolment(), join, answer).forEach(ana::publish);
  }

  private boolean isInDoubt() {
    return ana.replica().backfill().hasWaitingEvent(venue.creation.id());
  }
}
