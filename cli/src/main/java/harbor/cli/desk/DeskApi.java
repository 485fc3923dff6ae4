package harbor.cli.desk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.cli.venue.DeskFile.Person;
import harbor.cli.venue.plan.Shortening;
import harbor.cli.venue.print.BadgeSheet;
import harbor.matrix.api.Refusals;
import harbor.matrix.http.Document;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.http.Routes;
import harbor.matrix.session.Secrets;
import harbor.matrix.view.Ids;
import harbor.node.Node;
import harbor.room.History;
import harbor.room.Thefts;
import harbor.room.event.Event;
import harbor.room.event.Revocation;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import harbor.room.wire.Malformed;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the page at /desk calls. One thread of its own does the work, and waits for the disk and the
 * node.
 */
public final class DeskApi {
  private static final Logger LOG = LoggerFactory.getLogger(DeskApi.class);
  private static final String PATH = "/_matrix/client/unstable/chat.harbor/desk/";
  private static final int FOUND_MAX = 20;
  private static final int TYPED_BYTES_MAX = 400;

  /** So many pages can each repeat a request whose answer was lost. */
  private static final int ANSWERS_KEPT = 16;

  private interface Job {
    JsonNode answer(Fields body) throws IOException;
  }

  private final ScheduledExecutorService clerk =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("harbor-desk", true));
  private final Desk desk;
  private final String password;
  private final boolean isSecure;
  private final Document style;

  /** By the request, if it has an id. They are only in memory, since each holds a secret. */
  private final Map<JsonNode, PrintedBadge> latestIssued = new LinkedHashMap<>();

  private @Nullable Supervisor supervisor;

  /**
   * @param isSecure whether the node serves HTTPS
   */
  public DeskApi(Path file, Path data, Venue venue, Node node, boolean isSecure)
      throws IOException {
    desk = new Desk(file, data, venue, node);
    password = desk.file().password();
    this.isSecure = isSecure;
    var unused = clerk.scheduleWithFixedDelay(this::tidyUp, 0, 1, TimeUnit.MINUTES);
    var unusedEnd = node.stopped().whenComplete((nothing, cause) -> clerk.shutdown());
    style =
        new Document(
            "text/css; charset=utf-8", BadgeSheet.style().getBytes(UTF_8), false, Map.of());
  }

  public void addTo(Routes routes) {
    routes.addDocument("/badges.css", call -> CompletableFuture.completedFuture(style));
    Map<String, Job> jobs =
        Map.of(
            "state",
            this::state,
            "find",
            this::find,
            "issue",
            this::issue,
            "erase",
            this::erase,
            "retire",
            this::retire,
            "disown",
            this::disown,
            "challenge",
            body -> challenge(),
            "unlock",
            this::unlock,
            "lock",
            body -> lock());
    jobs.forEach(
        (name, job) ->
            routes.add(
                "POST",
                PATH + name,
                call -> {
                  admit(call.peer(), call.accessToken());
                  Fields body = call.body();
                  return CompletableFuture.supplyAsync(() -> run(job, body), clerk);
                }));
  }

  /** On plain HTTP, anyone on the Wi-Fi could read the password, the list and each new badge. */
  void admit(InetAddress peer, @Nullable String given) {
    if (!isSecure && !peer.isLoopbackAddress())
      throw MatrixError.forbidden(
          "Without HTTPS, the desk opens only on its own machine, at localhost.");
    if (!Secrets.same(password, Objects.toString(given, "")))
      throw new MatrixError(401, "M_UNKNOWN_TOKEN", "That is not this desk's password.");
  }

  private JsonNode run(Job job, Fields body) {
    if (supervisor != null && supervisor.hasExpired()) supervisor = null;
    try {
      desk.refresh();
      return job.answer(body);
    } catch (IOException e) {
      LOG.warn("The desk cannot write its ledger", e);
      throw new MatrixError(
          507, "CHAT.HARBOR_STORAGE_FULL", "The desk's disk is full, or has failed.");
    } catch (CompletionException | Malformed e) {
      throw new CompletionException(Refusals.translate(e));
    }
  }

  private JsonNode state(Fields body) throws IOException {
    Supervisor present = holderOf(body);
    ObjectNode json =
        Json.object()
            .put("venue", desk.file().imprint().name())
            .put("left", desk.badgesLeft())
            .put("obstacle", desk.obstacle())
            .put("caught_up", Supervisor.isCaughtUp(desk))
            .put("cut_off", Supervisor.isCutOff(desk))
            .put("organiser", present == null ? null : present.name());
    ArrayNode pending = json.putArray("pending");
    for (Pending each : desk.pending()) {
      ArrayNode closed =
          pending
              .addObject()
              .put("badge", each.badge().number())
              .put("name", desk.nameOn(each.badge()))
              .put("replaced_by", each.replacedBy().number())
              .put("works", each.works())
              .putArray("closed_rooms");
      each.closedRooms().forEach(closed::add);
    }
    return json;
  }

  private JsonNode find(Fields body) {
    List<Person> found =
        desk.find(Shortening.to(TYPED_BYTES_MAX, body.text("term")), FOUND_MAX + 1);
    ObjectNode json = Json.object().put("limited", found.size() > FOUND_MAX);
    json.putArray("people")
        .addAll(
            desk.<List<ObjectNode>>ask(
                replica -> {
                  Thefts thefts = Thefts.in(replica.history());
                  return found.stream()
                      .limit(FOUND_MAX)
                      .map(each -> describe(each, thefts, replica.history()))
                      .toList();
                }));
    return json;
  }

  private ObjectNode describe(Person person, Thefts thefts, History history) {
    UserId user = new UserId(person.badge());
    UserId replacement = desk.replacementOf(user, history);
    ObjectNode json = Json.object();
    desk.erasedWith(user, thefts, history).stream()
        .map(UserId::number)
        .forEach(json.putArray("badges")::add);
    return json.put("badge", person.badge())
        .put("name", person.name())
        .put("email", person.email())
        .put("organiser", person.organiser())
        .put("can_be_disowned", desk.lineages().canBeDisowned(user))
        .put("impostors", desk.lineages().isImpostors(user))
        .put("sheet", person.sheet())
        .put("standing", Ids.word(Desk.Standing.of(user, history)))
        .put("replaced_by", replacement == null ? null : replacement.number());
  }

  /** With an organiser, a replacement is shown only once it has the old badge's bans. */
  private JsonNode issue(Fields body) throws IOException {
    JsonNode request = body.copy().retain("request", "replaces", "name", "email");
    PrintedBadge badge = latestIssued.get(request);
    if (badge == null) badge = body.has("replaces") ? replace(body) : admitNewcomer(body);
    if (body.has("request")) latestIssued.put(request, badge);
    if (latestIssued.size() > ANSWERS_KEPT)
      latestIssued.remove(latestIssued.keySet().iterator().next());
    if (body.has("replaces") && body.has("reason"))
      organiserIn(body).retire(body.number("replaces", Ledger.NONE), reasonIn(body));
    return Json.object()
        .put("badge", badge.badge().user().number())
        .put("name", badge.badge().name())
        .put("card", desk.file().imprint().card(badge));
  }

  private PrintedBadge admitNewcomer(Fields body) throws IOException {
    String name = Shortening.to(TYPED_BYTES_MAX, body.text("name"));
    String email = Shortening.to(TYPED_BYTES_MAX, body.text("email", ""));
    desk.requireNoObstacle();
    desk.requireUnknown(name, email, body.flag("namesake"));
    return desk.admit(name, email);
  }

  private PrintedBadge replace(Fields body) throws IOException {
    int lost = body.number("replaces", Ledger.NONE);
    if (!body.has("reason")) return desk.replace(lost, false);
    return organiserIn(body).replace(lost, reasonIn(body));
  }

  private JsonNode retire(Fields body) {
    organiserIn(body).retire(body.number("badge", Ledger.NONE), reasonIn(body));
    return Json.object();
  }

  private JsonNode disown(Fields body) {
    organiserIn(body).disown(body.number("badge", Ledger.NONE));
    return Json.object();
  }

  private JsonNode erase(Fields body) throws IOException {
    organiserIn(body).erase(body.number("badge", Ledger.NONE));
    desk.forgetTheErased();
    return Json.object();
  }

  /** The desk must announce its badges, and heed an erasure, with no page open too. */
  private void tidyUp() {
    try {
      desk.refresh();
    } catch (IOException e) {
      LOG.warn("The desk cannot write its ledger", e);
    }
  }

  private static Revocation.Reason reasonIn(Fields body) {
    return switch (body.text("reason")) {
      case "lost" -> Revocation.Reason.LOST;
      case "stolen" -> Revocation.Reason.STOLEN;
      default -> throw MatrixError.invalid("There is no such reason.");
    };
  }

  private JsonNode challenge() {
    supervisor = new Supervisor(desk);
    return Json.object()
        .put("organiser", supervisor.token)
        .put("device_key", Secrets.text(supervisor.deviceKey().bytes()));
  }

  private JsonNode unlock(Fields body) {
    Supervisor challenged = holderOf(body);
    if (challenged == null) throw locked();
    challenged.enrol(Event.decode(Secrets.bytes(body.text("enrolment"))));
    return Json.object();
  }

  private JsonNode lock() {
    supervisor = null;
    return Json.object();
  }

  private @Nullable Supervisor holderOf(Fields body) {
    return supervisor != null && Secrets.same(supervisor.token, body.text("organiser", ""))
        ? supervisor
        : null;
  }

  private Supervisor organiserIn(Fields body) {
    Supervisor present = holderOf(body);
    if (present == null || present.name() == null) throw locked();
    return present;
  }

  private static MatrixError locked() {
    return MatrixError.forbidden("This needs an organiser's badge.");
  }
}
