package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a user is told about herself, when her rooms or her name change. */
class OwnDataTest {
  private final Phone gateway = Phone.gateway(90);
  private final Client ana = new Browser(17, "Ana").signIn(gateway);
  private final Client ben = new Browser(18, "Ben").signIn(gateway);
  private final String room = ben.createRoom();

  @AfterEach
  void stop() {
    gateway.close();
  }

  @Test
  void aRoomsTagsComeAgainAfterANewJoin() {
    ana.post("/join/" + room, "");
    ana.put("/user/@u17:harbor/rooms/" + room + "/tags/m.favourite", "{}");
    ana.post("/rooms/" + room + "/leave", "{}");
    String since = ana.get("/sync").path("next_batch").asText();

    ana.post("/join/" + room, "");

    var sync = ana.get("/sync?since=" + since);
    assertThat(sync.toString()).contains("m.favourite");
    assertThat(ana.get("/sync?since=" + sync.path("next_batch").asText()).toString())
        .doesNotContain("m.favourite");
  }

  @Test
  void aStreamGivesHerNewNameInARoomThatSheOnlyFollows() {
    ana.post(Client.HARBOR + "/rooms/" + room + "/follow", "{}");
    StreamReader stream = new StreamReader(ana);
    stream.until("chat.harbor.afresh");

    ana.put("/profile/@u17:harbor/displayname", "{'displayname': 'Zoe'}");

    assertThat(stream.until("Zoe").toString()).contains(room);
  }

  @Test
  void aMentionByNameOutlastsAChangeOfThatName() {
    ana.post("/join/" + room, "");
    ben.say(room, "@Ana, look");

    ana.put("/profile/@u17:harbor/displayname", "{'displayname': 'Zoe'}");

    assertThat(ana.get("/sync").findValuesAsText("highlight_count")).containsExactly("1");
  }
}
