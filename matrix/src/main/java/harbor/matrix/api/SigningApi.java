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
import harbor.node.Replica;
import harbor.node.commit.Request;
import harbor.node.signing.DraftTerms;
import harbor.node.signing.RoomSetUp;
import harbor.node.signing.Upload;
import harbor.node.store.Delivery;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.room.state.Verdict;
import harbor.room.wire.Malformed;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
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

  /** As {@link #NOT_BEFORE}, for a post that is to have just that time. */
  private static final String AT = "chat.harbor.at";

  /** The id of the device's last talk in the room, or {@code none}. */
  private static final String PREVIOUS = "chat.harbor.previous";

  /** In a request's body: the events that the user had before their eyes, and that it rests on. */
  private static final String SEEN = "chat.harbor.seen";

  /** For a post that the browser will seal: its key share, or the room's creation for none. */
  private static final String SHARE = "chat.harbor.share";

  private static final int SEEN_MAX = 256;

  private record Draft(
      SuspendedRequest request, RoomEvent event, CompletableFuture<RoomEvent> signed) {}

  private record Drafted(RoomEvent event, long time, CarriedNeeds needs) {}

  private final Node node;
  final NeedsCursors cursors = new NeedsCursors();
  private final WaitingTalk waitingTalk = new WaitingTalk();
  private final Map<UserId, Map<String, Draft>> drafts = new HashMap<>();

  SigningApi(Node node) {
    this.node = node;
  }

  void addTo(Api api) {
    api.addExtension("POST", "/drafts/:draft", this::sign);
    api.addExtension("POST", "/events", this::upload);
    api.addExtension("POST", "/needs", this::needs);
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
                    .requireSeen(SigningApi::holdsAll)
                    .whenComplete(
                        (held, behind) -> request.respond(null, behind != null ? behind : failure));
            });
    return response;
  }

  private static boolean isForbidden(Throwable failure) {
    return Refusals.translate(failure) instanceof MatrixError error && error.status() == 403;
  }

  private CompletableFuture<JsonNode> needs(Exchange exchange) {
    if (!exchange.session().keyInBrowser()) throw MatrixError.forbidden("Only for a browser.");
    DeviceId browser = exchange.session().device().id();
    List<String> asked = exchange.call().body().texts("ids");
    if (asked.size() > CarriedNeeds.PAGE_EVENTS) throw MatrixError.tooLarge("Ask for fewer.");
    List<CarriedNeeds.Rest> ids =
        asked.stream().map(each -> cursors.open(browser, each)).collect(Collectors.toList());
    return exchange.read(
        replica -> CarriedNeeds.from(replica, browser, ids),
        page -> page.toJson(id -> cursors.of(browser, id)));
  }

  private static long timeIn(Call call, String parameter) {
    String time = call.query(parameter);
    if (time == null) return 0;
    if (!time.matches("[0-9]{1,18}")) throw MatrixError.invalid(parameter + " must be a number.");
    return Long.parseLong(time);
  }

  private CompletableFuture<JsonNode> sign(Exchange exchange) {
    byte[] signature = Secrets.bytes(exchange.call().body().text("signature"));
    Draft draft = take(exchange.session().user(), exchange.call().path("draft"));
    RoomEvent event = (RoomEvent) draft.event().withSignature(signature);
    CompletableFuture<JsonNode> response = draft.request().nextResponse();
    draft.signed().complete(event);
    return response;
  }

  /** Each event has an outcome of its own, so that one bad event holds up no other. */
  private CompletableFuture<JsonNode> upload(Exchange exchange) {
    Session session = exchange.session();
    Fields body = exchange.call().body();
    List<CompletableFuture<?>> writes = new ArrayList<>();
    for (String need : body.texts("needs")) writes.add(adopt(need));
    List<RoomEvent> events = new ArrayList<>();
    List<String> names = new ArrayList<>();
    for (Fields each : body.objects("events")) {
      Event signed =
          Event.decode(Secrets.bytes(each.text("draft")))
              .withSignature(Secrets.bytes(each.text("signature")));
      if (!(signed instanceof RoomEvent event) || !event.sender().equals(session.user())) {
        throw MatrixError.forbidden("Only your own events can be uploaded.");
      }
      events.add(event);
      names.add(each.text("transaction_id", ""));
    }
    List<CompletableFuture<JsonNode>> outcomes = new ArrayList<>();
    for (Upload upload : store(session, events, names)) {
      outcomes.add(
          upload
              .outcome()
              .thenCompose(
                  outcome -> {
                    if (outcome.verdict() == null) waitingTalk.note(upload.event());
                    return withMark(upload.event(), outcome);
                  })
              .handle((outcome, failure) -> describe(upload.event(), outcome, failure)));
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
    if (failure != null
        && failure.getCause() instanceof Refused refusal
        && (refusal.reason() == Refused.Reason.MALFORMED
            || refusal.reason() == Refused.Reason.ALLOWANCE_SPENT)) {
      return json.put("verdict", Ids.word(refusal.reason()));
    }
    throw failure instanceof CompletionException wrapped
        ? wrapped
        : new CompletionException(failure);
  }

  /**
   * A node follows only the events that came in through it, and this may have come in elsewhere.
   * Its key may not have come as far.
   */
  private CompletableFuture<Upload.Outcome> withMark(RoomEvent event, Upload.Outcome outcome) {
    if (outcome.delivery() == Delivery.ONLY_ON_THIS_DEVICE) return completedFuture(outcome);
    return node.ask(
        replica -> {
          Placed placed = replica.history().placed(event.id());
          boolean isAtHome = placed != null && replica.hasReachedHome(placed);
          Delivery delivery = isAtHome ? Delivery.REACHED_HOME : outcome.delivery();
          return new Upload.Outcome(
              KeyMarks.limit(replica, event.id(), delivery), outcome.verdict());
        });
  }

  /** In one commit, so that no crash leaves a new room without its name. */
  private List<Upload> store(Session session, List<RoomEvent> events, List<String> names) {
    List<Upload> uploads = new ArrayList<>();
    for (int i = 0; i < events.size(); i++) {
      if (names.get(i).length() > Session.TRANSACTION_LENGTH_MAX) {
        throw MatrixError.invalid("The transaction id is too long.");
      }
      RoomEvent event = events.get(i);
      String transaction = session.transaction(event.id().toString(), names.get(i));
      uploads.add(
          new Upload(event, transaction, setUpOf(event, events), new CompletableFuture<>()));
    }
    node.foresee(() -> List.copyOf(events));
    node.tell(replica -> uploads.forEach(replica::upload));
    return uploads;
  }

  /** For a creation, the settings and invitations among these events that directly follow it. */
  private static List<RoomEvent> setUpOf(RoomEvent creation, List<RoomEvent> events) {
    List<RoomEvent> steps = new ArrayList<>();
    if (creation.kind() != Kind.CREATE) return steps;
    EventId last = creation.id();
    for (RoomEvent each : events) {
      boolean setsUp = each.kind() == Kind.SETTING || each.kind() == Kind.INVITE;
      if (!setsUp || !last.equals(each.previous())) continue;
      steps.add(each);
      last = each.id();
    }
    return steps;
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
    throw interrupted();
  }

  static MatrixError interrupted() {
    return new MatrixError(503, "CHAT.HARBOR_UNKNOWN_DRAFT", "That was interrupted. Try again.");
  }

  /** One request of a browser, which may span several HTTP exchanges. */
  final class SuspendedRequest implements Exchange.Submitter {
    private final Call call;
    private final Session session;
    private final long notBefore;
    private final boolean isExact;
    private volatile CompletableFuture<JsonNode> response = new CompletableFuture<>();
    private CompletableFuture<?> lastEvent = completedFuture(null);

    SuspendedRequest(Call call, Session session) {
      this.call = call;
      this.session = session;
      this.isExact = call.query(AT) != null;
      this.notBefore = timeIn(call, isExact ? AT : NOT_BEFORE);
    }

    /** Fails unless this host has all that the user had seen. */
    CompletableFuture<?> requireSeen(BiPredicate<History, List<EventId>> holds) {
      return completedFuture(call)
          .thenApply(SigningApi::seenIn)
          .thenCompose(
              seen ->
                  seen.isEmpty()
                      ? completedFuture(true)
                      : node.ask(replica -> holds.test(replica.history(), seen)))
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
      CompletableFuture<RoomEvent> event =
          lastEvent
              .thenCompose(done -> askToSign(request))
              .thenCompose(signed -> storeAll(List.of(signed)));
      lastEvent = event;
      return event;
    }

    /**
     * Makes a room. Each event's id covers its signature, so the next cannot be drafted until it is
     * signed. None is stored until all are.
     */
    CompletableFuture<RoomEvent> found(Request creation, List<Action> steps) {
      CompletableFuture<List<RoomEvent>> signed =
          node.ask(replica -> refusalOf(creation, steps, replica.history()))
              .thenCompose(
                  refusal -> {
                    if (refusal.isPresent()) throw new CompletionException(refusal.get());
                    return askToSign(creation);
                  })
              .thenApply(room -> new ArrayList<>(List.of(room)));
      for (Action step : steps)
        signed = signed.thenCompose(before -> askToSignNext(creation.author(), before, step));
      return signed.thenCompose(this::storeAll);
    }

    private CompletableFuture<List<RoomEvent>> askToSignNext(
        Device author, List<RoomEvent> before, Action step) {
      EventId room = before.get(0).id();
      return node.ask(replica -> replica.orderTime(room))
          .thenCompose(
              now -> {
                RoomEvent last = before.get(before.size() - 1);
                long earliest = before.size() == 1 ? 1 : last.clock() + last.advance() + 1;
                long time = Math.max(now, earliest);
                RoomEvent draft = RoomSetUp.next(author, before, step, time);
                return offer(room, draft, time, new CarriedNeeds(List.of(), List.of()), true);
              })
          .thenApply(
              event -> {
                before.add(event);
                return before;
              });
    }

    /** Completes with the first event, once all are durable. */
    private CompletableFuture<RoomEvent> storeAll(List<RoomEvent> events) {
      CompletableFuture<RoomEvent> first = completedFuture(events.get(0));
      for (Upload upload : store(session, events, Collections.nCopies(events.size(), ""))) {
        first =
            first.thenCompose(
                event ->
                    upload
                        .outcome()
                        .thenApply(
                            outcome -> {
                              Verdict verdict = outcome.verdict();
                              if (verdict == null || verdict.isAccepted()) return event;
                              throw new CompletionException(new Refused(verdict));
                            }));
      }
      return first;
    }

    private CompletableFuture<RoomEvent> askToSign(Request request) {
      boolean cuts = cuts(request.action());
      CompletableFuture<?> ready =
          cuts ? requireSeen(SigningApi::mayNameAll) : completedFuture(null);
      boolean isSuspended = request.transaction() == null;
      return ready
          .thenCompose(done -> draft(request, cuts ? seenIn(call) : List.of()))
          .thenComposeAsync(
              drafted ->
                  offer(
                      request.room(),
                      drafted.event(),
                      drafted.time(),
                      drafted.needs(),
                      isSuspended),
              call.loop());
    }

    /** In one turn of the node, which may each wait for the disk. */
    private CompletableFuture<Drafted> draft(Request request, List<EventId> tips) {
      CompletableFuture<Placed> composed = new CompletableFuture<>();
      CompletableFuture<Replica> asked = new CompletableFuture<>();
      // Only the browser knows which of its waiting messages it has given up.
      String previous = call.query(PREVIOUS);
      boolean followsNone = "none".equals(previous);
      EventId named = previous == null || followsNone ? null : Ids.parseEvent(previous);
      CompletableFuture<Drafted> drafted =
          composed.thenCombine(
              asked,
              (placed, replica) -> {
                History history = replica.history();
                Device author = request.author();
                Event last =
                    followsNone
                        ? null
                        : waitingTalk.lastOf(author.id(), request.room(), named, history);
                RoomEvent event = WaitingTalk.linked(placed, last, author, history);
                return new Drafted(event, placed.time(), CarriedNeeds.ofDraft(replica, event));
              });
      Fields body = call.body();
      EventId share = body.has(SHARE) ? Ids.parseEvent(body.text(SHARE)) : null;
      node.tell(
          replica -> {
            asked.complete(replica);
            Predicate<Placed> isSafe = each -> CarriedNeeds.isSafe(replica, each);
            DraftTerms terms = new DraftTerms(notBefore, isExact, tips, share, isSafe);
            replica.draft(request, terms, composed);
          });
      return drafted;
    }

    /** Completes with the event as the browser has signed it. */
    private CompletableFuture<RoomEvent> offer(
        EventId room, RoomEvent event, long time, CarriedNeeds needs, boolean isSuspended) {
      String id = Secrets.drawText();
      Draft draft = new Draft(this, event, new CompletableFuture<>());
      if (isSuspended) keep(session.user(), id, draft);
      ObjectNode page = needs.toJson(need -> cursors.of(event.device(), need));
      respond(null, signatureNeeded(id, room, event, time).with(page));
      return draft.signed();
    }
  }

  private static Optional<Refused> refusalOf(
      Request creation, List<Action> steps, History history) {
    try {
      RoomSetUp.requireWhole(creation, steps, history);
      return Optional.empty();
    } catch (Refused refusal) {
      return Optional.of(refusal);
    }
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

  /** An honest cut names nothing void. A page soon learns that such an event is withdrawn. */
  private static boolean mayNameAll(History history, List<EventId> ids) {
    return ids.stream().allMatch(id -> history.placed(id) != null && !history.isVoid(id));
  }

  private static MatrixError behind() {
    return new MatrixError(
        409, "CHAT.HARBOR_BEHIND", "This node has not got all that you have seen in this room.");
  }

  private static MatrixError signatureNeeded(String id, EventId room, RoomEvent draft, long time) {
    return new MatrixError(428, "CHAT.HARBOR_SIGNATURE_NEEDED", "Sign this draft.")
        .with("draft_id", id)
        .with("draft", Secrets.text(draft.bytes()))
        .with("signed_content", Secrets.text(draft.signedContent()))
        .with("room_id", Ids.room(room))
        .with("time", Long.toString(time));
  }
}
