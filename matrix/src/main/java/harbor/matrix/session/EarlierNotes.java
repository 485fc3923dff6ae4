package harbor.matrix.session;

import harbor.matrix.http.MatrixError;
import harbor.matrix.session.Login.Secret;
import harbor.node.Replica;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.room.wire.Malformed;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one user's {@link Guest} record from what releases up to 7a7a5428 stored. Every login gets
 * one of the two lowest revisions, so that it gives way to any later word.
 *
 * <p>The store had the notes {@code hosted/USER} with a {@link Line} for each device, {@code
 * sessions/DEVICE} with a line for each token, and {@code password/FIRST_DEVICE}. The ledger had
 * the first of these, the starts of her secrets' hashes, and digests of what opened each device.
 */
final class EarlierNotes {
  /** Above that of a restored note, which comes without the tokens that these logins have. */
  static final long MIGRATED_REVISION = 1;

  private static final Logger LOG = LoggerFactory.getLogger(EarlierNotes.class);
  private static final Note<String> SESSIONS = new Note<>("sessions/", Codec.TEXT);
  private static final Note<String> PASSWORD = new Note<>("password/", Codec.TEXT);
  private static final Note<String> REVISION = new Note<>("hosted-revision/", Codec.TEXT);
  private static final Note<String> RESTORED = new Note<>("restored/hosted/", Codec.TEXT);
  private static final Note<String> TAKEN_OVER = new Note<>("taken-over/", Codec.TEXT);
  private static final int HASH_LENGTH = 43;

  /**
   * "SALT ENROLMENT [HEIR] [out] [@TIME]".
   *
   * @param heir empty, or the device that also read with its key
   * @param takenOverAt when a later sign-in was last given it, or 0
   */
  private record Line(
      String salt, Enrolment enrolment, String heir, boolean isOut, long takenOverAt) {
    static Line parse(String text) {
      String[] halves = text.split(" @", -1);
      String[] parts = halves[0].split(" ", -1);
      boolean isOut = halves[0].endsWith(" out");
      return new Line(
          parts[0],
          (Enrolment) Event.decode(Secrets.bytes(parts[1])),
          parts.length > (isOut ? 3 : 2) ? parts[2] : "",
          isOut,
          halves.length > 1 ? Long.parseLong(halves[1]) : 0);
    }

    DeviceId id() {
      return enrolment.device();
    }

    Line orElse(Line other, boolean isOlder) {
      return new Line(
          salt,
          enrolment,
          heir.isEmpty() ? other.heir : heir,
          isOut || (other.isOut && !isOlder),
          Math.max(takenOverAt, other.takenOverAt));
    }
  }

  private final Replica replica;
  private final UserId user;
  private final DeviceLedger ledger;
  private final String pepper;
  private final Map<DeviceId, Line> devices = new LinkedHashMap<>();

  /** If the store is older than the ledger, the starts of the only hashes that have not ended. */
  private @Nullable List<String> unended;

  EarlierNotes(Replica replica, UserId user, DeviceLedger ledger, String pepper) {
    this.replica = replica;
    this.user = user;
    this.ledger = ledger;
    this.pepper = pepper;
  }

  /** The notes of hers that the store has in the earlier form. */
  static List<Note<String>> namesOf(Replica replica, UserId user) {
    Note<String> hosted = Devices.EARLIER_NOTES.of(user);
    List<Note<String>> names =
        new ArrayList<>(List.of(hosted, REVISION.of(user), RESTORED.of(user)));
    Set<DeviceId> ids = enrolled(replica, user);
    for (Line each : linesIn(hosted.read(replica))) ids.add(each.id());
    for (DeviceId id : ids)
      names.addAll(List.of(SESSIONS.of(id), PASSWORD.of(id), TAKEN_OVER.of(id)));
    names.removeIf(name -> !name.isIn(replica));
    return names;
  }

  Guest read() {
    String inStore = Devices.EARLIER_NOTES.of(user).read(replica);
    String inLedger = ledger.earlierEntry(user.toString());
    boolean isStoreOlder =
        numberIn(REVISION.of(user).read(replica))
            < numberIn(ledger.earlierEntry("revision/" + user));
    if (isStoreOlder)
      unended =
          List.of(Objects.toString(ledger.earlierEntry("secrets/" + user), "").split(" ", -1));
    take(isStoreOlder ? inLedger : inStore, true);
    take(isStoreOlder ? inStore : inLedger, true);
    Guest guest = Guest.NONE;
    for (Line each : devices.values()) guest = guest.adding(hosted(each, loginOf(each.id())));
    for (DeviceId id : enrolled(replica, user)) {
      Login login = loginOf(id);
      if (login.hasSecrets()) guest = guest.adding(login);
    }
    return guest.withEach(each -> each.at(MIGRATED_REVISION)).withSanctions(sanctions());
  }

  /** Of a note that a restore has found, in any number of versions. No token comes with it. */
  Guest of(String versions) {
    take(versions, false);
    Guest guest = Guest.NONE;
    for (Line each : devices.values())
      guest = guest.adding(hosted(each, Login.of(each.id(), null)));
    return guest;
  }

  private void take(@Nullable String note, boolean isOlder) {
    for (Line each : linesIn(note))
      devices.merge(each.id(), each, (known, other) -> known.orElse(other, isOlder));
  }

