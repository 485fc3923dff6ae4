package harbor.matrix.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.session.Login.Secret;
import harbor.node.Listener;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.store.Note;
import harbor.node.time.Clock;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.event.SignOut;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.room.wire.Sha256;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Who may call. A token is a user's number, a device's tag if its key is in a browser, and
 * something random. Its hash is kept in its device's {@link Login}. The node's password is a token
 * too, and needs no disk, so it works when the disk is empty, old or full.
 */
public final class Sessions {
  /** As a token it can be guessed at the full rate of requests, so it must be a real secret. */
  public static final int PASSWORD_LENGTH_MIN = 16;

  /** One more ends the oldest, so that logging in cannot fill the disk. */
  public static final int PER_DEVICE_MAX = 32;

  private static final long RETRY_MILLIS = 1_000;
  static final String PASSWORD_CLIENT = "OWNER";
  private static final Pattern TOKEN = Pattern.compile("u([0-9]{1,9})(?:\\.([0-9a-f]{1,6}))?_.+");

  /** What a login gives. */
  public record Grant(UserId user, String client, String token) {}

  /** A device that the caller has proved. */
  public static final class Proof {
    private final Device device;
    private final String parent;
    private final BiFunction<Replica, Guest, Guest> admission;

    /**
     * @param parent that of the drawn password by which it was proved, or else empty
     * @param admission is judged with the write of the token, and refuses if the proof has ended
     */
    Proof(Device device, String parent, BiFunction<Replica, Guest, Guest> admission) {
      this.device = device;
      this.parent = parent;
      this.admission = admission;
    }

    /** Of the node's own device, or a browser's. */
    static Proof of(Device device) {
      return new Proof(device, "", (replica, guest) -> guest.addingUnhosted(device.id()));
    }

    public UserId user() {
      return device.user();
    }
  }

  private final Node node;
  private final String pepper;
  private final DeviceLedger ledger;
  private final CompletableFuture<Session> owner;
  private final ActiveUsers activeUsers = new ActiveUsers(Clock.SYSTEM);
  // By hash. Written on the node's thread alone, so a logout cannot race with a look-up.
  private final Map<String, Session> known = new ConcurrentHashMap<>();

  private volatile boolean isOver;
  private volatile CompletableFuture<@Nullable Void> lastClaim = completedFuture(null);

  // On the node's thread.
  final Guests guests;
  final DeviceOffers offers = new DeviceOffers();
  private final Map<UserId, Set<String>> hashesByUser = new HashMap<>();
  private Consumer<UserId> onDoubt = user -> {};
  private volatile Consumer<UserId> onCall = user -> {};

  public Sessions(Node node, String password, DeviceLedger ledger, Clock clock) {
    if (password.length() < PASSWORD_LENGTH_MIN) {
      throw new IllegalArgumentException(
          "the password needs at least " + PASSWORD_LENGTH_MIN + " characters");
    }
    this.node = node;
    this.ledger = ledger;
    this.pepper = pepperOf(password);
    this.guests = new Guests(node, ledger, pepper, clock, this::forget);
    this.owner =
        node.ask(replica -> new Session(replica.device(), PASSWORD_CLIENT, replica.device().id()));
    node.tell(
        replica -> {
          if (replica.history().end() != null) endAll(replica);
          if (isOver || BadgeSignIn.isPersonal(replica.device().enrolment().badge())) return;
          guests.reconcileAll(replica);
        });
    node.tell(
        replica ->
            replica.listen(
                new Listener() {
                  @Override
                  public void revoked() {
                    forgetRevoked(replica);
                    if (replica.history().end() != null) endAll(replica);
                    else guests.noteRevocations(replica);
                  }

                  @Override
                  public void placed(Placed placed) {
                    if (placed.kind() == Kind.RETIRE) {
                      guests.reconcile(replica, requireNonNull(placed.subject()));
                      forgetRevoked(replica);
                    }
                    if (SignOut.is(placed.event())) forget(placed.roomEvent().sender());
                    if (placed.kind() != Kind.BAN) return;
                    UserId subject = requireNonNull(placed.subject());
                    if (!replica.history().isBanned(subject)) return;
                    guests.reconcile(replica, subject);
                    forget(subject);
                  }
                }));
  }

