package harbor.node.store;

import harbor.room.event.BlobId;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.graph.OrderKey;
import harbor.room.graph.PagedInts;
import harbor.room.graph.Placed;
import harbor.room.graph.Relation;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.IntBinaryOperator;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Every way in which placed events are looked up, in about 40 bytes of memory for each. It knows
 * only the hint of an id, so it leaves events with one time and one hint in any order.
 */
final class PlacedIndex implements IndexedTable.Index {
  private static final Kind[] KINDS = Kind.values();
  private static final int TAG_BITS = 8;
  private static final int TAG_MASK = (1 << TAG_BITS) - 1;
  private static final int NO_SENDER = -1;
  private static final int RELATION_LISTS = 1_024;

  /** The last byte of the entry of an event that may name a file. Other entries lack it. */
  private static final int FILE_MARK = 1;

  /** A stretch of a list that is in the order of a room. */
  record Span(Positions list, int from, int to) {
    Span(Positions list) {
      this(list, 0, list.size());
    }
  }

  /** A start makes only what it can append to. The other lists are made when first read. */
  private final class OfRoom {
    final Positions byArrival = Positions.ascending();
    final Positions state = Positions.ascending();
    private @Nullable Positions inOrder;
    private @Nullable Positions bySender;

    void file(int position, ObjIntConsumer<Positions> change) {
      change.accept(byArrival, position);
      if (inOrder != null) change.accept(inOrder, position);
      if (bySender != null) change.accept(bySender, position);
    }

    Positions inOrder() {
      if (inOrder == null) inOrder = byArrival.sortedBy(byTime);
      return inOrder;
    }

    Positions bySender() {
      if (bySender != null) return bySender;
      int[] ranked = inOrder().all();
      long[] sendersAndRanks = new long[ranked.length];
      Arrays.setAll(sendersAndRanks, rank -> (long) senderAt(ranked[rank]) << 32 | rank);
      Arrays.sort(sendersAndRanks);
      int[] sorted = new int[ranked.length];
      Arrays.setAll(sorted, i -> ranked[(int) sendersAndRanks[i]]);
      bySender = new Positions(bySenderAndTime, sorted);
      return bySender;
    }
  }

  private static final class OfUser {
    final Positions about = Positions.ascending();
    final Positions enrolments = Positions.ascending();
  }

  final HeldIndex held = new HeldIndex();
  final ArrivalNumbers arrivals = new ArrivalNumbers(held.byHint::keyAt);

  // By position.
  private final PagedTimes times = new PagedTimes();
  private final PagedInts sendersAndTags = new PagedInts();
  private final BitSet followed = new BitSet();
  private final PagedInts relationKeys = new PagedInts();

  private final Positions withFiles = Positions.ascending();

  private final IntBinaryOperator byTime = this::compare;
  private final IntBinaryOperator bySenderAndTime = groupedBy(this::senderAt);
  private final IntBinaryOperator byRelationAndTime = groupedBy(relationKeys::get);

  private final Map<EventId, OfRoom> rooms = new HashMap<>();
  private final Map<Integer, OfUser> users = new HashMap<>();
  private final Map<Kind, Positions> listed = new EnumMap<>(Kind.class);

  /** Most parents have a child or two, so many share each list. */
  private final Map<Integer, Positions> relations = new HashMap<>();

  private final OfRoom noRoom = new OfRoom();
  private final OfUser noUser = new OfUser();

  static byte[] entryOf(EventRows.Arrived record) {
    return entryOf(record, mayNameFile(record.placed().event()));
  }

  /** A text is erased or filled in without a new entry, so the record may no longer tell. */
  static boolean isEntryOf(EventRows.Arrived record, byte[] entry) {
    return Arrays.equals(entry, entryOf(record, false))
        || Arrays.equals(entry, entryOf(record, true));
  }

  /** A stub may turn out to, once it is filled in. */
  private static boolean mayNameFile(Event event) {
    return BlobId.in(event) != null || (event.isStub() && event.kind() == Kind.MESSAGE);
  }

  private static byte[] entryOf(EventRows.Arrived record, boolean mayNameFile) {
    WireWriter out = withoutFileMark(record);
    return (mayNameFile ? out.u8(FILE_MARK) : out).toBytes();
  }

  private static WireWriter withoutFileMark(EventRows.Arrived record) {
    Placed placed = record.placed();
    WireWriter out = HeldIndex.entryOf(placed.event());
    placed.room().write(out);
    out.fixed(Long.BYTES, placed.time()).fixed(Long.BYTES, record.arrival());
    EventRows.writeFollows(record, out).u8(placed.kind().ordinal());
    out.bool(placed.event() instanceof RoomEvent);
    if (placed.event() instanceof RoomEvent signed) out.u8(signed.device().tag() & TAG_MASK);
    UserId subject = placed.subject();
    out.bool(subject != null);
    if (subject != null) subject.write(out);
    // An event is in one relation at most.
    for (Relation relation : Relation.values()) {
      EventId parent = relation.parentOf(placed);
      if (parent != null) return out.fixed(Integer.BYTES, keyOf(relation, parent));
    }
    return out;
  }

  /** Each sort has a key of its own, so that no flood of reactions or replies is in its way. */
  private static int keyOf(Relation relation, EventId parent) {
    return switch (relation) {
      case AMENDMENT -> ~parent.hint();
      case KEEP -> parent.hint() + 1;
      case REACTION, THREAD_REPLY -> parent.hint();
    };
  }

