package harbor.sync.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.sync.Bench;
import harbor.sync.Samples;
import harbor.sync.Stands;
import harbor.sync.frame.Item;
import harbor.sync.frame.Piece;
import harbor.sync.lane.Arrival;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.SharedChannel;
import harbor.sync.lane.Unpacking;
import harbor.sync.link.Demand;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

/**
 * This node is online, and feeds two peers over Bluetooth connections. Both want one room, and only
 * carry the other.
 */
class PeerSendQueueTest {
  private static final EventId WANTED = new EventId(1L << 32, 0, 0);
  private static final EventId CARRIED = new EventId(2L << 32, 0, 0);

  private record Sent(long peer, Event event) {}

  private Bench bench = new Bench();
  private final List<Sent> sent = new ArrayList<>();
  private final List<Sent> named = new ArrayList<>();
  private final Map<Long, Unpacking> peers = new HashMap<>();
  private final List<Integer> namedAsTalk = new ArrayList<>();
  private Link.Medium medium = Link.Medium.BLUETOOTH;
  private final Link radio = new Radio();
  private SharedChannel channel = new SharedChannel(radio.medium(), bench.timers);
  private Mesh mesh = new Mesh(radio, bench.context, new Online(), channel);
  private MeshPeer first = connect(1);
  private final MeshPeer second = connect(2);
  private int clock;
  private int radiosInRange;

  @Test
  void aBacklogIsNamedWholeInOrderAndOnceAndIsNotPushed() {
    List<Event> backlog = owe(first, WANTED, 100);
    bench.pass(1_000);
    assertThat(namedTo(first)).isEqualTo(backlog);
    assertThat(first.queue.lag()).isGreaterThan(70);
    bench.pass(600_000);
    assertThat(namedTo(first)).isEqualTo(backlog);
    assertThat(sent).isEmpty();
    assertThat(first.queue.lag()).isZero();
  }

  @Test
  void aPeerIsNeverSentTheBacklogOfARoomThatItDoesNotWant() {
    owe(first, CARRIED, 20);
    List<Event> wanted = owe(second, WANTED, 20);
    bench.pass(600_000);
    assertThat(named).extracting(Sent::event).isEqualTo(wanted);
    assertThat(sent).isEmpty();
  }

  @Test
  void anAnnouncementOvertakesAllTheTalkThatIsWaiting() {
    bench.shelf.add(Samples.HOME.enrolment());
    for (int i = 0; i < 200; i++) talk(first, WANTED);
    Body body = new Body.Message("Please leave the hall");
    Draft draft = new Draft(WANTED, 0, null, ++clock, null, Samples.JOINED, List.of(), body);
    Event announcement = add(first, Samples.HOME.sign(draft), false);
    bench.pass(1_000);
    assertThat(sentTo(first)).startsWith(announcement);
  }

  @Test
  void wantedTalkOvertakesABacklog() {
    owe(first, WANTED, 100);
    bench.pass(5_000);
    Event talk = talk(first, WANTED);
    bench.pass(500);
    assertThat(sentTo(first)).contains(talk).hasSizeLessThan(100);
  }

  @Test
  void otherRoomsTalkGoesOnlyWhileNothingWantedWaitsAndIsNeverOwed() {
    List<Event> wanted = owe(first, WANTED, 20);
    talk(first, CARRIED);
    bench.pass(120_000);
    assertThat(namedTo(first)).isEqualTo(wanted);
    assertThat(sent).isEmpty();
    Event carried = talk(first, CARRIED);
    bench.pass(500);
    assertThat(sentTo(first)).endsWith(carried);
  }

  @Test
  void inACrowdOtherRoomsTalkIsSentOnlyWhileAllOfItFitsASmallShare() {
    radiosInRange = 100;
    for (int i = 0; i < 50; i++) {
      talk(first, CARRIED);
      bench.pass(4_000);
    }
    assertThat(sentTo(first)).hasSize(50);
    for (int i = 0; i < 400; i++) {
      talk(first, CARRIED);
      bench.pass(500);
    }
    bench.pass(600_000);
    assertThat(sentTo(first)).hasSizeLessThan(65);
  }

  @Test
  void whatThePeerNamesWhileItWaitsIsNotSent() {
    List<Event> backlog = owe(first, WANTED, 3);
    first.lane.hintLog.mentioned(backlog.get(1).id().hint(), speak(first));
    bench.pass(60_000);
    assertThat(namedTo(first)).containsExactly(backlog.get(0), backlog.get(2));
  }

  @Test
  void whatARushLeavesNoRoomForIsNamedAndLaterTalkOvertakesIt() {
    List<Event> rush = new ArrayList<>();
    while (rush.size() < 200) rush.add(talk(first, WANTED));
    bench.pass(5_000);
    int pushed = sentTo(first).size();
    assertThat(sentTo(first)).hasSizeBetween(16, 99).isEqualTo(rush.subList(0, pushed));
    assertThat(namedTo(first)).isEqualTo(rush.subList(pushed, 200));
    Event talk = talk(first, WANTED);
    bench.pass(500);
    assertThat(sentTo(first)).endsWith(talk);
  }

  @Test
  void lateRepairsOfARushAreOnlyNamedAndNewTalkIsPushed() {
    radiosInRange = 100;
    Lane air = bench.broadcastLane();
    bench.context.eventAges.keepTimeBy(millis -> true);
    for (int second = 0; second < 10; second++) {
      for (int i = 0; i < 3; i++) hearOn(air, message(WANTED));
      bench.pass(1_000);
    }
    assertThat(sentTo(first)).isEmpty();
    assertThat(namedTo(first)).hasSize(30);

    bench.context.eventAges.keepTimeBy(millis -> false);
    Event talk = message(WANTED);
    hearOn(air, talk);
    bench.pass(500);
    assertThat(sentTo(first)).contains(talk);
  }

