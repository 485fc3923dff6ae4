package harbor.sync.pull;

import static harbor.sync.pull.PullTest.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.graph.OrderKey;
import harbor.room.window.Page;
import harbor.room.window.PageEnd;
import harbor.room.window.PageQuery;
import harbor.sync.NoPages;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.Tap;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import harbor.sync.frame.Range;
import harbor.sync.link.Link;
import harbor.sync.link.Rooms;
import harbor.sync.link.Surroundings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A phone lacks most of a room. It is in a crowd, with a keeper as a peer and a holder to dial. */
class HoldersTest {
  private static final List<Event> TALK = IntStream.range(0, 320).mapToObj(PullTest::said).toList();
  private static final List<Event> STALE = TALK.subList(0, 20);
  private static final long STEP_MILLIS = 100;
  private static final long DIAL_MILLIS = 4_000;

  private final Radio radio = new Radio();
  private final Rig phone = member(Samples.BEN, STALE);
  private final List<Peer> peers = new ArrayList<>();

  @Test
  void theEventsWaitForTheDialAndComeFromTheHolder() {
    Peer keeper = connect(Samples.CY, TALK);
    pass(DIAL_MILLIS);
    assertThat(radio.rooms.pagesSought()).containsExactly(ROOM.hint());
    assertThat(radio.rooms.historiesOffered()).isEmpty();

    Peer holder = connectAsHolder(TALK);
    passUntilWhole(15_000);

    assertThat(keeper.eventsGiven).isZero();
    assertThat(holder.eventsGiven).isEqualTo(TALK.size() - STALE.size());
    pass(40_000);
    assertThat(radio.rooms.pagesSought()).isEmpty();
    assertThat(radio.rooms.historiesOffered()).containsExactly(ROOM.hint());
  }

  @Test
  void inACrowdOnlyThePageComesThoughItsGapOpensAMomentLater() {
    connect(Samples.CY, TALK);
    servePages(connectAsHolder(TALK.subList(0, 130)));
    List<PageQuery> fetched = new ArrayList<>();
    phone.shelf.paging =
        new NoPages(phone.shelf.gaps) {
          @Override
          public void fetched(PageQuery query, PageEnd end, boolean byKeeper) {
            fetched.add(query);
          }
        };

    for (int step = 0; step < 100; step++) {
      pass(STEP_MILLIS);
      if (!fetched.isEmpty()) phone.shelf.gaps.add(ROOM);
    }

    assertThat(TALK.size() - lacking() - STALE.size()).isEqualTo(PageQuery.OPENING_MESSAGES);
  }

  @Test
  void outsideACrowdTheNewestTalkWaitsForNoDial() {
    radio.surroundings = Surroundings.CALM;
    connect(Samples.CY, TALK);
    passUntilWhole(8_000);
  }

  @Test
  void aHolderThatIsExpectedForEverIsNotWaitedForLong() {
    connect(Samples.CY, TALK);
    passUntilWhole(50_000);
  }

  @Test
  void aStaleHolderCostsSeconds() {
    connect(Samples.CY, TALK);
    pass(DIAL_MILLIS);
    connectAsHolder(STALE);

    passUntilWhole(10_000);
  }

  @Test
  void oneThatNamesEventsAndGivesNoneIsRejected() {
    connect(Samples.CY, TALK);
    pass(DIAL_MILLIS);
    connectAsHolder(TALK).withholds = Item.Slice.class::isInstance;

    passUntilWhole(30_000);

    assertThat(radio.rejections).isOne();
  }

  @Test
  void soIsOneThatGivesAnEventASecond() {
    connect(Samples.CY, TALK);
    pass(DIAL_MILLIS);
    Peer holder = connectAsHolder(TALK);
    Queue<Item> held = new ArrayDeque<>();
    holder.withholds = item -> item instanceof Item.Slice && held.add(item);

    for (int second = 0; second < 12; second++) {
      pass(1_000);
      if (!held.isEmpty()) holder.tell(held.remove());
    }

    assertThat(holder.eventsGiven).isGreaterThan(8);
    assertThat(radio.rejections).isOne();
    passUntilWhole(20_000);
  }

  @Test
  void soIsOneThatDoesNotKnowTheRoom() {
    connect(Samples.CY, TALK);
    pass(DIAL_MILLIS);
    connectAsHolder(List.of());

    passUntilWhole(20_000);

    assertThat(radio.rejections).isOne();
  }

  @Test
  void aHoldersWordAloneDoesNotMakeTheRoomWhole() {
    radio.surroundings = Surroundings.CALM;
    phone.shelf.gaps.add(ROOM);
    connectAsHolder(STALE);
    pass(10_000);
    assertThat(phone.shelf.gaps).contains(ROOM);
    assertThat(phone.sync.progress().hasProved(ROOM)).isFalse();
    assertThat(radio.rooms.historiesOffered()).isEmpty();

    connect(Samples.CY, TALK);
    passUntilWhole(10_000);
    pass(5_000);

    assertThat(phone.shelf.gaps).isEmpty();
  }

