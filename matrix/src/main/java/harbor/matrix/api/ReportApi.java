package harbor.matrix.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.json.EventJson;
import harbor.matrix.session.Secrets;
import harbor.matrix.session.Session;
import harbor.matrix.view.Ids;
import harbor.matrix.view.ReportRooms;
import harbor.matrix.view.RoomView;
import harbor.node.Replica;
import harbor.node.commit.Request;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/** Reports to the staff. Each is a sealed room with the organisers: docs/client-api.md. */
final class ReportApi {
  static final String ROOM_NAME = ReportRooms.NAME;
  private static final String EVIDENCE = "harbor:evidence/";
  private static final int PIECE_LENGTH = 7_000;
  private static final int REASON_LENGTH_MAX = 2_000;
  private static final int STAFF_MAX = 64;

  /** Whoever takes a report invites the others. */
  private static final int FEW_STAFF = 4;

  /** About the weight of one invitation. */
  private static final long INVITATION_WEIGHT = 8 << 10;

  /**
   * What a report to all the staff must leave of an allowance: half of an attendee's honest share.
   */
  private static final long KEPT_FOR_TALK = (8 << 20) / 3;

  private ReportApi() {}

  static void addTo(Api api) {
    api.add(
        "POST",
        "/rooms/:room/report/:event",
        api.limited(SendLimits.Deed.REPORT, filing(ReportApi::ofEvent)));
    api.add(
        "POST",
        "/rooms/:room/report",
        api.limited(SendLimits.Deed.REPORT, filing(ReportApi::ofRoom)));
    api.add(
        "POST",
        "/users/:user/report",
        api.limited(SendLimits.Deed.REPORT, filing(ReportApi::ofUser)));
    api.addExtension("GET", "/staff", ReportApi::staff);
    api.addExtension("GET", "/rooms/:room/evidence/:event", ReportApi::evidence);
    api.addExtension("GET", "/rooms/:room/filed", ReportApi::filed);
  }

  /**
   * @param place the ids of the room and the event, if any, each after a space
   */
  private record Matter(UserId subject, String place, List<String> evidence) {}

  private static Matter ofEvent(Exchange exchange, Replica replica) {
    Evidence evidence = Evidence.of(exchange, replica);
    String place =
        " "
            + Ids.room(exchange.roomId())
            + " "
            + Ids.event(Ids.parseEvent(exchange.call().path("event")));
    return new Matter(evidence.author(), place, evidence.versions());
  }

  private static Matter ofRoom(Exchange exchange, Replica replica) {
    EventId room = exchange.view(replica).room().id();
    return new Matter(room.author(), " " + Ids.room(room), List.of());
  }

  private static Matter ofUser(Exchange exchange, Replica replica) {
    UserId user = Ids.parseUser(exchange.call().path("user"));
    if (replica.history().badgeOf(user) != null) return new Matter(user, "", List.of());
    throw Exchange.missing(replica, MatrixError.notFound("This node knows no such user."));
  }

  private static Api.Endpoint filing(BiFunction<Exchange, Replica, Matter> matter) {
    return exchange -> {
      Session session = exchange.session();
      if (session.keyInBrowser())
        throw MatrixError.invalid("A browser with its own key seals a report itself.");
      String reason = exchange.call().body().text("reason", "");
      if (reason.length() > REASON_LENGTH_MAX)
        throw MatrixError.tooLarge("A reason has 2,000 characters at most.");
      Action creation = new Action.Create(JoinRule.INVITE, PowerLevels.USUAL, true);
      Request request = new Request(session.device(), EventId.VENUE, creation, null);
      return exchange
          .node()
          .ask(
              replica ->
                  stepsOf(
                      matter.apply(exchange, replica),
                      reason,
                      session.user(),
                      recipientsOf(exchange, replica)))
          .thenCompose(steps -> CreationApi.foundHere(exchange, request, steps))
          .thenApply(room -> Json.object().put("chat.harbor.room_id", Ids.room(room.id())));
    };
  }

