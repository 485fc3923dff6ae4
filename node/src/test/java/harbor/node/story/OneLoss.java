package harbor.node.story;

import static harbor.node.store.Delivery.ONLY_ON_THIS_DEVICE;
import static java.util.Objects.requireNonNull;

import harbor.node.commit.Request;
import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Notary;
import harbor.room.event.PowerLevels;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.room.state.Membership;
import harbor.sync.frame.Item;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One drawn story of the promise that a message which has left its device survives the loss of any
 * one node. It is written far from the servers of a busy venue. Then its writer or a holder is
 * destroyed, and only those come back who are bound to: the writer, and the givers of receipts.
 */
final class OneLoss {
  private static final long SECOND = 1_000;
  private static final long PATIENCE_MILLIS = 1_800 * SECOND;
  private static final MemoryStore BUSY = talkElsewhere();

  /** What was drawn, to be read after a failure. */
  final List<String> story = new ArrayList<>();

  /** The messages whose marks the last loss puts to the test. */
  final List<Event> promised = new ArrayList<>();

  private final Conference venue = new Conference(1);
  private final Random dice = venue.random;
  private final Hotspots wifi = new Hotspots(venue);
  private final Peer hall;
  private final Peer annexe;
  private final Peer reader;
  private final Peer founder;
  private final Peer member;
  private final Peer writer;
  private final List<Peer> strangers = new ArrayList<>();
  private final Set<Peer> cutOff = new LinkedHashSet<>();
  private final Set<Event> unmarked = new LinkedHashSet<>();
  private EventId room = EventId.VENUE;

  OneLoss(long seed) {
    dice.setSeed(new Random(seed).nextLong());
    busy(venue.home());
    hall = busy(venue.gateway("hall"));
    annexe = busy(venue.gateway("annexe"));
    reader = venue.bystander("reader");
    founder = venue.bystander("founder");
    member = venue.bystander("member");
    writer = oneIn(3) ? annexe : venue.bystander("writer");
    if (writer != annexe && oneIn(2)) busy(writer);
    for (int i = dice.nextInt(3); i >= 0; i--) strangers.add(venue.bystander("stranger" + i));
    cutOff.addAll(List.of(writer, annexe, founder, member));
    cutOff.addAll(strangers);
    venue.internet.connect(hall);
    venue.internet.connect(reader);
  }

  /** Returns the promised messages that the room's reader cannot read in the end. */
  List<Event> run() {
    boolean isPrivate = oneIn(2);
    if (!isPrivate) openPublicRoom();
    leaveTheServers();
    if (isPrivate) openPrivateRoom();
    if (writer != annexe && oneIn(2)) {
      write(1 + dice.nextInt(3));
      meet(List.of(writer, annexe), true, 60 * SECOND, () -> false);
      destroy(annexe);
    }
    if (!oneIn(4)) destroy(founder);
    write(List.of(1, 3, 30, 90, 200).get(dice.nextInt(5)));
    for (int meetings = 0; promised.isEmpty() || oneIn(4); meetings++) {
      if (meetings == 12) throw new AssertionError("no receipt in " + story);
      seekReceipts();
    }
    if (oneIn(2)) meet(List.of(writer, member), true, dice.nextInt(20) * SECOND, () -> false);
    destroy(oneIn(4) ? oneOf(custodians()) : writer);
    if (!oneIn(4)) meet(new ArrayList<>(cutOff), oneIn(2), 150 * SECOND, () -> false);
    for (Peer each : cutOff) if (oneIn(2)) restart(each);
    custodians().forEach(this::bringBack);
    if (cutOff.contains(writer)) bringBack(writer);
    for (long end = venue.steadyMillis() + PATIENCE_MILLIS;
        venue.steadyMillis() < end && !unread().isEmpty();
        venue.pass(15 * SECOND)) {
      Room shown = reader.replica().room(room);
      if (shown != null && shown.membership(reader.device.user()) == Membership.INVITED)
        ask(reader, room, new Action.Join());
    }
    return unread();
  }