  /** The watcher is told, on the node's thread, of each user whose sessions may have ended. */
  public void watch(Consumer<UserId> watcher) {
    node.tell(replica -> onDoubt = watcher);
  }

  private void forgetRevoked(Replica replica) {
    for (Session session : known.values())
      if (replica.history().isRevoked(session.device().id())) forget(session.user());
  }

  private void endAll(Replica replica) {
    isOver = true;
    ledger.clear();
    replica
        .ending()
        .keep(
            () -> {
              Map<Note<String>, String> notes = EndNotice.notesOnUnsent(replica);
              UserId own = replica.device().user();
              notes.put(Devices.noteOf(own), guests.of(replica, own).text());
              return notes;
            });
    List.copyOf(hashesByUser.keySet()).forEach(this::forget);
    onDoubt.accept(replica.device().user());
  }

  private void forget(UserId user) {
    Set<String> hashes = hashesByUser.remove(user);
    if (hashes == null) return;
    hashes.forEach(known::remove);
    onDoubt.accept(user);
  }

  public CompletableFuture<Session> authenticate(@Nullable String token) {
    return authenticate(token, true);
  }

  /**
   * For the call that draws a password. The app then throws the token away, so the call does not
   * show that anyone keeps a secret of the device.
   */
  public CompletableFuture<Session> authenticateInPassing(@Nullable String token) {
    return authenticate(token, false);
  }

  private CompletableFuture<Session> authenticate(@Nullable String token, boolean isKept) {
    if (token == null) throw new MatrixError(401, "M_MISSING_TOKEN", "Log in first.");
    if (isPassword(token))
      return owner.thenCompose(
          session -> isOver ? node.ask(this::requireUnended).thenApply(never -> session) : owner);
    Matcher parts = TOKEN.matcher(token);
    if (!parts.matches()) throw unknownToken();
    UserId user = new UserId(Integer.parseInt(parts.group(1)));
    String hash = hash(token);
    Session session = known.get(hash);
    if (session != null) return completedFuture(noteCall(session));
    // A kill after the answer must not undo a claim, though a full disk stops no reader.
    return node.ask(replica -> noteCall(load(replica, user, parts.group(2), hash, isKept)))
        .thenCompose(loaded -> lastClaim.handle((stored, refusal) -> loaded));
  }

  /**
   * For a token that has passed {@link #authenticate} and stays in use. The check runs on the
   * node's thread, and throws once the session has ended.
   */
  public Consumer<Replica> checkOf(String token) {
    Matcher parts = TOKEN.matcher(token);
    if (isPassword(token) || !parts.matches()) return this::requireUnended;
    UserId user = new UserId(Integer.parseInt(parts.group(1)));
    String tag = parts.group(2);
    String hash = hash(token);
    return replica -> {
      if (!known.containsKey(hash)) noteCall(load(replica, user, tag, hash, true));
    };
  }

  private boolean requireUnended(Replica replica) {
    EndNotice.throwIfDue(replica, replica.device().user());
    return true;
  }

  /** Counts a client as present that only listens. */
  public void notePresence(Session session) {
    noteCall(session);
  }

  /** The watcher is told of each call with a token, on any thread. */
  public void watchCalls(Consumer<UserId> watcher) {
    onCall = watcher;
  }

  /** About how many have called lately. */
  public int userCount() {
    return activeUsers.roughCount();
  }

  /** How many people with a hosted device have called lately. */
  public int guestCount() {
    return activeUsers.countWithout(owner.getNow(null));
  }

  private Session load(
      Replica replica, UserId user, @Nullable String tag, String hash, boolean isKept) {
    Guest guest = guests.of(replica, user);
    Login login =
        guest.only(each -> each.token(hash) != null).logins().stream().findAny().orElse(null);
    if (isOver) {
      boolean mayBeTold = !user.equals(replica.device().user()) || login != null;
      EndNotice.throwIfDue(replica, mayBeTold && tag == null ? user : null);
    }
    if (login == null) throw unknownToken();
    DeviceId id = login.device();
    Device device = tag == null ? deviceOf(replica, guest, login) : browserDevice(replica, id);
    if (device == null) throw unknownToken();
    if (isHosted(device)) {
      // Its client has lost nothing, and so leaves nothing to a sign-in with the badge.
      if (isKept && login.awaitsItsClient()) {
        offers.noteClaim(id);
        lastClaim = guests.changeInBoth(user, (later, now) -> now.with(id, Login::claimed));
      }
      // A client may throw a token away that is called unknown, and with it her private talk.
      if (!isInStore(replica, id))
        throw replica.status().catchingUp()
            ? notBackYet()
            : unknownToken().with(Json.object().put("soft_logout", true));
    }
    DeviceId first = isHosted(device) ? guest.hosted().get(0).device() : id;
    Session session = new Session(device, requireNonNull(login.token(hash)).client(), first);
    if (!isKept) return session;
    known.put(hash, session);
    hashesByUser.computeIfAbsent(user, same -> new HashSet<>()).add(hash);
    return session;
  }

