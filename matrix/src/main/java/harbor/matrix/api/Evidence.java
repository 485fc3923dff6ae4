package harbor.matrix.api;

import static java.util.Objects.requireNonNull;

import harbor.matrix.session.Secrets;
import harbor.matrix.session.Session;
import harbor.matrix.view.Ids;
import harbor.matrix.view.RoomView;
import harbor.node.Replica;
import harbor.room.Entry;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.graph.Relation;
import harbor.room.identity.UserId;
import harbor.room.seal.Sealing;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A message as its author signed it, for a report: docs/client-api.md.
 *
 * @param versions the message and some of its edits. Each is the event, its device's enrolment and
 *     its key, in base64url with full stops between. The key is empty unless this node has it
 */
record Evidence(UserId author, List<String> versions) {
  /** Of the latest. */
  private static final int EDITS_MAX = 3;

  /** Of the event in the request's path. An edit stands for its message. */
  static Evidence of(Exchange exchange, Replica replica) {
    RoomView view = exchange.readable(replica);
    Room room = view.room();
    History history = replica.history();
    Placed named = history.placed(Ids.parseEvent(exchange.call().path("event")));
    if (named == null || !named.room().equals(room.id()) || !view.mayRead(named))
      throw Exchange.missing(replica, Refusals.unknownEvent());
    Session session = exchange.session();
    // Whoever was sent a threat in private can still report it once it is deleted.
    boolean getsHidden = room.isSealed() || history.isStaff(session.user());
    List<String> versions = new ArrayList<>();
    for (EventId id : versionsOf(named, room, history)) {
      Placed each = history.placed(id);
      if (each == null
          || !each.room().equals(room.id())
          || each.event().isStub()
          || !view.mayRead(each)) continue;
      Entry entry = room.entry(each);
      if (getsHidden || (entry.isShown() && entry.redaction() == null))
        versions.add(encode(each.roomEvent(), view, session, history));
    }
    return new Evidence(named.id().author(), versions);
  }

  private static Set<EventId> versionsOf(Placed named, Room room, History history) {
    if (!named.kind().isPost()) return Set.of();
    EventId message = named.kind() == Kind.EDIT ? requireNonNull(named.target()) : named.id();
    Set<EventId> ids = new LinkedHashSet<>(List.of(message, named.id()));
    List<EventId> signed = new ArrayList<>();
    for (Placed each : history.related(Relation.AMENDMENT, message))
      if (each.kind() == Kind.EDIT && each.id().author().equals(message.author()))
        signed.add(each.id());
    List<EventId> latest = signed.subList(Math.max(0, signed.size() - EDITS_MAX), signed.size());
    // Edits that are not accepted must not crowd out the last one that is.
    List<EventId> accepted = room.editsOf(message);
    EventId standing = accepted.isEmpty() ? null : accepted.get(accepted.size() - 1);
    if (standing != null && !latest.contains(standing)) latest.set(0, standing);
    ids.addAll(latest);
    return ids;
  }

  private static String encode(RoomEvent post, RoomView view, Session session, History history) {
    Device reader = session.device();
    String enrolment =
        history.enrolments(post.device()).stream()
            .filter(each -> post.isSignedBy(reader.venue(), each.deviceKey()))
            .findFirst()
            .map(each -> Secrets.text(each.bytes()))
            .orElse("");
    byte[] key =
        view.room().isSealed()
            ? Sealing.of(history).opener.keyOf(view.keys(), view.room(), post)
            : null;
    return Secrets.text(post.bytes())
        + "."
        + enrolment
        + "."
        + (key == null ? "" : Secrets.text(key));
  }
}
