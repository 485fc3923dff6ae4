package harbor.matrix.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.view.Ids;
import harbor.node.Replica;
import harbor.room.History;
import harbor.room.event.Enrolment;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.room.seal.Audience;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The events by which an audience's devices are in it. A browser keeps them, and brings them to a
 * host that lacks them, which would else leave out readers whom the user has been shown.
 */
final class AudienceGrounds {
  private AudienceGrounds() {}

  static void describe(
      Audience audience, DeviceId browser, Replica replica, NeedsCursors cursors, ObjectNode json) {
    List<EventId> invitations = invitationsOf(audience, replica.history());
    ArrayNode grounds = json.putArray("grounds");
    for (EventId each : invitations) grounds.add(Ids.event(each));
    for (Enrolment each : audience.devices()) grounds.add(Ids.event(each.id()));
    CarriedNeeds needs = CarriedNeeds.ofInvitations(replica, browser, invitations);
    json.setAll(needs.toJson(id -> cursors.of(browser, id)));
  }

  /** Each reader's last, the latest first. */
  private static List<EventId> invitationsOf(Audience audience, History history) {
    List<Placed> acts = new ArrayList<>(history.stateEvents(audience.room()));
    acts.sort(Comparator.comparing(Placed::key).reversed());
    Set<UserId> sought = new HashSet<>(audience.readers());
    List<EventId> found = new ArrayList<>();
    for (Placed each : acts) {
      boolean invites = each.kind() == Kind.INVITE && history.verdict(each).isAccepted();
      if (invites && sought.remove(each.subject())) found.add(each.id());
    }
    return found;
  }
}
