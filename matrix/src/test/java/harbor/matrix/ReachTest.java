package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.monitor.Monitor;
import harbor.node.showing.Showings.State;
import harbor.node.showing.Showings.Tally;
import harbor.node.store.Space;
import harbor.node.time.Clock;
import harbor.room.event.EventId;
import harbor.room.identity.Role;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Whom the count of an urgent announcement names. */
class ReachTest {
  @Test
  @Timeout(120)
  void aGatewayThatIsAloneNamesTheHomeServerAndTheOtherGatewayAsSilent() throws Exception {
    try (Phone east = Phone.gateway(10)) {
      var unused = new Monitor(east.node(), Clock.SYSTEM, () -> new Space(0, Long.MAX_VALUE));
      east.receive(
          List.of(
              Badges.device(11, Role.HOME, "Home").enrolment(),
              Badges.device(12, Role.GATEWAY, "West").enrolment()));
      EventId any = EventId.VENUE;

      // Nobody is called silent in the first seconds, and then all are at once.
      List<Tally> tallies = List.of();
      while (tallies.stream().noneMatch(each -> each.state() == State.SILENT)) {
        Thread.sleep(200);
        tallies = east.node().ask(replica -> replica.showings().ask(any, any, any)).join();
      }

      assertThat(tallies)
          .filteredOn(each -> each.state() == State.SILENT)
          .extracting(Tally::name)
          .containsExactly("Home", "West");
    }
  }
}
