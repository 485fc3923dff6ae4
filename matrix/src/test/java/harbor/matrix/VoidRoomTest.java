package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Once a badge is overdrawn, any of its events passes for a room that others' events are in. */
class VoidRoomTest {
  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final Device eve = Badges.device(2, "Eve");

  @AfterEach
  void stop() {
    phone.close();
  }

  @Test
  void anInvitationToWhatIsNoRoomCostsTheInviteeNothing() {
    Event decoy = first(EventId.VENUE, 0, new Body.Leave());
    Body invitation = new Body.SetMembership(Kind.INVITE, phone.user(), null, Cut.KEEPS_NOTHING);
    phone.receive(List.of(eve.enrolment(), decoy, first(decoy.id(), 0, invitation)));
    Body heavy = new Body.Setting("", "x".repeat(Body.TEXT_BYTES_MAX));
    for (int clock = 0; clock < 33; clock++) {
      Event event = first(EventId.VENUE, clock, heavy);
      phone.node().tell(replica -> replica.publish(event, refusal -> {}));
    }
    assertThat(phone.node().ask(replica -> replica.history().isVoid(decoy.id())).join()).isTrue();

    assertThat(ana.call("GET", "/sync", "").status()).isEqualTo(200);
    phone.restart();
    assertThat(ana.call("GET", "/sync", "").status()).isEqualTo(200);
    assertThat(ana.call("GET", "/joined_rooms", "").status()).isEqualTo(200);
  }

  private Event first(EventId room, long clock, Body body) {
    return eve.sign(new Draft(room, 0, null, clock, null, Citations.INHERITED, List.of(), body));
  }
}
