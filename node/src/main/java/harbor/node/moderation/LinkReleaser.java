package harbor.node.moderation;

import harbor.node.commit.BackgroundWriter;
import harbor.node.commit.StoredHistory;
import harbor.node.signing.Readiness;
import harbor.node.time.Clock;
import harbor.node.time.Stopwatch;
import harbor.room.History;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.sync.Sync;
import harbor.sync.lane.Arrival;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Has a server release a message whose link cannot be fetched, if another person's talk waits on
 * it. Otherwise one lost or made-up link would silence whoever answered that message, for good.
 */
public final class LinkReleaser implements BackgroundWriter {
  /** Of time in which the server was not catching up. */
  private static final long WAIT_MILLIS = 60_000;

  /** So that gateways find it done, where the home server is in reach. */
  private static final long HOME_WAIT_MILLIS = 30_000;

  private static final long REVIEW_MILLIS = 5_000;

  /** For the last part of the wait, each review asks the neighbours for what is missing. */
  private static final long ASKING_MILLIS = 40_000;

  /** For the last part of that, the room's members are asked too. */
  private static final long SEARCHING_MILLIS = 30_000;

  private static final int ASKED_MAX = 16;
  private static final int WAITERS_PER_AUTHOR = 16;
  private static final int STEPS_MAX = 64;

  private final StoredHistory storage;
  private final Readiness readiness;
  private final Sync sync;
  private final Clock clock;
  private final KeepSigner signer;
  private final Stopwatch caughtUp;

  /** By author, the talk that needs another's and is not placed, and {@link #caughtUp} then. */
  private final Map<UserId, Map<EventId, Long>> waiters = new LinkedHashMap<>();

  /** By author, the neighbour from which the last of that talk came. */
  private final Map<UserId, Neighbour> bringers = new HashMap<>();

  private boolean hasReadStore;
  private long reviewedAt;

  public LinkReleaser(
      StoredHistory storage, Readiness readiness, Sync sync, Clock clock, KeepSigner signer) {
    this.storage = storage;
    this.readiness = readiness;
    this.sync = sync;
    this.clock = clock;
    this.signer = signer;
    caughtUp = new Stopwatch(clock);
  }

  @Override
  public void reload() {
    hasReadStore = false;
  }

  @Override
  public long dueAt() {
    return waiters.isEmpty() ? Timers.NEVER : reviewedAt + REVIEW_MILLIS;
  }

  @Override
  public void write(boolean maySign) {
    if (!hasReadStore) storage.store.events().forEachWaiting(event -> note(event, null));
    hasReadStore = true;
    for (Arrival each : storage.group().stored) note(each.event(), each.from());
    if (!maySign || dueAt() > clock.steadyMillis()) return;
    reviewedAt = clock.steadyMillis();
    caughtUp.runIf(!readiness.expectsMore());
    Set<Integer> sought = new LinkedHashSet<>();
    waiters.forEach((author, own) -> review(author, own, sought));
    List<Integer> hints = sought.stream().limit(ASKED_MAX).collect(Collectors.toList());
    if (!hints.isEmpty()) storage.group().answers.add(() -> sync.askFor(hints));
    waiters.values().removeIf(Map::isEmpty);
    bringers.keySet().retainAll(waiters.keySet());
    if (waiters.isEmpty()) caughtUp.runIf(false);
  }

  private void note(Event event, @Nullable Neighbour from) {
    UserId author = event.id().author();
    if (!event.isTalk() || !answersAnother((RoomEvent) event)) return;
    if (storage.history().placed(event.id()) != null) return;
    Map<EventId, Long> own = waiters.computeIfAbsent(author, same -> new LinkedHashMap<>());
    if (own.size() < WAITERS_PER_AUTHOR) own.putIfAbsent(event.id(), caughtUp.millis());
    if (from != null) bringers.put(author, from);
  }

  private static boolean answersAnother(RoomEvent talk) {
    return talk.blockingNeeds().stream().anyMatch(id -> !id.author().equals(talk.sender()));
  }

  private void review(UserId author, Map<EventId, Long> own, Set<Integer> sought) {
    long wait = WAIT_MILLIS + (sync.progress().homeLag().hearsHome() ? HOME_WAIT_MILLIS : 0);
    Map<EventId, List<EventId>> byRoom = new HashMap<>();
    for (Iterator<Map.Entry<EventId, Long>> all = own.entrySet().iterator(); all.hasNext(); ) {
      Map.Entry<EventId, Long> waiter = all.next();
      if (storage.history().placed(waiter.getKey()) != null) {
        all.remove();
      } else if (caughtUp.millis() - waiter.getValue() >= wait) {
        waiter.setValue(caughtUp.millis());
        for (Placed stuck : stuckUnder(waiter.getKey()))
          byRoom.computeIfAbsent(stuck.room(), same -> new ArrayList<>()).add(stuck.id());
      } else if (caughtUp.millis() - waiter.getValue() >= wait - ASKING_MILLIS) {
        boolean asksMembers = caughtUp.millis() - waiter.getValue() >= wait - SEARCHING_MILLIS;
        for (Placed stuck : stuckUnder(waiter.getKey())) {
          sought.addAll(missingBefore(stuck));
          if (asksMembers)
            storage.group().answers.add(() -> sync.seekLinksIn(stuck.room(), bringers.get(author)));
        }
      }
    }
    byRoom.forEach((room, ids) -> signer.release(room, author, ids));
  }

  /** Other people's talk among the waiter's needs that lacks nothing but its link. */
  private List<Placed> stuckUnder(EventId waiter) {
    History history = storage.history();
    List<Placed> stuck = new ArrayList<>();
    Set<EventId> seen = new HashSet<>();
    Deque<EventId> open = new ArrayDeque<>(List.of(waiter));
    while (!open.isEmpty() && seen.size() < STEPS_MAX) {
      EventId id = open.remove();
      Event event =
          seen.add(id) && history.placed(id) == null ? storage.store.events().held(id) : null;
      if (event == null) continue;
      Placed released = history.placeIfReleased(event);
      if (released == null) open.addAll(event.blockingNeeds());
      else if (!id.author().equals(waiter.author()) && mayList(released)) stuck.add(released);
    }
    return stuck;
  }

  /** The link itself may be held, and wait for an earlier one. */
  private Set<Integer> missingBefore(Placed stuck) {
    Event event = stuck.event();
    for (int step = 0; step < STEPS_MAX; step++) {
      Set<Integer> missing = storage.history().missingNeeds(event);
      EventId link = event instanceof RoomEvent talk ? talk.link() : null;
      List<Event> held =
          link == null ? List.of() : storage.store.events().heldWithHint(link.hint());
      if (!missing.isEmpty() || held.isEmpty()) return missing;
      event = held.get(0);
    }
    return Set.of();
  }

  private boolean mayList(Placed talk) {
    return storage.isNearItsRoomsTime(talk.room(), talk.time())
        && storage.history().waitsForLink(talk.event());
  }
}
