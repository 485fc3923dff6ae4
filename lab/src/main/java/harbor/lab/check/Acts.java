package harbor.lab.check;

import harbor.lab.scenario.Deed;
import harbor.lab.scenario.RoomSpec;
import harbor.lab.scenario.Step;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What was done to one room's state, and what follows from that for certain. */
final class Acts {
  private final RoomSpec room;
  private final Set<String> founders;
  private final Map<String, List<Act>> byUser = new LinkedHashMap<>();
  private final List<Act> onTopic = new ArrayList<>();
  private final Map<String, Double> members = new LinkedHashMap<>();

  Acts(RoomSpec room, List<Act> acts, List<String> users) {
    this.room = room;
    this.founders = room.founders();
    for (Act act : acts) {
      if (act.is(Deed.SetTopic.class)) onTopic.add(act);
      else byUser.computeIfAbsent(subject(act.step()), unused -> new ArrayList<>()).add(act);
    }
    for (String user : users) if (isFounder(user) || byUser.containsKey(user)) noteIfMember(user);
  }

  private void noteIfMember(String user) {
    List<Act> moves = on(user).stream().filter(act -> !act.is(Deed.SetPower.class)).toList();
    if (moves.isEmpty()) {
      if (isFounder(user)) members.put(user, Double.NEGATIVE_INFINITY);
    } else if (moves.stream().allMatch(Acts::isSureAndVoluntary)) {
      Act last = moves.get(moves.size() - 1);
      if (last.is(Deed.Join.class)) members.put(user, last.step().at());
    }
  }

  private static boolean isSureAndVoluntary(Act act) {
    return act.sure() && (act.is(Deed.Join.class) || act.is(Deed.Leave.class));
  }

  /** Users that nobody tried to remove and that surely end up joined, with their last join. */
  Map<String, Double> members() {
    return members;
  }

  boolean isFounder(String user) {
    return founders.contains(user);
  }

  /** Whether the room is followed, and nobody ever gave the user a right to post in it. */
  boolean onlyReads(String user) {
    return room.followed()
        && !isStaff(user)
        && on(user).stream().noneMatch(act -> act.is(Deed.SetPower.class));
  }

  /** All on whom anything was done. */
  Set<String> subjects() {
    return byUser.keySet();
  }

  /** In the order of the steps. */
  List<Act> on(String user) {
    return byUser.getOrDefault(user, List.of());
  }

  List<Act> onTopic() {
    return onTopic;
  }

  boolean mayHaveRemoved(String user) {
    return on(user).stream().anyMatch(Act::removes);
  }

  /** Whether the act was done, and no other can undo it by taking away the right to it. */
  boolean binds(Act act) {
    return act.sure() && isUnchallenged(act.step());
  }

  /** Whether the user has the right to this act of moderation, in whatever order things arrive. */
  boolean isUnchallenged(Step.Chat step) {
    if (step.node().equals(room.creator())) return true;
    if (!isStaff(step.node()) || !on(step.node()).isEmpty()) return false;
    if (step.deed() instanceof Deed.SetPower) return false;
    if (step.deed() instanceof Deed.SetTopic) return true;
    String target = subject(step);
    return !isStaff(target) && on(target).stream().noneMatch(act -> act.is(Deed.SetPower.class));
  }

  private boolean isStaff(String user) {
    return user.equals(room.creator()) || room.moderators().contains(user);
  }

  private static String subject(Step.Chat step) {
    if (step.deed() instanceof Deed.Ban ban) return ban.target();
    if (step.deed() instanceof Deed.Unban unban) return unban.target();
    if (step.deed() instanceof Deed.Kick kick) return kick.target();
    if (step.deed() instanceof Deed.SetPower power) return power.target();
    return step.node();
  }
}
