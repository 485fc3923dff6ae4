package harbor.sync.pull;

import harbor.room.event.Event;
import harbor.room.identity.DeviceId;
import harbor.sync.frame.Answer;
import harbor.sync.frame.Question;
import harbor.sync.frame.Range;
import harbor.sync.held.HeldRooms;
import harbor.sync.held.RoomHints;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import harbor.sync.link.Demand;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Answers a {@link Ferry}: as the root of a group that is cut off, or as a server. Each serves only
 * a few at a time, so a crowd that moves between the two does not take all the group's talk along.
 */
final class FerryService {
  private static final int FERRIES_MAX = 4;
  private static final long FERRY_MEMORY_MILLIS = 60_000;

  /** Those who were cut off together differ by less. */
  private static final int VISITORS_LEAD_SECONDS = 60;

  /** For slow clocks, and for what was still on its way at the cut. */
  private static final long MARGIN_MILLIS = 900_000;

  private static final int MAIL_PER_ROOM_MAX = 1_000;
  private static final int NAMES_MAX = 2_000;

  private final SyncContext context;
  private final Routes routes;
  private final QueryEvaluator queryEvaluator;
  private final Map<DeviceId, Long> servedAt = new HashMap<>();
  private final Map<DeviceId, Boolean> metNearServers = new BoundedMap<>(64);
  private long nearServersAt = Timers.LONG_AGO;
  private long lookedAt = Timers.LONG_AGO;
  private boolean hasMetNetwork;

  FerryService(SyncContext context, Routes routes, QueryEvaluator queryEvaluator) {
    this.context = context;
    this.routes = routes;
    this.queryEvaluator = queryEvaluator;
  }

  /** Returns whether a server is most likely in reach. */
  boolean look() {
    lookedAt = context.timers.now();
    hasMetNetwork |= routes.reachesNetwork();
    if (routes.reachesNetwork() && routes.knowsOfServer()) noteServer();
    else if (!isNearServers()) return false;
    nearServersAt = lookedAt;
    return true;
  }

  /** A network may be a cut-off group's own, so it counts once a server has answered there. */
  boolean isNearServers() {
    return routes.reachesNetwork()
        && (routes.knowsOfServer() || (!metNearServers.isEmpty() && !hasChangedCompany()));
  }

  /** One is in reach of this phone and its present peers. */
  void noteServer() {
    for (Neighbour peer : routes.peers()) metNearServers.put(peer.device, true);
  }

  /** Whether this phone has gone elsewhere, and has not just been cut off with its crowd. */
  boolean hasChangedCompany() {
    List<Neighbour> peers = routes.peers();
    return 2 * peers.stream().filter(peer -> metNearServers.containsKey(peer.device)).count()
        < peers.size();
  }

  long lookedAt() {
    return lookedAt;
  }

  boolean hasMetNetwork() {
    return hasMetNetwork;
  }

  /** At least. */
  int secondsCutOff() {
    return (int) (context.timers.since(Math.max(nearServersAt, context.startedAt)) / 1_000);
  }

  /**
   * Null if the answer must wait.
   *
   * @param sought the rooms for which others have lately asked this node
   */
  @Nullable Answer answer(Question.Ferrying question, Neighbour asker, Collection<Integer> sought) {
    if (queryEvaluator.isSpent()) return null;
    Neighbour up = routes.upstream();
    if (question instanceof Question.Mail mail && context.isServer && admits(mail.ferry()))
      return mailFor(mail);
    boolean isRoot = up == null || up.device.equals(asker.device);
    if (question instanceof Question.Wanted wanted && isRoot && !look()) {
      if (hasMetNetwork() && secondsCutOff() - VISITORS_LEAD_SECONDS <= wanted.secondsCutOff())
        return Answer.bare(Answer.Form.SAME, true, 0);
      if (admits(wanted.ferry())) return listFor(sought);
    }
    return Answer.bare(Answer.Form.UNKNOWN, true, context.isServer ? context.held.size() : 0);
  }

  private boolean admits(DeviceId ferry) {
    servedAt.values().removeIf(at -> context.timers.since(at) > FERRY_MEMORY_MILLIS);
    if (servedAt.size() == FERRIES_MAX && !servedAt.containsKey(ferry)) return false;
    servedAt.put(ferry, context.timers.now());
    return true;
  }

  private Answer listFor(Collection<Integer> sought) {
    Demand demand = routes.wanted();
    for (int room : sought) demand.add(room, 1);
    // No subscriptions lead across a Wi-Fi, but all its talk is cargo here.
    if (routes.isOnNetwork())
      for (int room : Outing.roomsOf(Outing.newestCargo(context), context)) demand.add(room, 1);
    List<Integer> rooms = new ArrayList<>(demand.rooms());
    rooms.removeIf(HeldRooms::isOfTheVenue);
    rooms.sort(Comparator.comparingInt(demand::readersOf));
    long cutAt = context.eventAges.nowMillis() - 1_000L * secondsCutOff();
    return listing(context.held.cargo(Range.ALL), rooms, positionWellBefore(cutAt));
  }

  static long positionWellBefore(long clock) {
    return Range.positionOf(Math.max(0, Math.min(clock - MARGIN_MILLIS, Event.CLOCK_MAX)), 0);
  }

  private @Nullable Answer mailFor(Question.Mail question) {
    List<List<Integer>> byRoom = new ArrayList<>();
    boolean isRead = true;
    for (int room : question.rooms()) {
      RoomHints held = HeldRooms.isOfTheVenue(room) ? null : context.rooms.of(room);
      if (held != null) byRoom.add(mailIn(held, question.from()));
      else isRead &= HeldRooms.isOfTheVenue(room) || !context.rooms.knows(room);
    }
    if (!isRead) return null;
    byRoom.sort(Comparator.comparingInt(List::size));
    List<Integer> names = new ArrayList<>();
    byRoom.forEach(names::addAll);
    return listing(names, List.of(), 0);
  }

  /** The oldest first, since each needs its author's last. */
  static List<Integer> mailIn(RoomHints room, long from) {
    List<Integer> hints = room.in(room.tail(new Range(from, Long.MAX_VALUE), MAIL_PER_ROOM_MAX));
    Collections.reverse(hints);
    return hints;
  }

  private Answer listing(List<Integer> all, List<Integer> rooms, long from) {
    List<Integer> names = all.subList(0, Math.min(all.size(), NAMES_MAX));
    return queryEvaluator.withNeeds(
        new Answer(Answer.Form.LISTING, true, all.size(), List.of(), names, rooms, from, null),
        Question.STORE);
  }
}
