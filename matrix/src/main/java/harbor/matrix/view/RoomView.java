package harbor.matrix.view;

import static java.util.Objects.requireNonNull;

import harbor.node.Replica;
import harbor.node.store.OwnEvent;
import harbor.room.Entry;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.room.state.Member;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A room as one user may read it. For the node's thread, and for one question only. */
public final class RoomView {
  private final Replica replica;
  private final ReadCache cache;
  private final Room room;
  private final UserId reader;
  private final boolean mayReadAll;

  RoomView(Replica replica, ReadCache cache, Room room, UserId reader) {
    this.cache = cache;
    this.replica = replica;
    this.room = room;
    this.reader = reader;
    Membership membership = room.membership(reader);
    this.mayReadAll =
        membership == Membership.JOINED
            || (room.joinRule() == JoinRule.PUBLIC && membership != Membership.BANNED);
  }

  /** Whether an organiser made it. Anyone can give a room any name and any setting. */
  public static boolean isOfficial(Room room, Replica replica) {
    return replica.history().enrolments(room.creation().roomEvent().device()).stream()
        .anyMatch(enrolment -> enrolment.badge().role() == Role.ORGANISER);
  }

  /** Anyone may give a room that setting, so it counts only in a room that an organiser made. */
  public static boolean isAnnouncements(Room room, Replica replica) {
    return "true".equals(room.setting("announcements")) && isOfficial(room, replica);
  }

  public boolean isOfficial() {
    return cache.isOfficial(room, replica);
  }

  public Room room() {
    return room;
  }

  /** Whoever may join is owed the whole history, so nothing is gained by hiding it before. */
  public boolean mayReadAll() {
    return mayReadAll;
  }

  public boolean mayRead(Placed placed) {
    return mayReadAll
        || reader.equals(placed.roomEvent().sender())
        || reader.equals(placed.subject());
  }

  /** Of an event that is placed in this room. */
  public Entry entry(EventId id) {
    return cache.entry(replica.history(), room, id);
  }

  /** As {@link Room#pageBefore} or {@link Room#pageAfter}. */
  public List<Entry> page(boolean backwards, @Nullable OrderKey from, int limit) {
    return cache.page(room, backwards, from, limit);
  }

  public ClientEvent line(Entry entry) {
    Placed placed = entry.placed();
    Membership membership =
        switch (placed.kind()) {
          case JOIN -> Membership.JOINED;
          case INVITE -> Membership.INVITED;
          case BAN -> Membership.BANNED;
          case LEAVE, KICK, UNBAN -> Membership.LEFT;
          default -> null;
        };
    ClientEvent.Subject subject =
        membership == null ? null : subject(requireNonNull(placed.subject()), membership);
    return line(entry, StateKey.of(placed), subject);
  }

  private ClientEvent line(
      Entry entry, @Nullable StateKey slot, ClientEvent.@Nullable Subject subject) {
    Placed placed = entry.placed();
    OwnEvent own = reader.equals(placed.roomEvent().sender()) ? replica.own(placed.id()) : null;
    UserId creator = room.creation().roomEvent().sender();
    return new ClientEvent(entry, creator, slot, subject, own, answered(placed));
  }

  private @Nullable Verdict answered(Placed placed) {
    if (placed.kind() != Kind.MESSAGE || placed.target() == null) return null;
    History history = replica.history();
    return history.verdict(requireNonNull(history.placed(placed.target())));
  }

  private ClientEvent.Subject subject(UserId user, Membership membership) {
    return new ClientEvent.Subject(membership, replica.history().displayName(user));
  }

  /** What fills a slot now, if anything. */
  public @Nullable ClientEvent current(StateKey slot) {
    if (slot.type().equals(StateKey.MEMBER)) {
      Member member = room.member(Ids.parseUser(slot.key()));
      return member == null ? null : line(member);
    }
    Placed placed = filling(slot);
    return placed == null ? null : line(room.entry(placed), slot, null);
  }

  private @Nullable Placed filling(StateKey slot) {
    if (slot.equals(StateKey.sole(StateKey.CREATE))) return room.creation();
    if (slot.equals(StateKey.sole(StateKey.LEVELS))) return room.levelsEvent();
    if (slot.equals(StateKey.sole(StateKey.JOIN_RULE))) return room.joinRuleEvent();
    String key = slot.settingKey();
    return key == null ? null : room.settings().get(key);
  }

  private ClientEvent line(Member member) {
    return line(
        room.entry(member.since()),
        StateKey.member(member.user()),
        subject(member.user(), member.membership()));
  }

  public List<ClientEvent> members() {
    List<ClientEvent> lines = new ArrayList<>();
    for (Member member : room.members()) lines.add(line(member));
    return lines;
  }

  /** These members, and for each a namesake if there is one. */
  public List<ClientEvent> members(Collection<UserId> users) {
    Set<UserId> wanted = new LinkedHashSet<>(users);
    if (mayReadAll) {
      for (UserId user : users) {
        UserId namesake = cache.namesakeOf(replica.history(), room, user);
        if (namesake != null) wanted.add(namesake);
      }
    }
    List<ClientEvent> lines = new ArrayList<>();
    for (UserId user : wanted) {
      Member member = room.member(user);
      if (member != null) lines.add(line(member));
    }
    return lines;
  }

  /** The members whom a client must know to show these lines. */
  public List<ClientEvent> membersIn(List<ClientEvent> lines) {
    return members(ClientEvent.peopleIn(lines));
  }

  /** All of the state, or else what an outsider may keep of it. */
  public List<ClientEvent> state() {
    if (!mayReadAll) return stateAtDeparture();
    List<ClientEvent> lines = stateBesidesMembers();
    lines.addAll(members());
    return lines;
  }

  public List<ClientEvent> stateBesidesMembers() {
    List<StateKey> slots = new ArrayList<>();
    for (String type : List.of(StateKey.CREATE, StateKey.LEVELS, StateKey.JOIN_RULE))
      slots.add(StateKey.sole(type));
    for (String key : room.settings().keySet()) slots.add(StateKey.setting(key));
    return currentOf(slots);
  }

  /**
   * Enough to say which room it was and who ended the reader's stay, but nothing from after that.
   */
  private List<ClientEvent> stateAtDeparture() {
    Member member = room.member(reader);
    if (member == null) return List.of();
    List<ClientEvent> lines = preview();
    lines.removeIf(line -> line.placed().key().compareTo(member.since().key()) > 0);
    return lines;
  }

  /** What an invitation shows of the room, and who sent it. */
  public List<ClientEvent> preview() {
    List<StateKey> slots = new ArrayList<>();
    for (String type :
        List.of(StateKey.CREATE, StateKey.JOIN_RULE, StateKey.NAME, StateKey.TOPIC)) {
      slots.add(StateKey.sole(type));
    }
    Member member = room.member(reader);
    UserId doer = member == null ? reader : member.since().roomEvent().sender();
    if (!doer.equals(reader)) slots.add(StateKey.member(doer));
    slots.add(StateKey.member(reader));
    return currentOf(slots);
  }

  public List<ClientEvent> currentOf(Collection<StateKey> slots) {
    List<ClientEvent> lines = new ArrayList<>();
    for (StateKey slot : slots) {
      ClientEvent line = current(slot);
      if (line != null) lines.add(line);
    }
    return lines;
  }
}
