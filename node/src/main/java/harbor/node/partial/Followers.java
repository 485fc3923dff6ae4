package harbor.node.partial;

import harbor.node.commit.Group;
import harbor.node.commit.NotedIds;
import harbor.node.commit.StoredHistory;
import harbor.node.store.PersonalNotes;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Right;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.room.state.Member;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Who reads which rooms without having joined them. Every badge follows the announcements, on every
 * node. A user can follow a few other public rooms too, which only this node then knows.
 *
 * <p>The rules know nothing of it. A join, leave, kick or ban overrules it, and a follower's first
 * act is preceded by a join.
 */
public final class Followers {
  private static final int CHOSEN_MAX = 16;

  private final StoredHistory storage;
  private List<EventId> ownersRooms = List.of();

  /** See {@link Departures}. */
  public Supplier<Set<EventId>> departed = Set::of;

  /** See {@link UnfetchedRooms}. */
  Set<EventId> unfetched = Set.of();

  public Followers(StoredHistory storage) {
    this.storage = storage;
  }

  /** The rooms that the user follows, or in which some event concerns their membership. */
  public List<EventId> roomsOf(UserId user) {
    List<EventId> rooms = storage.history().roomsConcerning(user);
    for (EventId id : followedBy(user)) {
      Room room = rooms.contains(id) ? null : storage.open(id);
      if (room != null) rooms.add(id);
    }
    return rooms;
  }

  /** Of any other room a phone has only what it happened to hear, and cannot know what it lacks. */
  public boolean isKeptHere(EventId room) {
    return storage.isHost || (keptHere().contains(room) && !unfetched.contains(room));
  }

  /** The rooms that this node fetches for its own user. */
  public Set<EventId> keptHere() {
    Set<EventId> rooms = new LinkedHashSet<>(storage.history().roomsConcerning(storage.owner()));
    rooms.removeAll(departed.get());
    rooms.addAll(followedBy(storage.owner()));
    return rooms;
  }

  /** As the user's own clients are told it: a follower has been joined since the creation. */
  public @Nullable Member member(Room room, UserId user) {
    return onlyFollows(room, user)
        ? new Member(user, Membership.JOINED, room.creation())
        : room.member(user);
  }

  /** See {@link #member}. */
  public Membership membership(Room room, UserId user) {
    Member member = member(room, user);
    return member == null ? Membership.NONE : member.membership();
  }

  /** An invitation does not end it, or any member could take the announcements from anyone. */
  public boolean onlyFollows(Room room, UserId user) {
    Membership signed = room.membership(user);
    if (signed != Membership.NONE && signed != Membership.INVITED) return false;
    if (room.joinRule() != JoinRule.PUBLIC || !followedBy(user).contains(room.id())) return false;
    if (storage.history().isBanned(user)) return false;
    // Whoever asks for an archived room wants it at hand, and not among their conversations.
    return !"true".equals(room.setting(Body.Setting.ARCHIVED))
        || storage.history().publicRooms().isAnnouncements(room);
  }

  /** Whether a join would give this device's user nothing, and so is not worth an event. */
  public boolean needsNoJoin(Room room, Device device) {
    return onlyFollows(room, device.user())
        && device.enrolment().badge().role() != Role.ORGANISER
        && !room.levels().users().containsKey(device.user())
        && room.levels().of(device.user()) < room.levels().neededFor(Right.POST);
  }

  /** With those that are not held yet. */
  public List<EventId> followedBy(UserId user) {
    List<EventId> rooms = new ArrayList<>(chosenBy(user).reload());
    rooms.addAll(followedByAll());
    return rooms;
  }

  /** The announcements. */
  public List<EventId> followedByAll() {
    List<EventId> rooms = new ArrayList<>(1);
    for (Room room : storage.history().publicRooms().announcements()) rooms.add(room.id());
    return rooms;
  }

  /** Whether the node's own user follows other rooms than at the last call. */
  public boolean takeChange(UserId owner, Group committed) {
    if (committed.placed.isEmpty() && committed.followers.isEmpty()) return false;
    List<EventId> before = ownersRooms;
    ownersRooms = followedBy(owner);
    return !ownersRooms.equals(before);
  }

  /** Part of the group that is being written. */
  public void set(UserId user, EventId room, boolean follows) throws Refused {
    NotedIds note = chosenBy(user);
    Set<EventId> rooms = note.reload();
    if (follows) rooms.add(room);
    else rooms.remove(room);
    if (rooms.size() > CHOSEN_MAX)
      throw new Refused(
          Refused.Reason.RESTRICTED, "You can follow " + CHOSEN_MAX + " rooms. Join any others.");
    note.write(rooms);
    storage.group().followers.add(user);
  }

  private NotedIds chosenBy(UserId user) {
    return new NotedIds(storage.store, PersonalNotes.FOLLOWS.of(user));
  }
}
