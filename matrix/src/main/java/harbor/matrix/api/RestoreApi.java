package harbor.matrix.api;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.json.ContentJson;
import harbor.matrix.session.Secrets;
import harbor.matrix.session.Session;
import harbor.matrix.view.Ids;
import harbor.matrix.view.RoomView;
import harbor.node.Listener;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.room.Action;
import harbor.room.Change;
import harbor.room.Entry;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.WithdrawnTalk;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.Right;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.seal.KeyShare;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Lets a moderator unfold unwitnessed talk, and restore what a ban withdrew though it came first.
 * Servers do so by themselves for what they had in time, so this is for what met none.
 */
final class RestoreApi implements Listener {
  /** As many as one {@code KEEP} lists. */
  private static final int PAGE_EVENTS = 256;

  private static final int PAGE_BYTES = 256 << 10;

  private record Offer(Placed talk, boolean isDeleted, boolean isUnwitnessed) {}

  /**
   * Finding them reads each sanctioned user's talk, and every moderator's page asks often. On the
   * node's thread.
   */
  private final Map<EventId, List<Placed>> restorableByRoom = new HashMap<>();

  RestoreApi(Node node) {
    node.tell(replica -> replica.listen(this));
  }

  void addTo(Api api) {
    api.addExtension("GET", "/restorable", this::listByRoom);
    api.addExtension("GET", "/rooms/:room/restorable", this::list);
    api.addExtension("POST", "/rooms/:room/restore", RestoreApi::restore);
  }

  @Override
  public void changed(Change change) {
    if (change.before() != null || !change.shows() || change.placed().kind().governs())
      restorableByRoom.remove(change.placed().room());
    if (change.placed().room().equals(EventId.VENUE) && change.placed().kind() != Kind.PROFILE)
      restorableByRoom.clear();
  }

  @Override
  public void reset(EventId room) {
    restorableByRoom.remove(room);
  }

  private CompletableFuture<JsonNode> list(Exchange exchange) {
    UserId reader = exchange.session().user();
    return exchange.read(
        replica -> {
          RoomView view = exchange.view(replica);
          return firstPage(offeredTo(reader, view.room(), replica), view);
        },
        page -> json(page, exchange.session()));
  }

  /** So that nobody need open a room to learn that talk is hidden there. */
  private CompletableFuture<JsonNode> listByRoom(Exchange exchange) {
    UserId reader = exchange.session().user();
    return exchange.read(
        replica -> {
          List<Placed> all = new ArrayList<>();
          for (EventId id : replica.history().roomsConcerning(reader)) {
            Room room = replica.room(id);
            if (room != null)
              offeredTo(reader, room, replica).stream()
                  .filter(each -> !isUnwitnessed(each, replica.history()))
                  .limit(PAGE_EVENTS)
                  .forEach(all::add);
          }
          return all;
        },
        all -> {
          ObjectNode json = Json.object();
          ObjectNode rooms = json.putObject("rooms");
          for (Placed each : all)
            rooms.withArrayProperty(Ids.room(each.room())).add(Ids.event(each.id()));
          return json;
        });
  }

  /** Deletions come first, so that restoring a page never shows what its author took back. */
  private List<Placed> offeredTo(UserId reader, Room room, Replica replica) {
    List<Placed> all =
        new ArrayList<>(restorableByRoom.computeIfAbsent(room.id(), id -> find(replica, room)));
    if (!mayRestore(room, reader)) all.removeIf(each -> !each.roomEvent().sender().equals(reader));
    all.sort(Comparator.comparing(each -> each.kind() != Kind.REDACTION));
    return all;
  }

  /** A banned spammer's talk is not offered, nor what was said after the right was lost. */
  private static List<Placed> find(Replica replica, Room room) {
    WithdrawnTalk withdrawn = requireNonNull(replica.history().withdrawnTalk(room.id()));
    List<Placed> found = new ArrayList<>();
    for (UserId author : withdrawn.authors()) {
      if (room.membership(author) == Membership.BANNED && withdrawn.banForSpam(author) != null)
        continue;
      Set<EventId> offered = new HashSet<>();
      for (Placed talk : withdrawn.of(author)) {
        // A key share counts whatever its verdict.
        if (KeyShare.is(talk)) continue;
        // A message must not come back without its deletion, whenever that was made.
        boolean deletesOffered = talk.kind() == Kind.REDACTION && offered.contains(talk.target());
        if (!deletesOffered
            && !isUnwitnessed(talk, replica.history())
            && !withdrawn.cameBefore(talk, act -> seemsLater(act, talk))) continue;
        offered.add(talk.id());
        found.add(talk);
      }
    }
    found.sort(Comparator.comparing(Placed::key));
    return found;
  }

  /** An act on the whole venue has no place in the room's order, which may run ahead. */
  private static boolean seemsLater(Placed act, Placed talk) {
    return act.time() > talk.time()
        || (act.room().equals(EventId.VENUE) && act.event().clock() > talk.event().clock());
  }

