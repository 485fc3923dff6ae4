package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A Bluetooth connection loses nothing, so on a full channel its frames wait without limit. */
class LosslessConnectionTest {
  private final List<Event> events = IntStream.range(1, 41).mapToObj(Samples::numbered).toList();
  private final Rig rig = new Rig(Samples.ANA, events);
  private final Connection connection = new Connection();

  @BeforeEach
  void connect() {
    rig.sync.attach(connection);
    rig.sync.peerCame(connection, Rig.PEER);
  }

  @Test
  void anAnswerThatIsStillOnItsWayIsNotSentAgainHoweverThePeerInsists() {
    for (int i = 0; i < 3; i++) {
      ask(events.subList(0, 1), Item.Manner.INSISTENT);
      rig.pass(3_000);
    }
    assertThat(connection.tap.sent(Item.Slice.class)).hasSize(1);

    // The peer may have had no room for it.
    rig.pass(10_000);
    ask(events.subList(0, 1), Item.Manner.PLAIN);
    rig.pass(3_000);
    assertThat(connection.tap.sent(Item.Slice.class)).hasSize(2);
  }

  @Test
  void aLongAnswerIsGivenMoreTimeToArrive() {
    ask(events, Item.Manner.PLAIN);
    rig.pass(20_000);
    assertThat(connection.tap.sent(Item.Slice.class)).hasSameSizeAs(events);
    ask(events, Item.Manner.PLAIN);
    rig.pass(40_000);
    assertThat(connection.tap.sent(Item.Slice.class)).hasSameSizeAs(events);

    ask(events, Item.Manner.PLAIN);
    rig.pass(20_000);
    assertThat(connection.tap.sent(Item.Slice.class)).hasSize(2 * events.size());
  }

  @Test
  void butNotIfThePeerHadNoRoomForIt() {
    hear(new Item.Storage(false));
    ask(events, Item.Manner.PLAIN);
    rig.pass(20_000);
    assertThat(connection.tap.sent(Item.Slice.class)).hasSameSizeAs(events);

    hear(new Item.Storage(true));
    ask(events, Item.Manner.PLAIN);
    rig.pass(20_000);
    assertThat(connection.tap.sent(Item.Slice.class).size()).isGreaterThan(events.size());
  }

  @Test
  void aParcelThatWaitedLongForTheRadioIsNotSentAgain() {
    Item want = new Item.Want(null, hintsOf(events), List.of(), true, Item.Manner.PLAIN);
    connection.stalled = true;
    hear(want);
    rig.pass(90_000);
    connection.stalled = false;
    connection.queuedBytes = 0;
    rig.pass(10_000);
    assertThat(connection.tap.sent(Item.Share.class)).isNotEmpty();

    connection.tap.sent().clear();
    hear(want);
    rig.pass(10_000);
    assertThat(connection.tap.sent(Item.Share.class)).isEmpty();
  }

  @Test
  void framesWaitWhileTheRadioIsBehindSoThatAPongOvertakesThem() {
    connection.stalled = true;
    ask(events, Item.Manner.PLAIN);
    rig.pass(10_000);
    assertThat(connection.queuedBytes).isLessThan(1_500);

    hear(new Item.Ping(null, 7));
    rig.pass(1_000);
    connection.tap.sent().clear();
    connection.stalled = false;
    connection.queuedBytes = 0;
    rig.pass(10_000);
    assertThat(connection.tap.sent())
        .filteredOn(item -> item instanceof Item.Pong || item instanceof Item.Slice)
        .first()
        .isInstanceOf(Item.Pong.class);
    assertThat(connection.tap.sent(Item.Slice.class)).hasSizeGreaterThan(20);
  }

  private void ask(List<Event> wanted, Item.Manner manner) {
    hear(new Item.Want(null, hintsOf(wanted), List.of(), false, manner));
  }

  private static List<Integer> hintsOf(List<Event> wanted) {
    return wanted.stream().map(event -> event.id().hint()).toList();
  }

  private void hear(Item item) {
    Frame frame =
        new Frame(Frame.tagOf(Samples.BEN.venue()), Samples.BEN.id(), false, List.of(item));
    rig.sync.heard(connection, Rig.PEER, frame.encode());
  }

  private static final class Connection implements Link {
    final Tap tap = new Tap(Medium.BLUETOOTH, Mode.UNICAST, 243);
    boolean stalled;
    int queuedBytes;

    @Override
    public Medium medium() {
      return tap.medium();
    }

    @Override
    public Mode mode() {
      return tap.mode();
    }

    @Override
    public int mtu() {
      return tap.mtu();
    }

    @Override
    public boolean isLossless() {
      return true;
    }

    @Override
    public int queuedBytes(long peer) {
      return queuedBytes;
    }

    @Override
    public void send(long peer, byte[] frame) {
      if (stalled) queuedBytes += frame.length;
      tap.send(peer, frame);
    }
  }
}
