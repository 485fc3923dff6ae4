package harbor.node.story;

import static harbor.room.Refused.Reason.CATCHING_UP;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.event.Event;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.Range;
import harbor.sync.link.Link;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Frames have no checksum, so one flipped bit names an event that does not exist. */
class DamagedNameTest {
  static final int NO_EVENT = 0x5eed1e55;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void theNodeIsCatchingUpOnlyUntilTheSpeakerShowsThatItHasNoSuchEvent(long seed) {
    Conference venue = new Conference(seed);
    Peer ben = venue.member("ben");
    Peer gateway = venue.gateway("gateway");
    venue.air.hall(gateway, ben);
    venue.pass(60_000);

    for (List<Peer> pair : List.of(List.of(gateway, ben), List.of(ben, gateway))) {
      Peer listener = pair.get(0);
      hearsNamed(listener, pair.get(1), NO_EVENT);
      assertThat(listener.replica().status().catchingUp()).isTrue();

      venue.within(45_000, () -> !listener.replica().status().catchingUp());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void aDamagedCountStandsOnlyUntilTheSpeakerShowsThatItHoldsNoMore(long seed) {
    Conference venue = new Conference(seed);
    Peer ben = venue.member("ben");
    Peer gateway = venue.gateway("gateway");
    venue.air.hall(gateway, ben);
    venue.pass(60_000);

    for (List<Peer> pair : List.of(List.of(gateway, ben), List.of(ben, gateway))) {
      for (int flippedBit : List.of(8, 64)) {
        Peer listener = pair.get(0);
        Item.Digest digest = new Item.Digest(Range.ALL, ben.held().size() + flippedBit, seed);
        hears(listener, pair.get(1), new Item.Summary(0, List.of(digest)));
        assertThat(listener.replica().status().catchingUp()).isTrue();

        venue.within(45_000, () -> !listener.replica().status().catchingUp());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void anEventThatTheSpeakerDoesHoldIsStillWaitedFor(long seed) {
    Conference venue = new Conference(seed);
    Peer ben = venue.member("ben");
    Peer gateway = venue.gateway("gateway");
    venue.meet(gateway, ben);
    Event real = ben.post("Jammed");
    venue.air.jam(item -> Air.reveals(item, real));
    venue.pass(5_000);
    venue.air.hall(gateway, ben);
    hearsNamed(gateway, ben, real.id().hint());

    for (int second = 0; second < 100; second++) {
      venue.pass(1_000);
      assertThat(gateway.replica().status().catchingUp()).as("at %d s", second).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aNameWhoseSpeakerHasLeftHoldsUpAWipedModeratorsBanForAMinuteWhateverElseComes(long seed) {
    Conference venue = new Conference(seed);
    Peer ben = venue.member("ben");
    Peer gone = venue.member("gone");
    Peer moderator = new Peer(venue, venue.organiser);
    moderator.restartWith(new MemoryStore());
    Set<Peer> hall = venue.air.hall(moderator, ben);
    venue.pass(60_000);
    Action ban = new Action.Ban(ben.device.user());
    venue.awaitAgreement(moderator, ben);
    int held = moderator.held().size();

    hearsNamed(moderator, gone, NO_EVENT);
    assertThat(moderator.ask(ban, null).refusal()).isEqualTo(CATCHING_UP);
    venue.pass(85_000);
    hall.add(venue.member("comer"));
    venue.pass(25_000);

    assertThat(moderator.held().size()).isGreaterThan(held);
    assertThat(moderator.replica().status().catchingUp()).as("the gap is still known").isTrue();
    assertThat(moderator.ask(ban, null).refusals).isEmpty();
  }

  static void hearsNamed(Peer listener, Peer speaker, int hint) {
    hears(listener, speaker, new Item.Have(Item.Tone.BULK, List.of(hint)));
  }

  static void hears(Peer listener, Peer speaker, Item item) {
    int venue = Frame.tagOf(speaker.device.venue());
    byte[] frame = new Frame(venue, speaker.device.id(), false, List.of(item)).encode();
    listener.tell(each -> each.heard(listener.radio, Link.EVERYONE, frame));
  }
}
