package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.event.Event;
import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server releases a message from its sender's earlier ones only if nobody in reach has them. */
class SlowLinkTest {
  private final Conference venue = new Conference(1);

  @ParameterizedTest(name = "through a stranger: {0}")
  @ValueSource(booleans = {false, true})
  void aGatewayAsksForALinkBeforeItGivesUpOnIt(boolean throughAStranger) {
    Peer ana = venue.member("ana");
    Peer ben = venue.member("ben");
    Peer gateway = venue.gateway("gateway");
    venue.meet(ana, ben, gateway);
    List<Event> talk = new ArrayList<>();
    for (int i = 0; i < 4; i++) talk.add(ana.post("number " + i));
    venue.meet(ana, ben);
    talk.add(ben.act(new Action.Post("Reply", talk.get(3).id())));
    venue.meet(ana, ben);
    // In a busy venue stores are not compared, and cargo can take minutes.
    venue.air.jam(
        item ->
            item instanceof Item.Summary
                || (item instanceof Item.Query query
                    && (!throughAStranger
                        || query.ofStore() != null
                        || query.question() instanceof Question.Surplus))
                || item instanceof Item.Cargo
                || item instanceof Item.Span);
    Peer next = throughAStranger ? venue.bystander("stranger") : ben;
    if (throughAStranger) venue.air.hall(ben, next);
    venue.air.hall(next, gateway);
    venue.pass(300_000);
    assertThat(gateway.timeline()).isEmpty();

    talk.subList(3, 5).forEach(gateway::publish);
    venue.within(180_000, () -> !gateway.timeline().isEmpty());

    assertThat(talk).startsWith(gateway.timeline().toArray(Event[]::new));
    venue.within(60_000, () -> gateway.timeline().equals(talk));
  }

  /** Else one lost message would silence everyone who has answered the next. */
  @Test
  void ifNobodyInReachHasItLaterTalkShowsFirstAndTheOrderEndsRight() {
    Peer ana = venue.member("ana");
    Peer ben = venue.member("ben");
    Peer gateway = venue.gateway("gateway");
    venue.meet(ana, ben, gateway);
    Event slow = ana.post("Slow");
    Event next = ana.post("Next");
    venue.meet(ana, ben);
    Event reply = ben.act(new Action.Post("Reply", next.id()));

    List.of(next, reply).forEach(gateway::publish);
    venue.within(180_000, () -> gateway.timeline().equals(List.of(next, reply)));
    gateway.publish(slow);

    assertThat(gateway.timeline()).containsExactly(slow, next, reply);
  }
}
