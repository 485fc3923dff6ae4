package harbor.room.state;

import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.EventStore;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Pages;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the events on which two resolutions of a room disagree, without reading the whole room.
 *
 * <p>State events are in memory, and are all compared. The verdict on any other event depends on
 * its sender's revocations, sanctions, demotions and membership, on its standing power, and on what
 * has been lifted and when its grants fell. So only the users for whom one of those differs are
 * read. The exceptions are levels that start or stop standing, or being a licence. Anyone may have
 * cited those, so the whole room is read.
 *
 * <p>Nothing waits for an overdrawn badge's event. When one comes to count, its {@link Dependents}
 * are read too. So is whatever the {@code KEEP}s of the two list differently.
 */
public final class VerdictDiff {
  /** How many more events may be read from the store. Several rooms can share one. */
  public static final class Budget {
    private int reads;

    public Budget(int reads) {
      this.reads = reads;
    }
  }

  private static final int BYTES_PER_READ = 512;

  private final RoomState before;
  private final RoomState now;
  private final Set<UserId> suspects;
  private final Budget budget;
  private final SortedMap<OrderKey, Placed> flipped = new TreeMap<>();

  private VerdictDiff(RoomState before, RoomState now, Set<UserId> newlyRevoked, Budget budget) {
    this.before = before;
    this.now = now;
    this.suspects = new TreeSet<>(newlyRevoked);
    this.budget = budget;
  }

  /** The events that the two judge differently, in order; null if the budget ran out. */
  public static @Nullable Collection<Placed> between(
      RoomState before,
      RoomState now,
      Set<UserId> newlyRevoked,
      List<Placed> retained,
      EventStore store,
      Budget budget) {
    return new VerdictDiff(before, now, newlyRevoked, budget).find(retained, store);
  }

  @SuppressWarnings("ReferenceEquality") // Two states may share one resolution.
  private @Nullable Collection<Placed> find(List<Placed> retained, EventStore store) {
    boolean levelsDiffer = false;
    for (Placed event : retained) {
      if (!compareDependents(event, store)) return null;
      levelsDiffer |=
          event.kind() == Kind.SET_POWER && (now.isEntitled(event) || now.hasLevelsBuiltOn(event));
      // It may carry its subject's later joins past a ban or a kick.
      if (event.subject() != null && now.walk().footing(event).position() > 0)
        suspects.add(event.subject());
    }
    if (!compareListed(!retained.isEmpty(), store)) return null;
    if (before.walk() == now.walk()) return flipped.values();
    levelsDiffer |= compareStateEvents();
    levelsDiffer |= suspectReordered(before.walk(), now.walk());
    levelsDiffer |= suspectReordered(now.walk(), before.walk());
    EventId room = now.creation().id();
    if (levelsDiffer) {
      return compareMessages(Pages.ofRoom(store, room)) ? flipped.values() : null;
    }
    suspectLifted();
    suspectSanctioned(before.walk(), now.walk());
    suspectSanctioned(now.walk(), before.walk());
    suspectDemoted(before.walk(), now.walk());
    suspectDemoted(now.walk(), before.walk());
    for (UserId user : suspects) {
      if (!compareMessages(Pages.ofSender(store, room, user))) return null;
    }
    return flipped.values();
  }

  /** What has come to count may entitle talk that was listed before. */
  private boolean compareListed(boolean haveSomeComeToCount, EventStore store) {
    Set<EventId> ids = now.restorations().listedUnlike(before.restorations());
    if (haveSomeComeToCount) ids.addAll(now.restorations().listed());
    for (EventId id : ids) {
      Placed event = store.placed(id);
      if (event == null || !event.room().equals(now.creation().id())) budget.reads--;
      else if (!compareMessages(List.of(event))) return false;
      if (budget.reads < 0) return false;
    }
    return true;
  }

  /** Of an event that has come to count, and that event itself. */
  private boolean compareDependents(Placed retained, EventStore store) {
    if (before.verdict(retained) != now.verdict(retained)) flipped.put(retained.key(), retained);
    for (EventId id : now.dependents().of(retained.id())) {
      Placed event = store.placed(id);
      if (event == null || !event.room().equals(retained.room())) continue;
      if (!compareMessages(List.of(event))) return false;
    }
    return true;
  }

