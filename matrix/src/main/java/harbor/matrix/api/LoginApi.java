package harbor.matrix.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Call;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.http.RateLimit;
import harbor.matrix.session.BadgeSignIn;
import harbor.matrix.session.Secrets;
import harbor.matrix.session.Session;
import harbor.matrix.session.Sessions;
import harbor.matrix.view.Ids;
import harbor.node.link.StrangersQueue;
import harbor.node.time.Clock;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.identity.Badge;
import harbor.room.identity.UserId;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import java.net.InetAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Logging in and out. */
final class LoginApi {
  private static final String PASSWORD = "m.login.password";
  private static final int GUESSES_AT_ONCE = 20;
  private static final long GUESS_GAP_MILLIS = 3_000;
  // For each badge, once it is proved. A limit by address would let one stranger shut out a venue.
  private static final int CALLS_AT_ONCE = 2_000;
  private static final long CALL_GAP_MILLIS = 40;

  private interface ProofCheck {
    CompletableFuture<Sessions.Proof> admit(
        Enrolment enrolment, byte[] challenge, byte[] proof, Executor caller);
  }

  private record Guesser(InetAddress address, UserId user) {}

  private final StrangersQueue checks = new StrangersQueue("harbor-sign-ins");
  private final Sessions sessions;
  private final BadgeSignIn badgeSignIn;
  private final RateLimit calls = new RateLimit(CALLS_AT_ONCE, CALL_GAP_MILLIS, Clock.SYSTEM);
  private final RateLimit wrongGuesses =
      new RateLimit(GUESSES_AT_ONCE, GUESS_GAP_MILLIS, Clock.SYSTEM);

  LoginApi(Sessions sessions, BadgeSignIn badgeSignIn) {
    this.sessions = sessions;
    this.badgeSignIn = badgeSignIn;
  }

  void addTo(Api api) {
    api.addOpen("GET", "/login", call -> completedFuture(flows()));
    api.addOpen("POST", "/login", this::logIn);
    api.addOpenExtension("POST", "/badge/challenge", this::challenge);
    api.addOpenExtension("POST", "/badge/login", this::admitBadge);
    api.addOpenExtension("POST", "/device/challenge", this::challengeDevice);
    api.addOpenExtension("POST", "/device/login", call -> admit(call, badgeSignIn::admitBrowser));
    api.addOpenExtension("POST", "/device/logout", this::logOutDevice);
    api.addOpenExtension("POST", "/password", this::drawPassword);
    api.add("POST", "/logout", this::logOut);
    api.add("GET", "/account/whoami", this::whoAmI);
  }

  private static JsonNode flows() {
    ObjectNode json = Json.object();
    json.putArray("flows").addObject().put("type", PASSWORD);
    return json;
  }

  private CompletableFuture<JsonNode> logIn(Call call) {
    Fields body = call.body();
    if (!body.text("type").equals(PASSWORD)) {
      throw new MatrixError(400, "M_UNKNOWN", "Only passwords are supported.");
    }
    String name = (body.has("identifier") ? body.object("identifier") : body).text("user");
    UserId user = Ids.parseUser(name.startsWith("@") ? name : "@" + name + ":" + Ids.SERVER);
    String given = optional(body, "device_id");
    String client =
        given != null ? given : Session.clientCalled(body.text("initial_device_display_name", ""));
    Guesser guesser = new Guesser(call.peer(), user);
    // The right password always passes, or anyone at a user's address could lock that user out. It
    // is the length of a password that defeats guessing.
    return sessions
        .check(user, body.text("password"))
        .handle(
            (proof, failure) -> {
              if (failure == null) return proof;
              wrongGuesses.spend(guesser);
              throw failure instanceof CompletionException wrapped
                  ? wrapped
                  : new CompletionException(failure);
            })
        .thenCompose(proof -> open(proof, client))
        .thenApply(LoginApi::describe);
  }

  private CompletableFuture<JsonNode> challenge(Call call) {
    return badgeSignIn
        .invite(
            decode(call.body(), "badge", LoginApi::badgeIn),
            optional(call.body(), "resume"),
            checks.forCaller(call.peer()))
        .thenApply(
            invitation ->
                Json.object()
                    .put("device_key", Secrets.text(invitation.deviceKey().bytes()))
                    .put("challenge", Secrets.text(invitation.challenge()))
                    .put("displayname", invitation.name())
                    .put("owner", invitation.isOwner()));
  }

