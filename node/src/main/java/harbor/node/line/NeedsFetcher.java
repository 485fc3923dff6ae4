package harbor.node.line;

import harbor.node.line.NeedsMessage.Need;
import harbor.node.line.NeedsMessage.Urgency;
import harbor.room.History;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.EventStore;
import harbor.room.graph.Placed;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks the server that brought new talk for whatever keeps that from being shown. A backlog is
 * copied from its oldest end, and what new talk rests on is at the other.
 */
public final class NeedsFetcher {
  /** Events overtake each other by less on a local network, and requests share a frame. */
  private static final long GATHER_MILLIS = 20;

  private static final long RETRY_MILLIS_MIN = 1_000;
  private static final int TRIES_MAX = 5;
  private static final int WANTED_MAX = 8_192;
  private static final int VISITED_MAX = 32_768;
  private static final int ORPHANS_MAX = 4_096;

  /** Whom an event is asked of, and how pressingly. */
  public record Errand(Neighbour source, Urgency urgency) {}

  private static final class Wanted {
    final Need need;

    /** The event's id or a link to it. Null if only its hint is known. */
    final @Nullable EventId id;

    final Errand errand;
    int tries;
    long dueAt;

    Wanted(Need need, @Nullable EventId id, Errand errand) {
      this.need = need;
      this.id = id;
      this.errand = errand;
    }
  }

  private final EventStore events;
  private final Supplier<History> history;
  private final Timers timers;
  private final BiConsumer<byte[], Neighbour> out;
  private final Timers.Alarm ask;
  private final Map<Integer, Wanted> wanted = new BoundedMap<>(WANTED_MAX);

  /** The waiting events whose needs have been looked into, and for whom. */
  private final Map<EventId, Errand> visited = new BoundedMap<>(VISITED_MAX);

  /** Sync keeps these out of the store until it has their devices' enrolments. */
  private final Map<Integer, Event> orphans = new BoundedMap<>(ORPHANS_MAX);

  public NeedsFetcher(
      EventStore events,
      Supplier<History> history,
      Timers timers,
      BiConsumer<byte[], Neighbour> out) {
    this.events = events;
    this.history = history;
    this.timers = timers;
    this.out = out;
    this.ask = timers.alarm(this::ask);
  }

  /** Tell of these first, for each commit. */
  public void orphaned(Event event) {
    orphans.put(event.id().hint(), event);
  }

  /** For each event that has come. An answer ends with the one that was asked for. */
  public void came(Event event) {
    Wanted met = wanted.isEmpty() ? null : wanted.get(event.id().hint());
    if (met == null || (met.id != null && !isNamedBy(met.id, event))) return;
    wanted.remove(event.id().hint());
    pursue(event, met.errand);
  }

  public void placed(EventId id) {
    if (!visited.isEmpty()) visited.remove(id);
    if (!orphans.isEmpty()) orphans.remove(id.hint());
  }

  /** As {@link #pursue}, for an event that may not be here itself. */
  public void fetch(int hint, Errand errand) {
    List<Event> here = atHand(hint);
    if (here.isEmpty()) want(new Need(hint, Need.UNKNOWN), null, errand);
    for (Event each : here) pursue(each, errand);
  }

  /** Goes through all that the event waits for and is here, and asks for the rest. */
  public void pursue(Event waiting, Errand errand) {
    Deque<Event> open = new ArrayDeque<>(List.of(waiting));
    while (!open.isEmpty()) {
      Event event = open.remove();
      if (events.placed(event.id()) != null || !goesFurther(errand, visited.get(event.id())))
        continue;
      visited.put(event.id(), errand);
      List<EventId> needs = new ArrayList<>(event.needs());
      if (event instanceof RoomEvent talk && talk.link() != null) needs.add(talk.link());
      for (EventId need : needs) {
        List<Event> here = atHand(need.hint());
        here.removeIf(each -> !isNamedBy(need, each));
        open.addAll(here);
        if (here.isEmpty() && !history.get().isVoid(need))
          want(new Need(need.hint(), heldUntil(need, event)), need, errand);
      }
    }
  }

  private static boolean goesFurther(Errand errand, @Nullable Errand earlier) {
    return earlier == null
        || !earlier.source().lane.isOpen()
        || errand.urgency().isAbove(earlier.urgency());
  }

  private List<Event> atHand(int hint) {
    List<Event> here = new ArrayList<>(events.heldWithHint(hint));
    Event orphan = orphans.get(hint);
    if (orphan != null && !here.contains(orphan)) here.add(orphan);
    return here;
  }

  private static boolean isNamedBy(EventId idOrLink, Event event) {
    return event.id().asLink().equals(idOrLink.asLink());
  }

  private long heldUntil(EventId need, Event of) {
    if (!(of instanceof RoomEvent event)
        || !event.previousHint().isPresent()
        || event.previousHint().getAsInt() != need.hint()) return Need.UNKNOWN;
    long until = 0;
    for (Placed room : events.placedWithHint(event.roomHint())) {
      Placed latest = events.latestOf(room.id(), event.device());
      if (latest != null) until = latest.event().clock();
    }
    return until;
  }

  private void want(Need need, @Nullable EventId id, Errand errand) {
    Wanted known = wanted.get(need.hint());
    boolean isNews =
        known == null
            || goesFurther(errand, known.errand)
            || need.heldUntil() < known.need.heldUntil();
    if (!isNews) return;
    wanted.put(need.hint(), new Wanted(need, id, errand));
    ask.within(GATHER_MILLIS);
  }

  private void ask() {
    Map<Errand, List<Need>> due = new LinkedHashMap<>();
    for (Wanted each : wanted.values()) {
      Neighbour source = each.errand.source();
      if (each.tries == TRIES_MAX || !source.lane.isOpen()) continue;
      if (each.tries == 0 || each.dueAt <= timers.now()) {
        due.computeIfAbsent(each.errand, same -> new ArrayList<>()).add(each.need);
        long patience = Math.max(RETRY_MILLIS_MIN, 3L * source.lane.roundTripMillis());
        each.dueAt = timers.now() + (patience << each.tries++);
      }
      ask.within(Math.max(GATHER_MILLIS, each.dueAt - timers.now()));
    }
    due.forEach(this::send);
  }

  private void send(Errand errand, List<Need> needs) {
    for (int at = 0; at < needs.size(); at += NeedsMessage.ITEMS_MAX) {
      List<Need> some = needs.subList(at, Math.min(needs.size(), at + NeedsMessage.ITEMS_MAX));
      out.accept(new NeedsMessage.Request(errand.urgency(), some).encode(), errand.source());
    }
  }
}