  /** Returns whether some levels count in only one of the two. */
  private boolean compareStateEvents() {
    boolean levelsDiffer = false;
    for (Placed event : before.stateEvents()) {
      levelsDiffer |= event.kind() == Kind.SET_POWER && countsDifferently(event);
      if (event.kind() == Kind.JOIN && restsOtherwise(event))
        suspects.add(event.roomEvent().sender());
      if (before.verdict(event) == now.verdict(event)) continue;
      flipped.put(event.key(), event);
      // No message rests on a leave, or on an invitation but by way of a join.
      if (event.subject() != null && event.kind() != Kind.LEAVE && event.kind() != Kind.INVITE)
        suspects.add(event.subject());
    }
    return levelsDiffer;
  }

  private boolean countsDifferently(Placed levels) {
    return before.walk().stands(levels) != now.walk().stands(levels)
        || before.isLicence(levels) != now.isLicence(levels)
        || fellOtherwise(levels);
  }

  /** A join that stays rejected can still give its talk another verdict. */
  private boolean restsOtherwise(Placed join) {
    return !now.verdict(join).isAccepted()
        && (fellOtherwise(join)
            || before.restorations().isEntitledJoin(join)
                != now.restorations().isEntitledJoin(join));
  }

  private boolean fellOtherwise(Placed grant) {
    return !now.verdict(grant).isAccepted()
        && now.contains(grant.id())
        && !before.datedTalk().falls.behind(grant).equals(now.datedTalk().falls.behind(grant));
  }

  private void suspectLifted() {
    Liftings then = before.datedTalk().liftings;
    for (UserId user : now.mayHaveLostTalk())
      if (!then.summaryOf(user).equals(now.datedTalk().liftings.summaryOf(user)))
        suspects.add(user);
  }

  private void suspectSanctioned(Walk one, Walk other) {
    for (UserId user : one.sanctioned()) {
      if (!ids(one.sanctionsOf(user)).equals(ids(other.sanctionsOf(user)))
          || !kicksAndClosings(one, user).equals(kicksAndClosings(other, user))) {
        suspects.add(user);
      }
    }
  }

  /** The user's kicks from the room while it was public, each with the closings that follow it. */
  private static List<EventId> kicksAndClosings(Walk walk, UserId user) {
    List<EventId> ids = new ArrayList<>();
    for (Step kick : walk.publicKicksOf(user)) {
      ids.add(kick.event().id());
      for (Closing closing : walk.closingsAfter(kick)) ids.add(closing.step().event().id());
    }
    return ids;
  }

  /**
   * Suspects whoever is demoted in one walk, from where its levels part from the other's. If both
   * go on from there, the level that an earlier demotion leaves at a later step may differ too.
   */
  private void suspectDemoted(Walk one, Walk other) {
    int shared = sharedPowers(one, other);
    boolean bothGoOn = shared < Math.min(one.powers().size(), other.powers().size());
    suspects.addAll(one.demotedAfter(one.powers().get(bothGoOn ? 0 : shared - 1)));
  }

  /**
   * For an event that names levels in {@code after}, the order of the changes matters. Suspects
   * whoever's entry is set at another point of it, and returns whether a right or the default is.
   */
  private boolean suspectReordered(Walk one, Walk other) {
    int shared = sharedPowers(one, other);
    if (shared == Math.min(one.powers().size(), other.powers().size())) return false;
    Step last = one.powers().get(shared - 1);
    suspects.addAll(one.entriesSetAfter(last));
    return one.setsRightOrDefaultAfter(last);
  }

  /** How many changes of the levels, with the creation, the two begin with. */
  private static int sharedPowers(Walk one, Walk other) {
    List<EventId> these = ids(one.powers());
    List<EventId> those = ids(other.powers());
    int shared = 0;
    while (shared < Math.min(these.size(), those.size())
        && these.get(shared).equals(those.get(shared))) {
      shared++;
    }
    return shared;
  }

  private boolean compareMessages(Iterable<Placed> events) {
    for (Placed event : events) {
      // A long event counts for several, since those that flip are all in memory at once.
      budget.reads -= 1 + event.event().bytes().length / BYTES_PER_READ;
      if (budget.reads < 0) return false;
      if (!event.kind().isState() && before.verdict(event) != now.verdict(event)) {
        flipped.put(event.key(), event);
      }
    }
    return true;
  }

  private static List<EventId> ids(List<Step> steps) {
    List<EventId> ids = new ArrayList<>();
    for (Step step : steps) ids.add(step.event().id());
    return ids;
  }
}
