package harbor.room.limit;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.graph.EventStore;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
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
 * <p>This works as a garbage collector that counts references does. Each retained event is read
 * from the store once, however many retain it.
 */
public final class Retention {
  /** What one new event has changed. */
  public static final class Changes {
    private final Set<EventId> retained = new LinkedHashSet<>();
    private final Set<Integer> roomHints = new LinkedHashSet<>();
    private boolean exceedsBudget;

    /** The events held before that have stopped being void, unless a budget is exceeded. */
    public Set<EventId> retained() {
      return retained;
    }

    /** Of their rooms. */
    public Set<Integer> roomHints() {
      return roomHints;
    }

    /** Whether a badge has gone over its budget. If not, no event has become void. */
    public boolean exceedsBudget() {
      return exceedsBudget;
    }
  }

  /**
   * An overdrawn badge's id that something names. Its other fields are set once it is held. A badge
   * can have 80,000 of these kept, so most have no object of their own but the id.
   */
  private static final class Node {
    final EventId id;
    final int serial;
    boolean wasLookedUp;
    boolean isHeld;
    int weight;
    int roomHint;
    @Nullable DeviceId device;

    // Its own auth events.
    @Nullable Node previous;
    List<Node> others = List.of();

    /** From retainers, and from retained events. It is retained while there is one. */
    int references;

    Node(EventId id, int serial) {
      this.id = id;
      this.serial = serial;
    }

    void addAuthEventsTo(Collection<Node> nodes) {
      if (previous != null) nodes.add(previous);
      nodes.addAll(others);
    }
  }

  /** Adds up all that some events lead to. It pauses once that is over the budget. */
  private final class Tally {
    /** Null for the shared one, which has the smallest budget that any badge has. */
    final @Nullable UserId owner;

    final BitSet reached = new BitSet(0);
    final Deque<Node> unread = new ArrayDeque<>();
    final Set<DeviceId> devices = new HashSet<>();
    long weight;

    Tally(@Nullable UserId owner) {
      this.owner = owner;
    }

    boolean fitsBudget() {
      while (accounts.allowsRetaining(owner, weight)) {
        Node node = unread.poll();
        if (node == null) return true;
        if (reached.get(node.serial)) continue;
        reached.set(node.serial);
        if (isHeld(node)) add(node);
        else talliesAwaiting.computeIfAbsent(node, unused -> new ArrayList<>(1)).add(this);
      }
      return false;
    }

    void add(Node held) {
      weight += held.weight;
      // A node may have to store an enrolment to verify a device's events.
      if (held.device != null && devices.add(held.device)) weight += Event.ENROLMENT_WEIGHT;
      held.addAuthEventsTo(unread);
    }
  }

  /** A badge that is not overdrawn, and names events of one that is. */
  private final class Retainer {
    final Tally tally;

    /** What its events name. */
    final Set<Node> roots = new LinkedHashSet<>();

    boolean isOverBudget;

    Retainer(UserId user) {
      tally = new Tally(user);
    }
  }

  private final EventStore store;
  private final Accounts accounts;
  private final Map<EventId, Node> nodes = new HashMap<>();
  private final List<Node> bySerial = new ArrayList<>();
  private final Map<DeviceId, DeviceId> internedDevices = new HashMap<>();

  /** The tallies that have reached a node before it is held. */
  private final Map<Node, List<Tally>> talliesAwaiting = new HashMap<>();

  private final Map<UserId, Retainer> retainers = new TreeMap<>();

  /**
   * Of what all badges retain together. While that fits one budget, so does each one's part, and
   * the 3,000 members of a room need not each add up the same chain.
   */
  private @Nullable Tally shared = new Tally(null);

  public Retention(EventStore store, Accounts accounts) {
    this.store = store;
    this.accounts = accounts;
    for (UserId user : accounts.overdrawn())
      store.forEachCiting(user, event -> addRoots(event, new Changes()));
  }

  /** Whether the id is an overdrawn badge's, and nobody retains it. The event need not be held. */
  public boolean isVoid(EventId id) {
    if (!accounts.isOverdrawn(id)) return false;
    Node node = nodes.get(id);
    return node == null || node.references == 0;
  }

  /** The event before this one in its chain, if there is one and this one has been read here. */
  public @Nullable EventId knownPreviousOf(EventId id) {
    Node node = nodes.get(id);
    return node == null || node.previous == null ? null : node.previous.id;
  }

  /** Takes in a new overdraft. Any event of any overdrawn badge may change. */
  public void overdraw(UserId user) {
    Changes unused = new Changes();
    Retainer former = retainers.remove(user);
    if (former != null && !former.isOverBudget) release(former.roots);
    store.forEachCiting(user, event -> addRoots(event, unused));
    // The staff's budgets have grown.
    for (Retainer each : retainers.values()) review(each, unused);
  }

