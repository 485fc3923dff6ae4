package harbor.sync.pull;

import harbor.sync.frame.Answer;
import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import harbor.sync.frame.Range;
import harbor.sync.held.HeldRooms;
import harbor.sync.held.Local;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.time.Latest;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sees to the queries of others. A node that keeps the topic whole answers. Any other passes the
 * query on, or joins it to an equal one that it has passed on, as in Named Data Networking. At a
 * dead end it answers from whatever it holds, and says so. It never fetches a room for itself.
 */
final class Responder {
  private static final int CASES_MAX = 2_048;
  private static final int OPEN_PER_LANE_MAX = 256;
  private static final int HOLDERS_MAX = 1_024;
  private static final int PART_OVERHEAD_BYTES = 20;
  private static final int QUEUED_FRAMES_MAX = 512;
  private static final long MEMORY_MILLIS = 30_000;
  private static final long HOLDER_MILLIS = 900_000;

  /** What this node itself wants and keeps. */
  interface Keeper {
    boolean keepsWhole(int topic);

    /** Gets what it lacks of these, if it wants the topic. Returns whether it does. */
    boolean accepts(Question.Surplus surplus, Neighbour from);
  }

  private record Key(Neighbour asker, int tag) {}

  /** An urgent query never joins one that is not, or it would wait as that does. */
  private record Passage(Neighbour to, Question question, boolean urgent, boolean searching) {}

  /** A neighbour on whose side someone has shown more of a room than this node holds. */
  private record Holder(Neighbour neighbour, int count, long atMillis) {}

  private static final class Case {
    final Neighbour asker;
    final Item.Query query;
    final long askedAt;
    byte @Nullable [] answer;
    long repliedAt = Timers.LONG_AGO;

    Case(Neighbour asker, Item.Query query, long askedAt) {
      this.asker = asker;
      this.query = query;
      this.askedAt = askedAt;
    }
  }

  private final Local local;
  private final Routes routes;
  private final Keeper keeper;
  private final Queries queries;
  private final Transfers transfers;
  private final Lookup lookup;
  private final Map<Key, Case> cases = new Latest<>(CASES_MAX);
  private final Map<Passage, List<Case>> forwarded = new HashMap<>();
  private final List<Case> waiting = new ArrayList<>();
  private final Map<Lane, Integer> openCounts = new HashMap<>();
  private final Map<Integer, Holder> holders = new Latest<>(HOLDERS_MAX);

  Responder(Local local, Routes routes, Keeper keeper, Queries queries, Transfers transfers) {
    this.local = local;
    this.routes = routes;
    this.keeper = keeper;
    this.queries = queries;
    this.transfers = transfers;
    this.lookup = new Lookup(local);
  }

  boolean isIdle() {
    return waiting.isEmpty();
  }

  void heard(Item.Query query, Neighbour asker) {
    forgetOld();
    Key key = new Key(asker, query.tag());
    Case known = cases.get(key);
    if (known != null && known.query.question().equals(query.question())) {
      if (local.timers.since(known.repliedAt) > asker.lane.roundTripMillis() / 2) send(known);
      return;
    }
    if (openCounts.getOrDefault(asker.lane, 0) >= OPEN_PER_LANE_MAX) return;
    openCounts.merge(asker.lane, 1, Integer::sum);
    Case fresh = new Case(asker, query, local.timers.now());
    cases.put(key, fresh);
    boolean isTaken =
        query.question() instanceof Question.Surplus surplus && keeper.accepts(surplus, asker);
    Neighbour next = isTaken ? null : nextFor(query, asker);
    noteHolder(query.question(), asker);
    if (next == null) answerHere(fresh);
    else forward(fresh, next);
  }

  void review() {
    List<Case> due = new ArrayList<>(waiting);
    waiting.clear();
    // Whoever asks least goes first, so a flood of queries waits behind the others.
    due.sort(Comparator.comparingInt(each -> openCounts.getOrDefault(each.asker.lane, 0)));
    for (Case each : due) {
      if (local.timers.since(each.askedAt) > MEMORY_MILLIS) close(each);
      else answerHere(each);
    }
  }

  private @Nullable Neighbour nextFor(Item.Query query, Neighbour asker) {
    int topic = query.question().topic();
    // Everyone keeps the sanctions, and the proof of an overdraft goes only between neighbours.
    if (topic == HeldRooms.VENUE
        || keeper.keepsWhole(topic)
        || query.hops() == Item.Query.HOPS_MAX
        || queries.hasSent(query)) return null;
    Neighbour up = routes.upstream();
    if (up != null && isWorthAsking(up, query, asker)) return up;
    if (HeldRooms.isOfTheVenue(topic)) return null;
    Holder holder = holders.get(topic);
    List<Neighbour> below = new ArrayList<>(routes.subscribers(topic));
    below.removeIf(each -> !isWorthAsking(each, query, asker));
    // A count is only a claim, so the subscribers have their turns too.
    if (holder != null
        && isPresent(holder)
        && isWorthAsking(holder.neighbour, query, asker)
        && (below.isEmpty() || query.urgent() || local.random.nextInt(4) > 0))
      return holder.neighbour;
    return below.isEmpty() ? null : below.get(local.random.nextInt(below.size()));
  }

