package harbor.lab.bluetooth;

import static java.util.Objects.requireNonNull;

import harbor.lab.air.Air;
import harbor.lab.air.Station;
import harbor.lab.scenario.CellSpec;
import harbor.lab.scenario.Conditions;
import harbor.lab.scenario.FloorSpec;
import harbor.lab.scenario.NodeSpec;
import harbor.lab.scenario.Point;
import harbor.lab.scenario.RoomSpec;
import harbor.lab.scenario.Scenario;
import harbor.lab.scenario.Step;
import harbor.lab.setup.Setup;
import harbor.lab.sim.CachingNotary;
import harbor.lab.time.Agenda;
import harbor.lab.time.Micros;
import harbor.node.Listener;
import harbor.node.commit.Request;
import harbor.node.signing.Answer;
import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.Change;
import harbor.room.Refused;
import harbor.room.event.EventId;
import harbor.room.event.Notary;
import harbor.room.event.RoomEvent;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A hundred members of one room, who have nothing but Bluetooth. All begin away. */
final class Crowd {
  static final int SIZE = 100;

  /** Of a connection or a broadcast, one way. */
  static final long DELAY_MILLIS = Long.getLong("crowd.delay", 100);

  private static final long SETTLED_MILLIS = 60_000;

  private record Sent(Phone author, long atMillis) {}

  final Random random;
  final List<Phone> phones = new ArrayList<>();

  /** For each phone that was there from a message's sending to its showing. */
  final Sample messageSeconds = new Sample();

  /** The same, where reader and author had both been there for a minute. */
  final Sample settledSeconds = new Sample();

  private final Agenda agenda = new Agenda(0);
  private final Air air;
  private final Map<Station, Phone> byStation = new HashMap<>();
  private final EventId room;
  private final Map<EventId, Sent> sent = new HashMap<>();
  private final Map<Phone, Set<EventId>> shown = new HashMap<>();
  private final Map<Phone, Long> cameAtMillis = new HashMap<>();
  private boolean talking;
  private long bytesSent;

  /** Where a phone stands, and where it walks. */
  interface Layout {
    Point place(int phone, Random random);

    default List<Step.Walk> walks(String node, int phone, Point place, Random random) {
      return List.of();
    }
  }

  /**
   * @param broadcasting the share of phones that have extended advertising
   */
  Crowd(long seed, double broadcasting, Layout layout) {
    random = new Random(seed);
    Notary notary = new CachingNotary();
    MemoryStore prepared = new MemoryStore();
    Scenario scenario = scenario(seed, layout);
    Setup setup = new Setup(scenario, Phone.WALL_AT_ZERO_MILLIS, prepared, notary);
    prepared.freeze();
    air = new Air(scenario, agenda, new SplittableRandom(seed));
    room = setup.room("talk");
    List<UnreliableRadio> radios = new ArrayList<>();
    Random faults = new Random(-seed);
    for (NodeSpec node : scenario.nodes()) {
      var device = setup.cast().device(node.id());
      Random own = new Random(random.nextLong());
      Station station = air.station(node.id());
      var radio = new UnreliableRadio(station, agenda, faults, radios);
      Phone phone = new Phone(station, radio, agenda, device, prepared.copy(), notary, own);
      if (random.nextDouble() >= broadcasting) phone.removeExtendedAdvertising();
      watch(phone);
    }
  }

  /** Anywhere in a hall of 40 m by 30 m, whose west wall is so far east. */
  static Point inHall(double eastMetres, Random random) {
    return new Point(eastMetres + 40 * random.nextDouble(), 30 * random.nextDouble());
  }

  void arrive(Phone phone) {
    cameAtMillis.put(phone, nowMillis());
    phone.switchOn();
  }

  void leave(Phone phone) {
    cameAtMillis.remove(phone);
    phone.switchOff();
  }

  List<Phone> present() {
    return phones.stream().filter(each -> each.station.isOn()).toList();
  }

  List<Phone> honest() {
    return present().stream().filter(Phone::isHonest).toList();
  }

  List<Phone> away() {
    return phones.stream().filter(each -> !each.station.isOn()).toList();
  }

  long connectionsMade() {
    return air.usage().connections().size();
  }

  long bytesSent() {
    return bytesSent;
  }

  private long nowMillis() {
    return agenda.nowMicros() / Micros.MILLISECOND;
  }

  Phone any(List<Phone> among) {
    return among.get(random.nextInt(among.size()));
  }

  int secondsHere(Phone phone) {
    return (int) (nowMillis() - requireNonNull(cameAtMillis.get(phone))) / 1_000;
  }

  /** One message a second, from anyone who is there. */
  void setTalking(boolean talking) {
    this.talking = talking;
  }

  void pass(int seconds) {
    for (int second = 0; second < seconds; second++) {
      talk();
      agenda.runUntil(agenda.nowMicros() + Micros.SECOND);
      air.readMeters(line -> bytesSent += line.bytes());
    }
  }