  private static boolean isUnwitnessed(Placed talk, History history) {
    return history.verdict(talk) == Verdict.UNWITNESSED;
  }

  private static boolean mayRestore(Room room, UserId user) {
    int needed = Math.max(room.levels().neededFor(Right.BAN), room.levels().neededFor(Right.POST));
    return room.membership(user) == Membership.JOINED
        && (room.isOfficial(user)
            || user.equals(room.creation().roomEvent().sender())
            || room.levels().of(user) >= needed);
  }

  /** The text of what its author has deleted is left out. */
  private static List<Offer> firstPage(List<Placed> all, RoomView view) {
    Set<EventId> deleted = new HashSet<>();
    for (Placed each : all) if (each.kind() == Kind.REDACTION) deleted.add(each.target());
    List<Offer> page = new ArrayList<>();
    int bytes = 0;
    for (Placed each : all) {
      if (page.size() == PAGE_EVENTS || bytes > PAGE_BYTES) break;
      Entry entry = view.room().entry(each);
      page.add(
          new Offer(
              view.opened(each),
              deleted.contains(each.id()) || entry.redaction() != null,
              entry.verdict() == Verdict.UNWITNESSED));
      bytes += each.event().bytes().length;
    }
    return page;
  }

  private static JsonNode json(List<Offer> page, Session reader) {
    ObjectNode json = Json.object();
    ArrayNode chunk = json.putArray("chunk");
    for (Offer offer : page) {
      Placed talk = offer.talk();
      ObjectNode item =
          chunk
              .addObject()
              .put("event_id", Ids.event(talk.id()))
              .put("sender", Ids.user(talk.roomEvent().sender()))
              .put("origin_server_ts", talk.event().clock())
              .put("kind", Ids.word(talk.kind()));
      if (offer.isUnwitnessed()) item.put("unwitnessed", true);
      Body body = talk.roomEvent().body();
      if (offer.isDeleted()) continue;
      if (talk.roomEvent().legibility() != null && reader.keyInBrowser()) {
        item.put("room_id", Ids.room(talk.room()));
        item.put(ContentJson.SEALED, Secrets.text(talk.event().bytes()));
        continue;
      }
      if (body instanceof Body.Message message) item.put("body", message.text());
      if (body instanceof Body.Edit edit) item.put("body", edit.text());
      if (body instanceof Body.Reaction reaction) item.put("body", reaction.key());
    }
    return json;
  }

  private static CompletableFuture<JsonNode> restore(Exchange exchange) {
    List<String> asked = exchange.call().body().texts("event_ids");
    if (asked.isEmpty() || asked.size() > PAGE_EVENTS)
      throw MatrixError.invalid("event_ids lists 1 to " + PAGE_EVENTS + " events.");
    List<EventId> ids = asked.stream().map(Ids::parseEvent).collect(Collectors.toList());
    return exchange
        .node()
        .ask(replica -> keeping(ids, exchange, replica))
        .thenCompose(listed -> signKeeps(listed, exchange))
        .thenApply(done -> Json.object());
  }

  /** Each has room for the mark. */
  private static CompletableFuture<?> signKeeps(List<EventId> ids, Exchange exchange) {
    int count = Math.min(ids.size(), Body.Keep.COUNT_MAX - 1);
    List<EventId> listed = new ArrayList<>(ids.subList(0, count));
    listed.add(Body.Keep.MARK);
    CompletableFuture<?> first =
        exchange.submit(exchange.roomId(), new Action.Keep(listed, List.of()));
    return count == ids.size()
        ? first
        : first.thenCompose(keep -> signKeeps(ids.subList(count, ids.size()), exchange));
  }

  /** Another moderator may have been quicker, so an event that counts is no error. */
  private static List<EventId> keeping(List<EventId> ids, Exchange exchange, Replica replica) {
    Room room = exchange.readable(replica).room();
    // This is asked here too, since the rules would let a server's own device sign one anywhere.
    if (!mayRestore(room, exchange.session().user()))
      throw MatrixError.forbidden("Only a moderator of this room can restore messages.");
    Set<EventId> listed = new LinkedHashSet<>();
    for (EventId id : ids) {
      Placed talk = replica.history().placed(id);
      if (talk == null || !talk.room().equals(room.id()))
        throw Exchange.missing(replica, Refusals.unknownEvent());
      if (!replica.history().verdict(talk).isAccepted()
          && !replica.history().wouldRestore(talk, false))
        throw MatrixError.forbidden(Ids.event(id) + " cannot be restored.");
      // She has read it with its edit, which would not apply to it once it is unfolded.
      Placed edit = room.entry(talk).edit();
      if (edit != null && isUnwitnessed(edit, replica.history())) listed.add(edit.id());
      listed.add(id);
    }
    return new ArrayList<>(listed);
  }
}
