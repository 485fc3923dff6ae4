package harbor.sync.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Body;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.sync.Bench;
import harbor.sync.Samples;
import harbor.sync.Stands;
import harbor.sync.frame.Item;
import harbor.sync.lane.Arrival;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.lane.SharedChannel;
import harbor.sync.lane.Unpacking;
import harbor.sync.link.Demand;
import harbor.sync.link.Link;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** How a backlog reaches the phones of a crowd. This node has two peers. */
class CrowdedFeedTest {
  private static final EventId WANTED = new EventId(1L << 32, 0, 0);

  /** The least that one peer must get of a free channel, among twenty radios. */
  private static final int SHARE_BYTES_PER_SECOND = 1_250;

  /** What a connection that loses nothing takes from its sender. */
  private static final int LINK_BYTES_PER_SECOND = 2_000;

  private final Bench bench = new Bench();
  private final Set<Event> sent = new HashSet<>();
  private final List<Unpacking> peers = List.of(new Unpacking(), new Unpacking());
  private boolean lossless = true;
  private final Link radio = new Radio();
  private final SharedChannel channel = new SharedChannel(radio.medium(), bench.timers);
  private final Mesh mesh = new Mesh(radio, bench.context, new Listener(), channel);
  private final MeshPeer first = mesh.add(bench.lane(radio, 1, channel));
  private final MeshPeer second = mesh.add(bench.lane(radio, 2, channel));
  private int radiosInRange = 20;
  private final OptionalInt partition = OptionalInt.of(1);

  private boolean answersPings;
  private Link.Reliance reliance = Link.Reliance.USUAL;
  private int pathMillis;
  private int clock;
  private int sentBytes;

  @Test
  void aChildGetsItsWholeShare() {
    oweABacklog();
    assertThat(bytesPerSecond(60, 0)).isGreaterThan(SHARE_BYTES_PER_SECOND * 97 / 100);
  }

  @Test
  void endlessAnswersToOnePeerDoNotStopWhatAnotherWants() {
    radiosInRange = 2;
    hear(first, Stands.CHILD);
    hear(first, Stands.rooms(List.of(WANTED.hint())));
    bytesPerSecond(30, 0);
    bytesPerSecond(10, 400);
    assertThat(channel.isFull()).isTrue();
    second.lane.drain(new EndlessAnswers());
    bytesPerSecond(5, 400);
    for (int i = 0; i < 1_000; i++) serve(store(WANTED));
    for (int round = 0; round < 3; round++) assertThat(bytesPerSecond(10, 400)).isGreaterThan(100);
  }

  @Test
  void whatTalkNeedsKeepsToItsWindowOnACongestedChannel() {
    lossless = false;
    radiosInRange = 2;
    hear(first, Stands.CHILD);
    hear(first, Stands.rooms(List.of(WANTED.hint())));
    bytesPerSecond(30, 0);
    bytesPerSecond(20, 1_900);
    assertThat(channel.isCongested()).isTrue();
    Event last = store(WANTED);
    int bytesOfTalk = 0;
    int bytesSent = 0;
    for (int second = 0; second < 30; second++) {
      for (int i = 0; i < 20; i++) {
        last = store(WANTED, last);
        bytesOfTalk += last.bytes().length;
        hearTalk(last);
      }
      bytesSent += bytesPerSecond(1, 1_900);
    }
    assertThat(bytesSent).isPositive().isLessThan(bytesOfTalk / 5);
  }

  @Test
  void aConnectionThatLosesNothingIsGivenWhatItTakesWhateverTheDelay() {
    oweABacklog();
    for (int delayMillis : new int[] {0, 400, 1_900}) {
      topUp();
      assertThat(bytesPerSecond(20, delayMillis)).isGreaterThan(LINK_BYTES_PER_SECOND * 3 / 4);
      assertThat(radio.queuedBytes(first.lane.peer)).isLessThan(1_300);
    }
  }

  @Test
  void talkAndWhatIsAskedForInAHurryGoAheadOfABacklog() {
    oweABacklog();
    bytesPerSecond(20, 400);
    topUp();
    Event needed = store(WANTED);
    first.lane.sendEvent(Priority.RECONCILIATION, needed, true, false, 0);
    Event talk = store(WANTED, needed);
    hearTalk(talk);
    bytesPerSecond(2, 400);
    assertThat(first.lane.queuedBytes(Priority.BULK)).isPositive();
    assertThat(sent).contains(needed, talk);
  }

  /** The delay is near the aim, so the channel seems to be in full use for as long as it lasts. */
  @Test
  void aSlightlyLongerPathDoesNotHoldTheBacklogForGood() {
    oweABacklog();
    bytesPerSecond(90, 400);
    topUp();
    assertThat(bytesPerSecond(30, 400)).isGreaterThan(SHARE_BYTES_PER_SECOND * 3 / 4);
  }

  @Test
  void aMuchLongerPathDoesNotHoldTheBacklogForGood() {
    oweABacklog();
    bytesPerSecond(120, 1_000);
    topUp();
    assertThat(bytesPerSecond(30, 1_000)).isGreaterThan(SHARE_BYTES_PER_SECOND * 3 / 4);
  }

  @Test
  void jitterDoesNotHoldTheBacklogAgainAndAgain() {
    oweABacklog();
    Random random = new Random(1);
    for (int minute = 0; minute < 20; minute++) {
      for (int i = 0; i < 700; i++) serve(store(WANTED));
      sentBytes = 0;
      for (int step = 0; step < 60; step++) {
        stamp(random.nextBoolean() ? first : second, random.nextInt(1_500));
        bench.pass(1_000);
      }
      if (minute >= 2) assertThat(sentBytes / 60).isGreaterThan(SHARE_BYTES_PER_SECOND * 3 / 4);
    }
  }