  /** The seconds that it took; or the limit, if it did not happen. */
  int await(int secondsMax, BooleanSupplier condition) {
    int seconds = 0;
    for (; seconds < secondsMax && !condition.getAsBoolean(); seconds++) pass(1);
    return seconds;
  }

  /**
   * The largest mesh, judged by the connections that really carry and the broadcasts that are
   * heard.
   */
  Set<Phone> mesh() {
    Set<Phone> largest = Set.of();
    for (Phone phone : present()) {
      if (largest.contains(phone)) continue;
      Set<Phone> mesh = new HashSet<>();
      explore(phone, mesh);
      if (mesh.size() > largest.size()) largest = mesh;
    }
    return largest;
  }

  boolean isOneMesh() {
    return mesh().size() == present().size();
  }

  /** Whether it shows all that was sent before it came by those who are still there. */
  boolean hasCaughtUp(Phone phone) {
    long cameAt = requireNonNull(cameAtMillis.get(phone));
    Set<EventId> ids = requireNonNull(shown.get(phone));
    return sent.entrySet().stream()
        .filter(
            each -> each.getValue().atMillis() < cameAt && each.getValue().author().station.isOn())
        .allMatch(each -> ids.contains(each.getKey()));
  }

  int messages() {
    return sent.size();
  }

  /** Messages that were confirmed and are not shown, summed over all phones. */
  long missing() {
    return shown.values().stream()
        .mapToLong(ids -> sent.keySet().stream().filter(id -> !ids.contains(id)).count())
        .sum();
  }

  /** Messages that this phone does not show. */
  long missingAt(Phone phone) {
    Set<EventId> ids = requireNonNull(shown.get(phone));
    return sent.keySet().stream().filter(id -> !ids.contains(id)).count();
  }

  private void explore(Phone phone, Set<Phone> found) {
    if (!found.add(phone)) return;
    for (Station station : phone.radio.partners()) {
      Phone other = requireNonNull(byStation.get(station));
      if (phone.radio.reaches(other.radio) && other.radio.partners().contains(phone.station))
        explore(other, found);
    }
    if (!phone.listens()) return;
    for (Phone other : phones)
      if (other.listens() && phone.radio.reaches(other.radio)) explore(other, found);
  }

  private void watch(Phone phone) {
    phones.add(phone);
    byStation.put(phone.station, phone);
    Set<EventId> ids = new HashSet<>();
    shown.put(phone, ids);
    phone.replica.room(room);
    phone.replica.listen(
        new Listener() {
          @Override
          public void changed(Change change) {
            EventId id = change.placed().event().id();
            if (change.shows() && ids.add(id)) noteWait(phone, sent.get(id));
          }
        });
  }

  private void noteWait(Phone reader, @Nullable Sent message) {
    if (message == null || !isHereSince(reader, message.atMillis())) return;
    double seconds = (double) (nowMillis() - message.atMillis()) / 1_000;
    messageSeconds.add(seconds);
    long before = message.atMillis() - SETTLED_MILLIS;
    if (isHereSince(reader, before) && isHereSince(message.author(), before))
      settledSeconds.add(seconds);
  }

  private boolean isHereSince(Phone phone, long millis) {
    return cameAtMillis.getOrDefault(phone, Long.MAX_VALUE) <= millis;
  }

  private void talk() {
    if (!talking) return;
    Phone author = any(honest());
    Action post = new Action.Post("%060d".formatted(messages()), null);
    Request request = new Request(author.replica.device(), room, post, null);
    Answer answer =
        new Answer() {
          @Override
          public void confirmed(RoomEvent event) {
            sent.put(event.id(), new Sent(author, nowMillis()));
          }

          @Override
          public void refused(Refused refusal) {
            throw new AssertionError(refusal);
          }
        };
    author.tell(replica -> replica.submit(request, answer));
  }

  private Scenario scenario(long seed, Layout layout) {
    List<NodeSpec> nodes = new ArrayList<>();
    List<Step> walks = new ArrayList<>();
    for (int i = 0; i < SIZE; i++) {
      Point place = layout.place(i, random);
      nodes.add(new NodeSpec("p" + i, NodeSpec.Role.PHONE, 0, false, null, place, false, 1));
      walks.addAll(layout.walks("p" + i, i, place, random));
    }
    walks.sort(Comparator.comparingDouble(Step::at));
    List<String> names = nodes.stream().map(NodeSpec::id).toList();
    Conditions conditions = new Conditions(1_000, 100, 2.0 * DELAY_MILLIS, 0.1, 0);
    FloorSpec floor = new FloorSpec(30, 30, true, 20, 0);
    CellSpec cell =
        new CellSpec(
            "floor",
            Link.Medium.BLUETOOTH,
            Link.Mode.BROADCAST,
            244,
            names,
            null,
            conditions,
            floor);
    RoomSpec talk = new RoomSpec("talk", "p0", List.of(), names.subList(1, SIZE), false);
    return new Scenario(
        "crowd", "", seed, 1, nodes, List.of(cell), List.of(talk), walks, List.of());
  }
}
