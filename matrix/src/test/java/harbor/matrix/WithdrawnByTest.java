package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Cut;
import harbor.room.event.Event;
import harbor.room.identity.UserId;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client can tell a host that lacks a sanction from one that knows better. */
class WithdrawnByTest {
  @Test
  void aSyncNamesTheRevocationAndAHostSaysWhetherItHoldsThat() {
    try (Phone gateway = Phone.gateway(90)) {
      Client ana = new Browser(17, "Ana").signIn(gateway);
      Client ben = new Browser(18, "Ben").signIn(gateway);
      String room = ana.createRoom();
      ben.post("/join/" + room, "");
      ben.say(room, "abuse");
      String sync = "/sync?chat.harbor.extensions=true";
      String since = ana.get(sync).path("next_batch").asText();
      Event revocation = Badges.revocation(new UserId(18), Cut.KEEPS_NOTHING);
      String held = Client.HARBOR + "/held/$" + revocation.id();
      assertThat(ana.call("GET", held, "").status()).isEqualTo(404);

      gateway.receive(List.of(revocation, Badges.revocation(new UserId(19), Cut.KEEPS_NOTHING)));

      assertThat(ana.get(sync + "&since=" + since).findValuesAsText("chat.harbor.withdrawn_by"))
          .containsExactly("$" + revocation.id());
      assertThat(ana.call("GET", held, "").status()).isEqualTo(200);
    }
  }
}
