package harbor.node.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.room.Action;
import harbor.room.event.Cut;
import harbor.room.event.Event;
import harbor.room.event.Revocation.Reason;
import harbor.room.identity.Role;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store that takes no more events must still give up what is erased. */
class ErasureWhenFullTest {
  private final Conference venue = new Conference(1);
  private final Peer ana = venue.member("ana");
  private final Event message = ana.post("walrus");

  @Test
  void aDeletedTextGoesAfterItsDay() {
    ana.act(new Action.Redact(message.id()));
    fill();

    venue.pass(25 * 3_600_000L);

    assertThat(requireNonNull(ana.disk.events().held(message.id())).isStub()).isTrue();
  }

  @Test
  void theHistoryGoesAtTheEnd() {
    ana.publish(venue.end());
    fill();

    venue.pass(60_000);

    assertThat(ana.holds(message)).isFalse();
  }

  @Test
  void aFullNodeStillHearsOfTheEnd() {
    Peer gateway = venue.gateway("gateway");
    venue.air.hall(ana, gateway);
    venue.pass(60_000);
    fill();

    gateway.publish(venue.end());

    venue.within(60_000, () -> !ana.holds(message));
  }

  @Test
  void theEndCountsThoughItIsTheFirstThingThatDoesNotFit() {
    ana.disk.setFull(true);

    ana.tell(replica -> replica.publish(venue.end(), refusal -> {}));

    for (int second = 0; second < 60 && ana.holds(message); second++) {
      fill();
      venue.pass(1_000);
    }
    assertThat(ana.holds(message)).isFalse();
  }

  @Test
  void anotherVenuesEndEmptiesNothing() {
    fill();

    ana.tell(replica -> replica.publish(new Conference(2).end(), refusal -> {}));
    venue.pass(60_000);

    assertThat(ana.holds(message)).isTrue();
  }

  @Test
  void aFullNodeTakesTheRevocationThatSavesAText() {
    Peer thief = new Peer(venue, venue.enrol("Olga", Role.ORGANISER));
    thief.act(new Action.Join());
    venue.meet(ana, thief);
    thief.act(new Action.Redact(message.id()));
    venue.meet(ana, thief);
    thief.switchOff();
    fill();

    Event revocation = venue.revoke(thief.device.user(), Reason.STOLEN, Cut.KEEPS_NOTHING);
    ana.tell(replica -> replica.publish(revocation, refusal -> {}));
    venue.pass(25 * 3_600_000L);

    assertThat(requireNonNull(ana.disk.events().held(message.id())).isStub()).isFalse();
  }

  @ParameterizedTest(name = "over a stream: {0}")
  @ValueSource(booleans = {false, true})
  void aFullNodeHearsOfADeletion(boolean overAStream) {
    Peer full = fullGateway(overAStream);

    ana.act(new Action.Redact(message.id()));
    venue.pass(120_000);

    assertThat(full.replica().status().storageFull()).isTrue();
    assertThat(requireNonNull(full.disk.events().held(message.id())).isStub()).isTrue();
  }

  @Test
  void aFullNodeObeysAnAuthorsDeletionThoughItLacksHerTalkInBetween() {
    Peer full = fullGateway(true);

    ana.post("more");
    ana.act(new Action.Redact(message.id()));
    venue.pass(120_000);

    assertThat(requireNonNull(full.disk.events().held(message.id())).isStub()).isTrue();
  }

  @Test
  void aNodeWithRoomErasesNothingForADeletionThatCanNeverBePlaced() {
    Peer gateway = venue.gateway("gateway");
    venue.meet(ana, gateway);
    ana.post("lost");

    gateway.publish(ana.act(new Action.Redact(message.id())));
    venue.pass(49 * 3_600_000L);

    assertThat(requireNonNull(gateway.disk.events().held(message.id())).isStub()).isFalse();
  }

  @ParameterizedTest(name = "over a stream: {0}")
  @ValueSource(booleans = {false, true})
  void aFullNodeHearsOfAnErasure(boolean overAStream) {
    Peer full = fullGateway(overAStream);

    ana.publish(venue.revoke(ana.device.user(), Reason.ERASED, Cut.KEEPS_NOTHING));
    venue.pass(120_000);

    assertThat(requireNonNull(full.disk.events().held(message.id())).isStub()).isTrue();
  }

  @Test
  void aFullNodeHearsOfSixtyDeletionsAtOnce() {
    List<Event> spam = Stream.<Event>generate(() -> ana.post("spam")).limit(60).toList();
    Peer full = fullGateway(true);
    venue.internet.connect(ana);
    venue.pass(60_000);

    for (Event each : spam)
      ana.tell(
          replica -> replica.submit(ana.request(new Action.Redact(each.id()), null), new Reply()));
    venue.pass(120_000);

    assertThat(spam).allMatch(each -> requireNonNull(full.disk.events().held(each.id())).isStub());
  }

  private Peer fullGateway(boolean overAStream) {
    Peer gateway = venue.gateway("gateway");
    venue.air.hall(ana, overAStream ? venue.home() : gateway);
    if (overAStream) venue.internet.connect(gateway);
    venue.pass(120_000);
    gateway.replica().eraser().setDelay(60_000);
    fill(gateway);
    venue.pass(60_000);
    return gateway;
  }

  private void fill() {
    fill(ana);
  }

  private static void fill(Peer node) {
    node.disk.setFull(true);
    node.tell(
        replica -> replica.putNote(new Note<>("more", Codec.TEXT), "than fits", refusal -> {}));
  }
}
