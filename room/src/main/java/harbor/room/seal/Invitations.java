package harbor.room.seal;

import static java.util.Objects.requireNonNull;

import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.Enrolment;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Whom a room's accepted invitations lead to, from its creator. Nobody else is given keys. */
public final class Invitations {
  /** The rules let a leaver come back by citing an old join. Keys take a new invitation. */
  private final Set<UserId> left = new HashSet<>();

  /**
   * For each user, an invitation by someone who comes earlier in this map. The creation is first.
   */
  private final Map<UserId, Placed> reached = new LinkedHashMap<>();

  public Invitations(Room room, History history) {
    Map<UserId, List<Placed>> bySender = new HashMap<>();
    for (Placed each : history.stateEvents(room.id())) {
      UserId sender = each.roomEvent().sender();
      boolean invites = each.kind() == Kind.INVITE && !sender.equals(each.subject());
      if ((!invites && each.kind() != Kind.LEAVE) || !history.verdict(each).isAccepted()) continue;
      if (invites) {
        bySender.computeIfAbsent(sender, none -> new ArrayList<>()).add(each);
        left.remove(each.subject());
      } else {
        left.add(sender);
      }
    }
    List<Placed> open = new ArrayList<>(List.of(room.creation()));
    for (int i = 0; i < open.size(); i++) {
      UserId user = requireNonNull(open.get(i).subject());
      if (reached.putIfAbsent(user, open.get(i)) == null)
        open.addAll(bySender.getOrDefault(user, List.of()));
    }
  }

  boolean admit(UserId user) {
    return reached.containsKey(user) && !left.contains(user);
  }

  /** What shows a browser that its host has slipped nobody in. An inviter's own comes earlier. */
  public List<Placed> proofOf(Audience audience) {
    Set<UserId> needed = new HashSet<>();
    List<UserId> users = new ArrayList<>(audience.invited());
    for (Enrolment each : audience.devices()) users.add(each.author());
    for (UserId each : users) {
      UserId user = each;
      while (needed.add(user)) user = requireNonNull(reached.get(user)).roomEvent().sender();
    }
    List<Placed> proof = new ArrayList<>(reached.values());
    proof.removeIf(each -> !needed.contains(each.subject()));
    return proof;
  }
}
