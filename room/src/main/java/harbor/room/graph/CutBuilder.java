package harbor.room.graph;

import static java.util.Objects.requireNonNull;

import harbor.room.event.Cut;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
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
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the tips of one honest cut: section 7 of the protocol.
 *
 * <p>The last event of each of the subject's chains is enough to keep all that is placed. Other
 * tips are for two cases. A cut takes effect before its talk tips have come, a ban before any, and
 * a tip turns void if both its author and the cut's overdraw. So a cut also names what other users
 * depend on, and as much as it can of what it does not wait for. And a hostile subject can sign
 * more chains than a cut can name, so then the tips are ranked.
 */
public final class CutBuilder {
  /** How many of its subject's latest actions on others a cut names, besides the cited ones. */
  private static final int ACTIONS_NAMED = 32;

  /** The most tips that any other cut spends on talk, which it does not wait for either. */
  private static final int TALK_NAMED = 32;

  /** A ban names further events up to this many tips, since a larger one is slow on Bluetooth. */
  private static final int BAN_TIPS_MAX = 128;

  /** The last event of a chain, and the last in it that is an {@link #isActionOnOthers action}. */
  private record Chain(Placed end, @Nullable Placed lastAction) {}

  /** An event that its chain goes on from, after a pause. A flood is too large to be held whole. */
  private record Link(EventId id, DeviceId device, @Nullable EventId membership, long pause) {}

  private record DeviceInRoom(DeviceId device, EventId room) {}

  private final EventStore store;
  private final List<Chain> chains = new ArrayList<>();
  private final List<Placed> actions = new ArrayList<>();
  private final List<Placed> latest = new ArrayList<>();
  private final Set<EventId> talk = new HashSet<>();
  private final List<Link> links = new ArrayList<>();
  private final Map<EventId, Placed> ownMemberships = new HashMap<>();

  /** Reads what these users have placed in these rooms, less the events that are to be skipped. */
  public CutBuilder(
      EventStore store, Collection<UserId> users, List<EventId> rooms, Predicate<EventId> skips) {
    this.store = store;
    for (EventId room : rooms) for (UserId user : users) read(room, user, skips);
  }

  /** The ids of the venue's own room and of all the others. */
  public static List<EventId> everyRoom(EventStore store) {
    List<EventId> rooms = new ArrayList<>(List.of(EventId.VENUE));
    for (Placed creation : store.creations()) rooms.add(creation.id());
    return rooms;
  }

  private void read(EventId room, UserId user, Predicate<EventId> skips) {
    Map<EventId, Chain> byEnd = new LinkedHashMap<>();
    Map<EventId, EventId> byLink = new HashMap<>();
    Deque<Placed> last = new ArrayDeque<>();
    for (Placed each : Pages.ofSender(store, room, user)) {
      if (skips.test(each.id())) continue;
      // Talk may have been placed before its link came.
      EventId previous =
          each.previous() != null ? each.previous() : byLink.get(each.roomEvent().link());
      if (each.event().isTalk()) {
        talk.add(each.id());
        byLink.put(each.id().asLink(), each.id());
        if (previous != null) byLink.remove(previous.asLink());
      }
      Chain linked = byEnd.get(previous);
      boolean goesOn = linked != null && linked.end().roomEvent().sharesChainWith(each.roomEvent());
      Chain before = goesOn ? byEnd.remove(previous) : null;
      Placed lastAction = before == null ? null : before.lastAction();
      if (isActionOnOthers(each)) {
        actions.add(each);
        lastAction = each;
      } else if (each.kind() == Kind.JOIN || each.kind() == Kind.LEAVE) {
        ownMemberships.put(each.id(), each);
      }
      byEnd.put(each.id(), new Chain(each, lastAction));
      if (before != null) {
        Placed end = before.end();
        long pause = each.time() - end.time();
        links.add(new Link(end.id(), end.roomEvent().device(), end.membership(), pause));
      }
      last.addLast(each);
      if (last.size() > BAN_TIPS_MAX) last.removeFirst();
    }
    latest.addAll(last);
    chains.addAll(byEnd.values());
  }

  /** An invitation, a power event but a creation, a {@code KEEP}, or a redaction of another's. */
  public static boolean isActionOnOthers(Placed placed) {
    if (placed.room().equals(EventId.VENUE))
      return placed.kind() == Kind.BAN || placed.kind() == Kind.RETIRE;
    return switch (placed.kind()) {
      case CREATE, JOIN, LEAVE -> false;
      case REDACTION -> !requireNonNull(placed.target()).author().equals(placed.id().author());
      default -> placed.kind().affectsOthers();
    };
  }

  /** For a closing. */
  public Cut keepingAll(int tipsMax) {
    Set<EventId> tips = keeping(Chain::end, tipsMax);
    spreadOverTalk(tipsMax, tips);
    return cutOf(tips, tipsMax);
  }

