package harbor.matrix.feed;

import static java.util.Objects.requireNonNull;

import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.EventFilter;
import harbor.matrix.view.Page;
import harbor.matrix.view.PageTokens;
import harbor.matrix.view.RoomView;
import harbor.matrix.view.StateKey;
import harbor.room.Entry;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.state.Member;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Works out one room's part of one sync. */
public final class RoomReader {
  /** Clients call a room that has no name after some of its members. */
  private static final int NAMING_MEMBERS = 6;

  /** To tell each of n members of each newcomer takes n squared kilobytes. */
  static final int CROWD_MEMBERS = 250;

  private final RoomView view;
  private final SyncQuery query;
  private final TimelineBudget budget;
  private final Map<EventId, Entry> shown = new HashMap<>();
  private final Map<EventId, Verdict> withdrawn = new LinkedHashMap<>();
  private final Set<EventId> returned = new LinkedHashSet<>();
  private final Set<StateKey> slots = new LinkedHashSet<>();
  private final Set<UserId> people = new LinkedHashSet<>();
  private boolean gapChanged;
  private boolean wholeState;
  private boolean crowdGrew;
  private boolean followsAReading;

  public RoomReader(RoomView view, SyncQuery query, TimelineBudget budget) {

    this.view = (query.isStock() ? view.awaitingKeys() : view).filtered(query.filter().timeline());
    this.query = query;
    this.budget = budget;
    this.wholeState = query.fullState();
    this.followsAReading = query.token().comesWithReading();
  }

  /** The client may have scrolled back to these events already. */
  public RoomReader afterAReading() {
    followsAReading = true;
    return this;
  }

  void note(FeedItem.Touched news) {
    wholeState |= news.unsettles();
    Entry entry = view.entry(news.id());
    Placed placed = entry.placed();
    Verdict verdict = entry.verdict();
    if (isNewcomerToCrowd(news, entry)) {
      crowdGrew = true;
      return;
    }
    if (placed.subject() != null) people.add(placed.subject());
    // The levels that a client is shown list the organisers who are in the room.
    if (placed.subject() != null && view.isOrganiser(placed.subject()) && view.mayRead())
      slots.add(StateKey.sole(StateKey.LEVELS));
    if (placed.kind() == Kind.REDACTION
        && (verdict.isAccepted() || news.before() == Verdict.ACCEPTED)) {
      // A redacted name or topic is a change of state.
      StateKey emptied = StateKey.of(view.entry(requireNonNull(placed.target())).placed());
      if (emptied != null && view.mayRead()) slots.add(emptied);
    }
    Verdict before = news.before();
    boolean wasShown = before != null && before.shows(placed.kind());
    // A stock client keeps the first copy of an event, and a bot would hear it twice.
    if (query.isStock() && wasShown && isLine(entry) && isUnwitnessedIn(before, verdict)) return;
    if (!isLine(entry)) {
      if (wasShown) withdrawn.put(placed.id(), verdict);
      if (!query.isStock() && isUnwitnessedAndDecides(entry)) noteTargetOf(placed);
    } else if (!view.shows(placed)) {
      // A change of state that the filter keeps out of the timeline is still a change of state.
      StateKey slot = view.mayRead(placed) ? StateKey.of(placed) : null;
      if (slot != null) slots.add(slot);
    } else {
      // One event past the limit is enough to know that the timeline is limited.
      if (shown.size() <= query.changesMax()) shown.put(placed.id(), entry);
      if (before != null && !wasShown) returned.add(placed.id());
    }
  }

  private static boolean isUnwitnessedIn(@Nullable Verdict before, Verdict now) {
    return before == Verdict.UNWITNESSED || now == Verdict.UNWITNESSED;
  }

  /**
   * An unwitnessed edit or deletion is in no page, so its target is given again. Only an event can
   * make a stock client delete a message.
   */
  private boolean isLine(Entry entry) {
    return entry.isShown()
        || (query.isStock()
            && entry.placed().kind() == Kind.REDACTION
            && isUnwitnessedAndDecides(entry));
  }

  private boolean isUnwitnessedAndDecides(Entry amendment) {
    Placed placed = amendment.placed();
    if (amendment.verdict() != Verdict.UNWITNESSED || !placed.kind().amends()) return false;
    Entry target = view.entry(requireNonNull(placed.target()));
    return target.verdict().amends()
        && (placed.equals(target.edit())
            || placed.equals(target.foldedEdit())
            || placed.equals(target.redaction()));
  }

  private void noteTargetOf(Placed amendment) {
    Entry amended = view.entry(requireNonNull(amendment.target()));
    Placed target = amended.placed();
    // An unwitnessed edit is shown only with its message.
    if (amended.verdict() == Verdict.UNWITNESSED && target.kind() == Kind.EDIT)
      noteTargetOf(target);
    note(new FeedItem.Touched(target.room(), target.id(), null, false));
    if (target.kind() == Kind.EDIT) noteTargetOf(target);
  }

