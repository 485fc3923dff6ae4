package harbor.lab.bench;

import static java.util.Objects.requireNonNull;

import harbor.lab.bench.Conference.Session;
import harbor.lab.bench.HostileSigner.Form;
import harbor.lab.bench.WorkMeter.Steps;
import harbor.lab.setup.CredulousNotary;
import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.Admission;
import harbor.room.Entry;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.Kind;
import harbor.room.event.Revocation;
import harbor.room.event.Version2;
import harbor.room.graph.EventStore;
import harbor.room.graph.MemoryEventStore;
import harbor.room.identity.BadgeRange;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Gives one node a hostile graph, with every room open, and holds its work to the bounds in section
 * 3.2 of the protocol. It runs inside a {@link WorkMeter}, and returns what it counted.
 */
public final class CostTrial implements Function<String, String> {
  static final int BADGES = 3;

  /** A step takes some 10 ns, and a call to SQLite, or a row from it, some 5 µs. */
  private static final int STEPS_PER_ROW = 500;

  private static final int BATCH_EVENTS = 256;
  private static final int CROWD = 3_000;

  private static final long BATCH_STEPS_MAX = 20_000_000L * BADGES;
  private static final long START_STEPS_MAX = 60_000_000L * BADGES;

  private static final long DIRECTORY_STEPS_MAX = 1_000_000L * BADGES;

  /** It does not grow with the badges. */
  private static final long READ_STEPS_MAX = 1_000_000;

  private final MemoryEventStore store = new MemoryEventStore();
  private final Conference conference = new Conference(new MemoryStore());
  private final List<Device> people = conference.enrol(5);
  private final Session hall = conference.convene(people);
  private History history = open();
  private boolean erasesPosts;

  /**
   * For a name in {@link HostileGraph#KNOWN}, or a seed. It may be followed by " in version 2" or "
   * as stubs".
   */
  @Override
  public String apply(String title) {
    String name = title.split(" ", 2)[0];
    HostileGraph graph = HostileGraph.named(name);
    conference.chat(List.of(hall), 20);
    for (byte[] bytes : conference.drain()) history.add(Event.decode(bytes));
    history.room(hall.id());
    List<Device> badges = List.of(conference.newDevice(), conference.newDevice(), newGateway());
    var victim = new HostileSigner.Victim(hall.id(), people.get(0).user(), hall.recent().get(0));
    Form form = title.endsWith(" in version 2") ? new Form(Version2::sign, false) : Form.PRESENT;
    List<Event> events = HostileSigner.sign(graph, badges, victim, form, Conference.START_MILLIS);
    erasesPosts = title.endsWith(" as stubs");
    if (name.equals("retained-levels")) addACrowdThatCitesTheLevelsOf(badges.get(1), events);

    if (name.startsWith("lost-")) events.addAll(events.size() - 1, lossOfTheAttendees(badges));

    long batchSteps = 0;
    int last = events.size() - (graph.backwards() ? 0 : 1);
    for (int from = 0, to = BADGES + 1; from < last; from = to, to += BATCH_EVENTS) {
      List<Event> batch = events.subList(from, Math.min(to, last));
      batchSteps = Math.max(batchSteps, Steps.of("a batch", BATCH_STEPS_MAX, () -> takeIn(batch)));
    }
    while (history.hasBacklog()) {
      batchSteps =
          Math.max(batchSteps, Steps.of("a batch", BATCH_STEPS_MAX, () -> takeIn(List.of())));
    }
    long firstReadSteps = Steps.of("the first read", BATCH_STEPS_MAX, this::read);
    // One more event must not make the node read all the earlier ones again.
    takeIn(events.subList(last, events.size()));
    long readSteps = Steps.of("an honest read", READ_STEPS_MAX, this::read);
    Steps.of("the directory", DIRECTORY_STEPS_MAX, history::directory);
    long startSteps = Steps.of("a start", START_STEPS_MAX, this::restart);
    return String.format(
        "%,d events; steps: batch %,d, first read %,d, read %,d, start %,d",
        events.size(), batchSteps, firstReadSteps, readSteps, startSteps);
  }

  private Device newGateway() {
    return Device.enrol(conference.issue(Role.GATEWAY), SigningKey.generate(new Random(1)));
  }

  /** Each of them then retains all that the badge had signed before its levels. */
  private void addACrowdThatCitesTheLevelsOf(Device badge, List<Event> events) {
    int levels = events.size() - 1;
    while (events.get(levels).kind() != Kind.SET_POWER
        || !badge.user().equals(events.get(levels).author())) levels--;
    Citations cited = new Citations(events.get(levels).id(), null, List.of());
    Draft join =
        new Draft(events.get(BADGES).id(), 0, null, 0, null, cited, List.of(), new Body.Join(null));
    List<Event> crowd = new ArrayList<>();
    for (Device member : Stream.generate(conference::newDevice).limit(CROWD).toList()) {
      crowd.add(member.enrolment());
      crowd.add(member.sign(join));
    }
    events.addAll(levels + 1, crowd);
  }

  /** All their talk is then withdrawn, unless the gateway keeps it. */
  private static List<Event> lossOfTheAttendees(List<Device> badges) {
    BadgeRange range = new BadgeRange(badges.get(0).user(), badges.get(1).user());
    return List.of(
        Revocation.ofRange(
            Conference.ORGANISER, range, Revocation.Reason.LOST, Cut.KEEPS_NOTHING, 0));
  }

  private void takeIn(List<Event> batch) {
    history.placeBacklog();
    for (Event event : batch) {
      if (history.addUnsettled(event) == Admission.STORED && erasesPosts && event.kind().isPost())
        history.erasures().erase(event.id());
    }
    history.settle();
    store.commit();
    for (Event event : batch) if (event.kind() == Kind.CREATE) history.room(event.id());
  }

  private void restart() {
    history = open();
    history.directory();
    read();
  }

  /** What an honest client does first: a name, its rooms, the end of a room, and a post. */
  private void read() {
    history.displayName(people.get(0).user());
    history.enrolments(people.get(0).id());
    history.roomsConcerning(people.get(0).user());
    Room room = requireNonNull(history.room(hall.id()));
    List<Entry> page = room.acceptedPage(true, null, 30);
    while (!page.get(page.size() - 1).verdict().isAccepted())
      page = room.acceptedPage(true, null, 30);
    try {
      history.compose(people.get(1), hall.id(), new Action.Post("Hello", null), 0);
    } catch (Refused refusal) {
      throw new AssertionError(refusal);
    }
  }

  private History open() {
    return new History(
        Conference.VENUE, charging(store), new CredulousNotary(), new History.Observer() {});
  }

  private static <T> Consumer<T> charging(Consumer<T> visitor) {
    return row -> {
      Steps.add(STEPS_PER_ROW);
      visitor.accept(row);
    };
  }

  private static EventStore charging(EventStore store) {
    return (EventStore)
        Proxy.newProxyInstance(
            CostTrial.class.getClassLoader(),
            new Class<?>[] {EventStore.class},
            (proxy, method, arguments) -> {
              int last = arguments == null ? -1 : arguments.length - 1;
              if (last >= 0 && arguments[last] instanceof Consumer<?> visitor)
                arguments[last] = charging(visitor);
              Object result = method.invoke(store, arguments);
              Steps.add(STEPS_PER_ROW * (1 + (result instanceof List<?> rows ? rows.size() : 0)));
              return result;
            });
  }
}
