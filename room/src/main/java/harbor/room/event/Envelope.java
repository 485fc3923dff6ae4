package harbor.room.event;

import harbor.room.identity.DeviceId;
import harbor.room.wire.Flaw;
import harbor.room.wire.Limits;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a {@link RoomEvent} between its header and its body: section 2.4 of the protocol.
 * An act, and any event of version 2, continues a chain. Talk names a basis and a link instead.
 */
final class Envelope {
  /** Set in the signed content and in a stub, so that no body can pass for the hash of another. */
  static final int BODY_IS_HASHED = 128;

  private static final int HAS_TARGET = 1;
  private static final int HAS_POWER = 2;
  private static final int HAS_MEMBERSHIP = 4;
  private static final int HAS_LINK = 4;
  private static final int HAS_AFTER = 8;
  private static final int PARENTS_SHIFT = 4;
  private static final int HAS_ADVANCE = 64;

  private static final int HINT_BYTES = 4;

  /** The rest of its id is the sender's number. */
  private static final int BASIS_BYTES = 18;

  final int flags;
  final DeviceId device;
  final int sequence;
  final long clock;
  final long advance;
  final int roomHint;
  final @Nullable EventId room;
  final @Nullable EventId previous;
  final @Nullable Link link;
  final @Nullable EventId target;
  final @Nullable EventId threadRoot;
  final Citations citations;
  final List<Integer> parentHints;

  Envelope(int header, Kind kind, WireReader in) {
    boolean isTalk = Kind.versionOf(header) == Event.VERSION && kind.isTalk();
    flags = in.u8();
    device = DeviceId.read(in);
    int inChain = isTalk ? 0 : in.varint();
    clock = in.fixed(Event.CLOCK_BYTES);
    advance = has(HAS_ADVANCE) ? readAdvance(in) : 0;
    Malformed.unless(-clock <= advance, Flaw.OUT_OF_RANGE);

    boolean namesRoom = isTalk ? kind == Kind.KEEP && in.bool() : inChain == 0;
    room = namesRoom ? EventId.read(in) : null;
    roomHint = room != null ? room.hint() : readHint(in);
    previous = isTalk || namesRoom ? null : EventId.read(in);
    EventId basis = isTalk && !namesRoom ? EventId.readStart(BASIS_BYTES, device.user(), in) : null;
    link = isTalk && has(HAS_LINK) ? Link.read(device.user(), in) : null;
    sequence = link != null ? link.count() : inChain;

    target = has(HAS_TARGET) ? EventId.read(in) : null;
    threadRoot = header == Kind.header(Kind.THREAD_MESSAGE_CODE) ? EventId.read(in) : null;
    EventId power = has(HAS_POWER) ? EventId.read(in) : null;
    EventId membership = !isTalk && has(HAS_MEMBERSHIP) ? EventId.read(in) : basis;
    List<EventId> after = has(HAS_AFTER) ? in.list(Citations.AFTER_MAX, EventId::read) : List.of();
    Malformed.unless(has(HAS_AFTER) != after.isEmpty(), Flaw.NOT_CANONICAL);
    boolean citesNothing = power == null && membership == null && after.isEmpty();
    citations = citesNothing ? Citations.INHERITED : new Citations(power, membership, after);

    List<Integer> parents = new ArrayList<>();
    for (int i = 0; i < (flags >>> PARENTS_SHIFT & RoomEvent.PARENTS_MAX); i++)
      parents.add(readHint(in));
    parentHints = Limits.ascending(parents, RoomEvent.PARENTS_MAX);
  }

  private boolean has(int flag) {
    return (flags & flag) != 0;
  }

  boolean fits(Kind kind) {
    return switch (kind) {
      case CREATE -> flags == 0 && EventId.VENUE.equals(room);
      case EDIT, REACTION, REDACTION -> target != null;
      case MESSAGE, OPAQUE -> true;
      default -> target == null;
    };
  }

  /** A zero stands for a minus sign. */
  private static long readAdvance(WireReader in) {
    long later = in.varlong();
    if (later > 0) return later;
    long earlier = in.varlong();
    Malformed.unless(earlier > 0, Flaw.NOT_CANONICAL);
    return -earlier;
  }

  private static int readHint(WireReader in) {
    return (int) in.fixed(HINT_BYTES);
  }

  static void write(DeviceId device, Draft draft, WireWriter out) {
    boolean isTalk = draft.body().kind().isTalk();
    Citations cited = draft.citations();
    Set<Integer> parents = new TreeSet<>();
    for (EventId parent : draft.parents()) parents.add(parent.hint());
    out.u8(
        (draft.target() != null ? HAS_TARGET : 0)
            | (cited.power() != null ? HAS_POWER : 0)
            | (!isTalk && cited.membership() != null ? HAS_MEMBERSHIP : 0)
            | (isTalk && draft.previous() != null ? HAS_LINK : 0)
            | (cited.after().isEmpty() ? 0 : HAS_AFTER)
            | (draft.advance() != 0 ? HAS_ADVANCE : 0)
            | parents.size() << PARENTS_SHIFT);
    device.write(out);
    if (!isTalk) out.varint(draft.sequence());
    out.fixed(Event.CLOCK_BYTES, draft.clock());
    if (draft.advance() < 0) out.varlong(0);
    if (draft.advance() != 0) out.varlong(Math.abs(draft.advance()));

    if (isTalk) writeBasisAndLink(draft, out);
    else if (draft.previous() == null) draft.room().write(out);
    else draft.previous().write(out.fixed(HINT_BYTES, draft.room().hint()));

    if (draft.target() != null) draft.target().write(out);
    EventId root = draft.body().threadRoot();
    if (root != null) root.write(out);
    if (cited.power() != null) cited.power().write(out);
    if (!isTalk && cited.membership() != null) cited.membership().write(out);
    if (!cited.after().isEmpty()) out.list(cited.after(), EventId::write);
    for (int parent : parents) out.fixed(HINT_BYTES, parent);
  }

  private static void writeBasisAndLink(Draft draft, WireWriter out) {
    EventId basis = draft.citations().membership();
    if (draft.body().kind() == Kind.KEEP) out.bool(basis == null);
    else Malformed.unless(basis != null, Flaw.BAD_SHAPE);
    if (basis == null) draft.room().write(out);
    else basis.writeStart(BASIS_BYTES, out.fixed(HINT_BYTES, draft.room().hint()));
    if (draft.previous() != null)
      new Link(draft.previous(), draft.sequence(), draft.linkAgeMillis()).write(out);
  }
}