  private CompletableFuture<JsonNode> challengeDevice(Call call) {
    byte[] challenge = badgeSignIn.challengeFor(enrolmentIn(call.body()));
    return completedFuture(Json.object().put("challenge", Secrets.text(challenge)));
  }

  private static Enrolment enrolmentIn(Fields body) {
    if (decode(body, "enrolment", Event::decode) instanceof Enrolment enrolment) return enrolment;
    throw MatrixError.invalid("That is no enrolment.");
  }

  private CompletableFuture<JsonNode> admitBadge(Call call) {
    String resume = optional(call.body(), "resume");
    return admit(
        call,
        (enrolment, challenge, proof, caller) ->
            badgeSignIn.admit(enrolment, challenge, proof, resume, caller));
  }

  private CompletableFuture<JsonNode> admit(Call call, ProofCheck check) {
    Fields body = call.body();
    Enrolment enrolment = enrolmentIn(body);
    String client = optional(body, "device_id");
    byte[] challenge = Secrets.bytes(body.text("challenge"));
    return check
        .admit(
            enrolment, challenge, Secrets.bytes(body.text("proof")), checks.forCaller(call.peer()))
        .thenCompose(proof -> open(proof, client))
        .thenApply(LoginApi::describe);
  }

  private CompletableFuture<Sessions.Grant> open(Sessions.Proof proof, @Nullable String client) {
    calls.spend(proof.user());
    return sessions.open(proof, client);
  }

  private static @Nullable String optional(Fields body, String name) {
    String text = body.text(name, "");
    return text.isEmpty() ? null : text;
  }

  private static Badge badgeIn(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    Badge badge = Badge.read(in);
    in.expectEnd();
    return badge;
  }

  private static <T> T decode(Fields body, String name, Function<byte[], T> decoder) {
    try {
      return decoder.apply(Secrets.bytes(body.text(name)));
    } catch (Malformed e) {
      throw MatrixError.invalid("The " + name + " is damaged.");
    }
  }

  private CompletableFuture<JsonNode> drawPassword(Call call) {
    return sessions
        .authenticateInPassing(call.accessToken())
        .thenCompose(session -> drawPassword(session, requireNonNull(call.accessToken())));
  }

  private CompletableFuture<JsonNode> drawPassword(Session session, String token) {
    calls.spend(session.user());
    if (session.keyInBrowser()) {
      throw MatrixError.forbidden("A password is for a hosted device: sign in with the badge.");
    }
    return sessions
        .drawPassword(session, token)
        .thenApply(password -> Json.object().put("password", password));
  }

  private CompletableFuture<JsonNode> logOut(Exchange exchange) {
    String token = requireNonNull(exchange.call().accessToken());
    return sessions.close(exchange.session(), token).thenApply(done -> Json.object());
  }

  private CompletableFuture<JsonNode> logOutDevice(Call call) {
    Enrolment enrolment = enrolmentIn(call.body());
    byte[] proof = Secrets.bytes(call.body().text("proof"));
    return badgeSignIn
        .verifyLogout(enrolment, proof, checks.forCaller(call.peer()))
        .thenCompose(proved -> sessions.closeAll(enrolment.device()))
        .thenCompose(
            closed ->
                call.body().has("sign_out")
                    ? badgeSignIn.signOut(enrolment, decode(call.body(), "sign_out", Event::decode))
                    : completedFuture(null))
        .thenApply(done -> Json.object());
  }

  private CompletableFuture<JsonNode> whoAmI(Exchange exchange) {
    Session session = exchange.session();
    return completedFuture(
        describe(session.user(), session.client())
            .put("chat.harbor.hosted", sessions.isGuest(session)));
  }

  private static JsonNode describe(Sessions.Grant grant) {
    return describe(grant.user(), grant.client()).put("access_token", grant.token());
  }

  private static ObjectNode describe(UserId user, String client) {
    return Json.object().put("user_id", Ids.user(user)).put("device_id", client);
  }
}
