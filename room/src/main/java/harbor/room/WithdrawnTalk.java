package harbor.room;

import static java.util.Objects.requireNonNull;

import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.graph.EventStore;
import harbor.room.graph.Pages;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.state.RoomState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the talk in one room that a {@code KEEP} would restore, and tells whether it came before
 * what withdraws it. It is good until the next event.
 */
public final class WithdrawnTalk {
  /** Of one author's events in the room, the last so many are looked at. */
  public static final int EVENTS_READ_MAX = 1_024;

  /** One or two deletions are of abuse, and say nothing of what else its author wrote. */
  private static final int SPAM_FROM = 3;

  /** The room is resolved again for each. */
  private static final int LATER_SANCTIONS_READ_MAX = 4;

  private final History history;
  private final EventStore store;
  private final Rooms rooms;
  private final RoomState state;
  private final EventId room;
  private final List<Placed> venueSanctions;

  /** The acts that can withdraw talk here, and the revocations. */
  private final List<Placed> acts = new ArrayList<>();

  /** The room without some acts, and all that rests on those. */
  private record Earlier(RoomState state, Set<EventId> leftOut) {
    boolean accepts(Placed talk) {
      return !needsAny(talk, leftOut) && state.verdict(talk).isAccepted();
    }

    boolean wouldPardon(Placed talk) {
      return !state.revocations().revokes(talk) && state.couldPost(talk.id().author());
    }
  }

  private final Map<Set<EventId>, Earlier> roomsWithout = new HashMap<>();

  WithdrawnTalk(History history, EventStore store, Rooms rooms, RoomState state) {
    this.history = history;
    this.store = store;
    this.rooms = rooms;
    this.state = state;
    room = state.creation().id();
    venueSanctions = history.venueSanctions();
    acts.addAll(venueSanctions);
    for (Placed each : state.stateEvents())
      if (each.kind().governs() && each.kind() != Kind.CREATE) acts.add(each);
  }

  /** Everyone who may have any, ascending. Most of them will have none. */
  public Set<UserId> authors() {
    Set<UserId> users = new TreeSet<>(state.mayHaveLostTalk());
    for (Placed sanction : venueSanctions)
      for (UserId user : subjectsOf(sanction))
        if (state.roster().member(user) != null) users.add(user);
    return users;
  }

  /** For a revocation, a retirement or a ban from the venue. */
  public static Iterable<UserId> subjectsOf(Placed sanction) {
    if (sanction.event() instanceof Revocation revocation) return revocation.users();
    UserId subject = sanction.subject();
    return subject == null ? List.of() : List.of(subject);
  }

  /** What a server's or a moderator's {@code KEEP} would restore, the earliest first. */
  public List<Placed> of(UserId author) {
    List<Placed> talk = new ArrayList<>(store.lastOfSender(room, author, EVENTS_READ_MAX));
    talk.removeIf(each -> !state.wouldRestore(each, false));
    Collections.reverse(talk);
    return talk;
  }

  /** What a pardon of the author must list, besides the room and the talk. */
  public List<EventId> lastActsAgainst(UserId author) {
    return state.lastActsAgainst(author);
  }

  /** An act whose cut names events of the author that have yet to come, and may keep more then. */
  public @Nullable Placed lastAwaitingTipsOf(UserId author) {
    Predicate<EventId> isAwaited =
        tip -> tip.author().equals(author) && store.placed(tip) == null && !history.isVoid(tip);
    return lastAccepted(act -> act.event().cut().all().stream().anyMatch(isAwaited));
  }

  public @Nullable Placed banInForce(UserId author) {
    return state.banInForce(author);
  }

  /** Whether a ban from before version 4 of the rules is unlifted. No server overrules those. */
  public boolean isUnderAFinalBan(UserId author) {
    return banInForce(author) != null
        && isBannedBy(author, act -> !act.event().cut().isMarkedIn(room));
  }

  /** See {@link RoomState#sanctionsOf}. */
  public List<EventId> sanctionsOf(UserId author) {
    return state.sanctionsOf(author);
  }

  /** The last accepted act of that kind on the author's membership here. */
  public @Nullable Placed lastOf(Kind kind, UserId author) {
    return lastAccepted(act -> act.kind() == kind && isAbout(author, act));
  }

  /** Whether the author was banned here before the later acts were made. */
  public boolean wasBannedBefore(UserId author, Predicate<Placed> isLater) {
    return isBannedBy(author, isLater.negate());
  }

  private boolean isBannedBy(UserId author, Predicate<Placed> counts) {
    Placed last =
        lastAccepted(
            act ->
                (act.kind() == Kind.BAN || act.kind() == Kind.UNBAN)
                    && isAbout(author, act)
                    && counts.test(act));
    return last != null && last.kind() == Kind.BAN;
  }