  private boolean isNewcomerToCrowd(FeedItem.Touched news, Entry entry) {
    if (query.clientKind() != ClientKind.STREAM || entry.placed().kind() != Kind.JOIN) return false;
    UserId user = requireNonNull(entry.placed().subject());
    return view.room().joinedCount() > CROWD_MEMBERS
        && news.before() == null
        && !user.equals(query.user())
        && !view.isOrganiser(user)
        && view.line(entry).previous() == null;
  }

  void note(FeedItem.Personal news) {
    slots.add(StateKey.member(news.user()));
    people.add(news.user());
  }

  void noteChangeOfGap() {
    gapChanged = true;
  }

  /** For a user who is out of the room since the last sync: what came before that, and no more. */
  RoomBatch departure() {
    Member member = view.room().member(query.user());
    // If the room was not open on this node, the feed lacks even this event.
    if (member != null
        && member.since().kind() != Kind.JOIN
        && member.since().kind() != Kind.CREATE) {
      note(new FeedItem.Touched(view.room().id(), member.since().id(), null, true));
    }
    wholeState = true;
    return changes();
  }

  /** For a client that lacks only these events, and what has changed in people's names. */
  RoomBatch resume(List<EventId> missed) {
    for (EventId id : missed) note(new FeedItem.Touched(view.room().id(), id, null, false));
    wholeState = true;
    return changes();
  }

  /** All that was noted, or else the end of the history if that is too much. */
  RoomBatch changes() {
    if (shown.size() > query.changesMax()) return afresh();
    List<Entry> inOrder = new ArrayList<>(shown.values());
    inOrder.sort(Comparator.comparing(entry -> entry.placed().key()));
    List<ClientEvent> lines = new ArrayList<>();
    int bytes = 0;
    for (Entry entry : inOrder) {
      if (bytes > budget.shareBytes()) return afresh();
      ClientEvent line = view.line(entry);
      lines.add(line);
      bytes += line.weightBytes();
      if (line.slot() != null) slots.add(line.slot());
    }
    return budget.refuses(lines) ? afresh() : batch(lines, false, placeBefore(lines));
  }

  /** A client that asks for the full state may be new to the room, even if nothing has changed. */
  private @Nullable String placeBefore(List<ClientEvent> lines) {
    if (!lines.isEmpty()) return PageTokens.tokenBefore(lines.get(0).placed().key());
    if (!query.fullState()) return null;
    return PageTokens.tokenAfter(view.page(true, null, 1).get(0).placed().key());
  }

  /** The whole state, and just these events. */
  public RoomBatch only(Collection<EventId> ids) {
    wholeState = true;
    List<ClientEvent> lines = inOrder(ids, List.of());
    return batch(lines, false, placeBefore(lines));
  }

  private List<ClientEvent> inOrder(Collection<EventId> ids, List<ClientEvent> others) {
    Map<OrderKey, ClientEvent> lines = new TreeMap<>();
    for (ClientEvent line : others) lines.put(line.placed().key(), line);
    for (EventId id : ids) {
      Entry entry = view.entry(id);
      if (isLine(entry) && view.shows(entry.placed()) && !fillsGap(entry.placed()))
        lines.computeIfAbsent(entry.placed().key(), key -> view.line(entry));
    }
    return new ArrayList<>(lines.values());
  }

  private boolean fillsGap(Placed placed) {
    return placed.kind().isPost() && view.startsInGap(placed.key(), true);
  }

  public RoomBatch afresh() {
    return endWith(List.of());
  }

  /** The whole state and the end of the history, and these events too, wherever they belong. */
  public RoomBatch endWith(Collection<EventId> ids) {
    wholeState = true;
    int limit = query.filter().timelineLimit();
    Page page =
        Page.readUpToGap(view, new Page.Query(true, null, null, limit, budget.shareBytes()));
    if (budget.refuses(page.lines())) {
      List<ClientEvent> kept = new ArrayList<>(page.lines());
      page = new Page(kept, PageTokens.tokenAfter(kept.remove(kept.size() - 1).placed().key()));
    }
    List<ClientEvent> lines = inOrder(ids, page.lines());
    String start = PageTokens.tokenBefore(view.room().creation().key());
    return batch(lines, true, page.next() != null ? page.next() : start);
  }

