package harbor.node.erasure;

import static java.util.Objects.requireNonNull;

import harbor.node.commit.BackgroundWriter;
import harbor.node.commit.StoredHistory;
import harbor.node.partial.Followers;
import harbor.node.store.Codec;
import harbor.node.store.Delivery;
import harbor.node.store.Note;
import harbor.node.store.OwnEvent;
import harbor.node.store.PersonalNotes;
import harbor.node.time.Clock;
import harbor.room.Erasures;
import harbor.room.event.Body;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.sync.lane.Arrival;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;

/**
 * Replaces what was deleted by its stub, a day after the order was placed here. The day lets the
 * organiser revoke a stolen badge, which brings back all that its thief has deleted.
 */
public final class Eraser implements BackgroundWriter {
  public static final long USUAL_DELAY_MILLIS = 86_400_000;

  private static final Note<Integer> QUEUE_START = new Note<>("erasures", Codec.INT);
  private static final Note<List<ErasureQueue.Entry>> QUEUE_PAGE =
      new Note<>("erasures.", ErasureQueue.PAGE);
  private static final int STEPS_PER_COMMIT = 256;

  private final StoredHistory storage;
  private final Followers followers;
  private final Clock clock;
  private final MissingTexts missing;
  private final PurgeSchedule purges;
  private final DeviceId self;
  private final ErasureClock time;
  private ErasureQueue queue;
  private StubList stubs;
  private boolean hasReviewedStubs;
  private boolean hasReviewedRecords;
  private long delayMillis = USUAL_DELAY_MILLIS;

  /** What is left to erase for the queue's first entry. */
  private final Deque<EventId> underway = new ArrayDeque<>(0);

  public Eraser(
      StoredHistory storage,
      Followers followers,
      DeviceId self,
      MissingTexts missing,
      Clock clock) {
    this.self = self;
    this.storage = storage;
    this.followers = followers;
    this.missing = missing;
    this.clock = clock;
    purges = new PurgeSchedule(storage, clock);
    queue = new ErasureQueue(storage.store, QUEUE_START, QUEUE_PAGE);
    stubs = new StubList(storage.store);
    time = new ErasureClock(storage.store, storage.time);
  }

  public void setDelay(long millis) {
    delayMillis = millis;
  }

  /** Whether an order to erase that person still waits for its day, and so may yet be undone. */
  public boolean isWaitingToErase(UserId user) {
    return queue.anyMatch(
        entry -> {
          Event event = entry.isStub() ? null : storage.store.events().held(entry.id());
          if (event == null || !erasures().isOrder(event)) return false;
          return event instanceof Revocation revocation
              ? revocation.users().contains(user)
              : ((RoomEvent) event).body() instanceof Body.Retire retire
                  && retire.subject().equals(user);
        });
  }

  /** Whether the event is in this node's store, placed or not. */
  public boolean reaches(EventId id) {
    return storage.store.events().holds(id);
  }

  @Override
  public void reload() {
    queue = new ErasureQueue(storage.store, QUEUE_START, QUEUE_PAGE);
    stubs = new StubList(storage.store);
    hasReviewedStubs = false;
    hasReviewedRecords = false;
    underway.clear();
  }

  @Override
  public void write(boolean maySign) {
    takeOrders();
    if (!hasReviewedRecords) eraseRecordsLeftBehind();
    hasReviewedRecords = true;
    eraseWhatIsDue(STEPS_PER_COMMIT, followers::isKeptHere);
  }

  /** As {@link #write}, in a group that is small enough for the store's reserve. */
  public void writeWhileFull() {
    if (!storage.group().stored.isEmpty()) takeOrders();
    eraseWhatIsDue(STEPS_PER_COMMIT / 8, room -> false);
  }

  /** Every group that stores events must do this much, or their orders are never carried out. */
  public void takeOrders() {
    if (queue.wasEverUsed()) stubs.complete(true);
    // An order's day begins anew when it is placed, since until then nobody could see it.
    for (Arrival each : storage.group().stored) consider(each.event());
    for (Placed each : storage.group().placed) {
      consider(each.event());
      if (each.event().isStub()) missing.suspect(each.id());
      if (mayRejectOrders(each.kind())) hasReviewedStubs = false;
    }
    for (Placed each : storage.group().filledIn) watchOrderOf(each.id());
    if (!hasReviewedStubs || storage.group().overdrawn) stubs.forEach(missing::suspect);
    hasReviewedStubs = true;
  }

  /**
   * @param isFetched see {@link Erasures#orderedBy(Event, Predicate)}
   */
  private void eraseWhatIsDue(int stepsMax, Predicate<EventId> isFetched) {
    if (queue.peek() != null) time.saveIfStale();
    for (int steps = 0; steps < stepsMax && waitMillis() <= 0; steps++) step(isFetched);
    if (purges.dueAt() > clock.steadyMillis()) return;
    erasures().waitingEditsOfStubs().forEach(this::erase);
    purges.runAfter(storage.group(), delayMillis);
  }