  /**
   * The author's last ban, if moderators have deleted every message from before it. They meant to
   * remove it all, so what they had not seen is not to come back unasked.
   */
  public @Nullable Placed banForSpam(UserId author) {
    Placed ban = lastOf(Kind.BAN, author);
    Room live = history.room(room);
    if (ban == null || live == null) return null;
    int deleted = 0;
    for (Placed each : store.lastOfSender(room, author, EVENTS_READ_MAX)) {
      if (each.kind() != Kind.MESSAGE || each.time() > ban.time()) continue;
      Entry entry = live.entry(each);
      Placed deletion = entry.redaction();
      if (deletion == null && entry.verdict().isAccepted()) return null;
      if (deletion != null && !deletion.id().author().equals(author)) deleted++;
    }
    return deleted >= SPAM_FROM ? ban : null;
  }

  private boolean isAbout(UserId author, Placed act) {
    return act.room().equals(room) && author.equals(act.subject());
  }

  private @Nullable Placed lastAccepted(Predicate<Placed> wanted) {
    return acts.stream()
        .filter(wanted.and(act -> history.verdict(act).isAccepted()))
        .max(Comparator.comparing(Placed::key))
        .orElse(null);
  }

  /** An act that falls can withdraw talk too, since what it has struck stays struck. */
  public boolean mayBeDueTo(Placed act) {
    return state.contends(act);
  }

  /** Whether that holds for any act that can withdraw talk here. */
  public boolean isAnyAct(Predicate<Placed> wanted) {
    return acts.stream().anyMatch(wanted);
  }

  /** Whether the talk was accepted, with no {@code KEEP}, before the later acts were made. */
  public boolean wasAcceptedBefore(Placed talk, Predicate<Placed> isLater) {
    Earlier then = before(isLater);
    return then != null && then.accepts(talk);
  }

  /**
   * The same, or it was due a pardon: its author could post then, or could again by the time of a
   * later sanction. What was said under a ban is due none.
   */
  public boolean wasAllowedBefore(Placed talk, Predicate<Placed> isLater) {
    Earlier then = before(isLater);
    if (then == null) return false;
    if (then.accepts(talk) || then.wouldPardon(talk)) return true;
    UserId author = talk.id().author();
    return !wasBannedBefore(author, act -> act.time() > talk.time())
        && actsAgainst(author)
            .filter(isLater)
            .limit(LATER_SANCTIONS_READ_MAX)
            .map(sanction -> before(isLater.and(act -> act.time() >= sanction.time())))
            .anyMatch(justBefore -> requireNonNull(justBefore).wouldPardon(talk));
  }

  private Stream<Placed> actsAgainst(UserId author) {
    Set<EventId> ids = new HashSet<>(sanctionsOf(author));
    ids.addAll(lastActsAgainst(author));
    for (Placed sanction : venueSanctions)
      for (UserId user : subjectsOf(sanction)) if (user.equals(author)) ids.add(sanction.id());
    return acts.stream()
        .filter(act -> ids.contains(act.id()))
        .sorted(Comparator.comparing(Placed::key));
  }

  private @Nullable Earlier before(Predicate<Placed> isLater) {
    Set<EventId> later = new HashSet<>();
    for (Placed act : acts) if (isLater.test(act)) later.add(act.id());
    return later.isEmpty() ? null : roomsWithout.computeIfAbsent(later, this::without);
  }

  /**
   * Of an overdrawn badge's void bans and deletions of others' events, those that would be accepted
   * but for overdrafts: the last of each chain, since to retain that retains the rest.
   */
  public List<EventId> lastVoidedModerationBy(UserId user) {
    if (history.isVoid(room)) return List.of();
    RoomState before = rooms.resolve(state.creation(), store.stateEvents(room), any -> true, false);
    List<RoomEvent> last = new ArrayList<>();
    for (Placed each : Pages.ofSender(store, room, user)) {
      EventId target = each.kind() == Kind.REDACTION ? each.target() : null;
      boolean moderates =
          each.kind() == Kind.BAN || (target != null && !target.author().equals(user));
      if (!moderates || !history.isVoid(each.id()) || !before.verdict(each).isAccepted()) continue;
      last.removeIf(each.roomEvent()::sharesChainWith);
      last.add(each.roomEvent());
    }
    return last.stream().map(RoomEvent::id).collect(Collectors.toList());
  }

  private Earlier without(Set<EventId> later) {
    Set<EventId> leftOut = new HashSet<>(later);
    List<Placed> rest = new ArrayList<>(state.stateEvents());
    for (int size = -1; size != leftOut.size(); ) {
      size = leftOut.size();
      for (Placed each : rest) if (needsAny(each, leftOut)) leftOut.add(each.id());
    }
    rest.removeIf(each -> leftOut.contains(each.id()));
    RoomState then =
        rooms.resolve(state.creation(), rest, each -> !leftOut.contains(each.id()), true);
    return new Earlier(then, leftOut);
  }

  private static boolean needsAny(Placed placed, Set<EventId> ids) {
    return !Collections.disjoint(ids, placed.event().blockingNeeds());
  }
}
