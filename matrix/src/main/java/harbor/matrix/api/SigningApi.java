package harbor.matrix.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Call;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.session.Secrets;
import harbor.matrix.session.Session;
import harbor.matrix.view.Ids;
import harbor.node.Node;
import harbor.node.Request;
import harbor.node.Upload;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.wire.Malformed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lets a browser that keeps its own key use every endpoint that writes. Where the endpoint would
 * sign an event, the request is suspended and answered with a draft. The browser posts its
 * signature, and the answer to that is the rest of the request: its result, or the next draft.
 *
 * <p>A request with a transaction id makes one event, which must survive this host. It is not
 * suspended: the browser uploads the signed event, here or at any other host.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures reach the client through the response.
final class SigningApi {
  /** Drafts that are never signed are forgotten, the oldest first, beyond so many for a user. */
  private static final int DRAFTS_MAX = 16;

  private static final String NOT_BEFORE = "chat.harbor.not_before";

  /** In a request's body: the events that the user had before their eyes, and that it rests on. */
  private static final String SEEN = "chat.harbor.seen";

  private static final int SEEN_MAX = 256;

  private record Draft(
      SuspendedRequest request, RoomEvent event, CompletableFuture<RoomEvent> stored) {}

  private final Node node;
  private final Map<UserId, Map<String, Draft>> drafts = new HashMap<>();

  SigningApi(Node node) {
    this.node = node;
  }

  void addTo(Api api) {
    api.addExtension("POST", "/drafts/:draft", this::sign);
    api.addExtension("POST", "/events", this::upload);
    api.addExtension("POST", "/needs", SigningApi::needs);
  }

  /** Runs an endpoint with a submitter that has the browser sign each event. */
  CompletableFuture<JsonNode> run(
      Call call,
      Session session,
      Function<Exchange.Submitter, CompletableFuture<JsonNode>> endpoint) {
    SuspendedRequest request = new SuspendedRequest(call, session);
    CompletableFuture<JsonNode> response = request.nextResponse();
    endpoint
        .apply(request)
        .whenComplete(
            (result, failure) -> {
              if (failure == null || !isForbidden(failure)) request.respond(result, failure);
              else
                // What the host lacks may be the very join or promotion that allows it.
                request
                    .requireSeen()
                    .whenComplete(
                        (held, behind) -> request.respond(null, behind != null ? behind : failure));
            });
    return response;
  }

  private static boolean isForbidden(Throwable failure) {
    return Refusals.translate(failure) instanceof MatrixError error && error.status() == 403;
  }

  private static CompletableFuture<JsonNode> needs(Exchange exchange) {
    if (!exchange.session().keyInBrowser()) throw MatrixError.forbidden("Only for a browser.");
    List<EventId> ids =
        exchange.call().body().texts("ids").stream()
            .map(Ids::parseEvent)
            .collect(Collectors.toList());
    if (ids.size() > CarriedNeeds.PAGE_EVENTS) throw MatrixError.tooLarge("Ask for fewer.");
    return exchange.read(
        replica -> CarriedNeeds.from(replica, exchange.session().device().id(), ids),
        CarriedNeeds::toJson);
  }

  private static long notBeforeIn(Call call) {
    String time = call.query(NOT_BEFORE);
    if (time == null) return 0;
    if (!time.matches("[0-9]{1,18}")) throw MatrixError.invalid(NOT_BEFORE + " must be a number.");
    return Long.parseLong(time);
  }

  private CompletableFuture<JsonNode> sign(Exchange exchange) {
    byte[] signature = Secrets.bytes(exchange.call().body().text("signature"));
    Draft draft = take(exchange.session().user(), exchange.call().path("draft"));
    RoomEvent event = (RoomEvent) draft.event().withSignature(signature);
    CompletableFuture<JsonNode> response = draft.request().nextResponse();
    store(exchange.session(), event, "")
        .whenComplete(
            (outcome, failure) -> {
              if (failure != null) draft.stored().completeExceptionally(failure);
              else if (outcome.verdict() != null && !outcome.verdict().isAccepted())
                draft.stored().completeExceptionally(new Refused(outcome.verdict()));
              else draft.stored().complete(event);
            });
    return response;
  }