  @Test
  void aListenerWhosePeersLackItsRoomLooksForMoreForAWhile() {
    bench.pass(5_000);
    mesh.tree.seekPeers();
    bench.pass(2_000);
    assertThat(reliance).isEqualTo(Link.Reliance.MORE_CONNECTIONS);
    bench.pass(65_000);
    assertThat(reliance).isEqualTo(Link.Reliance.USUAL);
  }

  /** As if the first peer had pulled it. */
  private void serve(Event event) {
    first.lane.sendEvent(event, true, false, 0);
  }

  private void topUp() {
    for (int i = 0; i < 3_000; i++) serve(store(WANTED));
  }

  /** To the first peer, as its feeder. */
  private void oweABacklog() {
    answersPings = true;
    hear(first, Stands.CHILD);
    hear(first, Stands.rooms(List.of(WANTED.hint())));
    bench.pass(5_000);
    topUp();
    bytesPerSecond(30, 0);
    topUp();
  }

  /** What is sent while every frame comes so much later than at first. */
  private int bytesPerSecond(int seconds, int delayMillis) {
    sentBytes = 0;
    for (int step = 0; step < 4 * seconds; step++) {
      stamp(step % 2 == 0 ? first : second, delayMillis);
      bench.pass(250);
    }
    return sentBytes / seconds;
  }

  /** A lane whose pings all go unanswered slows down by itself, whatever the channel does. */
  private void answer(Item.Ping ping, MeshPeer peer) {
    if (answersPings)
      bench
          .timers
          .alarm(() -> peer.lane.pong(ping.serial(), speak(peer)))
          .after(300 + 2L * pathMillis);
  }

  private void stamp(MeshPeer from, int delayMillis) {
    pathMillis = delayMillis;
    speak(from, new Item.Pulse(Math.floorMod((bench.timers.now() - delayMillis) / 32, 256)));
  }

  private void hear(MeshPeer meshPeer, Item item) {
    meshPeer.heard(item, speak(meshPeer));
  }

  private Neighbour speak(MeshPeer meshPeer, Item... items) {
    return bench.hear(meshPeer.lane, Bench.device((int) meshPeer.lane.peer), items);
  }

  private void hearTalk(Event event) {
    Arrival arrival = new Arrival(event, speak(second), false, false, 1);
    first.queue.add(arrival, List.of(), true, false, false);
  }

  private Event store(EventId room) {
    return store(room, null);
  }

  private Event store(EventId room, @Nullable Event previous) {
    Body body = new Body.Message("hello");
    int sequence = previous == null ? 0 : 1;
    EventId after = previous == null ? null : previous.id();
    Event event =
        Samples.BEN.sign(
            new Draft(room, sequence, after, ++clock, null, Samples.JOINED, List.of(), body));
    bench.shelf.add(event);
    bench.context.held.add(event, false);
    return event;
  }

  /** Names stand in for the events, so that they are not counted as sent. */
  private final class EndlessAnswers implements Lane.Backlog {
    @Override
    public boolean isEmpty() {
      return false;
    }

    @Override
    public boolean isLong() {
      return true;
    }

    @Override
    public void refill() {
      second.lane.send(Priority.BULK, new Item.Have(Item.Tone.BULK, Collections.nCopies(50, 1)));
    }
  }

  private final class Radio implements Link {
    private final double[] freeAt = new double[2];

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
    public void setReliance(Reliance now) {
      reliance = now;
    }

    @Override
    public int radiosInRange() {
      return radiosInRange;
    }

    @Override
    public boolean isLossless() {
      return lossless;
    }

    @Override
    public int queuedBytes(long peer) {
      double millis = freeAt[(int) peer - 1] - bench.timers.now();
      return lossless ? (int) Math.max(0, millis * LINK_BYTES_PER_SECOND / 1_000) : 0;
    }

    @Override
    public void send(long peer, byte[] frame) {
      freeAt[(int) peer - 1] =
          Math.max(freeAt[(int) peer - 1], (double) bench.timers.now())
              + 1_000.0 * frame.length / LINK_BYTES_PER_SECOND;
      for (Item item : peers.get((int) peer - 1).itemsOf(frame)) {
        MeshPeer meshPeer = peer == 1 ? first : second;
        if (item instanceof Item.Slice slice) {
          sent.add(Event.decode(slice.bytes()));
          sentBytes += slice.bytes().length;
        }
        if (item instanceof Item.Ping ping) answer(ping, meshPeer);
        if (item instanceof Item.Serial serial) {
          Item ack = new Item.Ack(Item.Mark.wrap(serial.mark().number() + 1), List.of());
          bench.timers.alarm(() -> speak(meshPeer, ack)).after(300);
        }
      }
    }
  }

  /** It is on no faster network, and is a well while it hears a partition's broadcasts. */
  private final class Listener extends FewAttachments {
    @Override
    public List<Integer> networksAbove(Link.Medium medium) {
      return List.of();
    }

    @Override
    public OptionalInt partitionOn(Link.Medium medium) {
      return partition;
    }

    @Override
    public Demand wantedBelow(Link.Medium medium) {
      return new Demand();
    }

    @Override
    public boolean isHubBelow(Link.Medium medium) {
      return false;
    }

    @Override
    public boolean isLevel() {
      return true;
    }

    @Override
    public boolean hasConnections() {
      return true;
    }

    @Override
    public boolean ignoresBroadcasts() {
      return false;
    }

    @Override
    public boolean isKnownCalm(Link.Medium medium) {
      return false;
    }

    @Override
    public boolean hasChildren() {
      return false;
    }
  }
}
