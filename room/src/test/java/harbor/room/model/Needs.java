package harbor.room.model;

import static harbor.room.event.Kind.BAN;
import static harbor.room.event.Kind.EDIT;
import static harbor.room.event.Kind.KEEP;
import static harbor.room.event.Kind.MESSAGE;
import static harbor.room.event.Kind.REACTION;
import static harbor.room.event.Kind.REDACTION;
import static java.util.Objects.requireNonNullElse;

import harbor.room.event.Body;
import harbor.room.event.Cut;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What an event names, read from its fields alone: the words of sections 3.1 and 4. */
final class Needs {
  private static final Set<Kind> TALK_KINDS = EnumSet.of(MESSAGE, EDIT, REACTION, REDACTION, KEEP);

  private Needs() {}

  static boolean isOld(Event event) {
    return event.bytes()[0] >> 5 == 2;
  }

  /** The messages of version 2 are not: they are in their devices' chains, as acts are. */
  static boolean isTalk(Event event) {
    return isTalk(event.kind()) && !isOld(event);
  }

  static boolean isTalk(Kind kind) {
    return TALK_KINDS.contains(kind);
  }

  static boolean isServersKeep(Event event) {
    return event.kind() == KEEP && ((RoomEvent) event).citations().membership() == null;
  }

  static List<EventId> listedBy(Event keep) {
    return ((Body.Keep) ((RoomEvent) keep).body()).talk();
  }

  static @Nullable EventId link(Event event) {
    return isTalk(event) ? ((RoomEvent) event).link() : null;
  }

  /** Whether the id is of the link's badge, and begins with its ten bytes. */
  static boolean fits(EventId id, EventId link) {
    return id.author().equals(link.author())
        && Arrays.equals(id.toBytes(), 0, 10, link.toBytes(), 0, 10);
  }

  /** The time that it declares. */
  static long declared(Event event) {
    return event.clock() + (event instanceof RoomEvent signed ? signed.advance() : 0);
  }

  static Cut cut(Event event) {
    if (event instanceof Revocation revocation) return revocation.cut();
    Body body = event instanceof RoomEvent signed ? signed.body() : null;
    if (body instanceof Body.SetPower set) return set.cut();
    if (body instanceof Body.SetJoinRule set) return set.rejoins();
    if (body instanceof Body.Retire retire) return retire.cut();
    return body instanceof Body.SetMembership set ? set.cut() : Cut.KEEPS_NOTHING;
  }

  /** The ids in its power, membership, after, prior and rule, and its act tips. */
  static List<EventId> named(Event event) {
    List<EventId> ids = new ArrayList<>(cut(event).tips());
    if (!(event instanceof RoomEvent signed)) return ids;
    ids.add(signed.citations().power());
    if (!isTalk(event)) ids.add(signed.citations().membership());
    ids.addAll(signed.citations().after());
    if (signed.body() instanceof Body.SetMembership set) ids.add(set.prior());
    if (signed.body() instanceof Body.SetJoinRule set) ids.add(set.prior());
    if (signed.body() instanceof Body.Join join) ids.add(join.rule());
    ids.removeIf(Objects::isNull);
    return ids;
  }

  /** Those, less the tips of a ban. */
  static List<EventId> awaited(Event event) {
    List<EventId> ids = named(event);
    if (event.kind() == BAN) cut(event).tips().forEach(ids::remove);
    return ids;
  }

  /** The basis of talk, or the previous event of any other. Null if it names its room instead. */
  static @Nullable EventId predecessor(RoomEvent event) {
    return isTalk(event) ? event.citations().membership() : event.previous();
  }

  /** Its target and the root of its thread. */
  static List<EventId> answered(RoomEvent event) {
    List<EventId> ids = new ArrayList<>();
    if (event.target() != null) ids.add(event.target());
    if (event.body() instanceof Body.Message message && message.options().thread() != null)
      ids.add(message.options().thread());
    return ids;
  }

  static List<EventId> authEvents(Event event) {
    List<EventId> ids = authEventsAmong(named(event), event);
    ids.addAll(cut(event).talkTips());
    return ids;
  }

  static List<EventId> ownAuthEvents(Event event) {
    List<EventId> ids = authEventsAmong(awaited(event), event);
    ids.removeIf(id -> !id.author().equals(event.author()));
    return ids;
  }

  private static List<EventId> authEventsAmong(List<EventId> ids, Event event) {
    if (!(event instanceof RoomEvent signed)) return ids;
    if (!Terms.isState(event.kind()) && signed.citations().power() == null)
      signed.citations().after().forEach(ids::remove);
    ids.add(requireNonNullElse(predecessor(signed), signed.room()));
    return ids;
  }
}
