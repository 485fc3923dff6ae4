package harbor.node.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.event.Event;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A store that takes no more events must still give up what is erased. */
class ErasureWhenFullTest {
  private final Conference venue = new Conference(1);
  private final Peer ana = venue.member("ana");
  private final Event message = ana.post("walrus");

  @Test
  @ExpectedToFail(value = "A full node runs no eraser", withExceptions = AssertionError.class)
  void aDeletedTextGoesAfterItsDay() {
    ana.act(new Action.Redact(message.id()));
    fill();

    venue.pass(25 * 3_600_000L);

    assertThat(requireNonNull(ana.disk.events().held(message.id())).isStub()).isTrue();
  }

  @Test
  @ExpectedToFail(value = "Emptying a store needs room", withExceptions = AssertionError.class)
  void theHistoryGoesAtTheEnd() {
    ana.publish(venue.end());
    fill();

    venue.pass(60_000);

    assertThat(ana.holds(message)).isFalse();
  }

  private void fill() {
    ana.disk.setFull(true);
    ana.tell(replica -> replica.putNote("more", "than fits", refusal -> {}));
  }
}
