package harbor.matrix.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import harbor.matrix.http.MatrixError;
import harbor.node.Listener;
import harbor.node.Node;
import harbor.node.Replica;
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
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Who may call. A token is a user's number, a device's tag if its key is in a browser, and
 * something random. Each device has one note, with a line for each of its sessions: the token's
 * hash, and the client. The node's password is a token too, and needs no disk, so it works when the
 * disk is empty, old or full.
 *
 * <p>Whatever a guest's token gives ends with its logout, so that a stolen one is of no lasting
 * use. So the note of a guest's password, and the line of each session that it opens, end with a
 * space and the hash of the token that drew it: their parent.
 */
public final class Sessions {
  /** As a token it can be guessed at the full rate of requests, so it must be a real secret. */
  public static final int PASSWORD_LENGTH_MIN = 16;

  /** One more ends the oldest, so that logging in cannot fill the disk. */
  public static final int PER_DEVICE_MAX = 32;

  private static final String PASSWORD_CLIENT = "OWNER";
  private static final Pattern TOKEN = Pattern.compile("u([0-9]{1,9})(?:\\.([0-9a-f]{1,6}))?_.+");

  /** What a login gives. */
  public record Grant(UserId user, String client, String token) {}

  /**
   * A device that the caller has proved.
   *
   * @param passwordNote set if that was with a drawn password
   */
  public record Proof(Device device, @Nullable String passwordNote) {}

  /** A drawn one, which opens sessions of the device whose token drew it. */
  private record Password(DeviceId device, String note) {}

  private final Node node;
  private final byte[] passwordHash;
  private final CompletableFuture<Session> owner;
  private final ActiveUsers activeUsers = new ActiveUsers(Clock.SYSTEM);
  // By hash. Written on the node's thread alone, so a logout cannot race with a look-up.
  private final Map<String, Session> known = new ConcurrentHashMap<>();

  private volatile boolean isOver;

  // On the node's thread.
  final Devices devices;
  final DeviceReuse reuse =
      new DeviceReuse((replica, id) -> !passwordNoteOf(replica, id).isEmpty());
  private final StaleSecrets stale = new StaleSecrets();
  private final Map<UserId, Set<String>> hashesByUser = new HashMap<>();
  private Consumer<UserId> onDoubt = user -> {};
  private volatile Consumer<UserId> onCall = user -> {};

