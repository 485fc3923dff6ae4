package harbor.matrix.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.time.Clock;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.event.SignOut;
import harbor.room.graph.Placed;
import harbor.room.identity.Badge;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.room.seal.Sealing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The devices whose keys a node has: its own, and one for each sign-in with a guest's badge. On the
 * node's thread.
 *
 * <p>A hosted key is derived from the node's own key and a salt in the store. So a copy of the
 * store can sign nothing. After a lost store the guest gets a new device, which has no chain to
 * fork. The old key comes back from the {@link DeviceLedger} or by a restore, and only reads.
 */
public final class Devices {
  /** What the name of each user's note begins with. */
  public static final String NOTES = "hosted/";

  private static final String RESTORED = "restored/";
  private static final String REVISION = "hosted-revision/";

  /** For so long after any start, a badge alone is enough to read on. */
  private static final long GRACE_MILLIS = 600_000;

  private final byte[] saltOfThisRun = Secrets.draw(32);

  private final Map<UserId, Integer> madeInThisRun = new HashMap<>();

  /** Those whose clients have called in this run. */
  private final Set<DeviceId> inUse = new HashSet<>();

  final DeviceLedger ledger;

  private final BiFunction<Replica, DeviceId, DeviceLedger.Credentials> credentials;
  private final BiFunction<Replica, UserId, List<String>> secrets;
  private final Clock clock;
  private final long startedAtMillis;

  /**
   * @param credentials gives what opens a device now
   * @param secrets gives the digests of a guest's tokens and password
   */
  Devices(
      DeviceLedger ledger,
      BiFunction<Replica, DeviceId, DeviceLedger.Credentials> credentials,
      BiFunction<Replica, UserId, List<String>> secrets,
      Clock clock) {
    this.secrets = secrets;
    this.ledger = ledger;
    this.credentials = credentials;
    this.clock = clock;
    this.startedAtMillis = clock.steadyMillis();
  }

  public static String noteOf(UserId user) {
    return NOTES + user;
  }

  static List<HostedDevice> hosted(Replica replica, UserId user) {
    return HostedDevice.allIn(replica.note(noteOf(user)));
  }

  /**
   * Rises with each login, logout and password of a guest. Either the store or the ledger may be
   * the older, since a copy can be put back and a standby has a ledger of its own.
   */
  static long revisionOf(Replica replica, UserId user) {
    String note = replica.note(REVISION + user);
    return note == null ? 0 : Long.parseLong(note);
  }

  /** The time orders the revisions of two machines that went on from the same older store. */
  void raiseRevision(Replica replica, UserId user, Consumer<@Nullable Refused> whenDurable) {
    replica.reviseNote(
        REVISION + user,
        last -> {
          long latest = Math.max(revisionOf(replica, user), ledger.revisionOf(user));
          return Long.toString(Math.max(latest + 1, clock.wallMillis()));
        },
        whenDurable);
  }

  /** The first stays the first. It derives no key. */
  public static List<DeviceId> idsOf(Replica replica, UserId user) {
    if (replica.device().user().equals(user)) return List.of(replica.device().id());
    List<DeviceId> ids = new ArrayList<>();
    for (HostedDevice each : hosted(replica, user)) ids.add(each.id());
    return ids;
  }

  /** Whether this store has all that it signed. One that came by a restore never had a session. */
  public static boolean maySign(Replica replica, DeviceId id) {
    return replica.device().id().equals(id) || replica.note(Sessions.sessionsOf(id)) != null;
  }

  /** Whether it has had sessions, and has none left. No password opens it then. */
  static boolean isLoggedOut(Replica replica, DeviceId id) {
    return Objects.equals(replica.note(Sessions.sessionsOf(id)), "");
  }

  static boolean hasEnded(Replica replica, DeviceId id) {
    return replica.history().isRevoked(id) || Sealing.of(replica.history()).signOuts.includes(id);
  }