  private RoomBatch batch(List<ClientEvent> lines, boolean limited, @Nullable String earlier) {
    budget.spend(lines);
    Room room = view.room();
    Membership membership = view.membership();
    Map<StateKey, ClientEvent> state = new LinkedHashMap<>();
    for (ClientEvent line : stateFor(membership, lines))
      state.put(requireNonNull(line.slot()), line);
    boolean stateChanged = (crowdGrew || !state.isEmpty()) && view.mayReadAll();

    // A client takes the last state event that it sees for the truth, and a late one may have lost.
    // So, going backwards, a slot's events stay in the timeline only once its winner has been met.
    Deque<ClientEvent> timeline = new ArrayDeque<>();
    Deque<ClientEvent> superseded = new ArrayDeque<>();
    OrderKey reach = state.isEmpty() ? PageTokens.START : reachOfScrolling(lines);
    Set<StateKey> won = new HashSet<>();
    for (int i = lines.size() - 1; i >= 0; i--) {
      ClientEvent line = lines.get(i);
      StateKey slot = line.slot();
      ClientEvent winner = slot == null ? null : state.get(slot);
      if (winner != null && winner.id().equals(line.id()) && membership != Membership.INVITED) {
        won.add(slot);
        // A stock client ignores an event in the timeline that it knows, though it has only
        // scrolled back to it, or the event was withdrawn.
        boolean mayBeKnown =
            followsAReading
                || line.placed().key().compareTo(reach) < 0
                || returned.contains(line.id())
                || (limited && query.since() != null && membership != Membership.JOINED);
        if (!query.isStock() || !mayBeKnown) state.remove(slot);
        timeline.addFirst(winner);
      } else {
        (slot == null || won.contains(slot) ? timeline : superseded).addFirst(line);
      }
    }
    return new RoomBatch(
        room.id(),
        membership,
        membership == Membership.INVITED ? new ArrayList<>(state.values()) : wanted(state.values()),
        wholeState,
        new ArrayList<>(timeline),
        limited,
        earlier,
        new ArrayList<>(superseded),
        withdrawn,
        view.sanctionBehind(withdrawn),
        new ArrayList<>(returned),
        stateChanged ? summary() : null,
        gapChanged || view.gap() != null ? new RoomBatch.Missing(view.gap(), gapChanged) : null);
  }

  /**
   * The key of the latest event besides these, even if it has been withdrawn. A stock client may be
   * scrolling back from there, and so meet what came late before this sync reaches it.
   */
  private OrderKey reachOfScrolling(List<ClientEvent> lines) {
    if (!query.isStock() || query.since() == null) return PageTokens.START;
    if (lines.stream().allMatch(line -> line.slot() == null)) return PageTokens.START;
    Set<EventId> given = new HashSet<>();
    for (ClientEvent line : lines) given.add(line.id());
    for (Entry entry : view.room().pageBefore(null, given.size() + 1))
      if (!given.contains(entry.placed().id())) return entry.placed().key();
    return PageTokens.START;
  }

  private List<ClientEvent> wanted(Collection<ClientEvent> state) {
    EventFilter filter = query.filter().state();
    List<ClientEvent> wanted = new ArrayList<>();
    for (ClientEvent event : state)
      if (wanted.size() < filter.limit() && filter.passes(event)) wanted.add(event);
    return wanted;
  }

  /** The digest, the invitations and the heroes each take every member, and the app needs none. */
  private RoomBatch.Summary summary() {
    Room room = view.room();
    return new RoomBatch.Summary(
        query.clientKind() == ClientKind.STREAM ? null : room.stateDigest(),
        room.joinedCount() + (query.isStock() && view.isOnlyFollowed() ? 1 : 0),
        view.isOfficial(),
        query.isStock() ? view.invitedCount() : null,
        query.isStock() ? view.heroes() : List.of());
  }

  private List<ClientEvent> stateFor(Membership membership, List<ClientEvent> lines) {
    if (membership == Membership.INVITED) return view.preview();
    if (query.filter().lazyMembers() && view.mayRead()) return lazyState(lines);
    return wholeState ? view.state() : view.currentOf(slots);
  }

  /**
   * Of the members, only those who have changed and those whom the lines name. The node does not
   * remember whom a client knows, so a sender comes with each sync that has a line of theirs.
   */
  private List<ClientEvent> lazyState(List<ClientEvent> lines) {
    slots.removeIf(slot -> slot.type().equals(StateKey.MEMBER));
    List<ClientEvent> state = wholeState ? view.stateBesidesMembers() : view.currentOf(slots);
    people.addAll(ClientEvent.peopleIn(lines));
    if (wholeState) people.add(query.user());
    if (wholeState && view.room().setting(Body.Setting.NAME) == null) {
      view.room().members().stream().limit(NAMING_MEMBERS).forEach(each -> people.add(each.user()));
    }
    if (wholeState && query.isStock()) people.addAll(view.heroes());
    state.addAll(view.members(people));
    return state;
  }
}
