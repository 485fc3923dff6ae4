package harbor.matrix.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.json.Actions;
import harbor.matrix.json.ContentJson;
import harbor.matrix.json.LevelsJson;
import harbor.matrix.view.Ids;
import harbor.matrix.view.RoomView;
import harbor.matrix.view.StateKey;
import harbor.node.commit.Request;
import harbor.node.signing.Answer;
import harbor.room.Action;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.event.RoomEvent;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Making a room: its creation, and then its settings and invitations. The whole request is checked
 * first, so that a refusal leaves no room behind.
 */
final class CreationApi {
  private static final int STEPS_MAX = 128;
  private static final int TRUSTED_LEVEL = 100;
  private static final String PUBLIC = "public_chat";
  private static final String PRIVATE = "private_chat";
  private static final String TRUSTED = "trusted_private_chat";

  /** In {@code creation_content}: whether a room by invitation is encrypted. */
  private static final String SEALED = ContentJson.SEALED;

  private final Fields body;
  private final UserId creator;
  private final Set<UserId> invitees = new LinkedHashSet<>();
  private final Map<StateKey, Action> settings = new LinkedHashMap<>();
  private JoinRule rule;
  private PowerLevels levels;

  private CreationApi(Fields body, UserId creator) {
    this.body = body;
    this.creator = creator;
    refuseWhatHarborLacks();
    for (String user : body.texts("invite")) invitees.add(Ids.parseUser(user));
    if (invitees.contains(creator)) throw MatrixError.invalid("You cannot invite yourself.");

    String preset =
        body.text("preset", body.text("visibility", "").equals("public") ? PUBLIC : PRIVATE);
    if (!List.of(PUBLIC, PRIVATE, TRUSTED).contains(preset))
      throw MatrixError.badJson("There is no such preset.");
    rule = preset.equals(PUBLIC) ? JoinRule.PUBLIC : JoinRule.INVITE;
    Fields override = body.object("power_level_content_override");
    levels = LevelsJson.readOverride(override, creator);
    if (preset.equals(TRUSTED) && !override.has("users")) {
      for (UserId user : invitees) levels = levels.with(user, TRUSTED_LEVEL);
    }
  }

  static void addTo(Api api) {
    api.add("POST", "/createRoom", exchange -> create(api, exchange));
  }

  private static CompletableFuture<JsonNode> create(Api api, Exchange exchange) {
    CreationApi asked = new CreationApi(exchange.call().body(), exchange.session().user());
    List<Action> steps = asked.steps();
    if (!asked.isSealed()
        || !steps.contains(new Action.Configure(Body.Setting.NAME, ReportApi.ROOM_NAME))) {
      Api.Endpoint inviting =
          api.limited(SendLimits.Deed.MESSAGE, asked.invitees.size(), same -> create(same, steps));
      return api.limited(SendLimits.Deed.ROOM, inviting).answer(exchange);
    }
    Api.Endpoint report = api.limited(SendLimits.Deed.REPORT, same -> create(same, steps));
    return exchange
        .node()
        .ask(
            replica -> {
              SpecialRooms.requireStaff(asked.invitees, exchange, replica);
              return steps;
            })
        .thenComposeAsync(checked -> report.answer(exchange), exchange.call().loop());
  }

  private static CompletableFuture<JsonNode> create(Exchange exchange, List<Action> steps) {
    Action creation = steps.remove(0);
    Request request = new Request(exchange.session().device(), EventId.VENUE, creation, null);
    CompletableFuture<RoomEvent> made =
        exchange.submitter() instanceof SigningApi.SuspendedRequest browser
            ? browser.found(request, steps)
            : foundHere(exchange, request, steps);
    return made.thenApply(room -> Json.object().put("room_id", Ids.room(room.id())));
  }

  static CompletableFuture<RoomEvent> foundHere(
      Exchange exchange, Request creation, List<Action> steps) {
    CompletableFuture<RoomEvent> made = new CompletableFuture<>();
    exchange.node().tell(replica -> replica.found(creation, steps, Answer.completing(made)));
    return made;
  }

  private void refuseWhatHarborLacks() {
    if (!body.text("room_version", ContentJson.ROOM_VERSION).equals(ContentJson.ROOM_VERSION)) {
      throw new MatrixError(400, "M_UNSUPPORTED_ROOM_VERSION", "Harbor has one room version.");
    }
    if (!body.text("room_alias_name", "").isEmpty())
      throw MatrixError.unsupported("Rooms have no aliases.");
    if (!body.objects("invite_3pid").isEmpty())
      throw MatrixError.unsupported("Harbor has no third-party invitations.");
    ObjectNode creation = body.object("creation_content").copy();
    creation.remove(List.of("creator", "room_version", SEALED));
    if (creation.path("m.federate").booleanValue()) creation.remove("m.federate");
    if (!creation.isEmpty())
      throw MatrixError.unsupported(
          "Harbor has only ordinary rooms: no spaces, and no creation_content.");
  }

  /** The creation comes first. */
  private List<Action> steps() {
    for (Fields event : body.objects("initial_state")) {
      set(new StateKey(event.text("type"), event.text("state_key", "")), event.object("content"));
    }
    if (body.has("name")) set(StateKey.sole(StateKey.NAME), body);
    if (body.has("topic")) set(StateKey.sole(StateKey.TOPIC), body);
    String visibility = rule == JoinRule.PUBLIC ? "public" : "private";
    if (!body.text("visibility", visibility).equals(visibility)) {
      throw MatrixError.invalid("A room is in the directory if and only if anyone may join it.");
    }

    List<Action> steps = new ArrayList<>(List.of(new Action.Create(rule, levels, isSealed())));
    steps.addAll(settings.values());
    if (body.flag("is_direct") && !invitees.isEmpty()) {
      steps.add(
          new Action.Configure(
              RoomView.DIRECT, invitees.stream().map(Ids::user).collect(Collectors.joining(" "))));
    }
    for (UserId user : invitees) steps.add(new Action.Invite(user));
    if (steps.size() > STEPS_MAX) throw MatrixError.tooLarge("That is too much for a new room.");
    return steps;
  }

  private boolean isSealed() {
    Fields content = body.object("creation_content");
    if (!content.has(SEALED)) return rule == JoinRule.INVITE;
    if (content.flag(SEALED) && rule == JoinRule.PUBLIC)
      throw MatrixError.invalid("Only a room by invitation can be encrypted.");
    return content.flag(SEALED);
  }

  private void set(StateKey slot, Fields content) {
    // Element allows guests in every new room. Harbor has none, so there is nothing to allow.
    if (slot.type().equals("m.room.guest_access") || Actions.isFixed(slot, content)) return;
    Action action = Actions.ofState(slot, content, creator);
    if (action instanceof Action.SetJoinRule set) rule = set.rule();
    else if (action instanceof Action.SetPower set) levels = set.levels();
    else settings.put(slot, action);
  }
}
