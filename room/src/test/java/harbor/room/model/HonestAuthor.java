package harbor.room.model;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Entry;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.PowerLevels;
import harbor.room.event.Revocation;
import harbor.room.event.Right;
import harbor.room.graph.Placed;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Acts through {@link History#compose}, knowing only what one replica holds. */
final class HonestAuthor {
  private static final int ATTEMPTS = 6;
  private static final Set<Verdict> FOR_WANT_OF_LEVEL =
      EnumSet.of(Verdict.LEVEL_TOO_LOW, Verdict.DEMOTED);

  private final Story story;
  private final Dice dice;
  private final Habits habits;

  HonestAuthor(Story story, Dice dice, Habits habits) {
    this.story = story;
    this.dice = dice;
    this.habits = habits;
  }

  /** Looks for someone among these devices who may do something of this kind. */
  void act(Kind kind, Replica replica, List<Device> devices, EventId roomId) {
    if (kind == Kind.REVOCATION) {
      revoke(replica);
      return;
    }
    Room room = replica.history().room(roomId);
    if (room == null) return;
    boolean inVenue = Set.of(Kind.CREATE, Kind.PROFILE, Kind.HOME_RECEIPT).contains(kind);
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      Device device = dice.pick(devices);
      Action action = intend(kind, device.user(), room);
      if (action != null && perform(replica, device, inVenue ? EventId.VENUE : roomId, action))
        return;
    }
  }

  boolean perform(Replica replica, Device device, EventId room, Action action) {
    try {
      publish(
          replica,
          replica.history().compose(device, room, action, habits.nextClock()),
          room,
          device.key());
      return true;
    } catch (Refused refused) {
      if (FOR_WANT_OF_LEVEL.contains(refused.verdict())) {
        assertThat(hasLevelFor(action, device.user(), replica.history(), room))
            .as("%s by %s was refused as %s", action, device.user(), refused.verdict())
            .isFalse();
      }
      return false;
    }
  }

  /** However the levels in force came about, whoever they allow to act must be able to. */
  private static boolean hasLevelFor(Action action, UserId user, History history, EventId id) {
    Room room = requireNonNull(history.room(id));
    // The demotion check comes first, so it may name the refusal of someone who is no member
    // anyway.
    if (room.membership(user) != Membership.JOINED) return false;
    PowerLevels levels = room.levels();
    UserId creator = room.creation().roomEvent().sender();
    int own = user.equals(creator) ? Integer.MAX_VALUE : levels.of(user);
    if (action instanceof Action.Post) return own >= levels.neededFor(Right.POST);
    if (action instanceof Action.Configure) return own >= levels.neededFor(Right.SETTINGS);
    if (action instanceof Action.SetJoinRule) return own >= levels.neededFor(Right.GOVERN);
    return action instanceof Action.Ban ban
        && own >= levels.neededFor(Right.BAN)
        && own > levels.of(ban.user())
        && !ban.user().equals(creator);
  }

  Action founding(UserId creator) {
    return new Action.Create(
        dice.percent(80) ? JoinRule.PUBLIC : JoinRule.INVITE, habits.firstLevels(creator));
  }

  private void revoke(Replica replica) {
    UserId user = victim();
    Device device =
        dice.pick(Cast.DEVICES.stream().filter(each -> each.user().equals(user)).toList());
    Cut cut = replica.history().cutOf(device.user());
    Revocation revocation =
        dice.percent(50)
            ? Revocation.ofBadge(
                Cast.ORGANISER, device.user(), Revocation.Reason.STOLEN, cut, habits.nextClock())
            : Revocation.ofDevice(
                Cast.ORGANISER, device.id(), Revocation.Reason.STOLEN, cut, habits.nextClock());
    publish(replica, revocation, EventId.VENUE, Cast.ORGANISER);
  }

  private void publish(Replica replica, Event event, EventId room, SigningKey signer) {
    if (!story.add(event, room, signer)) return;
    story.ids(other -> other.kind() == Kind.CREATE).forEach(replica::open);
    Map<Event, Verdict> sight = new HashMap<>(replica.believed);
    for (Placed placed : replica.placed.values()) {
      if (placed.room().equals(EventId.VENUE))
        sight.put(placed.event(), replica.history().verdict(placed));
    }
    story.sights.put(event, sight);
    replica.offer(event);
    story.firstVerdicts.put(
        event, replica.history().verdict(requireNonNull(replica.history().placed(event.id()))));
  }

  private @Nullable Action intend(Kind kind, UserId user, Room room) {
    String text = "text " + story.events.size();
    return switch (kind) {
      case CREATE -> founding(user);
      case SET_POWER -> new Action.SetPower(habits.changed(room.levels(), victim()));
      case SET_JOIN_RULE -> {
        boolean closes = (room.joinRule() == JoinRule.PUBLIC) == dice.percent(85);
        yield new Action.SetJoinRule(closes ? JoinRule.INVITE : JoinRule.PUBLIC);
      }
      case BAN -> new Action.Ban(victim());
      case KICK -> new Action.Kick(victim());
      case UNBAN -> new Action.Unban(someone(room, Membership.BANNED));
      case INVITE -> new Action.Invite(someone(room, Membership.LEFT));
      case JOIN -> room.membership(user) == Membership.JOINED ? null : new Action.Join();
      case LEAVE -> new Action.Leave();
      case SETTING -> new Action.Configure(dice.pick(List.of("name", "topic")), text);
      case MESSAGE -> new Action.Post(text, dice.percent(40) ? recent(room) : null);
      case EDIT -> new Action.Edit(recent(room), text);
      case REACTION -> new Action.React(recent(room), "+1");
      case REDACTION -> new Action.Redact(recent(room));
      case PROFILE -> new Action.Rename(text);
      case HOME_RECEIPT -> new Action.Acknowledge(List.of(recent(room)));
      case ENROLMENT, REVOCATION, OPAQUE, KEEP, RETIRE, RULES ->
          throw new IllegalArgumentException(kind + " is no action");
    };
  }

  /** Often one who has just spoken or moderated, perhaps on another island: that makes races. */
  private UserId victim() {
    List<UserId> active =
        dice.percent(50) ? story.senders(Kind.MESSAGE) : story.senders(Kind.BAN, Kind.KICK);
    return requireNonNullElse(
        dice.percent(75) ? dice.pickRecent(active) : null, dice.pick(Cast.USERS));
  }

  /** Most often someone with this membership. */
  private UserId someone(Room room, Membership likely) {
    List<UserId> users =
        Cast.USERS.stream().filter(user -> room.membership(user) == likely).toList();
    return dice.pick(users.isEmpty() || dice.percent(15) ? Cast.USERS : users);
  }

  private EventId recent(Room room) {
    List<EventId> talk =
        room.pageAfter(null, Integer.MAX_VALUE).stream()
            .map(Entry::placed)
            .filter(placed -> !placed.kind().isState())
            .map(Placed::id)
            .toList();
    return requireNonNullElse(dice.pickRecent(talk), room.id());
  }
}
