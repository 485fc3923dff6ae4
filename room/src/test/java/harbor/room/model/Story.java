package harbor.room.model;

import harbor.room.event.Body;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A generated history: its events in the order of signing, and what their authors knew. */
final class Story {
  final Witness witness = new Witness();
  final List<Event> events = new ArrayList<>();

  /** For each honest event: all that its author's replica had placed, with the verdicts there. */
  final Map<Event, Map<Event, Verdict>> sights = new LinkedHashMap<>();

  /** For each honest event: its verdict on its author's replica, just after it was added. */
  final Map<Event, Verdict> firstVerdicts = new LinkedHashMap<>();

  /** The room that each event was signed for. */
  final Map<Event, EventId> rooms = new HashMap<>();

  /** Whether it is new: signing the same draft twice gives one event. */
  boolean add(Event event, EventId room, SigningKey signer) {
    if (rooms.putIfAbsent(event, event.kind() == Kind.CREATE ? event.id() : room) != null)
      return false;
    witness.saw(event, signer);
    return events.add(event);
  }

  List<EventId> ids(Predicate<Event> wanted) {
    return events.stream().filter(wanted).map(Event::id).toList();
  }

  /** Who signed an event of these kinds, in order of signing. */
  List<UserId> senders(Kind... kinds) {
    return ofKinds(kinds).map(RoomEvent::sender).toList();
  }

  /** Whom the bans, kicks, unbans or invitations were about, in order of signing. */
  List<UserId> subjects(Kind... kinds) {
    return ofKinds(kinds).map(event -> ((Body.SetMembership) event.body()).subject()).toList();
  }

  private Stream<RoomEvent> ofKinds(Kind... kinds) {
    return Placement.only(RoomEvent.class, events).stream()
        .filter(event -> List.of(kinds).contains(event.kind()));
  }

  boolean hadSeen(Event act, Event earlier) {
    return verdictSeenBy(act, earlier) != null;
  }

  @Nullable Verdict verdictSeenBy(Event act, Event earlier) {
    return sights.getOrDefault(act, Map.of()).get(earlier);
  }

  /** Whether both are honest, and neither's author knew of the other. */
  boolean raced(Event one, Event other) {
    return !one.equals(other)
        && sights.containsKey(one)
        && sights.containsKey(other)
        && !hadSeen(one, other)
        && !hadSeen(other, one);
  }

  /** One line for each event, for a failure's message. */
  String told(Reference outcome) {
    StringBuilder text = new StringBuilder();
    for (Event event : events) {
      if (event.kind() == Kind.ENROLMENT) continue;
      text.append(sights.containsKey(event) ? "\n  " : "\n! ")
          .append(event)
          .append(Needs.isOld(event) ? " (old) in " : " in ")
          .append(rooms.get(event));
      if (event instanceof RoomEvent signed) {
        text.append(
            " by %s#%d at %d %s target %s link %s %s"
                .formatted(
                    signed.device(),
                    signed.sequence(),
                    Needs.declared(event),
                    signed.body(),
                    signed.target(),
                    Needs.link(event),
                    signed.citations()));
      } else if (event instanceof Revocation revocation) {
        text.append(
            " of %s to %s %s %s %s"
                .formatted(
                    revocation.user(),
                    revocation.lastUser(),
                    revocation.device(),
                    revocation.reason(),
                    revocation.cut()));
      }
      outcome.verdicts.forEach(
          (placed, verdict) -> {
            if (!placed.event().equals(event)) return;
            text.append(
                " time %d previous %s power %s membership %s: %s"
                    .formatted(
                        placed.time(),
                        placed.previous(),
                        placed.power(),
                        placed.membership(),
                        outcome.restored.contains(placed) ? "restored" : verdict));
          });
    }
    return text.toString().replaceAll("\\b([0-9a-f]{8})[0-9a-f]{32}\\b", "$1");
  }
}
