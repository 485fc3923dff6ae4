package harbor.matrix.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Call;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.session.Session;
import harbor.matrix.view.Ids;
import harbor.matrix.view.RoomView;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.commit.Request;
import harbor.room.Action;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.state.Membership;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One request of a logged-in client, and its ways to the node. */
record Exchange(Call call, Session session, ReadQueue reads, Submitter submitter) {
  /** Turns a request into a durable event, signed by this node or by the user's browser. */
  interface Submitter {
    CompletableFuture<RoomEvent> submit(Request request);
  }

  Node node() {
    return reads.node;
  }

  EventId roomId() {
    return Ids.parseRoom(call.path("room"));
  }

  /** For the paths that name a user, and are only for that user. */
  void requireOwnPath() {
    if (!call.path("user").equals(Ids.user(session.user())))
      throw MatrixError.forbidden("That is another user's.");
  }

  /** Asks on the node's thread, and builds the JSON on the connection's. */
  <T> CompletableFuture<JsonNode> read(Function<Replica, T> question, Function<T, JsonNode> json) {
    return reads.ask(session.user(), call, question, json);
  }

  /** As {@link #read}, of the room in the path, which the user must be allowed to read. */
  <T> CompletableFuture<JsonNode> readRoom(
      Function<RoomView, T> question, Function<T, JsonNode> json) {
    return read(replica -> question.apply(readable(replica)), json);
  }

  RoomView readable(Replica replica) {
    RoomView view = view(replica);
    if (view.mayRead()) return view;
    MatrixError forbidden = MatrixError.forbidden("You are not in this room.");
    // The user's join may be among what the node lacks.
    boolean isBanned = view.room().membership(session.user()) == Membership.BANNED;
    throw isBanned ? forbidden : missing(replica, forbidden);
  }

  RoomView view(Replica replica) {
    Room room = replica.room(roomId());
    if (room == null) throw missing(replica, Refusals.unknownRoom());
    return reads.cache.view(replica, room, session.reader());
  }

  /** A node that knows that it is behind cannot say that something does not exist. */
  static MatrixError missing(Replica replica, MatrixError notFound) {
    return replica.status().catchingUp() ? Refusals.catchingUp() : notFound;
  }

  CompletableFuture<RoomEvent> submit(EventId room, Action action) {
    return submit(room, action, null);
  }

  /** Completes once the event is durable on this device. */
  CompletableFuture<RoomEvent> submit(EventId room, Action action, @Nullable String transaction) {
    return submitter.submit(new Request(session.device(), room, action, transaction));
  }

  static ObjectNode receipt(RoomEvent event) {
    return Json.object()
        .put("event_id", Ids.event(event.id()))
        .put("chat.harbor.bytes", event.bytes().length)
        .put("chat.harbor.origin_server_ts", event.clock());
  }
}
