package harbor.room.limit;

import static harbor.room.graph.IdNumbers.NONE;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.graph.EventStore;
import harbor.room.graph.IdNumbers;
import harbor.room.graph.PagedInts;
import harbor.room.graph.SparseBits;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Which events of overdrawn badges still count, because someone else relies on them: section 3.1 of
 * the protocol.
 *
 * <p>A badge that is not overdrawn, or a revocation, <em>retains</em> those of its {@link
 * Event#authEvents auth events} that are an overdrawn badge's, and in turn their {@link
 * Event#ownAuthEvents own auth events}. Ids are hashes, so nothing that is signed later adds to
 * what an event retains. What a badge retains must fit its <em>budget</em>, or it retains nothing.
 * Otherwise an accomplice could make every node store a flood of any size.
 *
 * <p>Retained talk also retains what its link names. A link is a node of its own here, with no
 * weight, whose auth events are the held events that it could mean.
 *
 * <p>This works as a garbage collector that counts references does. Each retained event is read
 * from the store once, however many retain it. A badge can retain 80,000 events, so each is only a
 * {@link IdNumbers number}, with 20 bytes beside its id.
 */
public final class Retention {
  /** What one new event has changed. */
  public static final class Changes {
    private final List<EventId> retained = new ArrayList<>();
    private final Set<Integer> roomHints = new LinkedHashSet<>();
    private boolean mayChangeAny;

    /** The events held before that have stopped being void, unless a budget is exceeded. */
    public List<EventId> retained() {
      return retained;
    }

    /** Of their rooms. */
    public Set<Integer> roomHints() {
      return roomHints;
    }

    /** Whether a badge has gone over its budget. If not, no event has become void. */
    public boolean exceedsBudget() {
      return mayChangeAny;
    }

    /** For when every event must be looked at again anyway, so that none need be listed. */
    private static Changes unlisted() {
      Changes changes = new Changes();
      changes.mayChangeAny = true;
      return changes;
    }
  }

  /** Adds up all that some events lead to. It pauses once that is over the budget. */
  private final class Tally {
    /** Null for the shared one, which has the smallest budget that any badge has. */
    final @Nullable UserId owner;

    final SparseBits reached = new SparseBits();
    final Deque<Integer> unread = new ArrayDeque<>(0);
    final SparseBits devicesReached = new SparseBits();
    long weight;

    /** How many of those that it has reached are not held, or are links. */
    int awaited;

    Tally(@Nullable UserId owner) {
      this.owner = owner;
    }

    boolean fitsBudget() {
      while (accounts.allowsRetaining(owner, weight)) {
        Integer node = unread.poll();
        if (node == null) return true;
        if (!reached.add(node)) continue;
        boolean isHeld = isHeld(node);
        if (isHeld) add(node);
        if ((!isHeld || isLink(node)) && awaited++ == 0) awaiting.add(this);
      }
      return false;
    }

    void add(int held) {
      if (!isLink(held)) weight += weights.get(held);
      // A node may have to store an enrolment to verify a device's events.
      int device = devices.get(held);
      if (device != NONE && devicesReached.add(device)) weight += Event.ENROLMENT_WEIGHT;
      addAuthEventsOf(held, unread);
    }
  }

  /** A badge that is not overdrawn, and names events of one that is. */
  private final class Retainer {
    final Tally tally;

    /** What its events name. */
    final SparseBits roots = new SparseBits();

    boolean isOverBudget;

    Retainer(UserId user) {
      tally = new Tally(user);
    }

    List<Integer> listRoots() {
      List<Integer> list = new ArrayList<>();
      roots.forEach(list::add);
      return list;
    }
  }

  // In place of a weight, for an id that something names.
  private static final int UNNAMED = 0;
  private static final int NOT_LOOKED_UP = -1;
  private static final int NOT_HELD = -2;
  private static final int LINK = -3;

  private final EventStore store;
  private final Accounts accounts;
  private final IdNumbers numbers;

  /** From retainers, and from retained events. An event is retained while it has one. */
  private final PagedInts references = new PagedInts();

  // Of the events that are held, by number.
  private final PagedInts weights = new PagedInts();
  private final PagedInts roomHints = new PagedInts();
  private final PagedInts devices = new PagedInts();

  /**
   * An event's own auth events. Most have just their previous event, whose number is here.
   * Otherwise this is minus the start of a list in {@link #lists}: the previous event or none, the
   * others, and none.
   */
  private final PagedInts authEvents = new PagedInts();

  private final PagedInts lists = new PagedInts();
  private int listsEnd = 1;

  private final Map<DeviceId, Integer> deviceNumbers = new HashMap<>();

  /** The tallies that have reached an event before it is held. */
  private final Set<Tally> awaiting = new LinkedHashSet<>();

  private final Map<UserId, Retainer> retainers = new TreeMap<>();

  /**
   * Of what all badges retain together. While that fits one budget, so does each one's part, and
   * the 3,000 members of a room need not each add up the same chain.
   */
  private @Nullable Tally shared = new Tally(null);

  public Retention(EventStore store, Accounts accounts, IdNumbers numbers) {
    this.store = store;
    this.accounts = accounts;
    this.numbers = numbers;
    for (UserId user : accounts.overdrawn())
      store.forEachCiting(user, event -> addRoots(event, Changes.unlisted()));
  }

  /** Whether the id is an overdrawn badge's, and nobody retains it. The event need not be held. */
  public boolean isVoid(EventId id) {
    return accounts.isOverdrawn(id)
        && references.get(numbers.find(id)) == 0
        && references.get(numbers.find(id.asLink())) == 0;
  }

  /** The event before this one in its chain, if there is one and this one has been read here. */
  public int knownPreviousOf(int node) {
    int auth = authEvents.get(node);
    return auth >= 0 ? auth : lists.get(-auth);
  }

  /** Takes in a new overdraft. Any event of any overdrawn badge may change. */
  public void overdraw(UserId user) {
    Changes unlisted = Changes.unlisted();
    Retainer former = retainers.remove(user);
    if (former != null) awaiting.remove(former.tally);
    if (former != null && !former.isOverBudget) release(former.listRoots());
    store.forEachCiting(user, event -> addRoots(event, unlisted));
    // The staff's budgets have grown.
    for (Retainer each : retainers.values()) review(each, unlisted);
  }

  /** Takes in an event that was just stored, and overdrew nobody. */
  public Changes add(Event event) {
    Changes changes = new Changes();
    if (accounts.overdrawn().isEmpty()) return changes;
    int node = numbers.find(event.id());
    if (weights.get(node) == UNNAMED) addRoots(event, changes);
    else addNamed(node, event, changes);
    int link = numbers.find(event.id().asLink());
    if (isLink(link)) addLinkedTo(link, event, changes);
    return changes;
  }

  private void addNamed(int node, Event event, Changes changes) {
    fill(node, event);
    if (references.get(node) > 0) retain(authEventsOf(node), changes);
    List<Tally> tallies = talliesAwaiting(node);
    for (Tally tally : tallies) {
      if (--tally.awaited == 0) awaiting.remove(tally);
      tally.add(node);
    }
    review(tallies, changes);
  }

  private void addLinkedTo(int link, Event event, Changes changes) {
    int node = numbers.add(event.id());
    List<Integer> meant = authEventsOf(link);
    // The link may have been looked up just now, with the event already in the store.
    if (meant.contains(node)) return;
    if (weights.get(node) <= 0) fill(node, event);
    meant.add(node);
    setAuthEvents(link, meant.remove(0), meant);
    if (references.get(link) > 0 && addReferences(node, 1) == 1)
      retain(authEventsOf(node), changes);
    List<Tally> tallies = talliesAwaiting(link);
    for (Tally tally : tallies) tally.unread.add(node);
    review(tallies, changes);
  }

  private List<Tally> talliesAwaiting(int node) {
    List<Tally> tallies = new ArrayList<>();
    for (Tally tally : awaiting) if (tally.reached.contains(node)) tallies.add(tally);
    return tallies;
  }

  private void review(List<Tally> tallies, Changes changes) {
    reviewShared(changes);
    for (Tally tally : tallies) {
      Retainer retainer = tally.owner == null ? null : retainers.get(tally.owner);
      if (retainer != null) review(retainer, changes);
    }
  }

  /** The badges that are over their budgets. */
  public Set<UserId> overBudget() {
    Set<UserId> users = new TreeSet<>();
    retainers.forEach(
        (user, retainer) -> {
          if (retainer.isOverBudget) users.add(user);
        });
    return users;
  }

  /** Gives each held event that helps to prove that a badge is over its budget. */
  public void forEachProving(UserId user, Consumer<EventId> action) {
    Retainer retainer = retainers.get(user);
    if (retainer == null) return;
    retainer.tally.reached.forEach(
        node -> {
          if (weights.get(node) > 0) action.accept(numbers.idOf(node));
        });
  }

  private void addRoots(Event event, Changes changes) {
    if (accounts.isOverdrawn(event.id())) return;
    List<Integer> named = nodesOf(event.authEvents());
    UserId user = event.author();
    // Only the venue's key signs a revocation, so it needs no budget.
    if (user == null) {
      retain(named, changes);
      return;
    }
    // Even an event that names nothing calls for a review: an enrolment can lower the budget.
    if (named.isEmpty() && !retainers.containsKey(user)) return;
    Retainer retainer = retainers.computeIfAbsent(user, Retainer::new);
    named.removeIf(retainer.roots::contains);
    if (shared != null) shared.unread.addAll(named);
    reviewShared(changes);
    if (shared == null) retainer.tally.unread.addAll(named);
    review(retainer, changes);
    named.removeIf(node -> !retainer.roots.add(node));
    if (!retainer.isOverBudget) retain(named, changes);
  }

  private void reviewShared(Changes changes) {
    if (shared == null || shared.fitsBudget()) return;
    awaiting.remove(shared);
    shared = null;
    for (Retainer each : retainers.values()) {
      each.roots.forEach(each.tally.unread::add);
      review(each, changes);
    }
  }

  private void review(Retainer retainer, Changes changes) {
    boolean isOverBudget = shared == null && !retainer.tally.fitsBudget();
    if (isOverBudget == retainer.isOverBudget) return;
    retainer.isOverBudget = isOverBudget;
    changes.mayChangeAny |= isOverBudget;
    if (isOverBudget) release(retainer.listRoots());
    else retain(retainer.listRoots(), changes);
  }

  private void retain(Collection<Integer> roots, Changes changes) {
    for (Deque<Integer> ahead = new ArrayDeque<>(roots); !ahead.isEmpty(); ) {
      int node = ahead.remove();
      if (addReferences(node, 1) > 1 || !isHeld(node)) continue;
      addAuthEventsOf(node, ahead);
      if (changes.mayChangeAny || isLink(node)) continue;
      changes.retained.add(numbers.idOf(node));
      changes.roomHints.add(roomHints.get(node));
    }
  }

  private void release(Collection<Integer> roots) {
    for (Deque<Integer> ahead = new ArrayDeque<>(roots); !ahead.isEmpty(); ) {
      int node = ahead.remove();
      if (addReferences(node, -1) == 0) addAuthEventsOf(node, ahead);
    }
  }

  /** Returns how many it then has. */
  private int addReferences(int node, int more) {
    int count = references.get(node) + more;
    references.set(node, count);
    return count;
  }

  private List<Integer> authEventsOf(int node) {
    List<Integer> nodes = new ArrayList<>();
    addAuthEventsOf(node, nodes);
    return nodes;
  }

  private void addAuthEventsOf(int node, Collection<Integer> nodes) {
    int previous = knownPreviousOf(node);
    if (previous != NONE) nodes.add(previous);
    int list = -authEvents.get(node);
    while (list > 0 && lists.get(++list) != NONE) nodes.add(lists.get(list));
  }

  /** One look in the store is enough, since {@link #add} hears of whatever comes later. */
  private boolean isHeld(int node) {
    if (weights.get(node) == NOT_LOOKED_UP) {
      EventId id = numbers.idOf(node);
      Event event = id.equals(id.asLink()) ? null : store.held(id);
      if (event != null) fill(node, event);
      else if (id.equals(id.asLink())) fillLink(node, id);
      else weights.set(node, NOT_HELD);
    }
    return weights.get(node) > 0 || isLink(node);
  }

  private boolean isLink(int node) {
    return weights.get(node) == LINK;
  }

  private void fillLink(int link, EventId id) {
    weights.set(link, LINK);
    List<Integer> meant = new ArrayList<>(1);
    for (Event event : store.heldWithHint(id.hint())) {
      if (!event.id().asLink().equals(id)) continue;
      int node = numbers.add(event.id());
      if (weights.get(node) == UNNAMED || weights.get(node) == NOT_LOOKED_UP) fill(node, event);
      meant.add(node);
    }
    if (!meant.isEmpty()) setAuthEvents(link, meant.remove(0), meant);
  }

  private void fill(int node, Event event) {
    weights.set(node, event.weight());
    roomHints.set(node, EventId.VENUE.hint());
    // It is placed only after these, so an honest retainer has held all that they lead to.
    List<Integer> others = nodesOf(event.ownAuthEvents());
    int previous = NONE;
    if (event instanceof RoomEvent signed) {
      deviceNumbers.putIfAbsent(signed.device(), deviceNumbers.size() + 1);
      devices.set(node, deviceNumbers.getOrDefault(signed.device(), NONE));
      roomHints.set(node, event.kind() == Kind.CREATE ? event.id().hint() : signed.roomHint());
      if (signed.previous() != null) previous = numbers.find(signed.previous());
      if (!others.remove(Integer.valueOf(previous))) previous = NONE;
      if (signed.link() != null) previous = nodesOf(List.of(signed.link())).get(0);
    }
    setAuthEvents(node, previous, others);
  }

  private void setAuthEvents(int node, int previous, List<Integer> others) {
    authEvents.set(node, others.isEmpty() ? previous : -listsEnd);
    if (others.isEmpty()) return;
    lists.set(listsEnd++, previous);
    for (int other : others) lists.set(listsEnd++, other);
    lists.set(listsEnd++, NONE);
  }

  /** Of those ids that are an overdrawn badge's. */
  private List<Integer> nodesOf(List<EventId> ids) {
    List<Integer> found = new ArrayList<>(1);
    for (EventId id : ids) {
      if (!accounts.isOverdrawn(id)) continue;
      int node = numbers.add(id);
      if (weights.get(node) == UNNAMED) weights.set(node, NOT_LOOKED_UP);
      found.add(node);
    }
    return found;
  }
}
