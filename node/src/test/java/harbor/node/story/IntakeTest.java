package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A home server starts on an empty store, and takes in the one that was set aside. */
class IntakeTest {
  private static final int MINUTE = 60_000;

  private final Conference venue = new Conference(1);
  private final Peer home = venue.home();

  @Test
  void untilItHasFinishedNoGatewayMakesItWholeAndItSignsNoBan() {
    venue.internet.connect(venue.gateway("hall"));
    venue.pass(MINUTE);
    Action ban = new Action.Ban(venue.bystander("mia").device.user());

    home.restartWith(new MemoryStore());
    home.tell(replica -> replica.debts().setTakingIn("store.old", true));
    venue.internet.stall();
    venue.pass(20 * MINUTE);

    assertThat(home.replica().status().catchingUp()).isTrue();
    assertThat(home.askAs(venue.organiser, ban).refusal()).isEqualTo(Refused.Reason.CATCHING_UP);
    home.tell(replica -> replica.debts().setTakingIn("store.old", false));
    venue.within(MINUTE, () -> !home.replica().status().catchingUp());
    assertThat(home.askAs(venue.organiser, ban).refusals).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withNobodyToAskItIsWholeOnlyIfThatStoreIsTheOneItLost(boolean isTheLatest) {
    MemoryStore earlier = home.disk.copy();
    Event message = venue.organisersMessage("Only here", venue.wallMillis(), 0);
    home.publish(message);
    MemoryStore aside = isTheLatest ? home.disk.copy() : earlier;
    home.restartWith(new MemoryStore());
    venue.pass(MINUTE);
    home.restart();

    aside.events().placedAfter(0, 100).forEach(each -> home.publish(each.event()));
    home.tell(replica -> replica.debts().noteTakenIn(aside.events().latestArrival()));
    venue.pass(MINUTE);

    assertThat(home.replica().status().catchingUp()).isEqualTo(!isTheLatest);
  }
}
