package harbor.room.graph;

import harbor.room.event.Body;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.wire.Sha256;
import harbor.room.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Tells what a ban, a kick or a demotion keeps without its tips: section 5 of the protocol.
 *
 * <p>Such an act does not wait for its subject's talk, and has room to name only some of it. A node
 * that lacks the next tip could not tell the rest from events that were signed after the act. So
 * the act waits for <em>kept lists</em>, which hold a short digest of each of those events.
 *
 * <p>A list's body is a salt, the order key at which it begins, and its digests in ascending order.
 */
public final class KeptLists {
  static final int DIGESTS_MAX = 1_600;

  private static final int DIGEST_BYTES = 10;
  private static final int OPAQUE_CODE = 21;
  private static final int SALT_BYTES = 16;
  private static final int HEADER_BYTES = SALT_BYTES + Long.BYTES + EventId.BYTES;

  /** What so many lists take is 2 MB. */
  private static final int CACHED_MAX = 128;

  private final EventStore store;
  private final Predicate<EventId> isOverdrawn;
  private final Map<EventId, NavigableMap<OrderKey, EventId>> listsByAct = new HashMap<>();

  /** The least recently used first. */
  private final Map<EventId, ByteBuffer> bodies = new LinkedHashMap<>(16, 0.75f, true);

  KeptLists(EventStore store, Predicate<EventId> isOverdrawn) {
    this.store = store;
    this.isOverdrawn = isOverdrawn;
  }

  public static boolean isList(Event event) {
    if (!(event instanceof RoomEvent signed) || !(signed.body() instanceof Body.Opaque body))
      return false;
    int digestBytes = body.content().remaining() - HEADER_BYTES;
    return body.code() == OPAQUE_CODE && digestBytes > 0 && digestBytes % DIGEST_BYTES == 0;
  }

  /**
   * The list of events that are given in their order. The salt depends on every id, so no subject
   * can prepare two events with one digest.
   */
  static Body listing(List<OrderKey> keys) {
    WireWriter ids = new WireWriter();
    for (OrderKey key : keys) key.id().write(ids);
    byte[] salt = Arrays.copyOf(Sha256.of(ids.toBytes()), SALT_BYTES);
    ByteBuffer body = ByteBuffer.allocate(HEADER_BYTES + DIGEST_BYTES * keys.size());
    body.put(salt).putLong(keys.get(0).time()).put(keys.get(0).id().toBytes());
    keys.stream()
        .map(key -> digestOf(salt, key.id()))
        .sorted((one, other) -> compare(one, 0, other))
        .forEach(body::put);
    return new Body.Opaque(OPAQUE_CODE, ByteBuffer.wrap(body.array()));
  }

  private static ByteBuffer digestOf(byte[] salt, EventId id) {
    return ByteBuffer.wrap(Arrays.copyOf(Sha256.of(salt, id.toBytes()), DIGEST_BYTES));
  }

  private static int compare(ByteBuffer digests, int at, ByteBuffer digest) {
    for (int i = 0; i < DIGEST_BYTES; i++) {
      int difference = (digests.get(at + i) & 0xff) - (digest.get(i) & 0xff);
      if (difference != 0) return difference;
    }
    return 0;
  }

  /** After an overdraft. */
  void forget() {
    listsByAct.clear();
  }

  /** It reads one list at most. */
  boolean names(Placed act, Placed event) {
    if (act.kind() != Kind.BAN && act.event().version() < Event.VERSION) return false;
    Map.Entry<OrderKey, EventId> list =
        listsByAct.computeIfAbsent(act.id(), unused -> listsOf(act)).floorEntry(event.key());
    if (list == null) return false;
    ByteBuffer body = bodyOf(list.getValue());
    byte[] salt = new byte[SALT_BYTES];
    body.duplicate().get(salt);
    ByteBuffer digest = digestOf(salt, event.id());
    int low = 0;
    int high = (body.remaining() - HEADER_BYTES) / DIGEST_BYTES;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = compare(body, HEADER_BYTES + DIGEST_BYTES * middle, digest);
      if (order == 0) return true;
      if (order < 0) low = middle + 1;
      else high = middle;
    }
    return false;
  }

  /** By where they begin. An overdrawn badge's count for nothing, since no act waits for those. */
  private NavigableMap<OrderKey, EventId> listsOf(Placed act) {
    NavigableMap<OrderKey, EventId> lists = new TreeMap<>();
    for (EventId id : act.roomEvent().citations().after()) {
      Placed list = isOverdrawn.test(id) ? null : store.placed(id);
      if (list == null || !isList(list.event())) continue;
      ByteBuffer header = contentOf(list);
      header.get(new byte[SALT_BYTES]);
      long time = header.getLong();
      lists.put(
          new OrderKey(time, new EventId(header.getLong(), header.getLong(), header.getInt())), id);
    }
    return lists;
  }

  private ByteBuffer bodyOf(EventId list) {
    ByteBuffer body = bodies.get(list);
    if (body != null) return body;
    if (bodies.size() == CACHED_MAX) bodies.remove(bodies.keySet().iterator().next());
    body = contentOf(Objects.requireNonNull(store.placed(list)));
    bodies.put(list, body);
    return body;
  }

  private static ByteBuffer contentOf(Placed list) {
    return ((Body.Opaque) list.roomEvent().body()).content().slice();
  }
}
