package harbor.lab.bench;

import harbor.lab.air.Air;
import harbor.lab.air.LinkStack;
import harbor.lab.air.Receiver;
import harbor.lab.air.Station;
import harbor.lab.bench.Conference.Session;
import harbor.lab.scenario.Scenario;
import harbor.lab.time.Agenda;
import harbor.lab.time.Micros;
import harbor.node.commit.Request;
import harbor.node.signing.Answer;
import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.event.Body;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * A few phones at the edge of a venue in which people keep enrolling, making rooms and talking. All
 * of that enters at the home server. The last phone is in one session, and the others in none.
 */
final class GrowingVenue {
  private static final String INTERNET =
      "{'id': 'net', 'kind': 'internet', 'nodes': ['home', %s], 'link_kbit': 10000, 'rtt_ms': 80, 'loss': 0.01}";
  private static final String FLOOR =
      """
      , {'id': 'floor', 'kind': 'bluetooth', 'mode': 'both', 'nodes': [%s'p0', 'p1', 'p2'], 'channel_kbit': 1000,
       'link_kbit': 100, 'rtt_ms': 300, 'loss': 0.1, 'mtu': 244, 'range_m': 15, 'fringe_m': 20, 'broadcast_kbit': 14.6, 'broadcast_ms': 145}
      """;
  private static final String WIFI =
      """
      , {'id': 'wifi', 'kind': 'wifi', 'mode': 'unicast', 'nodes': ['gw', 'p2'], 'channel_kbit': 20000,
       'link_kbit': 1000, 'rtt_ms': 20, 'loss': 0.1, 'mtu': 1400}
      """;

  /** Where the last phone is. */
  enum Place {
    ONLINE_ALONE(INTERNET.formatted("'p2'")),
    ONLINE_ON_A_GATEWAYS_WIFI(INTERNET.formatted("'gw', 'p2'") + WIFI),
    ONLINE_WITH_NEIGHBOURS(INTERNET.formatted("'p2'") + FLOOR.formatted("")),
    BEHIND_AN_ONLINE_PHONE(INTERNET.formatted("'p0'") + FLOOR.formatted("")),
    THREE_HOPS_FROM_A_GATEWAY(INTERNET.formatted("'gw'") + FLOOR.formatted("'gw', "));

    private final String cells;

    Place(String cells) {
      this.cells = cells;
    }
  }

  final Conference conference = new Conference(new MemoryStore());
  final Session announcements;
  final Session session;
  final Phone home;
  final Phone gateway;
  final List<Phone> phones = new ArrayList<>();
  final Phone phone;
  final Air air;

  /** On all the last phone's links. */
  long bytesHeard;

  long bytesFromHome;

  private final Agenda agenda = new Agenda(0);
  private final Random seeds;
  private final List<Session> others = new ArrayList<>();
  private final int scale;

  /**
   * @param scale multiplies the people, the rooms and the talk, but for the one session's
   */
  GrowingVenue(Place place, int scale, int seed) {
    this.scale = scale;
    seeds = new Random(seed);
    air = new Air(scenarioOf(place), agenda, new SplittableRandom(seed));
    home = start("home", Role.HOME);
    gateway = start("gw", Role.GATEWAY);
    for (int i = 0; i < 3; i++) phones.add(start("p" + i, Role.ATTENDEE));
    phone = phones.get(2);
    conference.setClock(Conference.START_MILLIS - 3_600_000);
    announcements = conference.openAnnouncements();
    session = conference.convene(conference.enrol(20));
    for (int i = 0; i < 30 * scale; i++) openRoom(10);
    conference.chat(others, 5_000);
    pass(20);
    act(phone, session.id(), new Action.Join());
    pass(70);
  }