  /** For a kick from a public room, which withdraws no posts. */
  public Cut forPublicKick(int tipsMax) {
    Set<EventId> tips = keeping(Chain::end, tipsMax);
    nameActions(tips);
    return cutOf(tips, tipsMax);
  }

  /** For any other kick, or a demotion. */
  public Cut forSanction(int tipsMax) {
    Set<EventId> tips = keeping(Chain::end, tipsMax);
    nameActions(tips);
    spreadOverTalk(tipsMax, tips);
    return cutOf(tips, tipsMax);
  }

  /** For a ban from a room. */
  public Cut forBan(int tipsMax) {
    Set<EventId> tips = keeping(Chain::end, tipsMax);
    nameActions(tips);
    int limit = Math.min(tipsMax, BAN_TIPS_MAX);
    nameUpTo(limit * 3 / 4, actions, tips);
    spread(limit, id -> true, tips);
    return cutOf(tips, tipsMax);
  }

  /** It spends little of what the author can afford, since a moderator must be able to go on. */
  private void spreadOverTalk(int tipsMax, Set<EventId> tips) {
    int more = Math.min(TALK_NAMED, tipsMax / 8);
    spread(Math.min(tipsMax, tips.size() + more), talk::contains, tips);
  }

  /**
   * A node that lacks the end of a chain keeps it only as far as the last tip that it has. So this
   * names every event that the cut does not wait for. If they are too many, it names those at which
   * a node is most likely to stand: the latest, and those before the longest pauses.
   */
  private void spread(int limit, Predicate<EventId> isUnawaited, Set<EventId> tips) {
    List<Placed> last = new ArrayList<>(latest);
    last.removeIf(each -> !isUnawaited.test(each.id()));
    nameUpTo(tips.size() + (limit - tips.size()) / 2, last, tips);
    List<Link> inOrder = new ArrayList<>(links);
    inOrder.removeIf(link -> !isUnawaited.test(link.id()));
    List<Link> byPause = new ArrayList<>(inOrder);
    byPause.sort(Comparator.comparingLong(Link::pause).reversed());
    int pausesEnd = tips.size() + (limit - tips.size()) / 2;
    for (Link link : byPause) if (tips.size() < pausesEnd) add(link, tips);
    nameAtEvenSteps(limit, inOrder, tips);
  }

  /** Spends the remaining tips so that no long run of a device's events is without one. */
  private void nameAtEvenSteps(int limit, List<Link> inOrder, Set<EventId> tips) {
    long unnamed = inOrder.stream().filter(link -> !tips.contains(link.id())).count();
    int spare = limit - tips.size();
    Map<DeviceId, Integer> runs = new HashMap<>();
    for (Link link : inOrder) {
      if (tips.size() >= limit) return;
      if (!tips.contains(link.id())) {
        if ((long) runs.merge(link.device(), 1, Integer::sum) * spare < unnamed) continue;
        add(link, tips);
      }
      runs.remove(link.device());
    }
  }

  /** A ban from the venue withdraws all talk, so its cut names none. */
  public Cut forVenueBan(int tipsMax) {
    Set<EventId> tips = keeping(Chain::lastAction, tipsMax);
    // Unlike the ends of chains, these may leave out a join that came on another device.
    for (Placed action : actions) addMemberships(action.membership(), tips);
    nameActions(tips);
    nameGrantsByOthers(tips);
    nameUpTo(Math.min(tipsMax, BAN_TIPS_MAX), actions, tips);
    return cutOf(tips, tipsMax);
  }

  /** The ends of the chains that a cut had no room for. */
  public List<Placed> endsLeftOutOf(Cut cut) {
    Set<EventId> tips = new HashSet<>(cut.all());
    return chains.stream()
        .map(Chain::end)
        .filter(end -> end.kind() != Kind.CREATE && !tips.contains(end.id()))
        .collect(Collectors.toList());
  }

  /** If not all fit, what its subject did to others comes first: that can never be restored. */
  public Cut forRevocation(int tipsMax) {
    Set<EventId> tips = new LinkedHashSet<>();
    if (chains.size() > tipsMax)
      keeping(Chain::lastAction, tipsMax / 2).stream().limit(tipsMax / 2).forEach(tips::add);
    tips.addAll(keeping(Chain::end, tipsMax));
    nameGrantsByOthers(tips);
    spread(Math.min(tipsMax, tips.size() + BAN_TIPS_MAX), talk::contains, tips);
    return cutOf(tips, tipsMax);
  }

  /** That cut, and as many more as it takes to name the chains that it leaves out. */
  List<Cut> completing(Cut first) {
    List<EventId> ends = endsLeftOutOf(first).stream().map(Placed::id).collect(Collectors.toList());
    List<Cut> cuts = new ArrayList<>(List.of(first));
    for (int from = 0; from < ends.size(); from += Cut.TIPS_MAX)
      cuts.add(cutOf(ends.subList(from, ends.size()), Cut.TIPS_MAX));
    return cuts;
  }