  private static List<Action> stepsOf(
      Matter matter, String reason, UserId reporter, Set<UserId> staff) {
    staff.remove(matter.subject());
    if (staff.isEmpty())
      throw new MatrixError(
          409,
          "CHAT.HARBOR_NO_STAFF",
          "No organiser is known who could take this. Please go to the staff in person.");
    staff.remove(reporter);
    List<Action> steps =
        new ArrayList<>(List.of(new Action.Configure(Body.Setting.NAME, ROOM_NAME)));
    for (UserId each : staff) steps.add(new Action.Invite(each));
    steps.add(
        new Action.Post(
            ("Report about " + Ids.user(matter.subject()) + matter.place() + "\n" + reason).trim(),
            null));
    String evidence = String.join(",", matter.evidence());
    for (int at = 0; at < evidence.length(); at += PIECE_LENGTH) {
      String piece = evidence.substring(at, Math.min(evidence.length(), at + PIECE_LENGTH));
      steps.add(new Action.Post(EVIDENCE + piece, null));
    }
    return steps;
  }

  private static CompletableFuture<JsonNode> staff(Exchange exchange) {
    return exchange.read(
        replica ->
            Map.of(
                "staff", staffOf(exchange, replica), "recipients", recipientsOf(exchange, replica)),
        lists -> {
          ObjectNode json =
              Json.object()
                  .put("venue", Secrets.text(exchange.session().device().venue().key().bytes()));
          lists.forEach(
              (name, users) -> users.stream().map(Ids::user).forEach(json.putArray(name)::add));
          return json;
        });
  }

  /**
   * All the staff, unless inviting them would begin to cost the reporter her voice. Then a few,
   * first those who have signed in.
   */
  private static Set<UserId> recipientsOf(Exchange exchange, Replica replica) {
    History history = replica.history();
    Set<UserId> staff = staffOf(exchange, replica);
    if (history.affords(
        exchange.session().user(), KEPT_FOR_TALK + staff.size() * INVITATION_WEIGHT)) return staff;
    return staff.stream()
        .sorted(Comparator.comparing(user -> history.badgeOf(user) == null))
        .limit(FEW_STAFF)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Those whose badges this node holds, and those whom the announcements list. */
  static Set<UserId> staffOf(Exchange exchange, Replica replica) {
    History history = replica.history();
    Set<UserId> staff = new TreeSet<>(exchange.reads().cache.names().staff());
    List<EventId> followed = replica.followers().followedByAll();
    Room announcements = followed.isEmpty() ? null : replica.room(followed.get(0));
    Placed list = announcements == null ? null : announcements.settings().get(Body.Setting.STAFF);
    if (list != null && history.isStaff(list.id().author())) {
      for (String badge : ((Body.Setting) list.roomEvent().body()).value().split(",", -1))
        if (badge.matches("u[0-9]{1,5}"))
          staff.add(new UserId(Integer.parseInt(badge.substring(1))));
    }

    staff.removeIf(user -> user.isVenue() || history.isBadgeRevoked(user));
    return staff.stream().limit(STAFF_MAX).collect(Collectors.toCollection(TreeSet::new));
  }

  private static CompletableFuture<JsonNode> filed(Exchange exchange) {
    return exchange.read(
        replica -> {
          RoomView view = exchange.readable(replica);
          if (!view.mayReadAll() || !view.isReportToReader())
            throw MatrixError.forbidden("Only an organiser who has joined a report can read that.");
          return ReportRooms.withdrawnText(view.room(), replica.history()).stream()
              .map(view::line)
              .collect(Collectors.toList());
        },
        lines -> Json.object().set("chunk", EventJson.of(lines, exchange.session())));
  }

  private static CompletableFuture<JsonNode> evidence(Exchange exchange) {
    return exchange.read(
        replica -> Evidence.of(exchange, replica),
        evidence -> {
          ObjectNode json = Json.object();
          evidence.versions().forEach(json.putArray("versions")::add);
          return json;
        });
  }
}
