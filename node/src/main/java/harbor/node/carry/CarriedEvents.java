package harbor.node.carry;

import static java.util.Objects.requireNonNull;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The graph of the events that a phone holds only for others, and the order in which they stay. */
public final class CarriedEvents {
  private static final int STAFF_ALLOWANCES = 8;

  /** After so many events whose past does not fit, the cache counts as full. */
  private static final int MISFITS_MAX = 256;

  /**
   * @param evicted none of them is needed by an event that stays
   * @param isLast whether nothing more is to be evicted
   * @param cachedSize of what stays though it is not pledged
   */
  public record Choice(List<EventId> evicted, boolean isLast, long pledgedSize, long cachedSize) {}

  private static final class Node {
    final EventId id;
    final Kind kind;
    final int size;
    final List<Node> needs = new ArrayList<>(2);
    @Nullable Node deletes;
    boolean isInherited;
    boolean isStale;
    boolean isNeededByResident;
    boolean stays;
    int rank;

    Node(Event event) {
      id = event.id();
      kind = event.kind();
      size = CarryingSpace.sizeOf(event);
    }
  }

  /** In the order of their arrival, so each comes after all but its late needs. */
  private final Map<EventId, Node> placed = new LinkedHashMap<>();

  private final List<Node> waiting = new ArrayList<>();

  /** By the target with which each stays. No node would take a stub without its order. */
  private final Map<EventId, Node> waitingOrders = new HashMap<>();

  private final Map<UserId, List<Node>> enrolments = new HashMap<>();

  /** The people of the phone's own rooms, whose enrolments and names stay. */
  private final Set<UserId> acquaintances = new HashSet<>();

  /** What sanctions cite, and may have come after them. */
  private final Set<EventId> cited = new HashSet<>();

  CarriedEvents() {}

  void add(Event event, List<EventId> past, boolean isInherited, boolean isStale) {
    Node node = nodeOf(event, past);
    node.isInherited = isInherited && node.kind != Kind.ENROLMENT && node.kind != Kind.HOME_RECEIPT;
    node.isStale = isStale;
    if (node.kind == Kind.REDACTION) node.deletes = placed.get(((RoomEvent) event).target());
    placed.put(node.id, node);
    if (node.kind != Kind.ENROLMENT) return;
    enrolments.computeIfAbsent(node.id.author(), user -> new ArrayList<>(1)).add(node);
  }

  /** Until the next {@link #choose}. */
  void addWaiting(Event event, boolean staysWithTarget) {
    Node node = nodeOf(event, List.of());
    waiting.add(node);
    if (staysWithTarget)
      waitingOrders.putIfAbsent(requireNonNull(((RoomEvent) event).target()), node);
  }

  boolean contains(EventId id) {
    return placed.containsKey(id);
  }

  void addNeeds(EventId id, List<EventId> late) {
    Node node = placed.get(id);
    for (EventId each : late) {
      Node need = placed.get(each);
      if (node != null && need != null && !node.needs.contains(need)) node.needs.add(need);
    }
  }

  private Node nodeOf(Event event, List<EventId> past) {
    Node node = new Node(event);
    for (EventId id : past) if (placed.containsKey(id)) node.needs.add(placed.get(id));
    // Each of a badge's enrolments keeps the one before it in this way.
    List<Node> keys = enrolments.getOrDefault(node.id.author(), List.of());
    if (!keys.isEmpty()) node.needs.add(keys.get(keys.size() - 1));
    return node;
  }

  /** For an event that the phone holds for itself. */
  void noteResident(Event event, List<EventId> past, @Nullable UserId subject) {
    past.forEach(this::keep);
    if (event.kind().revokes()) cited.addAll(event.needs());
    acquaintances.add(event.id().author());
    if (subject != null) acquaintances.add(subject);
  }

  void keep(EventId id) {
    Node node = placed.get(id);
    if (node != null) node.isNeededByResident = true;
  }

  /**
   * The fewest events whose past has all that was inherited, and is not known to be at home.
   *
   * @param atHome the first eight bytes of ids that the home server holds with their past
   */
  List<EventId> takeInheritedTips(Set<Long> atHome) {
    List<Node> all = newestFirst();
    for (Node node : all) if (atHome.contains(node.id.high())) retain(node, Long.MAX_VALUE);
    List<EventId> tips = new ArrayList<>();
    for (Node node : all) {
      if (node.isInherited && retain(node, Long.MAX_VALUE) > 0) tips.add(node.id);
      node.isInherited = false;
    }
    return tips;
  }

