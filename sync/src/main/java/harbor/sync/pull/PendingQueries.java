package harbor.sync.pull;

import harbor.room.identity.DeviceId;
import harbor.room.wire.Malformed;
import harbor.sync.frame.Answer;
import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.CrowdQueries;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.parcel.FecBlock;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The queries that this node has sent, for itself or for others. Each is repeated over its own hop
 * until enough parts of its reply have come, so a loss costs one hop's round trip and not a path's.
 */
final class PendingQueries implements CrowdQueries.Listener {
  private static final long PATIENCE_MILLIS = 12_000;
  private static final int PATIENCE_ROUND_TRIPS = 8;

  /** A long reply may take its time on a thin line. */
  private static final long PATIENCE_PER_BYTE_MILLIS = 1;

  /** A relay gives up before those behind it do, so that they still get its own answer. */
  private static final long HASTE_PER_HOP_MILLIS = 1_000;

  /** A question that is never passed on waits for no relays, as one that has passed so many. */
  private static final int AS_IF_RELAYED = 6;

  private static final long JAM_PATIENCE_MILLIS = 30_000;
  private static final long PATIENCE_MIN_MILLIS = 4_000;
  private static final int TRIES_MAX = 5;

  /** Is told the answer, or null if none came. */
  interface Listener {
    void answered(@Nullable Answer answer);
  }

  private record Key(Lane lane, DeviceId device, int tag) {}

  private static final class Open {
    Item.Query query;
    final QueryTurn turn;
    final Listener listener;
    long progressAt;
    final NavigableMap<Integer, byte[]> parts = new TreeMap<>();
    int partCount;
    int tries;
    long repeatAt;
    int deferrals;

    /** The last part that was taken. In a crowd it may be of the reply to another asker. */
    Item.@Nullable Reply followed;

    Open(Item.Query query, Listener listener, long sentAt, QueryTurn turn) {
      this.turn = turn;
      this.query = query;
      this.listener = listener;
      this.progressAt = sentAt;
    }
  }

  private final SyncContext context;
  private final Map<Key, Open> open = new LinkedHashMap<>();

  PendingQueries(SyncContext context) {
    this.context = context;
  }

  int size() {
    return open.size();
  }

  /** Whether this node was the first to ask it, and it has come back round a loop. */
  boolean isOwn(Item.Query query) {
    return query.hops() > 0
        && open.values().stream()
            .map(each -> each.query)
            .anyMatch(
                own ->
                    own.hops() == 0
                        && own.tag() == query.tag()
                        && own.question().equals(query.question()));
  }

  void ask(Neighbour to, Question question, boolean urgent, int reach, Listener listener) {
    int hops = reach == Round.SOURCE_ONLY ? Item.Query.HOPS_MAX : 0;
    start(
        to,
        new Item.Query(to.address(), newTag(to), hops, urgent, Math.max(0, reach), question),
        listener);
  }

  /** Asks for what the neighbour itself holds. */
  void askOnly(Neighbour to, Question question, Listener listener) {
    ask(to, question, false, Round.SOURCE_ONLY, listener);
  }

  int newTag() {
    return context.random.nextInt(1 << Byte.SIZE * Item.Query.TAG_BYTES);
  }

  /** Two open queries with one tag would get each other's answers. */
  private int newTag(Neighbour to) {
    while (true) {
      int tag = newTag();
      if (!open.containsKey(new Key(to.lane, to.device, tag))) return tag;
    }
  }

  void forward(Neighbour to, Item.Query query, int reach, Listener listener) {
    start(
        to,
        new Item.Query(
            to.address(), query.tag(), query.hops() + 1, query.urgent(), reach, query.question()),
        listener);
  }

  void heard(Item.Reply reply, Neighbour from) {
    Key key = new Key(from.lane, from.device, reply.tag());
    Open query = open.get(key);
    if (query != null) take(key, query, reply);
  }

  /** Anyone can ask and never be answered, so that puts an own query off only so often. */
  @Override
  public void asked(Neighbour source, Question question) {
    for (Open query : equalTo(source, question).values())
      if (query.repeatAt <= context.timers.now() && query.deferrals++ < TRIES_MAX)
        query.repeatAt = context.timers.now() + source.lane.roundTripMillis();
  }

  @Override
  public void replied(Neighbour source, Question question, Item.Reply reply) {
    equalTo(source, question).forEach((key, query) -> take(key, query, reply));
  }

