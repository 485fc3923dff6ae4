package harbor.node.signing;

import harbor.node.commit.Group;
import harbor.node.commit.Request;
import harbor.node.commit.Write;
import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.RoomEvent;
import java.util.List;

/**
 * A room's creation and its first settings, in one commit, so that no crash, full disk or spent
 * allowance leaves the room without them. Nothing can be missing from a new room, so only the
 * creation waits for catch-up.
 */
public record RoomCreation(Submission creation, List<Action> steps) implements Write {
  @Override
  public Runnable apply(Group group) throws Refused {
    RoomSetUp.requireWhole(creation.request(), steps, creation.archive().history());
    RoomEvent room = creation.checkAndSign();
    for (Action step : steps) {
      creation.with(new Request(creation.request().author(), room.id(), step, null)).sign();
    }
    return () -> creation.answer().confirmed(room);
  }

  @Override
  public void refuse(Refused refusal) {
    creation.refuse(refusal);
  }
}
