package harbor.room.model;

import static harbor.room.event.Kind.BAN;
import static harbor.room.event.Kind.CREATE;
import static harbor.room.event.Kind.ENROLMENT;
import static harbor.room.event.Kind.HOME_RECEIPT;
import static harbor.room.event.Kind.JOIN;
import static harbor.room.event.Kind.KEEP;
import static harbor.room.event.Kind.PROFILE;
import static harbor.room.event.Kind.RETIRE;
import static harbor.room.event.Kind.RULES;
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
import harbor.room.event.MessageOptions;
import harbor.room.event.OldIdentities;
import harbor.room.event.PowerLevels;
import harbor.room.event.Revocation;
import harbor.room.event.Revocation.Reason;
import harbor.room.event.Right;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.state.Member;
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
    if (!replica.isUpgraded() && Set.of(KEEP, RETIRE, RULES).contains(kind)) return;
    boolean inVenue =
        Set.of(CREATE, PROFILE, HOME_RECEIPT, RETIRE, RULES).contains(kind)
            || (kind == BAN && dice.percent(3));
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      boolean isServers = kind == RULES || (kind == KEEP && dice.percent(35));
      Device device = isServers ? Cast.GATEWAY : dice.pick(devices);
      Action action = intend(kind, device.user(), room);
      if (action != null && perform(replica, device, inVenue ? EventId.VENUE : roomId, action))
        return;
    }
  }

  boolean perform(Replica replica, Device device, EventId room, Action action) {
    try {
      History history = replica.history();
      boolean joinsFirst = replica.isUpgraded() && history.lacksOfficialJoin(device, room);
      if (joinsFirst && !(action instanceof Action.Join || action instanceof Action.Leave))
        perform(replica, device, room, new Action.Join());
      RoomEvent event = history.compose(device, room, action, habits.nextClock());
      // The stories are of members. UnwitnessedTalkTest has the deletions of someone who is out.
      if (action instanceof Action.Redact && !isMembersAndAccepted(event, history, room))
        return false;
      if (!replica.isUpgraded()) {
        event = OldAuthor.insteadOf(event, device, replica);
        // An organiser had no more rights than the levels gave.
        if (event.kind() == JOIN && !history.verdict(history.placeOf(event)).isAccepted())
          return false;
      }
      publish(replica, event, room, device.key());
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

  private static boolean isMembersAndAccepted(RoomEvent event, History history, EventId room) {
    return requireNonNull(history.room(room)).membership(event.sender()) == Membership.JOINED
        && history.verdict(history.placeOf(event)).isAccepted();
  }

  /** However the levels in force came about, whoever they allow to act must be able to. */
  private static boolean hasLevelFor(Action action, UserId user, History history, EventId id) {
    Room room = history.room(id);
    if (room == null) return false;
    // The demotion check comes first, so it may name the refusal of someone who is no member
    // anyway.
    if (room.membership(user) != Membership.JOINED) return false;
    PowerLevels levels = room.levels();
    UserId creator = room.creation().roomEvent().sender();
    int own =
        user.equals(creator) || isOfficial(user, room, history)
            ? Integer.MAX_VALUE
            : levels.of(user);
    if (action instanceof Action.Post) return own >= levels.neededFor(Right.POST);
    if (action instanceof Action.Configure) return own >= levels.neededFor(Right.SETTINGS);
    if (action instanceof Action.SetJoinRule) return own >= levels.neededFor(Right.GOVERN);
    return action instanceof Action.Ban ban
        && own >= levels.neededFor(Right.BAN)
        && own > levels.of(ban.user())
        && !ban.user().equals(creator)
        && !isOfficial(ban.user(), room, history);
  }

  private static boolean isOfficial(UserId user, Room room, History history) {
    Member member = room.member(user);
    if (member == null || member.membership() != Membership.JOINED) return false;
    Placed join = member.since();
    return user.equals(Cast.USERS.get(0))
        && !Needs.isOld(join.event())
        && history.enrolments(join.roomEvent().device()).stream()
            .anyMatch(enrolment -> enrolment.id().equals(join.membership()));
  }

  Action founding(UserId creator) {
    return new Action.Create(
        dice.percent(80) ? JoinRule.PUBLIC : JoinRule.INVITE, habits.firstLevels(creator));
  }

  private void revoke(Replica replica) {
    Device device = dice.percent(15) ? Cast.GATEWAY : dice.pick(Cast.devicesOf(victim()));
    Cut cut = replica.history().cutOf(device.user());
    Reason reason =
        dice.percent(50)
            ? Reason.LOST
            : dice.pick(List.of(Reason.LOST, Reason.STOLEN, Reason.ENDED));
    long clock = habits.nextClock();
    boolean isOne = dice.percent(50);
    Event revocation =
        !replica.isUpgraded()
            ? OldIdentities.revocation(
                Cast.ORGANISER, device.user(), isOne ? device.id() : null, cut, clock)
            : isOne
                ? Revocation.ofDevice(Cast.ORGANISER, device.id(), reason, cut, clock)
                : Revocation.ofBadge(Cast.ORGANISER, device.user(), reason, cut, clock);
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
    Placed placed = replica.history().placed(event.id());
    assertThat(placed).as(() -> story.told(new Reference(story.events, story.witness))).isNotNull();
    story.firstVerdicts.put(event, replica.history().verdict(requireNonNull(placed)));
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
      case MESSAGE -> {
        EventId root = dice.percent(10) ? recent(room) : null;
        MessageOptions options =
            new MessageOptions(MessageOptions.Type.TEXT, root, List.of(), false);
        yield new Action.Post(text, dice.percent(40) ? recent(room) : null, options);
      }
      case EDIT -> new Action.Edit(recent(room), text);
      case REACTION -> new Action.React(recent(room), "+1");
      case REDACTION -> new Action.Redact(dice.percent(10) ? someSetting(room) : recent(room));
      case PROFILE -> new Action.Rename(text);
      case KEEP -> keeping(room);
      case RETIRE ->
          new Action.Retire(
              victim(),
              dice.percent(70) ? Reason.LOST : dice.pick(List.of(Reason.STOLEN, Reason.ERASED)));
      case RULES -> new Action.AnnounceRules(3);
      case HOME_RECEIPT -> null; // No action writes one, so they are left to the hostile author.
      case ENROLMENT, REVOCATION, OPAQUE ->
          throw new IllegalArgumentException(kind + " is no action");
    };
  }

  /** Most of what is withdrawn, whether or not it can come back. */
  private @Nullable Action keeping(Room room) {
    List<EventId> withdrawn =
        room.pageAfter(null, Integer.MAX_VALUE).stream()
            .filter(entry -> !entry.placed().kind().isState())
            .filter(entry -> dice.percent(entry.verdict().isAccepted() ? 10 : 80))
            .map(entry -> entry.placed().id())
            .sorted()
            .toList();
    return withdrawn.isEmpty() ? null : new Action.Keep(withdrawn, List.of());
  }

  private EventId someSetting(Room room) {
    Placed name = room.settings().get("name");
    return name == null ? room.id() : name.id();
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