  /** A hosted device may be known from the ledger alone, and can then neither read nor sign. */
  private boolean isInStore(Replica replica, DeviceId hosted) {
    guests.reconcile(replica, hosted.user());
    return Devices.isEnrolled(replica, hosted)
        && Devices.idsOf(replica, hosted.user()).contains(hosted);
  }

  private static MatrixError notBackYet() {
    return new MatrixError(
            503,
            "CHAT.HARBOR_CATCHING_UP",
            "This server has lost its store, and does not have your device back yet. Try again"
                + " later, or get a new password with your badge and this one.")
        .retryAfter(RETRY_MILLIS);
  }

  private Session noteCall(Session session) {
    onCall.accept(session.user());
    if (!session.keyInBrowser()) offers.noteCall(session.device().id());
    return activeUsers.note(session);
  }

  private boolean isHosted(Device device) {
    return !device.key().isPlaceholder() && !device.user().equals(owner.join().user());
  }

  private static @Nullable Device browserDevice(Replica replica, DeviceId id) {
    List<Enrolment> enrolments = replica.history().enrolments(id);
    if (enrolments.isEmpty() || Devices.hasEnded(replica, id)) return null;
    return Session.browserDevice(replica.device().venue(), enrolments.get(0));
  }

  /** A revoked owner still has the disk, so nothing would be gained by shutting them out. */
  private static @Nullable Device deviceOf(Replica replica, Guest guest, Login login) {
    if (login.device().equals(replica.device().id())) return replica.device();
    return Devices.hasEnded(replica, guest, login.device()) ? null : Devices.keyOf(replica, login);
  }

  /** The device that the node's password, or one from {@link #drawPassword}, stands for. */
  public CompletableFuture<Proof> check(UserId user, String password) {
    boolean nodes = isPassword(password);
    String hash = hash(password);
    return node.ask(
        replica -> {
          EndNotice.throwIfDue(replica, nodes ? replica.device().user() : null);
          if (nodes && user.equals(replica.device().user())) return Proof.of(replica.device());
          Guest guest = guests.of(replica, user);
          for (Login login : guest.only(each -> each.hasPassword(hash)).logins()) {
            Device device = deviceOf(replica, guest, login);
            if (device == null) continue;
            if (isHosted(device) && !isInStore(replica, device.id())) throw notBackYet();
            return new Proof(
                device,
                requireNonNull(login.password()).parent(),
                (later, now) -> {
                  if (now.only(each -> each.hasPassword(hash)).logins().isEmpty())
                    throw wrongPassword();
                  return now.with(device.id(), Login::claimed);
                });
          }
          throw wrongPassword();
        });
  }

  private static MatrixError wrongPassword() {
    return MatrixError.forbidden("Wrong user or password.");
  }

  /** Whether its device is hosted, and not the node's own. */
  public boolean isGuest(Session session) {
    // The node answers in order, so the owner was known before any session.
    return !owner.join().user().equals(session.user());
  }

  /** Replaces the user's last one, unless that has lapsed. It then still resumes its device. */
  public CompletableFuture<String> drawPassword(Session session, String token) {
    String password = Passwords.draw();
    DeviceId id = session.device().id();
    String parent = isGuest(session) ? hash(token) : "";
    Secret drawn = new Secret(hash(password), "", parent);
    return guests
        .changeInBoth(
            session.user(),
            (replica, before) -> {
              Guest guest = before.adding(Login.of(id, null));
              Secret drawer = requireNonNull(guest.loginOf(id)).token(parent);
              if (!parent.isEmpty() && (drawer == null || !drawer.parent().isEmpty()))
                throw MatrixError.forbidden("A new password needs a sign-in with the badge.");
              return guest
                  .withEach(each -> each.pepper().equals(pepper) ? each.withPassword(null) : each)
                  .with(id, login -> login.under(pepper).withPassword(drawn));
            })
        .thenApply(saved -> password);
  }