  /** Null unless nobody can use this hosted device again, and others have yet to be told. */
  public static @Nullable RoomEvent signOutDueFrom(Replica replica, DeviceId id) {
    if (replica.device().id().equals(id)) return null;
    if (!(maySign(replica, id) ? wasLeft(replica, id) : hasLoggedOutHeir(replica, id))) return null;
    if (hasEnded(replica, id) || DeviceReuse.keepsSpares(replica, id.user())) return null;
    Device device = of(replica, id);
    return device == null ? null : SignOut.of(device);
  }

  private static boolean hasLoggedOutHeir(Replica replica, DeviceId id) {
    List<HostedDevice> all = hosted(replica, id.user());
    return all.stream()
        .filter(each -> each.id().equals(id))
        .flatMap(device -> heirsOf(device, all).stream())
        .anyMatch(heir -> wasLeft(replica, heir.id()));
  }

  /** An older store also has no session of a device that has logged in again since. */
  private static boolean wasLeft(Replica replica, DeviceId id) {
    return isLoggedOut(replica, id)
        && hosted(replica, id.user()).stream()
            .anyMatch(each -> each.id().equals(id) && each.isSignedOut());
  }

  /** It may have been revoked. */
  public static @Nullable Device of(Replica replica, DeviceId id) {
    if (replica.device().id().equals(id)) return replica.device();
    for (HostedDevice each : hosted(replica, id.user()))
      if (each.id().equals(id)) return each.at(replica.device());
    return null;
  }

  /** The device, and then those whose heir it is. */
  public static List<DeviceId> withForebears(Replica replica, DeviceId heir) {
    List<HostedDevice> hosted = hosted(replica, heir.user());
    List<DeviceId> ids = new ArrayList<>(List.of(heir));
    for (int i = 0; i < ids.size(); i++) {
      for (HostedDevice each : hosted)
        if (each.heir().equals(ids.get(i).toString()) && !ids.contains(each.id()))
          ids.add(each.id());
    }
    return ids;
  }

  /** Those with which a device reads. */
  public static List<Device> keysOf(Replica replica, DeviceId reader) {
    List<Device> keys = new ArrayList<>();
    for (DeviceId id : withForebears(replica, reader)) {
      Device device = of(replica, id);
      if (device != null) keys.add(device);
    }
    return keys;
  }

  void noteUse(Replica replica, DeviceId device) {
    inUse.add(device);
    ledger.noteCredentials(device, credentials.apply(replica, device));
    copyToLedger(replica, device.user());
  }

  /** Whether a start may have cost its client the token or the password that it last had. */
  private boolean mayBeLockedOut(Replica replica, DeviceId device) {
    return !inUse.contains(device)
        && (clock.steadyMillis() - startedAtMillis < GRACE_MILLIS
            || !credentials.apply(replica, device).equals(ledger.credentialsOf(device)));
  }

  private boolean isLockedOut(Replica replica, DeviceId device) {
    DeviceLedger.Credentials last = ledger.credentialsOf(device);
    return !maySign(replica, device)
        || (last != null && !last.ofHost().equals(credentials.apply(replica, device).ofHost()));
  }

  /**
   * Gives the store the devices and marks that it has lost, before a restore can bring older word
   * of them, and so that a backup has them. If it refuses, each guest's next sign-in does that.
   */
  void takeInLedger(Replica replica) {
    for (UserId user : ledger.users()) {
      long revision = ledger.revisionOf(user);
      boolean isOlder = revisionOf(replica, user) < revision;
      if (!isOlder && withThoseLost(replica, user).size() == hosted(replica, user).size()) continue;
      replica.reviseNote(
          noteOf(user), note -> HostedDevice.noteOf(withThoseLost(replica, user)), refusal -> {});
      if (isOlder) replica.putNote(REVISION + user, Long.toString(revision), refusal -> {});
    }
  }