  /** Each event has an outcome of its own, so that one bad event holds up no other. */
  private CompletableFuture<JsonNode> upload(Exchange exchange) {
    Session session = exchange.session();
    Fields body = exchange.call().body();
    List<CompletableFuture<?>> writes = new ArrayList<>();
    for (String need : body.texts("needs")) writes.add(adopt(need));
    List<CompletableFuture<JsonNode>> outcomes = new ArrayList<>();
    for (Fields each : body.objects("events")) {
      Event signed =
          Event.decode(Secrets.bytes(each.text("draft")))
              .withSignature(Secrets.bytes(each.text("signature")));
      if (!(signed instanceof RoomEvent event) || !event.sender().equals(session.user())) {
        throw MatrixError.forbidden("Only your own events can be uploaded.");
      }
      outcomes.add(
          store(session, event, each.text("transaction_id", ""))
              .handle((outcome, failure) -> describe(event, outcome, failure)));
    }
    writes.addAll(outcomes);
    return CompletableFuture.allOf(writes.toArray(new CompletableFuture<?>[0]))
        .thenApply(
            all -> {
              ObjectNode json = Json.object();
              ArrayNode list = json.putArray("events");
              for (CompletableFuture<JsonNode> outcome : outcomes) list.add(outcome.join());
              return json;
            });
  }

  /** The browser had it from another host and could not check it, so a bad one is passed over. */
  private CompletableFuture<?> adopt(String need) {
    CompletableFuture<?> durable = new CompletableFuture<>();
    try {
      Event event = Event.decode(Secrets.bytes(need));
      node.tell(
          replica ->
              replica.adopt(
                  event,
                  refusal -> {
                    if (refusal == null || refusal.reason() == Refused.Reason.ALLOWANCE_SPENT)
                      durable.complete(null);
                    else durable.completeExceptionally(refusal);
                  }));
    } catch (Malformed bad) {
      durable.complete(null);
    }
    return durable;
  }

  /** A failure of the disk fails the whole request, since another try or host may do better. */
  private static JsonNode describe(
      RoomEvent event, Upload.@Nullable Outcome outcome, @Nullable Throwable failure) {
    ObjectNode json = Exchange.receipt(event);
    if (outcome != null) {
      json.put("delivery", Ids.word(outcome.delivery()));
      return json.put(
          "verdict", outcome.verdict() == null ? "waiting" : Ids.word(outcome.verdict()));
    }
    if (failure instanceof Refused refusal
        && (refusal.reason() == Refused.Reason.MALFORMED
            || refusal.reason() == Refused.Reason.ALLOWANCE_SPENT)) {
      return json.put("verdict", Ids.word(refusal.reason()));
    }
    throw new CompletionException(failure);
  }

  private CompletableFuture<Upload.Outcome> store(Session session, RoomEvent event, String name) {
    if (name.length() > Session.TRANSACTION_LENGTH_MAX) {
      throw MatrixError.invalid("The transaction id is too long.");
    }
    String transaction = session.transaction(event.id().toString(), name);
    Upload upload = new Upload(event, transaction, new CompletableFuture<>());
    node.tell(replica -> replica.upload(upload));
    return upload.outcome();
  }

  private synchronized void keep(UserId user, String id, Draft draft) {
    Map<String, Draft> open = drafts.computeIfAbsent(user, none -> new LinkedHashMap<>());
    open.put(id, draft);
    if (open.size() > DRAFTS_MAX) open.remove(open.keySet().iterator().next());
  }

  private synchronized Draft take(UserId user, String id) {
    Map<String, Draft> open = drafts.get(user);
    Draft draft = open == null ? null : open.remove(id);
    if (draft != null) return draft;
    throw new MatrixError(503, "CHAT.HARBOR_UNKNOWN_DRAFT", "That was interrupted. Try again.");
  }

  /** One request of a browser, which may span several HTTP exchanges. */
  private final class SuspendedRequest implements Exchange.Submitter {
    private final Call call;
    private final Session session;
    private final long notBefore;
    private volatile CompletableFuture<JsonNode> response = new CompletableFuture<>();
    private CompletableFuture<?> lastEvent = completedFuture(null);

