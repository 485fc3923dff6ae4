package harbor.sync.pull;

import harbor.room.identity.DeviceId;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireWriter;
import harbor.sync.frame.Answer;
import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import harbor.sync.held.Local;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The queries that this node has sent, for itself or for others. Each is repeated over its own hop
 * until all the parts of its reply have come, so a loss costs one hop's round trip and not a
 * path's.
 */
final class Queries {
  private static final long PATIENCE_MILLIS = 12_000;
  private static final int PATIENCE_ROUND_TRIPS = 8;

  /** A relay gives up before those behind it do, so that they still get its own answer. */
  private static final long HASTE_PER_HOP_MILLIS = 1_000;

  private static final long JAM_PATIENCE_MILLIS = 30_000;
  private static final long PATIENCE_MIN_MILLIS = 4_000;

  /** Is told the answer, or null if none came. */
  interface Listener {
    void answered(@Nullable Answer answer);
  }

  private record Key(Lane lane, DeviceId device, int tag) {}

  private static final class Open {
    final Item.Query query;
    final Listener listener;
    final long sentAt;
    final Map<Integer, byte[]> parts = new TreeMap<>();
    int partCount;
    int tries;
    long repeatAt;

    Open(Item.Query query, Listener listener, long sentAt) {
      this.query = query;
      this.listener = listener;
      this.sentAt = sentAt;
    }
  }

  private final Local local;
  private final Map<Key, Open> open = new LinkedHashMap<>();

  Queries(Local local) {
    this.local = local;
  }

  int size() {
    return open.size();
  }

  void ask(Neighbour to, Question question, boolean urgent, int reach, Listener listener) {
    start(to, new Item.Query(to.address(), newTag(), 0, urgent, reach, question), listener);
  }

  /** Asks for what the neighbour itself holds. */
  void askOnly(Neighbour to, Question question, Listener listener) {
    start(
        to,
        new Item.Query(to.address(), newTag(), Item.Query.HOPS_MAX, false, 0, question),
        listener);
  }

  int newTag() {
    return local.random.nextInt(1 << Byte.SIZE * Item.Query.TAG_BYTES);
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
    if (query == null) return;
    if (query.partCount != reply.parts()) query.parts.clear();
    query.partCount = reply.parts();
    if (query.parts.put(reply.index(), reply.bytes()) != null) return;
    query.tries = 0;
    if (query.parts.size() < reply.parts()) {
      query.repeatAt = local.timers.now() + 200 + from.lane.roundTripMillis() / 4;
      return;
    }
    WireWriter whole = new WireWriter();
    query.parts.values().forEach(whole::bytes);
    query.parts.clear();
    Answer answer;
    try {
      answer = Answer.decode(whole.toBytes());
    } catch (Malformed damaged) {
      return;
    }
    open.remove(key);
    query.listener.answered(answer);
  }

  /**
   * @param hasParent what was asked on slow broadcasts is better asked anew, of that
   */
  void review(boolean hasParent) {
    for (Key key : new ArrayList<>(open.keySet())) {
      Open query = open.get(key);
      if (query == null) continue;
      boolean isOutdone =
          hasParent && key.lane.isBroadcast() && (key.lane.isSlow() || isDeafTo(key.lane));
      if (!key.lane.isOpen()
          || isOutdone
          || local.timers.since(query.sentAt) > patienceMillis(key, query)) {
        open.remove(key);
        query.listener.answered(null);
      } else if (key.lane.isBroadcast() && query.repeatAt <= local.timers.now()) {
        send(key.lane, query);
      }
    }
  }

  private boolean isDeafTo(Lane lane) {
    return !lane.isHurried() && !local.power().listens();
  }

  private static long patienceMillis(Key key, Open query) {
    return Math.max(
            PATIENCE_MIN_MILLIS, PATIENCE_MILLIS - HASTE_PER_HOP_MILLIS * query.query.hops())
        + (long) PATIENCE_ROUND_TRIPS * key.lane.roundTripMillis()
        + (key.lane.channel.wasLatelyJammed() ? JAM_PATIENCE_MILLIS : 0);
  }

  private void start(Neighbour to, Item.Query item, Listener listener) {
    Open query = new Open(item, listener, local.timers.now());
    Open displaced = open.put(new Key(to.lane, to.device, item.tag()), query);
    send(to.lane, query);
    if (displaced != null) displaced.listener.answered(null);
  }

  private void send(Lane lane, Open query) {
    boolean urgent = query.query.urgent();
    Item item = query.query.holding(query.parts.keySet());
    lane.send(urgent || !lane.isBroadcast() ? Priority.CONTROL : Priority.RECONCILIATION, item);
    if ((urgent || !query.parts.isEmpty()) && Window.isRoomy(lane)) lane.sendAgain(item);
    int backOff = urgent && Window.isRoomy(lane) ? 0 : Math.min(query.tries++ / 2, 2);
    query.repeatAt = local.timers.now() + (lane.bulkRoundTripMillis() * 5L / 4 << backOff);
  }
}
