package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Cut;
import harbor.room.identity.Role;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A closed room is opened again, after a badge that is banned from it has been replaced. */
class ReopeningTest {
  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final Attendee eve = new Attendee(2, "Eve");
  private final Attendee eveAgain = new Attendee(3, "Eve");
  private final String room = "/rooms/" + ana.createRoom();

  @BeforeEach
  void banAndClose() {
    ana.post(room + "/ban", "{'user_id': '" + eve.id() + "', 'reason': 'Spam'}");
    setJoinRule("invite");
    Attendee venue = new Attendee(0, Role.ORGANISER, "Venue");
    venue.announces(eveAgain.user(), eve.user());
    venue.tells(phone);
  }

  @AfterEach
  void stop() {
    phone.close();
  }

  private void setJoinRule(String rule) {
    ana.put(room + "/state/m.room.join_rules", "{'join_rule': '" + rule + "'}");
  }

  @Test
  void whoeverOpensItBansTheReplacementFirst() {
    phone.receive(List.of(Badges.revocation(eve.user(), Cut.KEEPS_NOTHING)));

    setJoinRule("public");

    assertThat(ana.get(room + "/messages?dir=b&limit=2").findValues("content"))
        .containsExactly(
            Client.json("{'join_rule': 'public'}"),
            ana.get(room + "/state/m.room.member/" + eveAgain.id()));
    assertThat(ana.get(room + "/state/m.room.member/" + eveAgain.id()).findValuesAsText("reason"))
        .containsExactly("Spam");
  }

  @Test
  void nothingIsHandedOnFromABadgeThatStillWorks() {
    setJoinRule("public");

    assertThat(ana.call("GET", room + "/state/m.room.member/" + eveAgain.id(), "").status())
        .isEqualTo(404);
  }
}
