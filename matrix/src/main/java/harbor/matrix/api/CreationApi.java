package harbor.matrix.api;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.json.Actions;
import harbor.matrix.json.ContentJson;
import harbor.matrix.json.LevelsJson;
import harbor.matrix.view.Ids;
import harbor.matrix.view.StateKey;
import harbor.room.Action;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.event.RoomEvent;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Making a room: its creation, and then its settings and invitations, one by one. */
final class CreationApi {
  private static final int STEPS_MAX = 128;
  // Stock clients ask for these by habit. Harbor has no guests, and members read all history.
  private static final Set<String> FIXED_STATE =
      Set.of("m.room.guest_access", "m.room.history_visibility");

  private CreationApi() {}

  static void addTo(Api api) {
    api.add("POST", "/createRoom", CreationApi::create);
  }

  private static CompletableFuture<JsonNode> create(Exchange exchange) {
    Fields body = exchange.call().body();
    if (!body.text("room_version", ContentJson.ROOM_VERSION).equals(ContentJson.ROOM_VERSION)) {
      throw new MatrixError(400, "M_UNSUPPORTED_ROOM_VERSION", "Harbor has one room version.");
    }
    UserId creator = exchange.session().user();
    String usualPreset = body.text("visibility", "").equals("public") ? "public_chat" : "";
    boolean open = body.text("preset", usualPreset).equals("public_chat");
    PowerLevels levels = LevelsJson.read(body.object("power_level_content_override"), creator);
    List<Action> steps = stepsAfterCreation(body, creator);

    CompletableFuture<EventId> room =
        exchange
            .submit(
                EventId.VENUE, new Action.Create(open ? JoinRule.PUBLIC : JoinRule.INVITE, levels))
            .thenApply(RoomEvent::id);
    for (Action step : steps) {
      room = room.thenCompose(id -> exchange.submit(id, step).thenApply(event -> id));
    }
    return room.thenApply(id -> Json.object().put("room_id", Ids.room(id)));
  }

  private static List<Action> stepsAfterCreation(Fields body, UserId creator) {
    List<Action> steps = new ArrayList<>();
    for (Fields event : body.objects("initial_state")) {
      StateKey slot = new StateKey(event.text("type"), event.text("state_key", ""));
      if (FIXED_STATE.contains(slot.type())) continue;
      steps.add(Actions.ofState(slot, event.object("content"), creator));
    }
    if (body.has("name")) steps.add(Actions.ofState(StateKey.sole(StateKey.NAME), body, creator));
    if (body.has("topic")) steps.add(Actions.ofState(StateKey.sole(StateKey.TOPIC), body, creator));
    for (String user : body.texts("invite")) steps.add(new Action.Invite(Ids.parseUser(user)));
    if (steps.size() > STEPS_MAX) throw MatrixError.tooLarge("That is too much for a new room.");
    return steps;
  }
}