  private void openPublicRoom() {
    room = act(reader, EventId.VENUE, new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL)).id();
    for (Peer each : List.of(writer, member, founder)) {
      each.publish(reader.device.enrolment());
      each.publish(requireNonNull(reader.disk.events().held(room)));
      act(each, room, new Action.Join());
    }
    story.add("a public room");
  }

  private void leaveTheServers() {
    List<Peer> all = new ArrayList<>(cutOff);
    all.add(hall);
    Set<Peer> network = wifi.network(all);
    venue.pass(120 * SECOND);
    network.clear();
    venue.pass(dice.nextInt(200) * SECOND);
  }

  private void openPrivateRoom() {
    Peer creator = oneIn(2) ? writer : founder;
    room = act(creator, EventId.VENUE, new Action.Create(JoinRule.INVITE, PowerLevels.USUAL)).id();
    List<Device> guests = new ArrayList<>(List.of(reader.device));
    if (creator != writer) guests.add(writer.device);
    for (int i = oneIn(2) ? 12 : 0; i > 0; i--) guests.add(venue.enrol("absent", Role.ATTENDEE));
    Collections.shuffle(guests, dice);
    for (Device guest : guests) act(creator, room, new Action.Invite(guest.user()));
    story.add(creator + " invites " + guests.size());
    if (creator == writer) return;
    Event last = requireNonNull(creator.disk.events().latestOf(room, creator.device.id())).event();
    List<Peer> company = oneIn(2) ? List.of(writer, creator, annexe) : List.of(writer, creator);
    meet(company, true, 600 * SECOND, () -> writer.replica().history().placed(last.id()) != null);
    // The way of an invitation to its guest is not this story's subject.
    for (Placed each : creator.disk.events().pageAfter(room, null, 100))
      writer.overhear(creator.device, new Item.Slice(null, each.event().bytes(), true, false, 1));
    act(writer, room, new Action.Join());
    if (company.contains(annexe)) meet(company, true, 60 * SECOND, () -> false);
  }

  private void write(int count) {
    for (int i = 0; i < count; i++) {
      String text = new BigInteger(count < 200 ? 100 : 3_000, dice).toString(36);
      unmarked.add(act(writer, room, new Action.Post(text, null)));
    }
    story.add(writer + " writes " + count);
    venue.pass(dice.nextInt(40) * SECOND);
  }

  /** Now and then a member first passes by just long enough to open the room at its last page. */
  private void seekReceipts() {
    if (unmarked.size() > 50 && member.replica().room(room) != null && oneIn(2)) {
      EventId last = new ArrayList<>(unmarked).get(unmarked.size() - 1).id();
      List<Peer> two = List.of(writer, member);
      meet(two, false, 120 * SECOND, () -> member.replica().history().placed(last) != null);
      if (oneIn(2)) restart(member);
      else venue.pass(660 * SECOND);
      meet(two, false, 120 * SECOND, this::hasAllLeft);
    } else {
      meet(withSomeOthers(writer), !oneIn(3), (20 + dice.nextInt(200)) * SECOND, this::hasAllLeft);
    }
    promised.addAll(takeMarked());
  }

  private boolean hasAllLeft() {
    return unmarked.stream().noneMatch(each -> writer.deliveryOf(each) == ONLY_ON_THIS_DEVICE);
  }

  private List<Event> takeMarked() {
    List<Event> marked = new ArrayList<>(unmarked);
    marked.removeIf(each -> writer.deliveryOf(each) == ONLY_ON_THIS_DEVICE);
    marked.forEach(unmarked::remove);
    return marked;
  }

  /** Those whose receipts may be behind the promised marks, or may have relieved a carrier. */
  private List<Peer> custodians() {
    Set<Integer> hints =
        promised.stream().map(each -> each.id().hint()).collect(Collectors.toSet());
    Set<Peer> givers = new HashSet<>();
    for (List<Air.Said> all : List.of(venue.air.said, wifi.said))
      for (Air.Said each : all)
        if (each.item() instanceof Item.DepositReceipt
            || (each.item() instanceof Item.ServerReceipt && each.sender() == annexe)
            || (each.item() instanceof Item.Receipt receipt && hints.contains(receipt.hint())))
          givers.add(each.sender());
    List<Peer> alive = new ArrayList<>(cutOff);
    alive.removeIf(each -> each == writer || !givers.contains(each));
    return alive;
  }

  private void bringBack(Peer node) {
    int way = node == annexe ? 0 : dice.nextInt(3);
    story.add(node + List.of(" goes online", " joins the hall", " meets a relay").get(way));
    if (way == 0) {
      venue.internet.connect(node);
    } else if (way == 1) {
      wifi.network(List.of(hall, node));
    } else {
      Peer relay = venue.bystander("relay");
      wifi.network(List.of(hall, relay));
      venue.pass(30 * SECOND);
      venue.air.hall(relay, node);
    }
  }

  private List<Event> unread() {
    Room shown = reader.replica().room(room);
    List<Event> unread = new ArrayList<>(promised);
    if (shown == null || shown.membership(reader.device.user()) != Membership.JOINED) return unread;
    for (var entry : shown.pageAfter(null, Integer.MAX_VALUE))
      if (entry.verdict().isAccepted()) unread.remove(entry.placed().event());
    return unread;
  }

  private List<Peer> withSomeOthers(Peer first) {
    Set<Peer> company = new LinkedHashSet<>(List.of(first, oneOf(strangers)));
    for (Peer each : cutOff) if (oneIn(3)) company.add(each);
    return new ArrayList<>(company);
  }

  private void meet(List<Peer> company, boolean onWifi, long millis, BooleanSupplier isOver) {
    long start = venue.steadyMillis();
    Set<Peer> place = onWifi ? wifi.network(company) : venue.air.hall(company.toArray(Peer[]::new));
    while (venue.steadyMillis() - start < millis && !isOver.getAsBoolean()) venue.pass(100);
    place.clear();
    long seconds = (venue.steadyMillis() - start) / SECOND;
    story.add(company + " meet for " + seconds + " s on " + (onWifi ? "Wi-Fi" : "Bluetooth"));
  }

  private void restart(Peer node) {
    node.restart();
    story.add(node + " restarts");
  }

  /** The marks so far may rest on this node, and promise nothing for a second loss. */
  private void destroy(Peer node) {
    takeMarked();
    node.switchOff();
    cutOff.remove(node);
    story.add(node + " is destroyed");
  }

  private RoomEvent act(Peer author, EventId where, Action action) {
    for (int tries = 0; tries < 60; tries++, venue.pass(5 * SECOND)) {
      RoomEvent event = ask(author, where, action);
      if (event != null) return event;
    }
    throw new AssertionError(author + " is refused " + action + " after " + story);
  }

  private @Nullable RoomEvent ask(Peer author, EventId where, Action action) {
    Reply reply = new Reply();
    author.tell(replica -> replica.submit(new Request(author.device, where, action, null), reply));
    venue.within(120 * SECOND, reply::hasCome);
    return reply.refusals.isEmpty() ? reply.event() : null;
  }

  private boolean oneIn(int count) {
    return dice.nextInt(count) == 0;
  }

  private Peer oneOf(List<Peer> peers) {
    return peers.get(dice.nextInt(peers.size()));
  }

  /** For a node of the conference with seed 1. */
  static Peer busy(Peer node) {
    node.restartWith(BUSY.copy());
    return node;
  }

  /** More than spare air copies, so phones are partial. The same seed gives the same venue. */
  private static MemoryStore talkElsewhere() {
    Conference same = new Conference(1);
    Device talker = same.organiser;
    MemoryStore store = new MemoryStore();
    History history =
        new History(talker.venue(), store.events(), Notary.PLAIN, new History.Observer() {});
    history.add(talker.enrolment());
    history.add(same.creation);
    RawEvents raw = new RawEvents(same.creation.id());
    RoomEvent last = (RoomEvent) same.creation;
    for (int i = 1; i <= 4_600; i++) {
      last = raw.sign(talker, last, same.wallMillis() + i, 0, new Body.Message("elsewhere"));
      history.add(last);
    }
    store.commit();
    return store;
  }
}
