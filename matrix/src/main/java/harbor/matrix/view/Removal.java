package harbor.matrix.view;

import harbor.room.History;
import harbor.room.WithdrawnTalk;
import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.Revocation;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * An act by which nothing that these users wrote, and no name of theirs, is to be shown again. A
 * client hears of each, since it may hold such words from rooms of which no sync tells it any more.
 */
public record Removal(EventId act, Why why, List<UserId> users) {
  public enum Why {
    BANNED,
    ERASED
  }

  /** The bans from the venue and the erasures that are in force, in the order of their ids. */
  public static List<Removal> allIn(History history) {
    List<Removal> removals = new ArrayList<>();
    for (Placed act : history.venueSanctions()) {
      boolean isBan = act.kind() == Kind.BAN;
      if (!(isBan || erases(act)) || !history.verdict(act).isAccepted()) continue;
      List<UserId> users = new ArrayList<>();
      for (UserId user : WithdrawnTalk.subjectsOf(act))
        if (isBan || history.erasures().isErased(user)) users.add(user);
      if (!users.isEmpty())
        removals.add(new Removal(act.id(), isBan ? Why.BANNED : Why.ERASED, users));
    }
    removals.sort(Comparator.comparing(Removal::act));
    return removals;
  }

  private static boolean erases(Placed act) {
    Revocation.Reason reason =
        act.event() instanceof Revocation revocation
            ? revocation.reason()
            : ((Body.Retire) act.roomEvent().body()).why();
    return reason == Revocation.Reason.ERASED;
  }
}