  /** Takes in an event that was just stored, and overdrew nobody. */
  public Changes add(Event event) {
    Changes changes = new Changes();
    if (accounts.overdrawn().isEmpty()) return changes;
    Node node = nodes.get(event.id());
    if (node == null) {
      addRoots(event, changes);
      return changes;
    }
    fill(node, event);
    List<Node> authEvents = new ArrayList<>();
    node.addAuthEventsTo(authEvents);
    if (node.references > 0) retain(authEvents, changes);
    List<Tally> tallies = talliesAwaiting.getOrDefault(node, List.of());
    talliesAwaiting.remove(node);
    for (Tally tally : tallies) tally.add(node);
    reviewShared(changes);
    for (Tally tally : tallies) {
      Retainer retainer = tally.owner == null ? null : retainers.get(tally.owner);
      if (retainer != null) review(retainer, changes);
    }
    return changes;
  }

  /** Gives each badge that is over its budget, with each held event that helps to prove it. */
  public void forEachProof(BiConsumer<UserId, EventId> action) {
    retainers.forEach(
        (user, retainer) -> {
          if (!retainer.isOverBudget) return;
          retainer.tally.reached.stream()
              .mapToObj(bySerial::get)
              .filter(node -> node.isHeld)
              .forEach(node -> action.accept(user, node.id));
        });
  }

  private void addRoots(Event event, Changes changes) {
    if (accounts.isOverdrawn(event.id())) return;
    List<Node> named = nodesOf(event.authEvents());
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
    retainer.tally.unread.addAll(named);
    if (shared != null) shared.unread.addAll(named);
    reviewShared(changes);
    review(retainer, changes);
    named.removeIf(node -> !retainer.roots.add(node));
    if (!retainer.isOverBudget) retain(named, changes);
  }

  private void reviewShared(Changes changes) {
    if (shared == null || shared.fitsBudget()) return;
    shared = null;
    for (Retainer each : retainers.values()) review(each, changes);
  }

  private void review(Retainer retainer, Changes changes) {
    boolean isOverBudget = shared == null && !retainer.tally.fitsBudget();
    if (isOverBudget == retainer.isOverBudget) return;
    retainer.isOverBudget = isOverBudget;
    changes.exceedsBudget |= isOverBudget;
    if (isOverBudget) release(retainer.roots);
    else retain(retainer.roots, changes);
  }

  private void retain(Collection<Node> roots, Changes changes) {
    for (Deque<Node> ahead = new ArrayDeque<>(roots); !ahead.isEmpty(); ) {
      Node node = ahead.remove();
      if (node.references++ > 0 || !isHeld(node)) continue;
      changes.retained.add(node.id);
      changes.roomHints.add(node.roomHint);
      node.addAuthEventsTo(ahead);
    }
  }

  private static void release(Collection<Node> roots) {
    for (Deque<Node> ahead = new ArrayDeque<>(roots); !ahead.isEmpty(); ) {
      Node node = ahead.remove();
      if (--node.references > 0 || !node.isHeld) continue;
      node.addAuthEventsTo(ahead);
    }
  }

  /** One look in the store is enough, since {@link #add} hears of whatever comes later. */
  private boolean isHeld(Node node) {
    if (node.wasLookedUp) return node.isHeld;
    node.wasLookedUp = true;
    Event event = store.held(node.id);
    if (event != null) fill(node, event);
    return node.isHeld;
  }

  private void fill(Node node, Event event) {
    node.wasLookedUp = true;
    node.isHeld = true;
    node.weight = event.weight();
    node.roomHint = EventId.VENUE.hint();
    // It is placed only after these, so an honest retainer has held all that they lead to.
    List<Node> own = nodesOf(event.ownAuthEvents());
    if (event instanceof RoomEvent signed) {
      node.device = internedDevices.computeIfAbsent(signed.device(), device -> device);
      node.roomHint = event.kind() == Kind.CREATE ? event.id().hint() : signed.roomHint();
      Node previous = nodes.get(signed.previous());
      if (own.remove(previous)) node.previous = previous;
    }
    if (!own.isEmpty()) node.others = own;
  }

  /** Of those ids that are an overdrawn badge's. */
  private List<Node> nodesOf(List<EventId> ids) {
    List<Node> found = new ArrayList<>(1);
    for (EventId id : ids) {
      if (!accounts.isOverdrawn(id)) continue;
      Node node = nodes.get(id);
      if (node == null) {
        node = new Node(id, bySerial.size());
        nodes.put(id, node);
        bySerial.add(node);
      }
      found.add(node);
    }
    return found;
  }
}
