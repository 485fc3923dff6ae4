package harbor.node.link.internet;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.commit.PooledNotary;
import harbor.node.commit.Request;
import harbor.node.link.Inbox;
import harbor.node.link.Network;
import harbor.node.link.Organiser;
import harbor.node.signing.Answer;
import harbor.node.store.MemoryStore;
import harbor.node.time.Clock;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Notary;
import harbor.room.event.PowerLevels;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.Venue;
import harbor.room.identity.VerifyingKey;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Whole nodes at the ends of real TLS. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RealNodesTest {
  private static final InetAddress HERE = InetAddress.getLoopbackAddress();

  private final Organiser organiser = new Organiser(1);
  private final Device homeDevice = organiser.device(Role.HOME);
  private final Network network = new Network();
  private final List<Node> nodes = new ArrayList<>();

  @AfterEach
  void stop() {
    nodes.forEach(Node::close);
    network.close();
  }

  @Test
  void aRevokedDeviceLosesItsStreamAndGetsNoOtherWhileItsSiblingKeepsOne() throws Exception {
    PrintedBadge badge = organiser.badge(Role.ATTENDEE);
    Device stolen = organiser.enrol(badge);
    Node home = node(homeDevice, new MemoryStore());
    int port = listen(home).port();
    Revocation revocation = organiser.revoke(stolen);

    try (Socket kept = Impostor.honestAs(stolen).dial(port, "TLSv1.3")) {
      assertThat(next(kept)).isNotEmpty();
      publish(home, revocation);
      assertThat(untilHungUp(kept, stolen)).contains(revocation);
    }
    try (Socket again = Impostor.honestAs(stolen).dial(port, "TLSv1.3")) {
      assertDismissed(again, revocation);
    }
    try (Socket talker = Impostor.honestAs(stolen).dial(port, "TLSv1.3")) {
      untilHungUp(
          talker, stolen, new Item.Slice(null, stolen.enrolment().bytes(), false, false, 0));
    }
    Device sibling = organiser.enrol(badge);
    dial(node(sibling, new MemoryStore()), sibling, port);
    await(home, replica -> !replica.history().enrolments(sibling.id()).isEmpty());
    assertThat(home.ask(replica -> replica.history().enrolments(stolen.id())).get()).isEmpty();
  }

  @Test
  void whatALostBadgeHadSaidStillComesHomeAndItIsGivenNothing() throws Exception {
    Device device = organiser.device(Role.ATTENDEE);
    MemoryStore shared = new MemoryStore();
    EventId othersTalk = talk(shared, 100, "Not for a lost badge").get(0);
    Node home = node(homeDevice, shared);
    Node phone = node(device, new MemoryStore());
    Action create = new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL);
    List<EventId> said = new ArrayList<>(List.of(sign(phone, EventId.VENUE, create)));
    for (int i = 0; i < 20; i++)
      said.add(sign(phone, said.get(0), new Action.Post(i + "x".repeat(4_000), null)));
    publish(home, organiser.giveUpAsLost(device, Clock.SYSTEM.wallMillis() + 60_000));

    dial(phone, device, listen(home).port());

    await(home, replica -> said.stream().allMatch(id -> replica.history().placed(id) != null));
    assertThat(phone.ask(replica -> replica.history().placed(othersTalk) == null).get()).isTrue();
  }

  @Test
  void aStreamsEventsAreCheckedWhileTheNodesThreadIsBusy() throws Exception {
    Device gateway = organiser.device(Role.GATEWAY);
    Enrolment guest = organiser.device(Role.ATTENDEE).enrolment();
    BlockingQueue<Thread> checkers = new LinkedBlockingQueue<>();
    Notary noting =
        new Notary() {
          @Override
          public boolean isGenuine(Enrolment enrolment, Venue venue) {
            if (enrolment.equals(guest)) checkers.add(Thread.currentThread());
            return enrolment.isGenuine(venue);
          }
        };
    Notary pooled = new PooledNotary(noting, work -> new Thread(work).start(), 1);
    Node home =
        new Node(new Replica(homeDevice, new MemoryStore(), pooled, Clock.SYSTEM, new Random(1)));
    nodes.add(home);
    home.start();
    List<Item> items = List.of(new Item.Slice(null, guest.bytes(), false, false, 0));
    byte[] frame = new Frame(Frame.tagOf(gateway.venue()), gateway.id(), false, items).encode();
    CompletableFuture<Boolean> free = new CompletableFuture<>();

    try (Socket socket = Impostor.honestAs(gateway).dial(listen(home).port(), "TLSv1.3")) {
      assertThat(next(socket)).isNotEmpty();
      home.tell(replica -> free.join());
      write(socket, frame);
      assertThat(checkers.poll(60, TimeUnit.SECONDS)).isNotNull();
      free.complete(true);
      await(home, replica -> replica.history().placed(guest.id()) != null);
    } finally {
      free.complete(true);
    }
    assertThat(checkers).isEmpty();
  }

  private static EventId sign(Node node, EventId room, Action action) throws Exception {
    CompletableFuture<RoomEvent> signed = new CompletableFuture<>();
    Answer answer = Answer.completing(signed);
    node.tell(replica -> replica.submit(new Request(replica.device(), room, action, null), answer));
    return signed.get().id();
  }

  @Test
  void aNewDeviceOfARevokedBadgeGetsNoStream() throws Exception {
    PrintedBadge badge = organiser.badge(Role.GATEWAY);
    Revocation revocation = organiser.revokeBadgeOf(organiser.enrol(badge));
    Node home = node(homeDevice, new MemoryStore());
    publish(home, revocation);

    Impostor thief = Impostor.honestAs(organiser.enrol(badge));
    try (Socket socket = thief.dial(listen(home).port(), "TLSv1.3")) {
      assertDismissed(socket, revocation);
    }
  }

  @Test
  void aRevokedHomeServerLosesItsStreamAndGetsNoOther() throws Exception {
    Device device = organiser.device(Role.GATEWAY);
    Node gateway = node(device, new MemoryStore());
    Revocation revocation = organiser.revokeBadgeOf(homeDevice);
    try (ServerSocket server = Impostor.honestAs(homeDevice).listen()) {
      dial(gateway, device, server.getLocalPort());
      try (Socket kept = server.accept()) {
        assertThat(next(kept)).isNotEmpty();
        publish(gateway, revocation);
        assertThat(untilHungUp(kept, homeDevice)).contains(revocation);
      }
      try (Socket again = server.accept()) {
        assertDismissed(again, revocation);
      }
    }
  }

  @Test
  void fiftyThousandEventsGetThroughThoughTheStreamIsCutOnTheWay() throws Exception {
    MemoryStore archive = new MemoryStore();
    List<EventId> ids = talk(archive, 50_000, "x".repeat(8 * Stream.UNSENT_BYTES_MAX / 50_000));
    HomeListener listener = listen(node(homeDevice, archive));
    Device device = organiser.device(Role.GATEWAY);
    Node gateway = node(device, new MemoryStore());

    dial(gateway, device, listener.port());
    await(gateway, replica -> replica.status().eventsHeld() > 5_000);
    listener.hangUp(0);

    await(gateway, replica -> ids.stream().allMatch(id -> replica.history().placed(id) != null));
  }

  /** By a hundred speakers, as one badge may not sign so much. */
  private List<EventId> talk(MemoryStore store, int count, String text) throws Refused {
    Notary trusting =
        new Notary() {
          @Override
          public boolean isSignedBy(Event event, Venue venue, VerifyingKey key) {
            return true;
          }
        };
    History history =
        new History(homeDevice.venue(), store.events(), trusting, new History.Observer() {});
    Action create = new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL);
    List<EventId> ids = new ArrayList<>();
    while (ids.size() < count) {
      Device speaker = organiser.device(Role.ATTENDEE);
      history.add(speaker.enrolment());
      EventId room = EventId.VENUE;
      for (int i = 0; i < count / 100; i++) {
        Action action = i == 0 ? create : new Action.Post(text, null);
        Event event = history.compose(speaker, room, action, 1_000L * ids.size());
        history.add(event);
        ids.add(event.id());
        if (i == 0) room = event.id();
      }
    }
    store.commit();
    return ids;
  }

  private Node node(Device device, MemoryStore store) {
    Node node = new Node(new Replica(device, store, Notary.PLAIN, Clock.SYSTEM, new Random(1)));
    nodes.add(node);
    node.start();
    return node;
  }

  private HomeListener listen(Node home) throws IOException {
    HomeListener listener =
        new HomeListener(network, Inbox.of(home), homeDevice, new InetSocketAddress(HERE, 0));
    home.tell(replica -> replica.attach(listener));
    listener.start();
    return listener;
  }

  private void dial(Node node, Device device, int port) {
    InetSocketAddress home = InetSocketAddress.createUnresolved(HERE.getHostAddress(), port);
    Link dialler = new HomeDialler(network, Inbox.of(node), device, List.of(home));
    node.tell(replica -> replica.attach(dialler));
  }

  private static void publish(Node node, Event event) throws Exception {
    CompletableFuture<Boolean> stored = new CompletableFuture<>();
    node.tell(replica -> replica.publish(event, refusal -> stored.complete(refusal == null)));
    assertThat(stored.get()).isTrue();
  }

  private static void await(Node node, Predicate<Replica> condition) throws Exception {
    while (!node.ask(condition::test).get()) Thread.sleep(50);
  }

  private static void assertDismissed(Socket socket, Revocation revocation) throws IOException {
    assertThat(eventsIn(next(socket))).containsExactly(revocation);
    assertThat(socket.getInputStream().readAllBytes()).isEmpty();
  }

  /** Answers every frame, so that silence is no reason to hang up. Returns the events that came. */
  private static List<Event> untilHungUp(Socket socket, Device self, Item... answer) {
    byte[] frame = new Frame(Frame.tagOf(self.venue()), self.id(), false, List.of(answer)).encode();
    List<Event> events = new ArrayList<>();
    try {
      while (true) {
        try {
          write(socket, frame);
        } catch (IOException closedAlready) {
          // What came before the end can still be read.
        }
        events.addAll(eventsIn(next(socket)));
      }
    } catch (IOException end) {
      assertThat(end).isNotInstanceOf(SocketTimeoutException.class);
      return events;
    }
  }

  private static void write(Socket socket, byte[] frame) throws IOException {
    DataOutputStream out = new DataOutputStream(socket.getOutputStream());
    out.writeShort(frame.length);
    out.write(frame);
  }

  private static List<Item> next(Socket socket) throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    return Frame.decode(in.readNBytes(in.readUnsignedShort())).items();
  }

  private static List<Event> eventsIn(List<Item> items) {
    List<Event> events = new ArrayList<>();
    for (Item item : items) {
      if (item instanceof Item.Slice slice) events.add(Event.decode(slice.bytes()));
    }
    return events;
  }
}
