package harbor.matrix.session;

import harbor.node.Replica;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.room.History;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.event.SignOut;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.room.seal.Sealing;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The devices whose keys a node has: its own, and those that it hosts for guests, as its store has
 * them. On the node's thread.
 */
public final class Devices {
  /** Each user's {@link Guest} record, as its text, by which two copies are compared. */
  public static final Note<String> NOTES = new Note<>("guest/", Codec.TEXT);

  /** The hosted devices of an earlier release's store. */
  public static final Note<String> EARLIER_NOTES = new Note<>("hosted/", Codec.TEXT);

  private Devices() {}

  public static Note<String> noteOf(UserId user) {
    return NOTES.of(user);
  }

  /** A store that was full at the upgrade still has the earlier notes. */
  static Guest stored(Replica replica, UserId user) {
    String note = noteOf(user).read(replica);
    return note != null || !EARLIER_NOTES.of(user).isIn(replica)
        ? Guests.parse(user, note)
        : new EarlierNotes(replica, user, new DeviceLedger(), "").read();
  }

  /** The first stays the first. It derives no key. */
  public static List<DeviceId> idsOf(Replica replica, UserId user) {
    if (replica.device().user().equals(user)) return List.of(replica.device().id());
    return stored(replica, user).hosted().stream().map(Login::device).collect(Collectors.toList());
  }

  /** It may have been revoked. */
  public static @Nullable Device of(Replica replica, DeviceId id) {
    if (replica.device().id().equals(id)) return replica.device();
    return keyOf(replica, stored(replica, id.user()).loginOf(id));
  }

  /** Null unless it is hosted, under this node's keys. */
  static @Nullable Device keyOf(Replica replica, @Nullable Login login) {
    HostedDevice hosted = login == null ? null : login.hosted();
    return hosted == null ? null : hosted.at(replica.device());
  }

  /**
   * Those with which a hosted device reads, its own first.
   *
   * @param isReused whether it was given again, to whoever showed its badge
   */
  public record Keys(List<Device> all, boolean isReused) {
    /**
     * A device is given again only to someone with no private talk, but she may have some beyond a
     * split. So it then reads only where it was the one to enter.
     */
    public List<Device> in(EventId room, History history) {
      if (!isReused || all.isEmpty()) return all;
      DeviceId own = all.get(0).id();
      boolean hasAnotherEntered =
          entriesTo(room, own.user(), history)
              .anyMatch(it -> !it.roomEvent().device().equals(own) && !isRepeat(it, history));
      return hasAnotherEntered ? List.of() : all;
    }
  }

  private static boolean isRepeat(Placed entry, History history) {
    Placed before = entry.membership() == null ? null : history.placed(entry.membership());
    return before != null && isEntry(before);
  }

  public static Keys keysOf(Replica replica, DeviceId reader) {
    Guest guest = stored(replica, reader.user());
    Login login = guest.loginOf(reader);
    List<Device> keys = new ArrayList<>();
    for (DeviceId id : login == null ? List.<DeviceId>of() : login.withForebears()) {
      Device device = keyOf(replica, guest.loginOf(id));
      if (device != null) keys.add(device);
    }
    return new Keys(keys, login != null && login.hosted() != null && login.hosted().isReused());
  }

  static boolean hasEnded(Replica replica, DeviceId id) {
    return replica.history().isRevoked(id) || Sealing.of(replica.history()).signOuts.includes(id);
  }

  /** The same, or the store has lost the event by which it was revoked. */
  static boolean hasEnded(Replica replica, Guest guest, DeviceId id) {
    return hasEnded(replica, id)
        || guest.sanctions().stream()
            .anyMatch(
                each -> each.device().equals(id) && replica.history().placed(each.event()) == null);
  }

  /** A new store lacks it until other nodes have brought it back. */
  static boolean isEnrolled(Replica replica, DeviceId id) {
    return !replica.history().enrolments(id).isEmpty();
  }

  /**
   * Null unless nobody can use this hosted device again, it is still given keys, and there is
   * private talk to keep from it.
   */
  public static @Nullable RoomEvent signOutDueFrom(Replica replica, DeviceId id) {
    RoomEvent signOut = signOutOf(replica, id);
    return signOut != null && hasPrivateTalk(id.user(), replica.history()) ? signOut : null;
  }

  /** Null unless nobody can use this hosted device again, and others have yet to be told. */
  static @Nullable RoomEvent signOutOf(Replica replica, DeviceId id) {
    if (hasEnded(replica, id) || !isEnrolled(replica, id)) return null;
    Guest guest = stored(replica, id.user());
    Device device = guest.hasAbandoned(id) ? keyOf(replica, guest.loginOf(id)) : null;
    return device == null ? null : SignOut.of(device);
  }

  static boolean hasPrivateTalk(UserId user, History history) {
    return entriesToSealedRooms(user, history).findAny().isPresent();
  }

  /** An invitation is none. Anyone can send one, and any device that accepts it gets its keys. */
  static Stream<Placed> entriesToSealedRooms(UserId user, History history) {
    return history.roomsConcerning(user).stream()
        .filter(room -> history.sealedRoom(room) != null)
        .flatMap(room -> entriesTo(room, user, history));
  }

  private static Stream<Placed> entriesTo(EventId room, UserId user, History history) {
    return history.stateEvents(room).stream()
        .filter(act -> user.equals(act.subject()) && isEntry(act));
  }

  private static boolean isEntry(Placed act) {
    return act.kind() == Kind.JOIN || act.kind() == Kind.CREATE;
  }
}