  private static List<Line> linesIn(@Nullable String note) {
    List<Line> all = new ArrayList<>();
    for (String text : lines(note)) {
      try {
        all.add(Line.parse(text));
      } catch (Malformed
          | MatrixError
          | IndexOutOfBoundsException
          | NumberFormatException
          | ClassCastException damaged) {
        LOG.warn("an earlier release's copy of a hosted device is damaged");
      }
    }
    return all;
  }

  private static Set<DeviceId> enrolled(Replica replica, UserId user) {
    Set<DeviceId> ids = new LinkedHashSet<>();
    if (replica.device().user().equals(user)) ids.add(replica.device().id());
    for (Enrolment each : replica.history().enrolmentsOf(user)) ids.add(each.device());
    return ids;
  }

  private Login loginOf(DeviceId id) {
    List<Secret> tokens =
        secretsIn(SESSIONS.of(id)).stream().map(EarlierNotes::secret).collect(Collectors.toList());
    DeviceId first = devices.containsKey(id) ? devices.keySet().iterator().next() : id;
    Secret password =
        secretsIn(PASSWORD.of(first)).stream().map(EarlierNotes::secret).findAny().orElse(null);
    Login login = new Login(id, 0, null, pepper, tokens, null);
    if (password == null) return login;
    boolean opensIt =
        password.parent().isEmpty() ? id.equals(first) : login.token(password.parent()) != null;
    return opensIt ? login.withPassword(password) : login;
  }

  /** "HASH[CLIENT] [PARENT]". */
  private static Secret secret(String line) {
    String[] parts = line.split(" ", -1);
    return new Secret(
        parts[0].substring(0, HASH_LENGTH),
        parts[0].substring(HASH_LENGTH),
        parts.length > 1 ? parts[1] : "");
  }

  private List<String> secretsIn(Note<String> note) {
    List<String> lines = lines(note.read(replica));
    List<String> starts = unended;
    if (starts != null)
      lines.removeIf(
          line -> starts.stream().noneMatch(each -> !each.isEmpty() && line.startsWith(each)));
    return lines;
  }

  private Login hosted(Line line, Login secrets) {
    if (hasClosedTalk(line))
      return Login.of(line.id(), new HostedDevice(line.salt, line.enrolment, List.of(), false));
    List<DeviceId> forebears = new ArrayList<>();
    for (Line each : devices.values())
      if (!hasClosedTalk(each) && heirsOf(each).contains(line)) forebears.add(each.id());
    String[] digests =
        Objects.toString(ledger.earlierEntry(line.id().toString()), "").split(" ", -1);
    boolean hasLapsed = digests.length == 2 && !digests[0].equals(Login.hash(pepper, ""));
    // The node's password has changed since, and the one that went into the hashes is not known.
    Login login = hasLapsed ? secrets.withoutSecrets() : secrets;
    boolean mayBeLockedOut =
        !login.hasSecrets() || digests.length != 2 || !digests[1].equals(digestOf(login));
    boolean isUnclaimed =
        !line.isOut
            && heirsOf(line).stream()
                .allMatch(heir -> heir.isOut || replica.history().isRevoked(heir.id()));
    HostedDevice hosted =
        new HostedDevice(line.salt, line.enrolment, forebears, mayBeLockedOut && isUnclaimed);
    return new Login(line.id(), 0, hosted, pepper, login.tokens(), login.password());
  }

  /** As the ledger had it when the device's client last called. */
  private String digestOf(Login login) {
    Secret password = login.password();
    return Login.hash(
        pepper,
        String.join("\n", secretsIn(SESSIONS.of(login.device())))
            + " "
            + (password == null ? "" : (password.hash() + " " + password.parent()).trim()));
  }

  /**
   * Whether its key may open the private talk of an earlier sign-in than its last. Only the host's
   * care kept that closed, so such a device signs out.
   */
  private boolean hasClosedTalk(Line line) {
    return line.takenOverAt > 0
        && (!Devices.isEnrolled(replica, line.id())
            || Devices.entriesToSealedRooms(user, replica.history())
                .anyMatch(each -> Math.min(each.time(), each.event().clock()) <= line.takenOverAt));
  }

  /** Its heir, the heir of that, and so on, up to one whose talk was closed. */
  private List<Line> heirsOf(Line line) {
    Map<String, Line> unseen = new LinkedHashMap<>();
    for (Line each : devices.values()) unseen.put(each.id().toString(), each);
    List<Line> heirs = new ArrayList<>();
    for (Line at = unseen.remove(line.heir); at != null; at = unseen.remove(at.heir)) {
      heirs.add(at);
      if (hasClosedTalk(at)) break;
    }
    return heirs;
  }

  private List<Guest.Sanction> sanctions() {
    List<Guest.Sanction> all = new ArrayList<>();
    for (DeviceId id : devices.keySet()) {
      String event = ledger.earlierEntry("revoked/" + id);
      if (event != null && event.matches("[0-9a-f]{40}"))
        all.add(new Guest.Sanction(id, EventId.parse(event)));
    }
    return all;
  }

  private static long numberIn(@Nullable String text) {
    return text != null && text.matches("[0-9]{1,18}") ? Long.parseLong(text) : 0;
  }

  private static List<String> lines(@Nullable String note) {
    List<String> lines = new ArrayList<>(List.of(Objects.toString(note, "").split("\n", -1)));
    lines.removeIf(String::isEmpty);
    return lines;
  }
}
