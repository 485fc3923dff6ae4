package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.node.partial.AttendeeList;
import harbor.room.event.Cut;
import harbor.room.identity.UserId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Finding people who have not signed in. */
class AttendeeListTest {
  private final Phone gateway = Phone.gateway(90);
  private final Client ben = new Browser(2, "Ben Silva").signIn(gateway);

  @BeforeEach
  void list() {
    String text =
        AttendeeList.textOf(
            Map.of(
                new UserId(2), "Ben Silva",
                new UserId(3), "Zoë\nSilva",
                new UserId(4), "Ana Silva"));
    AttendeeList list = AttendeeList.parse(text.lines().toList());
    gateway.node().tell(replica -> replica.searches().list(list));
  }

  @AfterEach
  void stop() {
    gateway.close();
  }

  @Test
  void theyComeAfterThoseWhoHaveAndWithinTheLimit() {
    assertThat(names("silva")).containsExactly("Ben Silva", "Ana Silva (u4)", "Zoë Silva (u3)");
    assertThat(search("silva zoe", 10).at("/results/0/chat.harbor.awaited").asBoolean()).isTrue();
    assertThat(names(" ")).isEmpty();
    for (int limit = 0; limit <= 3; limit++) {
      assertThat(search("silva", limit).path("results")).hasSize(limit);
      assertThat(search("silva", limit).path("limited").asBoolean()).isEqualTo(limit < 3);
    }
  }

  @Test
  void theNameOnTheTicketGoesOnceSheHasChosenAnotherOrHerBadgeIsRevoked() {
    Client ana = new Browser(4, "Ana Silva").signIn(gateway);
    ana.put("/profile/@u4:harbor/displayname", "{'displayname': 'Nightowl'}");
    gateway.receive(List.of(Badges.revocation(new UserId(3), Cut.KEEPS_NOTHING)));

    assertThat(names("silva")).containsExactly("Ben Silva");
  }

  @Test
  void aDamagedListIsRefusedByItsLine() {
    assertThatThrownBy(() -> AttendeeList.parse(List.of("u1 Ana", "", "Ben")))
        .hasMessageContaining("line 3");
  }

  private List<String> names(String term) {
    return search(term, 10).findValuesAsText("display_name");
  }

  private JsonNode search(String term, int limit) {
    String body = "{'search_term': '" + term + "', 'limit': " + limit + "}";
    return ben.post(Client.HARBOR + "/user_directory/search", body);
  }
}
