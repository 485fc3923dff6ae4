package harbor.cli.desk;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import harbor.cli.venue.Inheritance;
import harbor.room.History;
import harbor.room.Lineages;
import harbor.room.Room;
import harbor.room.event.Body.Setting;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replaced badge that waits for an organiser, to end it or to hand on its bans and levels.
 *
 * @param closedRooms the names of those in which only a member can hand its ban on
 */
record Pending(UserId badge, UserId replacedBy, boolean works, List<String> closedRooms) {
  /** Whoever replaced them. */
  static List<Pending> thatWork(Lineages lineages, History history) {
    List<Pending> pending = new ArrayList<>();
    for (List<UserId> badges : lineages.all()) {
      List<UserId> working = lineages.workingOf(badges.get(0), history);
      UserId current = lineages.currentOf(badges.get(0), history);
      for (int i = 0; i < working.size(); i++) {
        if (working.get(i).equals(current)) continue;
        UserId next = i + 1 < working.size() ? working.get(i + 1) : current;
        pending.add(new Pending(working.get(i), next, true, List.of()));
      }
    }
    return pending;
  }

  /** Null if nothing is left to hand on from this badge, which has ended. */
  static @Nullable Pending handoverFrom(UserId ended, Lineages lineages, History history) {
    List<UserId> working = lineages.workingOf(ended, history);
    if (working.isEmpty()) return null;
    UserId heir = working.get(0);
    List<UserId> earlier = lineages.inheritedBy(heir, history);
    boolean isDue = Inheritance.includesVenueBan(history, heir, earlier);
    List<String> closed = new ArrayList<>();
    for (EventId id : Inheritance.roomsThatMayName(earlier, history)) {
      Room room = requireNonNull(history.room(id));
      Inheritance inheritance = Inheritance.in(room, history, heir, earlier);
      isDue |= room.joinRule() == JoinRule.PUBLIC && !inheritance.actions().isEmpty();
      if (inheritance.hasBanInClosed(room))
        closed.add(requireNonNullElse(room.setting(Setting.NAME), id.toString()));
    }
    return isDue || !closed.isEmpty() ? new Pending(ended, heir, false, closed) : null;
  }
}
