package harbor.node.moderation;

import harbor.node.commit.StoredHistory;
import harbor.node.time.Timekeeper;
import harbor.room.WithdrawnTalk;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.sync.Sync;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a server can say, in one turn, of whether it had an event before an act was made. */
final class Testimony {
  private final StoredHistory storage;
  private final Sync sync;
  private final ArrivalLog log;
  private final Map<EventId, ArrivalLog.@Nullable Entry> arrivalsOfActs = new HashMap<>();

  Testimony(StoredHistory storage, Sync sync, ArrivalLog log) {
    this.storage = storage;
    this.sync = sync;
    this.log = log;
  }

  /** The acts that were made, and came, after some event had come. */
  Predicate<Placed> actsAfter(ArrivalLog.@Nullable Entry came) {
    if (came == null) return act -> false;
    return act -> {
      ArrivalLog.Entry actCame = arrivalsOfActs.computeIfAbsent(act.id(), log::of);
      if (actCame == null || actCame.upTo() <= came.upTo()) return false;
      long madeAt = madeAt(act);
      // In a catch-up all talk would seem earlier than an act that is dated in the future.
      boolean isFromTheFuture = madeAt > actCame.atMillis() + Timekeeper.CLOCK_ERROR_MILLIS;
      return madeAt > came.atMillis()
          && !(isFromTheFuture && (came.catchingUp() || log.mayBeSlow()));
    };
  }

  /** Its time in the order is free of its author's known error, but has its room's lead. */
  private long madeAt(Placed act) {
    long lead = storage.time.roomMillis(act.room()) - storage.time.venueMillis();
    return Math.max(Math.min(act.event().clock(), act.time()), act.time() - lead);
  }

  /** To say when an act was made takes the venue time, and its room's lead. */
  boolean awaitsTime(WithdrawnTalk withdrawn) {
    return (sync.progress().homeLag().hearsHome() && !storage.time.agreesWithOthers())
        || withdrawn.isAnyAct(this::isInDoubt);
  }

  /** The order clock takes in a group's events only at its commit. */
  private boolean isInDoubt(Placed act) {
    boolean isAdvanced = act.time() - act.event().clock() > Timekeeper.CLOCK_ERROR_MILLIS;
    return (isAdvanced && storage.group().placed.contains(act)) || storage.time.isInDoubtBy(act);
  }

  /** Whether the home server is in reach, and had all of these first. */
  boolean isLeftToHome(Collection<Placed> events) {
    if (events.isEmpty() || !sync.progress().homeLag().hearsHome()) return false;
    for (Placed each : events) {
      ArrivalLog.Entry came = log.of(each.id());
      if (came == null || !came.fromHome()) return false;
    }
    return true;
  }
}
