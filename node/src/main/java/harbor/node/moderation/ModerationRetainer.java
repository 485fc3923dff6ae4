package harbor.node.moderation;

import harbor.node.commit.BackgroundWriter;
import harbor.node.commit.NotedIds;
import harbor.node.commit.StoredHistory;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.time.Clock;
import harbor.room.History;
import harbor.room.WithdrawnTalk;
import harbor.room.event.Citations;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.sync.lane.Arrival;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Has a server retain the bans and deletions that it had accepted from a badge which then
 * overdraws. Otherwise a moderator could undo them all, by signing more than she may.
 */
public final class ModerationRetainer implements BackgroundWriter {
  private static final Note<List<EventId>> NOTE = new Note<>("retaining", Codec.IDS);

  /**
   * A moderator can give each gateway that is cut off a different history, and every node stores
   * what any retains. This holds hundreds of deletions, or a few bans of heavy talkers.
   */
  private static final long BY_A_GATEWAY_WEIGHT_MAX = 1 << 20;

  private final StoredHistory storage;
  private final Clock clock;
  private final KeepSigner signer;
  private final NotedIds noted;

  /** One event of each badge that has just overdrawn. */
  private final Set<EventId> due = new TreeSet<>();

  public ModerationRetainer(StoredHistory storage, Clock clock, KeepSigner signer) {
    this.storage = storage;
    this.clock = clock;
    this.signer = signer;
    noted = new NotedIds(storage.store, NOTE);
    due.addAll(noted.reload());
  }

  @Override
  public void reload() {
    due.clear();
    due.addAll(noted.reload());
  }

  @Override
  public long dueAt() {
    return due.isEmpty() ? Timers.NEVER : clock.steadyMillis();
  }

  @Override
  public void write(boolean maySign) {
    History history = storage.history();
    if (storage.group().overdrawn) {
      for (Arrival each : storage.group().stored) {
        EventId id = each.event().id();
        boolean isNew = due.stream().noneMatch(other -> other.author().equals(id.author()));
        if (history.isOverdrawn(id) && isNew) due.add(id);
      }
    }
    if (maySign) {
      for (EventId id : due) retainModerationBy(id.author());
      due.clear();
    }
    noted.write(due);
  }

  private void retainModerationBy(UserId moderator) {
    long left = storage.isHome ? Long.MAX_VALUE : BY_A_GATEWAY_WEIGHT_MAX;
    for (EventId room : storage.history().roomsConcerning(moderator)) {
      WithdrawnTalk withdrawn = storage.history().withdrawnTalk(room);
      List<EventId> acts =
          withdrawn == null ? List.of() : withdrawn.lastVoidedModerationBy(moderator);
      List<EventId> some = new ArrayList<>();
      for (EventId act : acts) {
        if (cameFromHome(act)) continue;
        long weight = weightUpTo(act);
        if (weight > left) continue;
        left -= weight;
        some.add(act);
      }
      for (int from = 0; from < some.size(); from += Citations.AFTER_MAX) {
        int to = Math.min(some.size(), from + Citations.AFTER_MAX);
        signer.retain(room, moderator, some.subList(from, to));
      }
    }
  }

  /** That server retains it, or every gateway would sign too. */
  private boolean cameFromHome(EventId act) {
    ArrivalLog.Entry came = new ArrivalLog(storage, clock).of(act);
    return came != null && came.fromHome();
  }

  /** To retain an event is to retain its badge's events behind it. */
  private long weightUpTo(EventId act) {
    long weight = 0;
    Set<EventId> met = new HashSet<>();
    for (Deque<EventId> open = new ArrayDeque<>(List.of(act)); !open.isEmpty(); ) {
      Placed placed = storage.history().placed(open.remove());
      if (placed == null || !met.add(placed.id())) continue;
      weight += placed.event().weight();
      open.addAll(placed.event().ownAuthEvents());
      if (placed.previous() != null) open.add(placed.previous());
    }
    return weight;
  }
}