  Choice choose(
      CarryingSpace space,
      Pledges pledges,
      Set<Integer> cargo,
      Set<UserId> active,
      Predicate<UserId> isStaff) {
    List<Node> all = newestFirst();
    cited.forEach(this::keep);
    for (Node node : all)
      if (node.isNeededByResident || introducesAcquaintance(node)) retain(node, Long.MAX_VALUE);
    long pledged = 0;
    for (List<Node> nodes : List.of(all, waiting))
      for (Node node : nodes)
        if (pledges.ids().contains(node.id)) pledged += retain(node, Long.MAX_VALUE);
    pledges.surveyed(pledged, idsOf(all, true));

    long room = Math.max(space.cacheMin(), space.bytes() - pledged);
    List<Node> fresh = those(all, node -> !node.isStale);
    long cached = fill(fresh, space.cacheMin() / 2);
    cached += fill(inTurns(those(all, node -> cargo.contains(node.id.hint()))), room - cached);
    cached += fill(inTurns(waiting), Math.min(space.cacheMin(), room - cached));
    cached += fill(fresh, room - cached);
    // Anyone can sign a deletion, so none stays merely because its target must.
    fill(
        inTurns(those(all, node -> node.deletes != null && node.deletes.stays)),
        space.cacheMin() / 2);
    all.addAll(0, waiting);
    waiting.clear();
    retainSuspect(all, space, active, isStaff);

    retainWaitingOrders();
    List<Node> unkept = those(all, node -> !node.stays);
    List<EventId> evicted = firstBatchOf(unkept, space.evictedAtOnce());
    waitingOrders.clear();
    evicted.forEach(this::forget);
    return new Choice(evicted, evicted.size() == unkept.size(), pledged, cached);
  }

  private void retainWaitingOrders() {
    waitingOrders.forEach(
        (id, order) -> {
          Node target = placed.get(id);
          if (target == null || target.stays) retain(order, Long.MAX_VALUE);
        });
  }

  /** What is left for later may be pledged meanwhile, so it keeps its past until then. */
  private List<EventId> firstBatchOf(List<Node> unkept, int limit) {
    List<EventId> all = idsOf(unkept, false);
    for (int i = limit; i < unkept.size(); i++) retain(unkept.get(i), Long.MAX_VALUE);
    retainWaitingOrders();
    List<EventId> batch = idsOf(unkept, false);
    return batch.isEmpty() ? all : batch;
  }

  private boolean introducesAcquaintance(Node node) {
    return (node.kind == Kind.ENROLMENT || node.kind == Kind.PROFILE)
        && acquaintances.contains(node.id.author());
  }

  /**
   * An overdraft is proved only by all its events at once. If they were evicted as they came, a
   * flood would never be stopped here, and a proof that others have would be fetched for ever.
   */
  private void retainSuspect(
      List<Node> all, CarryingSpace space, Set<UserId> active, Predicate<UserId> isStaff) {
    Map<UserId, Long> sizes = new HashMap<>();
    UserId heaviest = null;
    long most = space.cacheMin() / 2;
    for (Node node : those(all, each -> active.contains(each.id.author()) && !each.isStale)) {
      long size = sizes.merge(node.id.author(), (long) node.size, Long::sum);
      if (size > most) heaviest = node.id.author();
      most = Math.max(most, size);
    }
    if (heaviest == null) return;
    UserId suspect = heaviest;
    fill(
        those(all, node -> node.id.author().equals(suspect) && !node.isStale),
        space.suspect() * (isStaff.test(suspect) ? STAFF_ALLOWANCES : 1));
  }

  /** Every badge's first, then every badge's second, and so on: who has most loses first. */
  private static List<Node> inTurns(List<Node> nodes) {
    Map<UserId, Integer> sizes = new HashMap<>();
    for (Node node : nodes) node.rank = sizes.merge(node.id.author(), node.size, Integer::sum);
    List<Node> sorted = new ArrayList<>(nodes);
    sorted.sort(Comparator.comparingInt(node -> node.rank));
    return sorted;
  }

  /** Keeps as many of these as fit, each with its past. Returns the size that this took. */
  private static long fill(List<Node> nodes, long room) {
    long taken = 0;
    int misfits = 0;
    for (int i = 0; i < nodes.size() && misfits < MISFITS_MAX; i++) {
      long size = retain(nodes.get(i), room - taken);
      if (size < 0) misfits++;
      else taken += size;
    }
    return taken;
  }

  /** Keeps an event with its past. Returns the size that this adds, or -1 if it does not fit. */
  private static long retain(Node tip, long room) {
    if (tip.stays) return 0;
    List<Node> added = new ArrayList<>(List.of(tip));
    tip.stays = true;
    long size = 0;
    for (int i = 0; i < added.size() && size <= room; i++) {
      size += added.get(i).size;
      for (Node need : added.get(i).needs) {
        if (!need.stays) added.add(need);
        need.stays = true;
      }
    }
    if (size <= room) return size;
    for (Node node : added) node.stays = false;
    return -1;
  }

  /** The placed ones, none of which stays so far. */
  private List<Node> newestFirst() {
    List<Node> all = new ArrayList<>(placed.values());
    Collections.reverse(all);
    for (Node node : all) node.stays = false;
    return all;
  }

  private void forget(EventId id) {
    Node node = placed.remove(id);
    if (node != null && node.kind == Kind.ENROLMENT)
      enrolments.getOrDefault(id.author(), new ArrayList<>()).remove(node);
  }

  private static List<Node> those(List<Node> nodes, Predicate<Node> test) {
    List<Node> some = new ArrayList<>(nodes);
    some.removeIf(test.negate());
    return some;
  }

  private static List<EventId> idsOf(List<Node> nodes, boolean staying) {
    List<EventId> ids = new ArrayList<>();
    for (Node node : nodes) if (node.stays == staying) ids.add(node.id);
    return ids;
  }
}