  /** Finds the devices of a store that is older than its ledger. That reads much, but only once. */
  void fillLedger(Replica replica) {
    if (ledger.isFilled()) return;
    for (UserId user : replica.history().users()) copyToLedger(replica, user);
    ledger.noteFilled();
  }

  void noteRevocations(Replica replica) {
    for (UserId user : ledger.users()) copyToLedger(replica, user);
  }

  private List<HostedDevice> withThoseLost(Replica replica, UserId user) {
    return revisionOf(replica, user) < ledger.revisionOf(user)
        ? HostedDevice.union(ledger.devicesOf(user), hosted(replica, user))
        : HostedDevice.union(hosted(replica, user), ledger.devicesOf(user));
  }

  DeviceLedger copyToLedger(Replica replica, UserId user) {
    List<HostedDevice> all = hosted(replica, user);
    if (all.isEmpty()) return ledger;
    ledger.keep(user, revisionOf(replica, user), all, secrets.apply(replica, user));
    for (HostedDevice each : all) {
      DeviceId id = each.id();
      boolean isNoted = ledger.revocationOf(id) != null;
      if (isNoted != replica.history().isRevoked(id) && !hasLostRevocation(replica, id))
        ledger.noteRevocation(id, sanctionOf(replica.history(), id));
    }
    return ledger;
  }

  /** An event by which the device is revoked, or null if it is not. */
  private static @Nullable EventId sanctionOf(History history, DeviceId device) {
    if (!history.isRevoked(device)) return null;
    Revocation revocation = history.revocationOf(device);
    if (revocation != null) return revocation.id();
    return history.venueSanctions().stream()
        .filter(each -> each.kind() != Kind.REVOCATION && device.user().equals(each.subject()))
        .max(Comparator.comparing(Placed::key))
        .map(Placed::id)
        .orElse(null);
  }

  /** A new or older store may be asked to let a thief in before it has that event again. */
  boolean hasLostRevocation(Replica replica, DeviceId device) {
    EventId event = ledger.revocationOf(device);
    return event != null && replica.history().placed(event) == null;
  }

  /** The same until its key is enrolled, and so there is no need to remember it. */
  String nextSalt(Badge badge) {
    byte[] count = String.valueOf(madeInThisRun.getOrDefault(badge.user(), 0)).getBytes(UTF_8);
    return Secrets.text(Secrets.derive(saltOfThisRun, badge.key().bytes(), count));
  }

  /**
   * The user's note with one more device. A start may have cost a guest every token, by an older
   * store, a new one or a new password. So the newcomer is the heir of the badge's devices that
   * nobody has signed out of, and whose clients may be locked out.
   */
  String noteWith(Replica replica, HostedDevice newcomer) {
    UserId user = newcomer.id().user();
    List<HostedDevice> all = withThoseLost(replica, user);
    Set<DeviceId> abandoned = abandonedBy(replica, newcomer.enrolment().badge());
    all.replaceAll(each -> abandoned.contains(each.id()) ? each.withHeir(newcomer) : each);
    all.add(newcomer);
    madeInThisRun.merge(user, 1, Integer::sum);
    return HostedDevice.noteOf(all);
  }

  /** The devices that a new one of this badge would inherit. */
  Set<DeviceId> abandonedBy(Replica replica, Badge badge) {
    List<HostedDevice> all = withThoseLost(replica, badge.user());
    return all.stream()
        .filter(each -> isUnclaimed(replica, each, all) && mayInherit(replica, badge, each))
        .map(HostedDevice::id)
        .filter(id -> mayBeLockedOut(replica, id) && !hasLostRevocation(replica, id))
        .collect(Collectors.toSet());
  }

  String noteWithTakeover(Replica replica, DeviceId device) {
    List<HostedDevice> all = withThoseLost(replica, device.user());
    all.replaceAll(each -> each.id().equals(device) ? each.takenOver(clock.wallMillis()) : each);
    return HostedDevice.noteOf(all);
  }

  private static boolean mayInherit(Replica replica, Badge heir, HostedDevice from) {
    return heir.key().equals(from.enrolment().badge().key()) && !hasEnded(replica, from.id());
  }