    SuspendedRequest(Call call, Session session) {
      this.call = call;
      this.session = session;
      this.notBefore = notBeforeIn(call);
    }

    /** Fails unless this host has all that the user had seen. */
    CompletableFuture<?> requireSeen() {
      return completedFuture(call)
          .thenApply(SigningApi::seenIn)
          .thenCompose(
              seen ->
                  seen.isEmpty()
                      ? completedFuture(true)
                      : node.ask(replica -> holdsAll(replica.history(), seen)))
          .thenAccept(
              holdsAll -> {
                if (!holdsAll) throw behind();
              });
    }

    CompletableFuture<JsonNode> nextResponse() {
      CompletableFuture<JsonNode> next = new CompletableFuture<>();
      response = next;
      return next;
    }

    void respond(@Nullable JsonNode result, @Nullable Throwable failure) {
      if (failure == null) response.complete(result);
      else response.completeExceptionally(failure);
    }

    /** A response holds one draft, so the events of a request take turns. */
    @Override
    public synchronized CompletableFuture<RoomEvent> submit(Request request) {
      CompletableFuture<RoomEvent> event = lastEvent.thenCompose(done -> askToSign(request));
      lastEvent = event;
      return event;
    }

    private CompletableFuture<RoomEvent> askToSign(Request request) {
      CompletableFuture<?> ready = cuts(request.action()) ? requireSeen() : completedFuture(null);
      return ready
          .thenCompose(done -> draft(request))
          .thenCompose(
              placed ->
                  node.ask(replica -> CarriedNeeds.ofDraft(replica, placed.roomEvent()))
                      .thenCompose(needs -> offer(request, placed, needs)));
    }

    private CompletableFuture<Placed> draft(Request request) {
      CompletableFuture<Placed> drafted = new CompletableFuture<>();
      node.tell(replica -> replica.draft(checkable(request), notBefore, drafted));
      return drafted;
    }

    private CompletableFuture<RoomEvent> offer(Request request, Placed placed, CarriedNeeds needs) {
      String id = Secrets.drawText();
      Draft draft = new Draft(this, placed.roomEvent(), new CompletableFuture<>());
      if (request.transaction() == null) keep(session.user(), id, draft);
      respond(null, signatureNeeded(id, request.room(), placed).with(needs.toJson()));
      return draft.stored();
    }
  }

  /** The browser signs new levels only if the draft itself shows whose level they change. */
  private static Request checkable(Request request) {
    if (!(request.action() instanceof Action.SetPower set)) return request;
    Action action = new Action.SetPower(set.levels(), true);
    return new Request(request.author(), request.room(), action, request.transaction());
  }

  /** Whether it withdraws those of someone's events that the host lacks. */
  private static boolean cuts(Action action) {
    return action instanceof Action.Ban
        || action instanceof Action.Kick
        || action instanceof Action.SetPower
        || action instanceof Action.SetJoinRule;
  }

  private static List<EventId> seenIn(Call call) {
    List<String> seen = call.body().texts(SEEN);
    if (seen.size() > SEEN_MAX) throw MatrixError.tooLarge(SEEN + " is too long.");
    return seen.stream()
        .map(Ids::eventBehind)
        .filter(Objects::nonNull)
        .collect(Collectors.toList());
  }

  private static boolean holdsAll(History history, List<EventId> ids) {
    return ids.stream().allMatch(id -> history.placed(id) != null || history.isVoid(id));
  }

  private static MatrixError behind() {
    return new MatrixError(
        409, "CHAT.HARBOR_BEHIND", "This node has not got all that you have seen in this room.");
  }

  private static MatrixError signatureNeeded(String id, EventId room, Placed draft) {
    return new MatrixError(428, "CHAT.HARBOR_SIGNATURE_NEEDED", "Sign this draft.")
        .with("draft_id", id)
        .with("draft", Secrets.text(draft.event().bytes()))
        .with("signed_content", Secrets.text(draft.event().signedContent()))
        .with("room_id", Ids.room(room))
        .with("time", Long.toString(draft.time()));
  }
}