  /** Bluetooth's broadcasts take a whole crowd's air, so they are the last resort. */
  private boolean isWorthAsking(Neighbour next, Item.Query query, Neighbour asker) {
    if (next.device.equals(asker.device)) return false;
    if (!next.lane.isBroadcast() || next.lane.isHurried()) return true;
    return query.searching();
  }

  private boolean isPresent(Holder holder) {
    return holder.neighbour.lane.isOpen() && local.timers.since(holder.atMillis) < HOLDER_MILLIS;
  }

  private void noteHolder(Question question, Neighbour asker) {
    if (!(question instanceof Question.Compare compare) || !compare.range().equals(Range.ALL))
      return;
    Holder known = holders.get(compare.topic());
    if (known == null
        || !isPresent(known)
        || known.neighbour == asker
        || compare.count() >= known.count)
      holders.put(compare.topic(), new Holder(asker, compare.count(), local.timers.now()));
  }

  private void forward(Case first, Neighbour next) {
    Item.Query query = first.query;
    if (query.question() instanceof Question.Surplus surplus)
      transfers.noteSource(surplus.hints(), first.asker);
    Passage passage = new Passage(next, query.question(), query.urgent(), query.searching());
    List<Case> joined = forwarded.computeIfAbsent(passage, each -> new ArrayList<>());
    joined.add(first);
    if (joined.size() == 1) queries.forward(next, query, answer -> passBack(passage, answer));
  }

  private void passBack(Passage passage, @Nullable Answer answer) {
    List<Case> joined = Objects.requireNonNull(forwarded.remove(passage));
    if (answer == null) holders.values().removeIf(holder -> holder.neighbour == passage.to);
    // Another dead end knows no better than this one, unless it has something to give.
    if (answer == null || (!answer.whole() && answer.names().isEmpty() && answer.count() == 0)) {
      joined.forEach(this::answerHere);
      return;
    }
    transfers.noteSource(answer.needs(), passage.to);
    transfers.noteSource(answer.names(), passage.to);
    for (Case each : joined) reply(each, answer, true);
  }

  private void answerHere(Case open) {
    Question question = open.query.question();
    Answer answer = lookup.answer(question, keeper.keepsWhole(question.topic()));
    if (answer == null) waiting.add(open);
    else reply(open, answer, false);
  }

  /**
   * @param isPaid it has come out of the budget of whoever gave it, which bounds it
   */
  private void reply(Case open, Answer answer, boolean isPaid) {
    close(open);
    byte[] bytes = answer.encode();
    Lane lane = open.asker.lane;
    if (lane.link.isLossless()) cases.remove(new Key(open.asker, open.query.tag()));
    else open.answer = bytes;
    if (!isPaid && !affords(lane, bytes)) return;
    send(open, bytes);
    if (open.query.urgent() && Window.isRoomy(lane)) lane.doAgain(() -> send(open));
  }

  private void close(Case open) {
    openCounts.computeIfPresent(open.asker.lane, (lane, count) -> count == 1 ? null : count - 1);
  }

  private void send(Case answered) {
    if (answered.answer != null && affords(answered.asker.lane, answered.answer))
      send(answered, answered.answer);
  }

  private static boolean affords(Lane lane, byte[] answer) {
    return lane.queuedBytes(Priority.RECONCILIATION) < QUEUED_FRAMES_MAX * lane.room()
        && lane.budget.affordsNames(PART_OVERHEAD_BYTES + answer.length);
  }

  private void send(Case answered, byte[] answer) {
    Lane lane = answered.asker.lane;
    answered.repliedAt = local.timers.now();
    int size = lane.room() - PART_OVERHEAD_BYTES;
    int parts = (answer.length + size - 1) / size;
    boolean overtakes =
        answered.query.urgent() && !lane.isBroadcast() && lane.queuedBytes(Priority.LIVE) < 4_000;
    for (int i = 0; i < parts && parts <= Item.Reply.PARTS_MAX; i++) {
      byte[] part = Arrays.copyOfRange(answer, i * size, Math.min(answer.length, (i + 1) * size));
      lane.send(
          overtakes ? Priority.LIVE : Priority.RECONCILIATION,
          new Item.Reply(answered.asker.address(), answered.query.tag(), i, parts, part));
    }
  }

  private void forgetOld() {
    Iterator<Case> oldest = cases.values().iterator();
    while (oldest.hasNext() && local.timers.since(oldest.next().askedAt) > MEMORY_MILLIS)
      oldest.remove();
  }
}
