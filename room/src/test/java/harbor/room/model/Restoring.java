package harbor.room.model;

import static harbor.room.event.Kind.CREATE;
import static harbor.room.event.Kind.EDIT;
import static harbor.room.event.Kind.INVITE;
import static harbor.room.event.Kind.JOIN;
import static harbor.room.event.Kind.KEEP;
import static harbor.room.event.Kind.MESSAGE;
import static harbor.room.event.Kind.REACTION;
import static harbor.room.event.Kind.REDACTION;
import static harbor.room.event.Kind.SETTING;
import static harbor.room.model.Terms.is;
import static harbor.room.model.Terms.sender;

import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.graph.Placed;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the {@code KEEP}s of one room bring back, once all else is judged. */
final class Restoring {
  private final Terms room;
  private final Walk walk;
  private final Contest contest;
  private final List<Placed> keeps;

  Restoring(Terms room, Walk walk) {
    this.room = room;
    this.walk = walk;
    contest = new Contest(room);
    keeps = room.events.stream().filter(event -> walk.isAccepted(event, KEEP)).toList();
  }

  /** For an event that the other rules reject. */
  boolean restores(Placed event) {
    List<Placed> listing =
        keeps.stream()
            .filter(keep -> Needs.listedBy(keep.event()).contains(event.id()))
            .filter(keep -> !Needs.listedBy(keep.event()).contains(EventId.VENUE))
            .filter(keep -> !isAnUninformedPardon(keep, event))
            .toList();
    boolean isMarked = listing.stream().anyMatch(Restoring::isMarked);
    return listing.stream()
        .filter(keep -> keep.time() > event.time() && !missesAnEarlierSanction(keep, event))
        .anyMatch(keep -> couldRestore(event, yieldsToTheBan(keep, event), isMarked));
  }

  private static boolean isMarked(Placed keep) {
    return Needs.listedBy(keep.event()).contains(Body.Keep.MARK);
  }

  private boolean missesAnEarlierSanction(Placed keep, Placed event) {
    List<EventId> listed = Needs.listedBy(keep.event());
    return Needs.isServersKeep(keep.event())
        && isMarked(keep)
        && !listed.contains(keep.room())
        && walk.silencingsOf(sender(event))
            .anyMatch(act -> !listed.contains(act.id()) && act.time() <= event.time());
  }

  private boolean yieldsToTheBan(Placed keep, Placed event) {
    List<Placed> bans = walk.bansOf(sender(event));
    List<EventId> listed = Needs.listedBy(keep.event());
    return Needs.isServersKeep(keep.event())
        && (listed.contains(keep.room())
            || bans.stream().noneMatch(ban -> listed.contains(ban.id()))
            || bans.stream()
                .anyMatch(ban -> !listed.contains(ban.id()) && ban.time() <= event.time()));
  }

  private boolean isAnUninformedPardon(Placed keep, Placed event) {
    List<EventId> listed = Needs.listedBy(keep.event());
    return Needs.isServersKeep(keep.event())
        && listed.contains(keep.room())
        && !walk.lastActsAgainst(sender(event), keep.time())
            .allMatch(act -> listed.contains(act.id()));
  }

  boolean couldRestore(Placed event, boolean byServer) {
    return couldRestore(event, byServer, true);
  }

  private boolean couldRestore(Placed event, boolean byServer, boolean isMarked) {
    return is(event, MESSAGE, EDIT, REACTION, REDACTION)
        && !room.sanctions.bars(event)
        && walk.targetElsewhere(event) == null
        && !walk.hasBadTarget(event)
        && (!is(event, REDACTION) || (room.targetsOwn(event) && !is(room.target(event), SETTING)))
        && isEntitled(event, isMarked)
        && !(byServer && isUnderTheBanInForce(event));
  }

  /** By what it cites alone, as if no cut existed. */
  private boolean isEntitled(@Nullable Placed event, boolean isMarked) {
    if (event == null) return false;
    if (is(event, CREATE)) return true;
    Placed membership = room.membership(event);
    if (!is(event, JOIN))
      return is(membership, CREATE, JOIN)
          && isEntitled(membership, isMarked)
          && (contest.isEntitled(event)
              || (isMarked && contest.isEntitledUnder(walk.standingPower(event), event)));
    Placed rule = room.namedRule(event);
    return (is(membership, CREATE, JOIN, INVITE) && isEntitled(membership, isMarked))
        || (Terms.rule(rule) == JoinRule.PUBLIC && contest.isEntitled(rule));
  }

  private boolean isUnderTheBanInForce(Placed event) {
    Placed ban = walk.banInForce(sender(event));
    return ban != null && !room.placement.keeps(Terms.cut(ban), event);
  }
}