  /** One tip for each chain. If they are too many, what others depend on goes first. */
  private Set<EventId> keeping(Function<Chain, @Nullable Placed> tipOf, int tipsMax) {
    List<Placed> ends = new ArrayList<>();
    for (Chain chain : chains) {
      Placed tip = tipOf.apply(chain);
      if (tip != null) ends.add(tip);
    }
    Set<EventId> tips = new LinkedHashSet<>();
    boolean areTooMany = ends.size() > tipsMax;
    if (areTooMany) {
      for (Placed action : citedByOthers()) if (tips.size() < tipsMax / 2) add(action, tips);
    }
    for (Placed end : inTurn(ends)) {
      if (areTooMany) addMemberships(end.membership(), tips);
      tips.add(end.id());
    }
    return tips;
  }

  private void nameActions(Set<EventId> tips) {
    for (Placed action : citedByOthers()) add(action, tips);
    inTurn(actions).stream().limit(ACTIONS_NAMED).forEach(action -> add(action, tips));
  }

  private void nameUpTo(int limit, Collection<Placed> events, Set<EventId> tips) {
    for (Placed event : inTurn(events)) if (tips.size() < limit) add(event, tips);
  }

  /**
   * Such a tip keeps nothing. But the cut retains it, so the subject's own events do not lose their
   * authority if both the subject and whoever granted it are overdrawn.
   */
  private void nameGrantsByOthers(Set<EventId> tips) {
    Set<EventId> seen = new HashSet<>();
    for (Placed action : inTurn(actions)) {
      for (EventId grant : Grants.behind(action, store, seen))
        if (!grant.author().equals(action.id().author())) tips.add(grant);
    }
  }

  /** The actions that another user's state event names. A badge cannot make these up alone. */
  private List<Placed> citedByOthers() {
    Set<EventId> rooms = new HashSet<>();
    Set<EventId> cited = new HashSet<>();
    for (Placed action : actions) {
      if (!rooms.add(action.room())) continue;
      for (Placed each : store.stateEvents(action.room())) {
        for (EventId id : each.event().namedNeeds())
          if (!id.author().equals(each.id().author())) cited.add(id);
      }
    }
    List<Placed> found = new ArrayList<>(actions);
    found.removeIf(action -> !cited.contains(action.id()));
    return inTurn(found);
  }

  private void add(Placed event, Set<EventId> tips) {
    addMemberships(event.membership(), tips);
    tips.add(event.id());
  }

  private void add(Link link, Set<EventId> tips) {
    addMemberships(link.membership(), tips);
    tips.add(link.id());
  }

  /** An event that is kept without its sender's join is still rejected. */
  private void addMemberships(@Nullable EventId membership, Set<EventId> tips) {
    Placed own = ownMemberships.get(membership);
    while (own != null && own.kind() == Kind.JOIN && tips.add(own.id())) {
      own = ownMemberships.get(own.membership());
    }
  }

  /** A cut at these acts, or at as many as it can have. */
  public static Cut atLatest(Collection<Placed> acts) {
    return Cut.at(
        inTurn(acts).stream().limit(Cut.TIPS_MAX).map(Placed::id).collect(Collectors.toList()));
  }

  private Cut cutOf(Collection<EventId> mostImportantFirst, int tipsMax) {
    Map<Boolean, List<EventId>> byIsTalk =
        mostImportantFirst.stream()
            .limit(tipsMax)
            .collect(Collectors.partitioningBy(talk::contains));
    return Cut.at(requireNonNull(byIsTalk.get(false)), requireNonNull(byIsTalk.get(true)));
  }

  /**
   * The latest first, but taking turns: by user, and within a user's by device and room. So whoever
   * signs hundreds crowds out no other user's, and no other device's.
   */
  private static List<Placed> inTurn(Collection<Placed> events) {
    List<Placed> sorted = new ArrayList<>(events);
    sorted.sort(Comparator.comparing(Placed::key).reversed());
    takeTurns(sorted, each -> new DeviceInRoom(each.roomEvent().device(), each.room()));
    takeTurns(sorted, each -> each.roomEvent().sender());
    return sorted;
  }

  private static void takeTurns(List<Placed> events, Function<Placed, Object> groupOf) {
    Map<Object, Integer> turnsTaken = new HashMap<>();
    Map<EventId, Integer> turns = new HashMap<>();
    for (Placed each : events)
      turns.put(each.id(), turnsTaken.merge(groupOf.apply(each), 1, Integer::sum));
    events.sort(Comparator.comparing(each -> turns.get(each.id())));
  }
}