  private static Scenario scenarioOf(Place place) {
    List<String> nodes = new ArrayList<>(List.of("{'id': 'home', 'role': 'home'}"));
    String floor = place.cells.substring(Math.max(0, place.cells.indexOf("'floor'")));
    for (String id : List.of("gw", "p0", "p1", "p2")) {
      boolean stands = floor.startsWith("'floor'") && floor.contains(id);
      nodes.add(
          "{'id': '%s', 'role': '%s'%s}"
              .formatted(
                  id,
                  id.equals("gw") ? "gateway" : "phone",
                  stands ? ", 'xy': [%d, 0]".formatted(12 * nodes.size()) : ""));
    }
    return Scenario.parse(
        "{'name': 'edge', 'seed': 1, 'duration_s': 1, 'rooms': [], 'steps': [], 'nodes': %s, 'cells': [%s]}"
            .formatted(nodes, place.cells)
            .replace('\'', '"'));
  }

  private Phone start(String name, Role role) {
    Device device = Device.enrol(conference.issue(role), SigningKey.generate(seeds));
    Phone node =
        new Phone(
            device,
            new MemoryStore(),
            agenda,
            Conference.START_MILLIS,
            new Random(seeds.nextLong()));
    Station station = air.station(name);
    LinkStack links =
        new LinkStack(
            station,
            device,
            new Meter(node, name.equals("p2")),
            new Random(seeds.nextLong()),
            true);
    node.tell(replica -> links.links().forEach(replica::attach));
    return node;
  }

  /** Of people who have just enrolled, and have each chosen a name. */
  private void openRoom(int people) {
    List<Device> members = conference.enrol(people);
    for (Device each : members)
      conference.act(each, EventId.VENUE, new Action.Rename("Dr " + each.user()));
    Session room = conference.convene(members);
    conference.act(
        members.get(0),
        room.id(),
        new Action.Configure(Body.Setting.NAME, "Café " + others.size()));
    others.add(room);
  }

  void pass(int seconds) {
    for (int i = 0; i < seconds; i++) {
      long second = agenda.nowMicros() / Micros.SECOND;
      for (int j = 0; j < scale; j++) {
        tellTheTime();
        if (second % 4 == 0) openRoom(2);
        tellTheTime();
        conference.chat(others, 8);
      }
      tellTheTime();
      conference.chat(List.of(second % 30 == 0 ? announcements : session), 1);
      List<byte[]> fresh = conference.drain();
      home.tell(
          replica -> fresh.forEach(each -> replica.publish(Event.decode(each), refusal -> {})));
      agenda.runUntil(agenda.nowMicros() + Micros.SECOND);
    }
    tellTheTime();
  }

  private void tellTheTime() {
    conference.setClock(home.wallMillis());
  }

  /** Returns the seconds that it took, or more than the limit. */
  int await(int secondsMax, BooleanSupplier done) {
    int seconds = 0;
    for (; seconds <= secondsMax && !done.getAsBoolean(); seconds++) pass(1);
    return seconds;
  }

  /** Tries until the phone confirms it. */
  EventId act(Phone actor, EventId room, Action action) {
    for (int tries = 0; tries < 60; tries++) {
      CompletableFuture<RoomEvent> answer = new CompletableFuture<>();
      Request request = new Request(actor.replica.device(), room, action, null);
      actor.tell(replica -> replica.submit(request, Answer.completing(answer)));
      await(20, answer::isDone);
      if (answer.isDone() && !answer.isCompletedExceptionally()) return answer.join().id();
      pass(1);
    }
    throw new AssertionError("never confirmed: " + action);
  }

  private final class Meter implements Receiver {
    private final Phone node;
    private final boolean counts;

    Meter(Phone node, boolean counts) {
      this.node = node;
      this.counts = counts;
    }

    @Override
    public void heard(Link link, long peer, byte[] frame) {
      if (counts) bytesHeard += frame.length;
      if (counts && link.medium() == Link.Medium.INTERNET) bytesFromHome += frame.length;
      node.heard(link, peer, frame);
    }

    @Override
    public void peerCame(Link link, long peer) {
      node.peerCame(link, peer);
    }

    @Override
    public void peerLeft(Link link, long peer) {
      node.peerLeft(link, peer);
    }
  }
}
