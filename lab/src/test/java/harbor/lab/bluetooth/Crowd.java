package harbor.lab.bluetooth;

import static java.util.Objects.requireNonNull;

import harbor.lab.scenario.Scenario;
import harbor.lab.setup.Setup;
import harbor.lab.sim.CachingNotary;
import harbor.lab.time.Micros;
import harbor.node.Answer;
import harbor.node.Listener;
import harbor.node.Request;
import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.Change;
import harbor.room.Refused;
import harbor.room.event.EventId;
import harbor.room.event.Notary;
import harbor.room.event.RoomEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A hundred members of one room, who have nothing but Bluetooth. All begin away. */
final class Crowd {
  static final int SIZE = 100;

  private static final long SETTLED_MILLIS = 60_000;

  private record Sent(Phone author, long atMillis) {}

  final Ether ether;
  final List<Phone> phones = new ArrayList<>();

  /** For each phone that was there from a message's sending to its showing. */
  final Sample messageSeconds = new Sample();

  /** The same, where reader and author had both been there for a minute. */
  final Sample settledSeconds = new Sample();

  private final EventId room;
  private final Map<EventId, Sent> sent = new HashMap<>();
  private final Map<Phone, Set<EventId>> shown = new HashMap<>();
  private final Map<Phone, Long> cameAtMillis = new HashMap<>();
  private boolean talking;

  /**
   * @param broadcasting the share of phones that have extended advertising
   */
  Crowd(long seed, double broadcasting) {
    ether = new Ether(seed);
    Notary notary = new CachingNotary();
    MemoryStore prepared = new MemoryStore();
    Setup setup = new Setup(scenario(seed), Phone.WALL_AT_ZERO_MILLIS, prepared, notary);
    prepared.freeze();
    room = setup.room("talk");
    for (int i = 0; i < SIZE; i++) {
      var device = setup.cast().device("p" + i);
      watch(new Phone(ether, device, prepared.copy(), notary, ether.chance(broadcasting)));
    }
    ether.every(1_000, this::talk);
  }

  /** Puts a phone anywhere in a hall of 40 m by 30 m, whose west wall is so far east. */
  void arrive(Phone phone, double eastMetres) {
    phone.radio.x = eastMetres + 40 * ether.random.nextDouble();
    phone.radio.y = 30 * ether.random.nextDouble();
    cameAtMillis.put(phone, ether.nowMillis());
    phone.radio.switchOn();
  }

  void leave(Phone phone) {
    cameAtMillis.remove(phone);
    phone.radio.switchOff();
  }

  /** Up and down a concourse of that length, at 1 m/s. */
  void stroll(Phone phone, double metres) {
    double[] step = {ether.chance(0.5) ? 1 : -1};
    ether.every(
        1_000,
        () -> {
          if (phone.radio.x < 0 || phone.radio.x > metres) step[0] = phone.radio.x < 0 ? 1 : -1;
          phone.radio.x += step[0];
        });
  }

  List<Phone> present() {
    return phones.stream().filter(each -> each.radio.isOn()).toList();
  }

  List<Phone> away() {
    return phones.stream().filter(each -> !each.radio.isOn()).toList();
  }

  Phone any(List<Phone> among) {
    return among.get(ether.random.nextInt(among.size()));
  }

  int secondsHere(Phone phone) {
    return (int) (ether.nowMillis() - requireNonNull(cameAtMillis.get(phone))) / 1_000;
  }

  /** One message a second, from anyone who is there. */
  void setTalking(boolean talking) {
    this.talking = talking;
  }

  void pass(int seconds) {
    ether.agenda.runUntil(ether.agenda.nowMicros() + seconds * Micros.SECOND);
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
  Set<ModelRadio> mesh() {
    Set<ModelRadio> largest = Set.of();
    for (Phone phone : present()) {
      if (largest.contains(phone.radio)) continue;
      Set<ModelRadio> mesh = new HashSet<>();
      explore(phone.radio, mesh);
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
            each -> each.getValue().atMillis() < cameAt && each.getValue().author().radio.isOn())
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

  private static void explore(ModelRadio radio, Set<ModelRadio> found) {
    if (!found.add(radio)) return;
    for (ModelRadio.End end : radio.ends) if (end.carries()) explore(end.peer(), found);
    for (ModelRadio other : radio.broadcastPartners()) explore(other, found);
  }

  private void watch(Phone phone) {
    phones.add(phone);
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
    double seconds = (double) (ether.nowMillis() - message.atMillis()) / 1_000;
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
    Phone author = any(present());
    Action post = new Action.Post("%060d".formatted(messages()), null);
    Request request = new Request(author.replica.device(), room, post, null);
    Answer answer =
        new Answer() {
          @Override
          public void confirmed(RoomEvent event) {
            sent.put(event.id(), new Sent(author, ether.nowMillis()));
          }

          @Override
          public void refused(Refused refusal) {
            throw new AssertionError(refusal);
          }
        };
    author.tell(replica -> replica.submit(request, answer));
  }

  private static Scenario scenario(long seed) {
    List<String> names = IntStream.range(0, SIZE).mapToObj(i -> "'p" + i + "'").toList();
    String json =
        """
        {'name': 'crowd', 'seed': %d, 'duration_s': 1, 'nodes': %s, 'cells': [], 'steps': [],
         'rooms': [{'id': 'talk', 'creator': 'p0', 'members': %s}]}"""
            .formatted(
                seed,
                names.stream().map("{'id': %s, 'role': 'phone'}"::formatted).toList(),
                names.subList(1, SIZE));
    return Scenario.parse(json.replace('\'', '"'));
  }
}
