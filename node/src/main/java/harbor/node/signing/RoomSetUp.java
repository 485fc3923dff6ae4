package harbor.node.signing;

import harbor.node.commit.Request;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import java.util.ArrayList;
import java.util.List;

/**
 * The settings and invitations that follow a room's creation. They cite nothing but the event
 * before, so they can be drafted while the room is in no store.
 */
public final class RoomSetUp {
  private RoomSetUp() {}

  /** Refuses a room that could be made only in part. */
  public static void requireWhole(Request creation, List<Action> steps, History history)
      throws Refused {
    Action.Create create = (Action.Create) creation.action();
    Body body = new Body.Create(create.rule(), create.levels(), create.isSealed());
    Device author = creation.author();
    for (Action step : steps) history.requireRightsOfBadge(author, null, step);
    List<RoomEvent> events = new ArrayList<>();
    try {
      events.add(
          author.sign(
              new Draft(EventId.VENUE, 0, null, 0, null, Citations.INHERITED, List.of(), body)));
      // With the longest advance, so that the true events weigh no more than these.
      for (Action step : steps)
        if (!step.isPost()) events.add(next(author, events, step, WireReader.VARLONG_MAX / 2));
    } catch (Malformed e) {
      throw new Refused(Refused.Reason.MALFORMED, "cannot be written as an event: " + e.flaw());
    }
    history.requireAllowanceFor(events);
  }

  /**
   * @param before the creation, and the steps so far
   * @param time the event's place in the order
   */
  public static RoomEvent next(Device author, List<RoomEvent> before, Action step, long time) {
    Body body =
        step instanceof Action.Invite invite
            ? new Body.SetMembership(Kind.INVITE, invite.user(), null, Cut.KEEPS_NOTHING)
            : new Body.Setting(((Action.Configure) step).key(), ((Action.Configure) step).value());
    RoomEvent previous = before.get(before.size() - 1);
    long clock = Math.min(previous.clock() + 1, RoomEvent.CLOCK_MAX);
    return author.sign(
        new Draft(
            before.get(0).id(),
            before.size(),
            previous.id(),
            clock,
            time - clock,
            null,
            Citations.INHERITED,
            List.of(),
            body));
  }
}