  @Test
  void onWifiACrowdsJoinsAreOnlyNamedAndAMessageBringsTheOneThatItNeeds() {
    bench = new Bench(Samples.GATEWAY);
    medium = Link.Medium.WIFI;
    channel = new SharedChannel(medium, bench.timers);
    mesh = new Mesh(radio, bench.context, new Online(), channel);
    first = mesh.add(bench.lane(radio, 4, channel));
    want(first, WANTED);
    bench.pass(5_000);
    store(Samples.BEN.enrolment(), false);
    Lane air = bench.broadcastLane();
    List<Event> joins = new ArrayList<>();
    while (joins.size() < 100) {
      Citations none = new Citations(null, null, List.of());
      Body body = new Body.Join(null);
      joins.add(Samples.BEN.sign(new Draft(WANTED, 0, null, ++clock, null, none, List.of(), body)));
    }
    joins.forEach(join -> hearOn(air, join));
    bench.pass(5_000);
    assertThat(sentTo(first)).hasSizeLessThan(20);
    assertThat(namedTo(first)).containsAll(joins.subList(20, 100));

    Event join = joins.get(99);
    Citations joined = new Citations(null, join.id(), List.of());
    Body body = new Body.Message("hello");
    Event talk =
        Samples.BEN.sign(new Draft(WANTED, 0, null, ++clock, null, joined, List.of(), body));
    hearOn(air, talk);
    bench.pass(500);
    assertThat(sentTo(first)).endsWith(Samples.BEN.enrolment(), join, talk);
  }

  private void hearOn(Lane lane, Event event) {
    mesh.spread(
        new Arrival(store(event, false), bench.hear(lane, Bench.device(3)), false, false, 1));
  }

  private MeshPeer connect(int peer) {
    Lane lane = bench.lane(radio, peer, channel);
    MeshPeer meshPeer = mesh.add(lane);
    want(meshPeer, WANTED);
    bench.pass(5_000);
    return meshPeer;
  }

  private void want(MeshPeer meshPeer, EventId room) {
    meshPeer.heard(Stands.CHILD, speak(meshPeer));
    meshPeer.heard(Stands.rooms(List.of(room.hint())), speak(meshPeer));
  }

  private Neighbour speak(MeshPeer meshPeer) {
    return bench.hear(meshPeer.lane, Bench.device((int) meshPeer.lane.peer));
  }

  private List<Event> owe(MeshPeer meshPeer, EventId room, int count) {
    List<Event> events = new ArrayList<>();
    while (events.size() < count) events.add(add(meshPeer, room, true));
    return events;
  }

  private Event talk(MeshPeer meshPeer, EventId room) {
    return add(meshPeer, room, false);
  }

  private Event add(MeshPeer meshPeer, EventId room, boolean bulk) {
    return add(meshPeer, message(room), bulk);
  }

  private Event message(EventId room) {
    Body body = new Body.Message("hello");
    return Samples.BEN.sign(
        new Draft(room, 0, null, ++clock, null, Samples.JOINED, List.of(), body));
  }

  private Event store(Event event, boolean bulk) {
    bench.shelf.add(event);
    bench.context.held.add(event, !bulk);
    return event;
  }

  private Event add(MeshPeer meshPeer, Event event, boolean bulk) {
    store(event, bulk);
    Neighbour from = speak(meshPeer == first ? second : first);
    meshPeer.queue.add(new Arrival(event, from, bulk, false, 1), List.of(), true, false, false);
    return event;
  }

  private List<Event> namedTo(MeshPeer meshPeer) {
    return named.stream()
        .filter(each -> each.peer() == meshPeer.lane.peer)
        .map(Sent::event)
        .toList();
  }

  private List<Event> sentTo(MeshPeer meshPeer) {
    return sent.stream()
        .filter(each -> each.peer() == meshPeer.lane.peer)
        .map(Sent::event)
        .toList();
  }

  private final class Radio implements Link {
    @Override
    public Medium medium() {
      return medium;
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
    public int radiosInRange() {
      return radiosInRange;
    }

    @Override
    public boolean isLossless() {
      return true;
    }

    @Override
    public void send(long peer, byte[] frame) {
      for (Item item : peers.computeIfAbsent(peer, each -> new Unpacking()).itemsOf(frame)) {
        if (item instanceof Item.Slice slice) {
          Piece piece = slice.first();
          if (piece == null) sent.add(new Sent(peer, Event.decode(slice.bytes())));
          else if (piece.index() == 0)
            sent.add(new Sent(peer, bench.context.withHint(piece.hint()).get(0)));
        }
        // On Wi-Fi, a peer that answers no pings is sent next to nothing.
        if (item instanceof Item.Ping ping && medium == Medium.WIFI)
          bench.timers.alarm(() -> first.lane.pong(ping.serial(), speak(first))).after(10);
        if (item instanceof Item.Have have && have.tone() == Item.Tone.LIVE)
          namedAsTalk.addAll(have.hints());
        if (item instanceof Item.Have have && have.tone() == Item.Tone.OWED)
          for (int hint : have.hints())
            named.add(new Sent(peer, bench.context.withHint(hint).get(0)));
      }
    }
  }

  private static final class Online extends FewAttachments {
    @Override
    public List<Integer> networksAbove(Link.Medium medium) {
      return List.of(Item.Presence.INTERNET);
    }

    @Override
    public OptionalInt partitionOn(Link.Medium medium) {
      return OptionalInt.empty();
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
      return false;
    }

    @Override
    public boolean hasConnections() {
      return false;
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