  private Map<Key, Open> equalTo(Neighbour source, Question question) {
    if (open.isEmpty()) return Map.of();
    Map<Key, Open> equal = new LinkedHashMap<>();
    open.forEach(
        (key, query) -> {
          if (key.lane != source.lane || !key.device.equals(source.device)) return;
          if (query.query.question().topic() == question.topic()) refresh(query);
          if (query.query.question().equals(question)) equal.put(key, query);
        });
    return equal;
  }

  private static void refresh(Open query) {
    if (query.parts.isEmpty()) query.query = query.turn.upToDate(query.query);
  }

  private void take(Key key, Open query, Item.Reply reply) {
    Item.Reply followed = query.followed;
    if (followed != null
        && (followed.tag() != reply.tag() || !Objects.equals(followed.to(), reply.to()))) {
      if (!query.parts.isEmpty() && query.repeatAt > context.timers.now()) return;
      query.parts.clear();
    }
    query.followed = reply;
    if (query.partCount != reply.parts()) query.parts.clear();
    query.parts.values().removeIf(part -> part.length != reply.bytes().length);
    query.partCount = reply.parts();
    if (query.parts.put(reply.index(), reply.bytes()) != null) return;
    query.tries = 0;
    query.progressAt =
        Math.min(
            context.timers.now(),
            query.progressAt + PATIENCE_PER_BYTE_MILLIS * reply.bytes().length);
    if (query.parts.size() < reply.parts()) {
      query.repeatAt = context.timers.now() + 200 + key.lane.roundTripMillis() / 4;
      return;
    }
    List<byte[]> whole =
        reply.parts() == 1
            ? List.of(reply.bytes())
            : FecBlock.from(reply.parts(), query.parts).contents();
    query.parts.clear();
    if (whole.isEmpty()) return;
    Answer answer;
    try {
      answer = Answer.decode(whole.get(0));
    } catch (Malformed damaged) {
      return;
    }
    open.remove(key);
    query.listener.answered(answer);
  }

  void review() {
    for (Key key : new ArrayList<>(open.keySet())) {
      Open query = open.get(key);
      if (query == null) continue;
      if (!key.lane.isOpen()
          || isFutile(key.lane, query)
          || context.timers.since(query.progressAt)
              > patienceMillis(key, query) + query.turn.waitedMillis()) {
        open.remove(key);
        query.listener.answered(null);
      } else if (key.lane.isBroadcast() && query.repeatAt <= context.timers.now()) {
        send(key.lane, query);
      }
    }
  }

  /** No relay has to be waited for, or the one who is asked is most likely made up. */
  private boolean isFutile(Lane lane, Open query) {
    return lane.isBroadcast()
        && (query.query.isOfANeighboursStore() || lane.falseIdBackoff.isRaised())
        && query.repeatAt <= context.timers.now()
        && query.tries >= lane.falseIdBackoff.tries(TRIES_MAX);
  }

  private static long patienceMillis(Key key, Open query) {
    int hops = query.query.isOfANeighboursStore() ? AS_IF_RELAYED : query.query.hops();
    return Math.max(PATIENCE_MIN_MILLIS, PATIENCE_MILLIS - HASTE_PER_HOP_MILLIS * hops)
        + (long) PATIENCE_ROUND_TRIPS * key.lane.roundTripMillis()
        + (key.lane.channel.wasLatelyJammed() ? JAM_PATIENCE_MILLIS : 0);
  }

  private void start(Neighbour to, Item.Query item, Listener listener) {
    Open query = new Open(item, listener, context.timers.now(), new QueryTurn(context));
    to.lane.crowdQueries.listen(this);
    Open displaced = open.put(new Key(to.lane, to.device, item.tag()), query);
    send(to.lane, query);
    if (displaced != null) displaced.listener.answered(null);
  }

  private void send(Lane lane, Open query) {
    if (!query.turn.hasCome(lane, query.query.question())) return;
    if (query.followed != null && query.followed.tag() != query.query.tag()) query.parts.clear();
    refresh(query);
    boolean urgent = query.query.urgent();
    Item item = query.query.holding(query.parts.size());
    lane.send(urgent || !lane.isBroadcast() ? Priority.CONTROL : Priority.RECONCILIATION, item);
    if ((urgent || !query.parts.isEmpty()) && RequestWindow.isRoomy(lane)) lane.sendAgain(item);
    int backOff = urgent && RequestWindow.isRoomy(lane) ? 0 : Math.min(query.tries++ / 2, 2);
    query.repeatAt =
        context.timers.now()
            + (lane.bulkRoundTripMillis()
                    * (urgent || !lane.isBroadcast() || !query.parts.isEmpty() ? 5L : 7L)
                    / 4
                << backOff);
  }
}