  @Test
  void butItDoesIfNobodyElseKnowsTheRoom() {
    radio.surroundings = Surroundings.CALM;
    phone.shelf.gaps.add(ROOM);
    connectAsHolder(TALK);
    connect(Samples.CY, List.of()).rig.shelf.joined.clear();

    passUntilWhole(10_000);
    pass(30_000);

    assertThat(phone.shelf.gaps).isEmpty();
  }

  @Test
  void aPrivateRoomIsNeitherSoughtNorOffered() {
    phone.shelf.arePublic = false;
    connect(Samples.CY, TALK);
    passUntilWhole(8_000);
    pass(60_000);

    assertThat(radio.hasBeenToldOfARoom).isFalse();
  }

  private static Rig member(Device device, List<Event> talk) {
    Rig rig = new Rig(device, PullTest.withRoom(talk));
    rig.shelf.rooms.add(ROOM);
    rig.shelf.joined.add(ROOM);
    rig.shelf.arePublic = true;
    return rig;
  }

  private static void servePages(Peer holder) {
    List<Event> talk = TALK.stream().filter(each -> holder.rig.shelf.holds(each.id())).toList();
    holder.rig.shelf.paging =
        new NoPages(Set.of()) {
          @Override
          public Page page(PageQuery query) {
            List<Event> newest =
                talk.subList(talk.size() - ((PageQuery.Newest) query).messages(), talk.size());
            return new Page(newest, PageEnd.at(new OrderKey(0, ROOM)), 1);
          }
        };
  }

  private Peer connectAsHolder(List<Event> talk) {
    radio.holder = peers.size();
    return connect(Samples.ANA, talk);
  }

  /** The peer shows a store so large that the phone lets the difference go, and pulls its room. */
  private Peer connect(Device device, List<Event> talk) {
    if (peers.isEmpty()) phone.sync.attach(radio);
    Peer peer = new Peer(peers.size(), device, member(device, talk));
    peers.add(peer);
    phone.sync.peerCame(radio, peer.number);
    peer.tell(new Item.Summary(0, List.of(new Item.Digest(Range.ALL, 1_000_000, 1))));
    return peer;
  }

  private void passUntilWhole(long millisMax) {
    for (long passed = 0; passed < millisMax && lacking() > 0; passed += STEP_MILLIS)
      pass(STEP_MILLIS);
    assertThat(lacking()).isZero();
  }

  private long lacking() {
    return TALK.stream().filter(each -> !phone.shelf.holds(each.id())).count();
  }

  private void pass(long millis) {
    for (long passed = 0; passed < millis; passed += STEP_MILLIS) {
      phone.pass(STEP_MILLIS);
      peers.forEach(Peer::step);
    }
  }

  private static Tap connection() {
    return new Tap(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, 244, true);
  }

  private static List<Item> takePull(Tap tap) {
    List<Item> sent = new ArrayList<>(tap.sent());
    tap.sent().clear();
    sent.removeIf(
        item ->
            item instanceof Item.Query query
                ? query.question().topic() == Question.STORE
                : !(item instanceof Item.Pulling
                    || item instanceof Item.Slice
                    || item instanceof Item.Ping
                    || item instanceof Item.Pong));
    return sent;
  }

  private final class Peer {
    final long number;
    final Device device;
    final Rig rig;
    final Tap tap;
    Predicate<Item> withholds = item -> false;
    int eventsGiven;

    Peer(long number, Device device, Rig rig) {
      this.number = number;
      this.device = device;
      this.rig = rig;
      this.tap = rig.attach(connection());
    }

    void step() {
      for (Item item : takePull(radio.to(number))) rig.hear(tap, Samples.BEN, item);
      rig.pass(STEP_MILLIS);
      for (Item item : takePull(tap)) if (!withholds.test(item)) tell(item);
    }

    void tell(Item item) {
      if (item instanceof Item.Slice) eventsGiven++;
      Frame frame = new Frame(Frame.tagOf(device.venue()), device.id(), false, List.of(item));
      phone.sync.heard(radio, number, frame.encode());
    }
  }

  private static final class Radio implements Link {
    long holder = HOLDER_EXPECTED;
    Rooms rooms = Rooms.NONE;
    Surroundings surroundings = new Surroundings(20, 20, false);
    boolean hasBeenToldOfARoom;
    int rejections;

    private final Map<Long, Tap> connections = new HashMap<>();

    Tap to(long peer) {
      return connections.computeIfAbsent(peer, each -> connection());
    }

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
    public int radiosInRange() {
      return 3;
    }

    @Override
    public void send(long peer, byte[] frame) {
      to(peer).send(peer, frame);
    }

    @Override
    public void setRooms(Rooms now) {
      rooms = now;
      hasBeenToldOfARoom |= !now.equals(Rooms.NONE);
    }

    @Override
    public Surroundings surroundings() {
      return surroundings;
    }

    @Override
    public long holderOf(int room) {
      return holder;
    }

    @Override
    public void rejectHolder(long peer, int room) {
      rejections++;
      holder = NO_HOLDER;
    }
  }
}
