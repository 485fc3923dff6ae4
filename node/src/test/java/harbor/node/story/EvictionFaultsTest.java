package harbor.node.story;

import static harbor.node.store.Delivery.ONLY_ON_THIS_DEVICE;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.carry.CarryingSpace;
import harbor.room.Action;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.sync.frame.Item;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** People meet a stranger who has room for 200 events, and then lose their phones. */
class EvictionFaultsTest {
  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("seeds", 3));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void allThatHadLeftReachesAGatewayThroughFullDisksPowerCutsAndLies(int seed) {
    Conference venue = new Conference(seed);
    Random random = venue.random;
    Peer stranger = venue.bystander("stranger");
    stranger.space = new CarryingSpace(100_000);
    stranger.restart();
    List<Event> owed = new ArrayList<>();
    EventId diary = stranger.actIn(EventId.VENUE, privateRoom()).id();
    owed.add(stranger.actIn(diary, new Action.Post("Mine", null)));
    List<Event> chatter = new ArrayList<>();

    for (int meeting = 0; meeting < 8; meeting++) {
      Peer author = venue.member("author");
      EventId room =
          random.nextBoolean()
              ? venue.creation.id()
              : author.actIn(EventId.VENUE, privateRoom()).id();
      List<Event> said = new ArrayList<>();
      for (int n = random.nextInt(4); n >= 0; n--)
        said.add(author.actIn(room, new Action.Post("My only copy", null)));
      Set<Peer> corner = venue.air.hall(author, stranger);
      for (int i = 0; i < 6; i++) {
        venue.pass(random.nextInt(30_000));
        stranger.disk.setFull(random.nextInt(5) == 0);
        chatter.addAll(Passerby.chatterTo(stranger, venue));
        // The commits of an eviction are 20 ms apart.
        venue.pass(random.nextInt(60));
        if (random.nextInt(4) == 0) stranger.reboot();
        stranger.disk.setFull(random.nextInt(5) == 0);
        venue.pass(100);
        stranger.disk.setFull(false);
      }
      corner.clear();
      said.removeIf(each -> author.deliveryOf(each) == ONLY_ON_THIS_DEVICE);
      owed.addAll(said);
      author.switchOff();
      for (Event each : said)
        stranger.overhear(author.device, new Item.Delivered(List.of(each.id().hint())));
    }
    assertThat(owed).hasSizeGreaterThan(5);
    assertThat(stranger.held()).hasSizeLessThan(chatter.size());

    Peer gateway = venue.gateway("gateway");
    venue.air.hall(stranger, gateway);
    venue.pass(900_000);
    assertThat(owed).filteredOn(each -> gateway.disk.events().placed(each.id()) == null).isEmpty();
  }

  private static Action privateRoom() {
    return new Action.Create(JoinRule.INVITE, PowerLevels.USUAL);
  }
}