  /** Completes once the session would survive a restart, and a hosted device's a lost store. */
  public CompletableFuture<Grant> open(Proof proof, @Nullable String client) {
    if (client != null && !client.matches("[!-~]{1,64}")) {
      throw MatrixError.invalid("A device id is 1 to 64 visible ASCII characters.");
    }
    String name = client != null ? client : Secrets.drawText();
    Device device = proof.device;
    boolean isBrowser = device.key().isPlaceholder();
    String token = (isBrowser ? device.id() : device.user()) + "_" + Secrets.text(Secrets.draw(32));
    Secret secret = new Secret(hash(token), name, proof.parent);
    BiFunction<Replica, Guest, Guest> login =
        (replica, guest) ->
            proof
                .admission
                .apply(replica, guest)
                .with(device.id(), each -> each.under(pepper).withToken(secret));
    // A browser logs in again by itself, so a crowd of them need not have the file written.
    return (isBrowser
            ? guests.change(device.user(), login)
            : guests.changeInBoth(device.user(), login))
        .thenApply(saved -> new Grant(device.user(), name, token));
  }

  public CompletableFuture<@Nullable Void> close(Session session, String token) {
    if (isPassword(token)) throw MatrixError.forbidden("The password cannot be logged out.");
    String hash = hash(token);
    DeviceId id = session.device().id();
    return guests
        .changeInBoth(
            id.user(), (replica, guest) -> guest.with(id, each -> each.withoutToken(hash)))
        .thenCompose(closed -> node.ask(replica -> signOutsAfterLogoutOf(replica, id)))
        .thenCompose(
            all ->
                CompletableFuture.allOf(
                    all.stream()
                        .map(
                            due ->
                                Durably.write(node, (replica, done) -> replica.publish(due, done)))
                        .toArray(CompletableFuture[]::new)));
  }

  private List<RoomEvent> signOutsAfterLogoutOf(Replica replica, DeviceId id) {
    Guest guest = guests.of(replica, id.user());
    Login login = guest.loginOf(id);
    List<RoomEvent> all = new ArrayList<>();
    if (login == null || login.hosted() == null) return all;
    if (login.withForebears().size() == 1 && offers.keepsAsSpare(replica, guest, id)) return all;
    for (DeviceId each : login.withForebears()) {
      RoomEvent signOut = Devices.signOutOf(replica, each);
      if (signOut != null) all.add(signOut);
    }
    return all;
  }

  /** Ends every session of a browser. If it has none here, nothing is written. */
  public CompletableFuture<@Nullable Void> closeAll(DeviceId browser) {
    UserId user = browser.user();
    return node.ask(replica -> guests.of(replica, user))
        .thenApply(guest -> guest.loginOf(browser))
        .thenCompose(
            login ->
                login == null || login.hosted() != null || !login.hasSecrets()
                    ? completedFuture(null)
                    : guests.changeInBoth(
                        user, (replica, guest) -> guest.with(browser, Login::withoutSecrets)));
  }

  /**
   * Takes in an earlier store's note on a guest's hosted devices.
   *
   * @param versions the lines of every version of the note that was found
   */
  public CompletableFuture<@Nullable Void> restore(String name, String versions) {
    UserId user = new UserId(Integer.parseInt(name.substring(name.indexOf("/u") + 2)));
    return guests.restore(user, name.startsWith(Devices.EARLIER_NOTES.key()), versions);
  }

  private static String pepperOf(String password) {
    return Secrets.text(Sha256.of(password.getBytes(UTF_8)));
  }

  private boolean isPassword(String guess) {
    return Secrets.same(pepper, pepperOf(guess));
  }

  /** The node's password goes into it, so that changing that ends every session. */
  private String hash(String secret) {
    return Login.hash(pepper, secret);
  }

  private static MatrixError unknownToken() {
    return new MatrixError(401, "M_UNKNOWN_TOKEN", "Log in again.");
  }
}