  private void consider(Event event) {
    if (event.isStub() || erasures().isOrder(event) || mayBeLate(event)) enqueue(event);
    if (event.isStub()) stubs.add(event.id());
    else if (stubs.contains(event.id())) watchOrderOf(event.id());
  }

  private static boolean mayRejectOrders(Kind kind) {
    return kind.revokes() || (kind.governs() && kind != Kind.CREATE);
  }

  /** The text has come back, and must go again if that order counts once more. */
  private void watchOrderOf(EventId text) {
    Placed order = erasures().redactionOrdering(text);
    if (order != null) enqueue(order.event());
  }

  /** Whether its order may have been carried out before it came. */
  private boolean mayBeLate(Event event) {
    if (!event.isErasable()) return false;
    if (erasures().isErased(event.id().author())) return true;
    if (event.kind() != Kind.EDIT) return false;
    Event message = storage.store.events().held(requireNonNull(((RoomEvent) event).target()));
    return message != null && (message.isStub() || !message.isErasable());
  }

  private void enqueue(Event event) {
    stubs.complete(queue.wasEverUsed());
    queue.add(new ErasureQueue.Entry(event.id(), time.nowMillis(), event.isStub()));
    time.save();
  }

  private long waitMillis() {
    ErasureQueue.Entry first = queue.peek();
    if (first == null) return Long.MAX_VALUE;
    return isAhead(first) ? 0 : delayMillis - time.millisSince(first.since());
  }

  /** An earlier release noted the time of day. Such an entry gets a new day at once. */
  private boolean isAhead(ErasureQueue.Entry entry) {
    return entry.since() > time.nowMillis();
  }

  private void step(Predicate<EventId> isFetched) {
    ErasureQueue.Entry first = requireNonNull(queue.peek());
    if (!underway.isEmpty()) erase(underway.remove());
    else if (queue.counts(first)) begin(first, isFetched);
    if (underway.isEmpty()) queue.remove();
  }

  /**
   * An order that is not in force, and a stub that nothing has deleted, are looked at every day.
   */
  private void begin(ErasureQueue.Entry entry, Predicate<EventId> isFetched) {
    Event event = storage.store.events().held(entry.id());
    if (event == null) return;
    if (isAhead(entry)) {
      enqueue(event);
    } else if (erasures().isOrder(event)) {
      List<EventId> ordered = erasures().orderedBy(event, isFetched);
      if (ordered == null) enqueue(event);
      else underway.addAll(ordered);
      if (ordered != null && event.kind() != Kind.REDACTION)
        ordered.stream().map(EventId::author).distinct().forEach(this::eraseRecordOf);
    } else if (erasures().isDeleted(event.id())) {
      underway.add(event.id());
    } else if (event.isStub()) {
      enqueue(event);
      missing.suspect(event.id());
    }
  }

  private void erase(EventId id) {
    if (storage.store.events().held(id) instanceof RoomEvent event && isOwnersOnlyCopy(event)) {
      enqueue(event);
    } else if (erasures().erase(id)) {
      storage.group().erased.add(id);
      stubs.add(id);
      purges.oweForAnEvent();
    }
  }

  private void eraseRecordOf(UserId user) {
    List<Note<?>> notes = PersonalNotes.of(user, storage.store);
    for (Note<?> each : notes) each.remove(storage.store);
    if (!notes.isEmpty()) purges.owe();
  }

  /** An earlier release has carried those orders out, and left some of the notes. */
  private void eraseRecordsLeftBehind() {
    for (Placed each : storage.history().venueSanctions()) {
      if (!erasures().isOrder(each.event()) || queue.has(each.id())) continue;
      List<UserId> subjects =
          each.event() instanceof Revocation revocation
              ? revocation.users()
              : List.of(requireNonNull(each.subject()));
      for (UserId user : subjects) if (erasures().isErased(user)) eraseRecordOf(user);
    }
  }

  /** Whoever is erased keeps what never left their own phone, until it has. */
  private boolean isOwnersOnlyCopy(RoomEvent event) {
    if (!event.device().equals(self)
        || event.kind() != Kind.MESSAGE
        || !erasures().isErased(self.user())) return false;
    OwnEvent own = storage.own(event.id());
    return own != null && own.delivery() == Delivery.ONLY_ON_THIS_DEVICE;
  }

  @Override
  public long dueAt() {
    long erasesAt =
        queue.peek() == null
            ? Timers.NEVER
            : clock.steadyMillis()
                + Math.min(ErasureClock.SAVED_EVERY_MILLIS, Math.max(0, waitMillis()));
    return Math.min(erasesAt, purges.dueAt());
  }

  private Erasures erasures() {
    return storage.history().erasures();
  }
}
