package harbor.cli.venue;

import harbor.room.Action;
import harbor.room.History;
import harbor.room.InheritedBans;
import harbor.room.Room;
import harbor.room.Thefts;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What gives replacement badges the bans and levels that the earlier ones have in a room.
 *
 * <p>The latest of a person's badges about which anybody has decided anything is the one that
 * counts. So nothing is signed twice, what moderators decide about the new badge stays, and a ban
 * that comes in late is still handed on. No ban or mute is handed on after a {@link Thefts theft}.
 *
 * @param results the same in words
 */
public record Inheritance(List<Action> actions, List<String> results) {
  /** Such a ban is final, and withdraws all talk. So a badge that is in use never inherits it. */
  public static boolean mayIncludeVenueBan(History history, UserId heir, UserId earlier) {
    return history.isBanned(earlier)
        && !history.isBanned(heir)
        && history.badgeOf(heir) == null
        && !Thefts.in(history).include(earlier);
  }

  /**
   * With nobody to ask, it is handed on only from the badge just before.
   *
   * @param earlier the latest first
   */
  public static boolean includesVenueBan(History history, UserId heir, List<UserId> earlier) {
    return !earlier.isEmpty() && mayIncludeVenueBan(history, heir, earlier.get(0));
  }

  /** The venue file can give a level in a room that a badge has never joined. */
  public static List<EventId> roomsThatMayName(List<UserId> badges, History history) {
    return Stream.concat(badges.stream(), history.users().stream().filter(UserId::isVenue))
        .flatMap(user -> history.roomsConcerning(user).stream())
        .distinct()
        .filter(id -> history.room(id) != null)
        .toList();
  }

  /** Such a room may be opened again, and a ban then matters. */
  public static boolean isOrWasPublic(Room room) {
    return room.joinRule() == JoinRule.PUBLIC
        || ((Body.Create) room.creation().roomEvent().body()).rule() == JoinRule.PUBLIC;
  }

  /**
   * Among an attendee's badges.
   *
   * @param earlier the latest first
   */
  public static Inheritance in(Room room, History history, UserId heir, List<UserId> earlier) {
    // Few rooms say anything of a badge, and this spares reading the others' events.
    if (earlier.stream()
        .allMatch(
            each ->
                room.membership(each) != Membership.BANNED
                    && levelOf(each, room) == room.levels().of(heir)))
      return new Inheritance(List.of(), List.of());
    Function<UserId, Register.Entry> badge = user -> Register.Entry.byHand(user, Role.ATTENDEE, "");
    return in(
        room,
        history,
        List.of(new Replacement(badge.apply(heir), earlier.stream().map(badge).toList(), false)));
  }

  static Inheritance in(Room room, History history, List<Replacement> due) {
    Set<UserId> everRanked = everRankedIn(room, history);
    Thefts thefts = Thefts.in(history);
    PowerLevels levels = room.levels();
    List<Action> actions = new ArrayList<>();
    List<String> results = new ArrayList<>();
    for (Replacement each : due) {
      Register.Entry heir = each.badge();
      if (heir.role() == Role.ORGANISER && room.joinRule() == JoinRule.PUBLIC) continue;
      List<UserId> earlier = each.earlier().stream().map(Register.Entry::user).toList();
      Action ban = InheritedBans.dueTo(heir.user(), earlier, room, history);
      if (ban != null) {
        actions.add(ban);
        results.add(each + " is banned");
      }
      Register.Entry ranked = each.decidedOnlyEarlier(everRanked);
      // A badge is also replaced to take an organiser's role away.
      if (ranked == null || (ranked.role() != heir.role() && heir.role() != Role.ORGANISER))
        continue;
      int level = levelOf(ranked.user(), room);
      if (level < 0 && thefts.include(ranked.user()))
        level = levelBeforeMute(ranked.user(), room, history);
      if (level == levels.of(heir.user())) continue;
      levels = levels.with(heir.user(), level);
      results.add(each + " has the level " + level);
    }
    if (!levels.equals(room.levels())) actions.add(new Action.SetPower(levels));

    return new Inheritance(actions, results);
  }

  /** Only a member can hand that ban on. */
  public boolean hasBanInClosed(Room room) {
    return room.joinRule() != JoinRule.PUBLIC
        && isOrWasPublic(room)
        && actions.stream().anyMatch(Action.Ban.class::isInstance);
  }

  /** The actions, between a join and a leave if this organiser needs them. */
  public List<Action> stepsFor(UserId signer, Room room) {
    if (actions.isEmpty() || room.membership(signer) == Membership.JOINED) return actions;
    // Nobody comes into such a room without an invitation, and the venue has no rights there.
    if (room.joinRule() != JoinRule.PUBLIC) return List.of();
    List<Action> steps = new ArrayList<>(actions);
    steps.add(0, new Action.Join());
    steps.add(new Action.Leave());
    return steps;
  }

  /** The users who ever had a level in a room. */
  private static Set<UserId> everRankedIn(Room room, History history) {
    Set<UserId> ranked = new HashSet<>();
    for (Placed each : history.stateEvents(room.id())) {
      if (!each.kind().governs() || !history.verdict(each).isAccepted()) continue;
      Body body = each.roomEvent().body();
      if (body instanceof Body.Create create) {
        ranked.add(each.roomEvent().sender());
        ranked.addAll(create.levels().users().keySet());
      } else if (body instanceof Body.SetPower set) {
        ranked.addAll(set.levels().users().keySet());
      }
    }
    return ranked;
  }

  private static int levelBeforeMute(UserId user, Room room, History history) {
    int level = 0;
    for (Placed each : history.stateEvents(room.id())) {
      if (!each.kind().governs() || !history.verdict(each).isAccepted()) continue;
      Body body = each.roomEvent().body();
      if (body instanceof Body.Create create) level = Math.max(0, create.levels().of(user));
      if (body instanceof Body.SetPower set && set.levels().of(user) >= 0)
        level = set.levels().of(user);
    }
    return level;
  }

  /** Nobody can be made a room's creator, so that badge hands on every right. */
  private static int levelOf(UserId user, Room room) {
    PowerLevels levels = room.levels();
    return user.equals(room.creation().roomEvent().sender())
        ? Collections.max(levels.needed().values())
        : levels.of(user);
  }
}
