package harbor.room.model;

import static harbor.room.event.Kind.CREATE;

import harbor.room.Room;
import harbor.room.event.Citations;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.event.Version2;
import harbor.room.graph.Placed;
import harbor.room.state.Member;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** Release 97b06091's honest author. The product only reads its forms. */
final class OldAuthor {
  private OldAuthor() {}

  /**
   * What an honest author of that release would have signed instead, on a replica that holds only
   * old events: the same body, time and grounds, as the next link of its device's one chain.
   */
  static RoomEvent insteadOf(RoomEvent composed, Device device, Replica replica) {
    Placed at = replica.history().placeOf(composed);
    EventId room = composed.kind() == CREATE ? EventId.VENUE : at.room();
    Placed previous =
        replica.placed.values().stream()
            .filter(each -> composed.kind() != CREATE && each.room().equals(room))
            .filter(
                each -> each.event() instanceof RoomEvent own && own.device().equals(device.id()))
            .max(Comparator.comparing(Placed::key))
            .orElse(null);
    Room state = replica.history().room(room);
    Member member = state == null ? null : state.member(device.user());
    EventId membership = member == null ? null : member.since().id();
    EventId power = at.power();
    boolean hasPower =
        state == null || power.equals(previous == null ? room : previous.powerHandedOn());
    boolean hasMembership =
        previous != null && Objects.equals(membership, previous.membershipHandedOn());
    return Version2.sign(
        device,
        new Draft(
            room,
            previous == null ? 0 : previous.roomEvent().sequence() + 1,
            previous == null ? null : previous.id(),
            composed.clock(),
            composed.advance(),
            composed.target(),
            new Citations(
                hasPower ? null : power,
                hasMembership ? null : membership,
                composed.citations().after()),
            List.of(),
            composed.body()));
  }
}
