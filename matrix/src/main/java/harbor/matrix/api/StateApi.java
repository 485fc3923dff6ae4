package harbor.matrix.api;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.feed.Syncs;
import harbor.matrix.http.Call;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.json.Actions;
import harbor.matrix.json.ContentJson;
import harbor.matrix.json.EventJson;
import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.Ids;
import harbor.matrix.view.RoomView;
import harbor.matrix.view.StateKey;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import harbor.room.state.Member;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A room's state, and its members. */
final class StateApi {
  private record Summary(
      EventId digest,
      int joined,
      List<UserId> banned,
      @Nullable String topic,
      boolean catchingUp) {}

  private final StateChanges changes;
  private final Syncs syncs;

  StateApi(StateChanges changes, Syncs syncs) {
    this.changes = changes;
    this.syncs = syncs;
  }

  void addTo(Api api) {
    api.add("GET", "/rooms/:room/state", StateApi::all);
    for (String slot : List.of("/rooms/:room/state/:type", "/rooms/:room/state/:type/:key")) {
      api.add("GET", slot, StateApi::get);
      api.add("PUT", slot, this::put);
    }
    api.add("GET", "/rooms/:room/members", this::members);
    api.add("GET", "/rooms/:room/joined_members", StateApi::joinedMembers);
    api.addExtension("GET", "/rooms/:room/summary", StateApi::summary);
  }

  private static CompletableFuture<JsonNode> all(Exchange exchange) {
    return exchange.readRoom(RoomView::state, lines -> EventJson.of(lines, exchange.session()));
  }

  private static StateKey slot(Call call) {
    return new StateKey(call.path("type"), call.path("key"));
  }

  private static CompletableFuture<JsonNode> get(Exchange exchange) {
    String format = exchange.call().choice("format", "content", "event");
    return exchange.readRoom(
        view -> {
          ClientEvent line = view.current(slot(exchange.call()));
          if (line == null) throw MatrixError.notFound("The room has no such state.");
          return line;
        },
        line ->
            format.equals("event") ? EventJson.of(line, exchange.session()) : ContentJson.of(line));
  }

  private CompletableFuture<JsonNode> put(Exchange exchange) {
    Call call = exchange.call();
    Fields content = call.body();
    StateKey slot = slot(call);
    if (Actions.isFixed(slot, content)) {
      return exchange.readRoom(view -> requireNonNull(view.current(slot)), StateChanges::receipt);
    }
    return exchange
        .node()
        .ask(replica -> exchange.view(replica).room().creation().roomEvent().sender())
        .thenApplyAsync(creator -> Actions.ofState(slot, content, creator), call.loop())
        .thenComposeAsync(action -> changes.submit(exchange, action), call.loop())
        .thenApply(receipt -> receipt);
  }

  private CompletableFuture<JsonNode> members(Exchange exchange) {
    String only = membershipIn(exchange.call(), "membership");
    String except = membershipIn(exchange.call(), "not_membership");
    String at = exchange.call().query("at");
    String user = exchange.call().query("chat.harbor.user");
    return exchange.readRoom(
        present -> {
          // A client's latest token may be from before a restart. It then means the present.
          RoomView view =
              at == null || syncs.hasExpired(at)
                  ? present
                  : present.asOf(syncs.place(at, present, true));
          return user == null ? view.members() : view.members(List.of(Ids.parseUser(user)));
        },
        lines -> {
          lines.removeIf(line -> !isWanted(requireNonNull(line.subject()), only, except));
          return Json.object().set("chunk", EventJson.of(lines, exchange.session()));
        });
  }

  private static @Nullable String membershipIn(Call call, String name) {
    return call.query(name) == null
        ? null
        : call.choice(name, "join", "invite", "knock", "leave", "ban");
  }

  /** Given both conditions, Matrix wants whoever meets either. */
  private static boolean isWanted(
      ClientEvent.Subject subject, @Nullable String only, @Nullable String except) {
    String membership = ContentJson.word(subject.membership());
    return membership.equals(only) || (except == null ? only == null : !membership.equals(except));
  }

  private static CompletableFuture<JsonNode> joinedMembers(Exchange exchange) {
    return exchange.readRoom(
        view -> present(view).members(),
        lines -> {
          ObjectNode json = Json.object();
          ObjectNode joined = json.putObject("joined");
          for (ClientEvent line : lines) {
            ClientEvent.Subject subject = requireNonNull(line.subject());
            if (subject.membership() != Membership.JOINED) continue;
            ObjectNode member = joined.putObject(requireNonNull(line.slot()).key());
            if (subject.person() != null) member.put("display_name", subject.person().name());
          }
          return json;
        });
  }

  private static CompletableFuture<JsonNode> summary(Exchange exchange) {
    return exchange.read(
        replica -> {
          RoomView view = present(exchange.view(replica));
          Room room = view.room();
          List<UserId> banned = new ArrayList<>();
          for (Member member : room.members()) {
            if (member.membership() == Membership.BANNED) banned.add(member.user());
          }
          String topic = room.shownSetting(Body.Setting.TOPIC);
          return new Summary(
              room.stateDigest(), room.joinedCount(), banned, topic, view.mayBeIncomplete());
        },
        StateApi::json);
  }

  private static JsonNode json(Summary summary) {
    ObjectNode json =
        Json.object()
            .put("state_digest", summary.digest().toString())
            .put("joined", summary.joined())
            .put("topic", summary.topic())
            .put("catching_up", summary.catchingUp());
    ArrayNode banned = json.putArray("banned");
    for (UserId user : summary.banned()) banned.add(Ids.user(user));
    return json;
  }

  /** For what has no meaning as of the time when the reader left. */
  private static RoomView present(RoomView view) {
    if (!view.mayReadAll()) throw MatrixError.forbidden("You are not in this room.");
    return view;
  }
}