  /** Whether it has not signed out, and no heir is left that reads with its key. */
  private static boolean isUnclaimed(
      Replica replica, HostedDevice device, Collection<HostedDevice> all) {
    return !device.isSignedOut()
        && heirsOf(device, all).stream()
            .allMatch(heir -> heir.isSignedOut() || replica.history().isRevoked(heir.id()));
  }

  /** Its heir, the heir of that, and so on. */
  static List<HostedDevice> heirsOf(HostedDevice device, Collection<HostedDevice> all) {
    Map<String, HostedDevice> unseen = new HashMap<>();
    for (HostedDevice each : all) unseen.put(each.id().toString(), each);
    List<HostedDevice> heirs = new ArrayList<>();
    for (HostedDevice at = unseen.remove(device.heir()); at != null; at = unseen.remove(at.heir()))
      heirs.add(at);
    return heirs;
  }

  /**
   * The mark is also that of the forebears which nothing else opens. It moves the device to the
   * end, unless that is the first.
   */
  String noteWithSignOut(Replica replica, DeviceId device, boolean isSignedOut) {
    List<DeviceId> marked = withForebears(replica, device);
    marked.removeIf(
        each ->
            !each.equals(device)
                && !isLockedOut(replica, each)
                && !(isSignedOut && isLoggedOut(replica, each)));
    List<HostedDevice> all = withThoseLost(replica, device.user());
    all.replaceAll(each -> marked.contains(each.id()) ? each.signedOut(isSignedOut) : each);
    if (!all.isEmpty())
      all.subList(1, all.size()).sort(Comparator.comparing(each -> each.id().equals(device)));
    return HostedDevice.noteOf(all);
  }

  /**
   * Takes in a note of an earlier store, for reading only. For any thread.
   *
   * @param saved the lines of every version of the note that was found
   */
  public static CompletableFuture<@Nullable Void> restore(Node node, String name, String saved) {
    return Durably.write(
        node,
        (replica, done) -> {
          replica.reviseNote(
              RESTORED + name,
              last -> String.valueOf(replica.arrivals().latestArrival()),
              asTheNext -> {});
          replica.reviseNote(
              name,
              note -> merged(replica, note, saved),
              refusal -> {
                HostedDevice.allIn(saved).stream()
                    .findFirst()
                    .ifPresent(any -> replica.history().noteNewKeysOf(any.id().user()));
                done.accept(refusal);
              });
        });
  }

  /** The last arrival before a restore last brought keys of hers, or -1. */
  public static long restoredAfter(Replica replica, UserId user) {
    String note = replica.note(RESTORED + noteOf(user));
    return note == null ? -1 : Long.parseLong(note);
  }

  /** A guest may have signed in again before the restore. That device is then the heir. */
  private static String merged(Replica replica, @Nullable String note, String saved) {
    List<HostedDevice> present = HostedDevice.allIn(note);
    Map<DeviceId, HostedDevice> found = new LinkedHashMap<>();
    for (HostedDevice each : HostedDevice.allIn(saved))
      found.merge(
          each.id(),
          each,
          (one, other) ->
              (one.heir().isEmpty() ? other : one)
                  .signedOut(one.isSignedOut() || other.isSignedOut())
                  .takenOver(Math.max(one.takenOverAt(), other.takenOverAt())));
    for (HostedDevice each : present) found.remove(each.id());
    List<HostedDevice> all = new ArrayList<>(present);
    for (HostedDevice each : found.values()) {
      if (each.at(replica.device()) == null) continue;
      all.add(
          present.stream()
              .filter(heir -> isUnclaimed(replica, each, found.values()) && !heir.isSignedOut())
              .filter(heir -> mayInherit(replica, heir.enrolment().badge(), each))
              .findFirst()
              .map(each::withHeir)
              .orElse(each));
    }
    return HostedDevice.noteOf(all);
  }
}
