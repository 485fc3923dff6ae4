package harbor.room;

import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.graph.EventStore;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Pages;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.state.RoomState;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the talk in one room that a {@code KEEP} would restore, and tells whether it came before
 * what withdraws it. It is good until the next event.
 */
public final class WithdrawnTalk {
  /** Of one author's events in the room, so many are looked at in one call. */
  public static final int EVENTS_READ_MAX = 1_024;

  /** One or two deletions are of abuse, and say nothing of what else its author wrote. */
  private static final int SPAM_FROM = 3;

  /**
   * @param end the place from which to read on, or null if the author has no more events
   */
  public record Slice(List<Placed> talk, @Nullable OrderKey end) {}

  private final History history;
  private final EventStore store;
  private final Rooms rooms;
  private final RoomState state;
  private final EventId room;
  private final List<Placed> venueSanctions;

  /** The acts that can withdraw talk here, and the revocations. */
  private final List<Placed> acts = new ArrayList<>();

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

  /**
   * Of the author's last events, what a server's or a moderator's {@code KEEP} would restore or
   * unfold, the earliest first. A deletion that counts without one is left out.
   */
  public List<Placed> of(UserId author) {
    List<Placed> talk = new ArrayList<>(store.lastOfSender(room, author, EVENTS_READ_MAX));
    talk.removeIf(each -> !needsAWitness(each));
    Collections.reverse(talk);
    return talk;
  }

  /** As {@link #of}, of the author's next events after a place in the order. */
  public Slice after(@Nullable OrderKey key, UserId author) {
    List<Placed> talk = new ArrayList<>(store.pageOfSender(room, author, key, EVENTS_READ_MAX));
    OrderKey end = talk.size() < EVENTS_READ_MAX ? null : talk.get(EVENTS_READ_MAX - 1).key();
    talk.removeIf(each -> !needsAWitness(each));
    return new Slice(talk, end);
  }

  /** The joins that only closings keep out, each with those closings. */
  public Map<Placed, List<Placed>> joinsLeftOut() {
    Map<Placed, List<Placed>> joins = new TreeMap<>(Comparator.comparing(Placed::key));
    for (Placed each : state.stateEvents()) {
      List<Placed> closings = each.kind() == Kind.JOIN ? state.closingsAgainst(each) : List.of();
      if (!closings.isEmpty()) joins.put(each, closings);
    }
    return joins;
  }

  private boolean needsAWitness(Placed talk) {
    return state.wouldRestore(talk, false)
        && !(talk.kind() == Kind.REDACTION && state.verdict(talk) == Verdict.UNWITNESSED);
  }

  /** Whether some acts withdraw the talk, and each of them was made after it. */
  public boolean cameBefore(Placed talk, Predicate<Placed> isLater) {
    List<Placed> against = state.actsAgainst(talk);
    return !against.isEmpty() && against.stream().allMatch(isLater);
  }

  /** An act whose cut names events of the author that have yet to come, and may keep more then. */
  public @Nullable Placed lastAwaitingTipsOf(UserId author, Predicate<Kind> kinds) {
    Predicate<EventId> isAwaited =
        tip -> tip.author().equals(author) && store.placed(tip) == null && !history.isVoid(tip);
    return lastAccepted(
        act -> kinds.test(act.kind()) && act.event().cut().all().stream().anyMatch(isAwaited));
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
    Placed ban = lastAccepted(act -> act.kind() == Kind.BAN && isAbout(author, act));
    Room live = history.room(room);
    if (ban == null || live == null) return null;
    int deleted = 0;
    for (Placed each : Pages.ofSender(store, room, author)) {
      if (each.time() > ban.time()) break;
      if (each.kind() != Kind.MESSAGE) continue;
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

  /**
   * Of an overdrawn badge's void bans and deletions of others' events, those that would be accepted
   * but for overdrafts: the last of each chain, since to retain that retains the rest.
   */
  public List<EventId> lastVoidedModerationBy(UserId user) {
    if (history.isVoid(room)) return List.of();
    RoomState before = rooms.resolveWithoutOverdrafts(state.creation());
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
}
