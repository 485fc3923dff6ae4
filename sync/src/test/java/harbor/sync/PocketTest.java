package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.sync.frame.AirPlan;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import harbor.sync.frame.Range;
import harbor.sync.lane.Arrival;
import harbor.sync.link.Link;
import harbor.sync.link.Power;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A phone whose screen is off depends on its connections, but no one peer may cut it off. */
class PocketTest {
  private static final long BEN = 1;
  private static final long CY = 2;

  private final Rig rig = new Rig(Samples.ANA, List.of());
  private final Tap air = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);
  private final List<Item> sentToCy = new ArrayList<>();
  private final Link connections = new Connections();

  @BeforeEach
  void connectToBen() {
    rig.sync.setPower(Power.SCREEN_OFF);
    rig.sync.attach(connections);
    rig.sync.peerCame(connections, BEN);
  }

  @Test
  void itLeavesItsMessageToAPeerThatListens() {
    hear(BEN, Samples.BEN, listens(false));
    post();
    assertThat(air.sent(Item.Slice.class)).isEmpty();
  }

  @Test
  void itBroadcastsItsMessageIfItsOnlyPeerIsMute() {
    post();
    assertThat(air.sent(Item.Slice.class)).isNotEmpty();
  }

  @Test
  void aFeederThatClaimsAFloodAndBringsNothingDoesNotStopItFromComparingWithAnother() {
    hear(BEN, Samples.BEN, listens(true));
    rig.sync.peerCame(connections, CY);
    hear(CY, Samples.CY, listens(false));
    rig.pass(180_000);
    sentToCy.clear();
    for (int count = 50; count < 60; count++)
      hear(CY, Samples.CY, new Item.Summary(1, List.of(new Item.Digest(Range.ALL, count, 7))));
    rig.pass(600_000);
    assertThat(sentToCy).hasAtLeastOneElementOfType(Item.Summary.class);
    assertThat(sentToCy)
        .anyMatch(
            item -> item instanceof Item.Query query && query.question().topic() == Question.STORE);
  }

  @Test
  void whatItHasAskedForInVainByBroadcastItAsksOfAPeerThatNamesIt() {
    List<Integer> lacking = List.of(Samples.numbered(1).id().hint());
    rig.sync.peerCame(connections, CY);
    hear(CY, Samples.CY, listens(false));
    rig.sync.setPower(Power.SCREEN_ON);
    rig.pass(5_000);
    rig.hear(air, Samples.BEN, new Item.Have(Item.Tone.LIVE, lacking));
    rig.sync.setPower(Power.SCREEN_OFF);
    rig.pass(45_000);
    int asked = air.sent(Item.Want.class).size();
    for (int i = 0; i < 200 && air.sent(Item.Want.class).size() == asked; i++) rig.pass(100);
    assertThat(air.sent(Item.Want.class)).as("it has just asked again").hasSizeGreaterThan(asked);

    hear(CY, Samples.CY, new Item.Have(Item.Tone.BULK, lacking));

    assertThat(sentToCy)
        .anyMatch(item -> item instanceof Item.Want want && want.hints().equals(lacking));
  }

  /** What a peer says that hears the broadcasts itself, and so can feed others. */
  private static Item listens(boolean flooded) {
    return Stands.well(5, flooded ? AirPlan.SILENT : AirPlan.LISTENERS_FEED);
  }

  private void hear(long peer, Device sender, Item item) {
    Frame frame = new Frame(Frame.tagOf(sender.venue()), sender.id(), false, List.of(item));
    rig.sync.heard(connections, peer, frame.encode());
    rig.pass(5_000);
  }

  private void post() {
    Event event = Samples.numbered(1);
    rig.shelf.add(event);
    rig.sync.stored(List.of(new Arrival(event, null, false, true, 0)));
    rig.sync.seekCustody(event.id());
    rig.pass(120_000);
  }

  private final class Connections implements Link {
    @Override
    public Medium medium() {
      return Medium.BLUETOOTH;
    }

    @Override
    public Mode mode() {
      return Mode.UNICAST;
    }

    @Override
    public int mtu() {
      return 244;
    }

    @Override
    public boolean isLossless() {
      return true;
    }

    @Override
    public void send(long peer, byte[] frame) {
      if (peer == CY) sentToCy.addAll(Frame.decode(frame).items());
    }
  }
}
