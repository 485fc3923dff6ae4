package harbor.matrix.api;

import harbor.matrix.feed.FairScheduler;
import harbor.matrix.http.MatrixError;
import harbor.node.Node;
import harbor.node.time.Clock;
import harbor.room.identity.Badge;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps attendees' sign-ins, joins, first syncs, searches and pages from filling the node's queue
 * ahead of talk. So many begin in a round, which lasts until the node has done what it had. While
 * it is behind, well before the {@link LoadShedder} refuses any talk, only a trickle does. Users
 * take turns. Any thread may call it. See journal/bulk-before-talk.md.
 */
final class BulkQueue {
  /** A round's least length, in which those that began have time to reach the node. */
  static final long ROUND_MILLIS = 20;

  static final int PER_ROUND = 64;
  static final int PER_ROUND_WHILE_BEHIND = 4;

  /** The trickle is one in so long, or a node whose links make its rounds long would admit few. */
  static final long TRICKLE_GAP_MILLIS = 20;

  private static final int TRICKLE_PER_ROUND_MAX = PER_ROUND / 2;
  private static final int MORE_PER_ROUND = 8;
  static final long BEHIND_FROM_MILLIS = LoadShedder.RATIONED_FROM_MILLIS / 2;

  /** Under the 15 s that the app gives a host to sign it in. It is heeded as each round ends. */
  static final long WAIT_MILLIS_MAX = 10_000;

  private record Waiter(CompletableFuture<@Nullable Void> turn, long refusedAtMillis) {}

  private final LongSupplier delayMillis;
  private final Consumer<Runnable> afterRound;
  private final Clock clock;

  /** The first user's turn is next. */
  private final Map<UserId, Queue<Waiter>> waiting = new LinkedHashMap<>();

  private boolean isInRound;
  private long roundBeganAt;
  private int perRound = PER_ROUND;
  private int places;

  /**
   * @param afterRound runs a task once a round that begins now is over
   */
  BulkQueue(LongSupplier delayMillis, Consumer<Runnable> afterRound, Clock clock) {
    this.delayMillis = delayMillis;
    this.afterRound = afterRound;
    this.clock = clock;
  }

  /** The timer's loop, and then the node, must each have done what they had. */
  static BulkQueue before(Node node, LongSupplier delayMillis, FairScheduler.Timer timer) {
    return new BulkQueue(
        delayMillis,
        next ->
            timer.after(
                ROUND_MILLIS,
                () -> {
                  var unused = node.ask(replica -> true).thenRun(() -> timer.after(0, next));
                }),
        Clock.SYSTEM);
  }

  /** Completes when the work may begin, or fails if its user is to come back later. */
  CompletableFuture<@Nullable Void> awaitTurn(Badge badge) {
    return await(badge, clock.steadyMillis() + WAIT_MILLIS_MAX);
  }

  /** For a client that has heartbeats meanwhile. Cancel it to give up the place. */
  CompletableFuture<@Nullable Void> awaitTurnPatiently(Badge badge) {
    return await(badge, Long.MAX_VALUE);
  }

  private CompletableFuture<@Nullable Void> await(Badge badge, long refusedAtMillis) {
    Waiter waiter = new Waiter(new CompletableFuture<>(), refusedAtMillis);
    if (badge.role() != Role.ATTENDEE || enter(badge.user(), waiter)) waiter.turn().complete(null);
    return waiter.turn();
  }

  /** Returns whether it may begin at once. */
  private boolean enter(UserId user, Waiter waiter) {
    long delay = delayMillis.getAsLong();
    boolean beginsRound;
    boolean hasPlace;
    synchronized (this) {
      beginsRound = !isInRound;
      if (beginsRound) beginRound(delay, 0);
      hasPlace = places > 0;
      if (hasPlace) places--;
      else waiting.computeIfAbsent(user, same -> new ArrayDeque<>(2)).add(waiter);
    }
    if (beginsRound) afterRound.accept(this::nextRound);
    return hasPlace;
  }

  /** The node has just answered, so only the last round's length tells how far behind it is. */
  private void beginRound(long delay, long lastRoundMillis) {
    int trickle = (int) Math.min(TRICKLE_PER_ROUND_MAX, lastRoundMillis / TRICKLE_GAP_MILLIS);
    perRound =
        Math.max(delay, lastRoundMillis) > BEHIND_FROM_MILLIS
            ? Math.max(PER_ROUND_WHILE_BEHIND, trickle)
            : Math.min(PER_ROUND, perRound + MORE_PER_ROUND);
    places = perRound;
    roundBeganAt = clock.steadyMillis();
    isInRound = true;
  }

  private void nextRound() {
    long delay = delayMillis.getAsLong();
    List<Waiter> refused;
    List<Waiter> admitted = new ArrayList<>();
    synchronized (this) {
      refused = takeOverdue();
      beginRound(delay, clock.steadyMillis() - roundBeganAt);
      for (; places > 0 && !waiting.isEmpty(); places--) admitted.add(takeNext());
      isInRound = !admitted.isEmpty();
    }
    if (!admitted.isEmpty()) afterRound.accept(this::nextRound);
    for (Waiter each : admitted) each.turn().complete(null);
    // Spread, so that those who were refused together do not return together.
    for (Waiter each : refused)
      each.turn()
          .completeExceptionally(
              MatrixError.overloaded()
                  .retryAfter(1_000 + ThreadLocalRandom.current().nextLong(4_000)));
  }

  /** And drops those that were given up. */
  private List<Waiter> takeOverdue() {
    long now = clock.steadyMillis();
    List<Waiter> overdue = new ArrayList<>();
    for (Queue<Waiter> own : waiting.values()) {
      for (Waiter each : own) if (each.refusedAtMillis() <= now) overdue.add(each);
      own.removeIf(each -> each.refusedAtMillis() <= now || each.turn().isDone());
    }
    waiting.values().removeIf(Queue::isEmpty);
    return overdue;
  }

  private Waiter takeNext() {
    Map.Entry<UserId, Queue<Waiter>> first = waiting.entrySet().iterator().next();
    UserId user = first.getKey();
    Queue<Waiter> own = first.getValue();
    waiting.remove(user);
    Waiter next = own.remove();
    if (!own.isEmpty()) waiting.put(user, own);
    return next;
  }
}
