package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.commit.Request;
import harbor.room.Action;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.identity.Role;
import org.junit.jupiter.api.Test;

/** An enrolment is as genuine without its name, but no node stores it so unless that was erased. */
class NamelessGuestTest {
  private final Conference venue = new Conference(3);
  private final Peer gateway = venue.gateway("gateway");

  @Test
  void hisActsAreRefusedAndHisHostGoesOn() {
    Device whole = venue.enrol("guest", Role.ATTENDEE);
    Device guest = new Device(whole.venue(), whole.enrolment().stub(), whole.key());
    gateway.tell(each -> each.host(guest.enrolment(), refusal -> {}));
    venue.pass(60_000);
    Reply reply = new Reply();

    gateway.tell(
        each ->
            each.submit(new Request(guest, EventId.VENUE, new Action.Rename("Gus"), null), reply));

    assertThat(reply.refusals).hasSize(1);
    assertThat(gateway.holds(gateway.act(new Action.Join()))).isTrue();
  }
}