  public Sessions(Node node, String password, DeviceLedger ledger, Clock clock) {
    if (password.length() < PASSWORD_LENGTH_MIN) {
      throw new IllegalArgumentException(
          "the password needs at least " + PASSWORD_LENGTH_MIN + " characters");
    }
    this.node = node;
    this.devices =
        new Devices(
            ledger,
            this::credentialsOf,
            (replica, user) -> StaleSecrets.digestsOf(secretsOf(replica, user)),
            clock);
    this.passwordHash = Sha256.of(password.getBytes(UTF_8));
    this.owner =
        node.ask(replica -> new Session(replica.device(), PASSWORD_CLIENT, replica.device().id()));
    node.tell(
        replica -> {
          if (replica.history().end() != null) endAll(replica);
          if (isOver || BadgeSignIn.isPersonal(replica.device().enrolment().badge())) return;
          for (UserId user : ledger.users()) {
            stale.find(replica, user, secretsOf(replica, user), ledger);
            stale.erase(replica, user);
          }
          devices.takeInLedger(replica);
          devices.fillLedger(replica);
        });
    node.tell(
        replica ->
            replica.listen(
                new Listener() {
                  @Override
                  public void revoked() {
                    devices.noteRevocations(replica);
                    forgetRevoked(replica);
                    if (replica.history().end() != null) endAll(replica);
                  }

                  @Override
                  public void placed(Placed placed) {
                    if (placed.kind() == Kind.RETIRE) {
                      devices.copyToLedger(replica, requireNonNull(placed.subject()));
                      forgetRevoked(replica);
                    }
                    if (SignOut.is(placed.event())) forget(placed.roomEvent().sender());
                    if (placed.kind() != Kind.BAN) return;
                    UserId subject = requireNonNull(placed.subject());
                    if (!replica.history().isBanned(subject)) return;
                    devices.copyToLedger(replica, subject);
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
    devices.ledger.clear();
    replica
        .ending()
        .keep(
            () -> {
              Map<String, String> notes = EndNotice.notesOnUnsent(replica);
              String ownSessions = sessionsOf(replica.device().id());
              notes.put(ownSessions, Objects.toString(replica.note(ownSessions), ""));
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
    if (token == null) throw new MatrixError(401, "M_MISSING_TOKEN", "Log in first.");
    if (isPassword(token))
      return owner.thenCompose(
          session -> isOver ? node.ask(this::requireUnended).thenApply(never -> session) : owner);
    Matcher parts = TOKEN.matcher(token);
    if (!parts.matches()) throw unknownToken();
    UserId user = new UserId(Integer.parseInt(parts.group(1)));
    String hash = hash(token);
    Session session = known.get(hash);
    return session != null
        ? completedFuture(noteCall(session))
        : node.ask(replica -> noteCall(load(replica, user, parts.group(2), hash)));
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
      if (!known.containsKey(hash)) noteCall(load(replica, user, tag, hash));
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

  private Session load(Replica replica, UserId user, @Nullable String tag, String hash) {
    if (isOver) {
      boolean mayBeTold =
          !user.equals(replica.device().user())
              || lines(replica.note(sessionsOf(replica.device().id()))).stream()
                  .anyMatch(line -> line.startsWith(hash));
      EndNotice.throwIfDue(replica, mayBeTold && tag == null ? user : null);
    }
    List<DeviceId> ids =
        tag == null
            ? Devices.idsOf(replica, user)
            : List.of(new DeviceId(user, Integer.parseInt(tag, 16)));
    for (DeviceId id : ids) {
      String line = lineOf(replica, id, hash);
      if (line == null) continue;
      Device device = tag == null ? deviceOf(replica, id) : browserDevice(replica, id);
      if (device == null) break;
      if (isHosted(device)) devices.noteUse(replica, id);
      Session session =
          new Session(device, withoutParent(line).substring(hash.length()), ids.get(0));
      known.put(hash, session);
      hashesByUser.computeIfAbsent(user, same -> new HashSet<>()).add(hash);
      return session;
    }
    throw unknownToken();
  }

  private Session noteCall(Session session) {
    onCall.accept(session.user());
    if (!session.keyInBrowser()) reuse.noteCall(session.device().id());
    return activeUsers.note(session);
  }

  /** Empty unless a drawn password opens the device. */
  private String passwordNoteOf(Replica replica, DeviceId device) {
    Password live = livePassword(replica, device.user());
    return live != null && live.device().equals(device) ? live.note() : "";
  }

  private DeviceLedger.Credentials credentialsOf(Replica replica, DeviceId device) {
    String password = passwordNoteOf(replica, device);
    return new DeviceLedger.Credentials(
        hash(""), hash(replica.note(sessionsOf(device)) + " " + password));
  }

  /** The lines of a guest's sessions and the note of her password. Each begins with a hash. */
  private List<String> secretsOf(Replica replica, UserId user) {
    List<String> secrets = new ArrayList<>();
    for (String note : notesOfSecrets(replica, user)) secrets.addAll(lines(replica.note(note)));
    secrets.removeIf(each -> stale.includes(user, each));
    return secrets;
  }

  static List<String> notesOfSecrets(Replica replica, UserId user) {
    List<DeviceId> ids = Devices.idsOf(replica, user);
    List<String> notes = new ArrayList<>();
    for (DeviceId id : ids) notes.add(sessionsOf(id));
    if (!ids.isEmpty()) notes.add(passwordOf(ids.get(0)));
    return notes;
  }

  private boolean isHosted(Device device) {
    return !device.key().isPlaceholder() && !device.user().equals(owner.join().user());
  }

  private @Nullable String lineOf(Replica replica, DeviceId device, String hash) {
    for (String line : lines(replica.note(sessionsOf(device))))
      if (line.startsWith(hash) && !stale.includes(device.user(), line)) return line;
    return null;
  }

  private static @Nullable Device browserDevice(Replica replica, DeviceId id) {
    List<Enrolment> enrolments = replica.history().enrolments(id);
    if (enrolments.isEmpty() || Devices.hasEnded(replica, id)) return null;
    return Session.browserDevice(replica.device().venue(), enrolments.get(0));
  }

  /** A revoked owner still has the disk, so nothing would be gained by shutting them out. */
  private @Nullable Device deviceOf(Replica replica, DeviceId id) {
    Device device = Devices.of(replica, id);
    if (device == null || device.equals(replica.device())) return device;
    return Devices.hasEnded(replica, id) || devices.hasLostRevocation(replica, id) ? null : device;
  }

  /** The device that the node's password, or one from {@link #drawPassword}, stands for. */
  public CompletableFuture<Proof> check(UserId user, String password) {
    boolean nodes = isPassword(password);
    String hash = hash(password);
    return node.ask(
        replica -> {
          EndNotice.throwIfDue(replica, nodes ? replica.device().user() : null);
          if (nodes && user.equals(replica.device().user()))
            return new Proof(replica.device(), null);
          Password live = livePassword(replica, user);
          if (live != null && Secrets.same(hash, withoutParent(live.note()))) {
            Device device = deviceOf(replica, live.device());
            if (device != null) return new Proof(device, live.note());
          }
          throw MatrixError.forbidden("Wrong user or password.");
        });
  }

  /** Whether its device is hosted, and not the node's own. */
  public boolean isGuest(Session session) {
    // The node answers in order, so the owner was known before any session.
    return !owner.join().user().equals(session.user());
  }

  /** Replaces the user's last one. It is drawn here, so a plain hash is enough to keep. */
  public CompletableFuture<String> drawPassword(Session session, String token) {
    String password = Passwords.draw();
    DeviceId id = session.device().id();
    boolean guest = isGuest(session);
    String parent = hash(token);
    String drawn = hash(password) + (guest ? " " + parent : "");
    Predicate<Replica> mayDraw =
        replica ->
            !guest
                || lines(replica.note(sessionsOf(id))).stream()
                    .anyMatch(line -> line.startsWith(parent) && parentOf(line).isEmpty());
    AtomicBoolean saved = new AtomicBoolean();
    return Durably.write(
            node,
            (replica, done) ->
                replica.reviseNote(
                    passwordOf(session.firstDevice()),
                    // Judged with the write, so that no logout can come between them.
                    last -> {
                      saved.set(mayDraw.test(replica));
                      return saved.get() ? drawn : Objects.toString(last, "");
                    },
                    refusal -> {
                      if (guest) devices.noteUse(replica, id);
                      done.accept(refusal);
                    }))
        .thenCompose(
            durable ->
                saved.get()
                    ? noteSignOut(session.device(), replica -> Devices.isLoggedOut(replica, id))
                    : completedFuture(null))
        .thenApply(
            noted -> {
              if (saved.get()) return password;
              throw MatrixError.forbidden("A new password needs a sign-in with the badge.");
            });
  }

  /** Completes once the session would survive a restart. */
  public CompletableFuture<Grant> open(Proof proof, @Nullable String client) {
    if (client != null && !client.matches("[!-~]{1,64}")) {
      throw MatrixError.invalid("A device id is 1 to 64 visible ASCII characters.");
    }
    String name = client != null ? client : Secrets.drawText();
    if (proof.passwordNote() != null || !isHosted(proof.device())) return addSession(proof, name);
    return reuse
        .takeOver(node, devices, proof.device().id())
        .thenCompose(noted -> addSession(proof, name));
  }

  private CompletableFuture<Grant> addSession(Proof proof, String name) {
    Device device = proof.device();
    Object holder = device.key().isPlaceholder() ? device.id() : device.user();
    String token = holder + "_" + Secrets.text(Secrets.draw(32));
    CompletableFuture<@Nullable Void> opened =
        revise(
            device.id(),
            (replica, lines) -> {
              Password live = livePassword(replica, device.user());
              String password = live == null ? "" : live.note();
              String proved = proof.passwordNote();
              // If the password has ended since it was checked, so has this session.
              if (proved != null && !proved.equals(password)) return;
              // A badge that is given a device again has it to itself.
              if (proved == null && isHosted(device)) lines.clear();
              String parent = proved == null ? "" : parentOf(proved);
              lines.add(hash(token) + name + (parent.isEmpty() ? "" : " " + parent));
              if (lines.size() > PER_DEVICE_MAX) lines.remove(oldestChildless(lines, password));
            });
    return CompletableFuture.allOf(
            opened,
            noteSignOut(device, replica -> lines(replica.note(sessionsOf(device.id()))).isEmpty()))
        .thenApply(saved -> new Grant(device.user(), name, token));
  }

  public CompletableFuture<@Nullable Void> close(Session session, String token) {
    if (isPassword(token)) throw MatrixError.forbidden("The password cannot be logged out.");
    String hash = hash(token);
    DeviceId id = session.device().id();
    AtomicBoolean wasLast = new AtomicBoolean();
    CompletableFuture<@Nullable Void> closed =
        revise(
            id,
            (replica, lines) -> {
              String parent = parentOf(Objects.toString(lineOf(replica, id, hash), ""));
              lines.removeIf(line -> line.startsWith(hash) || parentOf(line).equals(hash));
              // The app forgets the token with which it has drawn a password.
              wasLast.set(
                  lines.stream().allMatch(line -> !parent.isEmpty() && line.startsWith(parent)));
            });
    return CompletableFuture.allOf(closed, noteSignOut(session.device(), replica -> wasLast.get()))
        .thenCompose(noted -> node.ask(replica -> Devices.withForebears(replica, id)))
        .thenCompose(
            all ->
                CompletableFuture.allOf(
                    all.stream().map(this::publishSignOut).toArray(CompletableFuture[]::new)));
  }

  private CompletableFuture<@Nullable Void> publishSignOut(DeviceId device) {
    return Durably.write(
        node,
        (replica, done) -> {
          RoomEvent due = Devices.signOutDueFrom(replica, device);
          if (due == null) done.accept(null);
          else replica.publish(due, done);
        });
  }

  /** Nobody inherits the keys of a hosted device whose last client has logged out. */
  private CompletableFuture<@Nullable Void> noteSignOut(
      Device device, Predicate<Replica> isSignedOut) {
    if (!isHosted(device)) return completedFuture(null);
    return Durably.write(
            node,
            (replica, done) -> {
              stale.erase(replica, device.user());
              replica.reviseNote(
                  Devices.noteOf(device.user()),
                  note -> devices.noteWithSignOut(replica, device.id(), isSignedOut.test(replica)),
                  asTheNext -> {});
              devices.raiseRevision(replica, device.user(), done);
            })
        .thenCompose(noted -> node.ask(replica -> devices.copyToLedger(replica, device.user())))
        .thenCompose(DeviceLedger::written);
  }

  /** Ends every session of a device. If it has none here, nothing is written. */
  public CompletableFuture<@Nullable Void> closeAll(DeviceId device) {
    return node.ask(replica -> lines(replica.note(sessionsOf(device))).isEmpty())
        .thenCompose(
            hasNone ->
                hasNone
                    ? completedFuture(null)
                    : revise(device, (replica, lines) -> lines.clear()));
  }

  /** A thief must not push out the session whose logout would end the thief's own. */
  private static int oldestChildless(List<String> lines, String password) {
    Set<String> parents = new HashSet<>(Set.of(parentOf(password)));
    for (String line : lines) parents.add(parentOf(line));
    parents.remove("");
    for (int i = 0; i < lines.size() - 1; i++) {
      if (parents.stream().noneMatch(lines.get(i)::startsWith)) return i;
    }
    return 0;
  }

  /** Null if there is none, or if the session that drew it has ended. */
  private @Nullable Password livePassword(Replica replica, UserId user) {
    List<DeviceId> ids = Devices.idsOf(replica, user);
    String note = ids.isEmpty() ? null : replica.note(passwordOf(ids.get(0)));
    if (note == null || stale.includes(user, note)) return null;
    String parent = parentOf(note);
    for (DeviceId id : ids)
      if (parent.isEmpty() || lineOf(replica, id, parent) != null) return new Password(id, note);
    return null;
  }

  /** Empty if it has none. */
  private static String parentOf(String line) {
    int space = line.indexOf(' ');
    return space < 0 ? "" : line.substring(space + 1);
  }

  private static String withoutParent(String line) {
    int space = line.indexOf(' ');
    return space < 0 ? line : line.substring(0, space);
  }

  private CompletableFuture<@Nullable Void> revise(
      DeviceId device, BiConsumer<Replica, List<String>> change) {
    return Durably.write(
        node,
        (replica, done) ->
            replica.reviseNote(
                sessionsOf(device),
                note -> {
                  List<String> lines = lines(note);
                  change.accept(replica, lines);
                  return String.join("\n", lines);
                },
                refusal -> {
                  forget(device.user());
                  done.accept(refusal);
                }));
  }

  static List<String> lines(@Nullable String note) {
    if (note == null || note.isEmpty()) return new ArrayList<>();
    return new ArrayList<>(List.of(note.split("\n", -1)));
  }

  static String sessionsOf(DeviceId device) {
    return "sessions/" + device;
  }

  private static String passwordOf(DeviceId device) {
    return "password/" + device;
  }

  private boolean isPassword(String guess) {
    return MessageDigest.isEqual(passwordHash, Sha256.of(guess.getBytes(UTF_8)));
  }

  /** The node's password goes into it, so that changing that ends every session. */
  private String hash(String secret) {
    return Secrets.text(Sha256.of(passwordHash, secret.getBytes(UTF_8)));
  }

  private static MatrixError unknownToken() {
    return new MatrixError(401, "M_UNKNOWN_TOKEN", "Log in again.");
  }
}