  @Override
  public void add(int position, WireReader entry) {
    file(position, entry, true);
  }

  @Override
  public void remove(int position, WireReader entry) {
    file(position, entry, false);
  }

  private void file(int position, WireReader entry, boolean adds) {
    ObjIntConsumer<Positions> change = adds ? Positions::add : Positions::remove;
    EventId id = held.file(position, entry, adds);
    OfRoom room = rooms.computeIfAbsent(EventId.read(entry), same -> new OfRoom());
    times.set(position, entry.fixed(Long.BYTES));
    long arrival = entry.fixed(Long.BYTES);
    if (adds) arrivals.add(position, arrival);
    room.file(position, change);
    for (int left = entry.varint(); left > 0; left--) followed.set(entry.varint(), adds);
    Kind kind = entry.choice(KINDS);
    if (kind.isState()) change.accept(room.state, position);
    if (kind.isListed()) change.accept(listOf(kind), position);
    sendersAndTags.set(
        position, entry.bool() ? id.author().number() << TAG_BITS | entry.u8() : NO_SENDER);
    if (entry.bool()) {
      OfUser subject = user(entry.varint());
      change.accept(subject.about, position);
      if (kind == Kind.ENROLMENT) change.accept(subject.enrolments, position);
    }
    if (entry.remaining() >= Integer.BYTES) {
      int key = (int) entry.fixed(Integer.BYTES);
      relationKeys.set(position, key);
      change.accept(relationList(key), position);
    }
    if (entry.remaining() > 0) change.accept(withFiles, position);
  }

  private OfUser user(int number) {
    return users.computeIfAbsent(number, same -> new OfUser());
  }

  private Positions listOf(Kind kind) {
    return listed.computeIfAbsent(kind, same -> Positions.ascending());
  }

  private Positions relationList(int key) {
    return relations.computeIfAbsent(
        Math.floorMod(key, RELATION_LISTS), same -> new Positions(byRelationAndTime));
  }

  /** By id. */
  List<EventId> rooms() {
    return new ArrayList<>(new TreeSet<>(rooms.keySet()));
  }

  Span ofRoom(EventId room) {
    return new Span(rooms.getOrDefault(room, noRoom).inOrder());
  }

  Span ofSender(EventId room, UserId sender) {
    return groupIn(rooms.getOrDefault(room, noRoom).bySender(), this::senderAt, sender.number());
  }

  /** With the children of any other parent that shares its hint. */
  Span ofParent(Relation relation, EventId parent) {
    int key = keyOf(relation, parent);
    return groupIn(relationList(key), relationKeys::get, key);
  }

  private static Span groupIn(Positions list, IntUnaryOperator groupAt, int group) {
    return new Span(
        list,
        list.countWhile(each -> groupAt.applyAsInt(each) < group),
        list.countWhile(each -> groupAt.applyAsInt(each) <= group));
  }

  /** For an event of the device's user. False is certain, and true is likely. */
  boolean mayBeBy(int position, DeviceId device) {
    return ((sendersAndTags.get(position) ^ device.tag()) & TAG_MASK) == 0;
  }

  /** Whether it is talk that later talk of its device links to or names. */
  boolean isFollowed(int position) {
    return followed.get(position);
  }

  int[] stateOf(EventId room) {
    return rooms.getOrDefault(room, noRoom).state.all();
  }

  int[] about(UserId subject) {
    return users.getOrDefault(subject.number(), noUser).about.all();
  }

  int[] enrolmentsOf(UserId user) {
    return users.getOrDefault(user.number(), noUser).enrolments.all();
  }

  /** For a kind that {@link Kind#isListed is listed}. */
  int[] ofKind(Kind kind) {
    return listOf(kind).all();
  }

  int[] arrivedAfter(EventId room, long number, int limit) {
    return arrivedAfter(rooms.getOrDefault(room, noRoom).byArrival, number, limit);
  }

  /** With some that name no file: those that are stubs, or were when they came. */
  int[] withFilesAfter(long number, int limit) {
    return arrivedAfter(withFiles, number, limit);
  }

  private int[] arrivedAfter(Positions list, long number, int limit) {
    int last = arrivals.lastUpTo(number).position();
    int from = list.countWhile(each -> each <= last);
    return list.slice(from, from + Math.min(limit, list.size() - from));
  }

  /** Negative if the first event comes before the second, and 0 if only their rows can tell. */
  int compare(int position, int other) {
    return compare(position, times.get(other), held.byHint.keyAt(other));
  }

  int compare(int position, OrderKey key) {
    return compare(position, key.time(), key.id().hint());
  }

  private int compare(int position, long time, int hint) {
    int order = Long.compare(times.get(position), time);
    return order != 0 ? order : Integer.compareUnsigned(held.byHint.keyAt(position), hint);
  }

  private IntBinaryOperator groupedBy(IntUnaryOperator groupAt) {
    return (one, other) -> {
      int order = Integer.compare(groupAt.applyAsInt(one), groupAt.applyAsInt(other));
      return order != 0 ? order : compare(one, other);
    };
  }

  private int senderAt(int position) {
    return sendersAndTags.get(position) >> TAG_BITS;
  }
}
