package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.view.Ids;
import harbor.room.Action;
import harbor.room.event.JoinRule;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Matrix's endpoints for reports. */
class ReportTest {
  private final Phone gateway = Phone.gateway(1);
  private final Phone olga = Phone.organiser(2);
  private final Client ana = new Browser(3, "Ana").signIn(gateway);
  private final Client ben = new Browser(4, "Ben").signIn(gateway);

  @AfterEach
  void stop() {
    gateway.close();
    olga.close();
  }

  @Test
  void aReportIsRefusedOpenlyIfNobodyButItsSubjectCouldTakeIt() {
    assertThat(ana.call("POST", Client.V3 + "/users/@u4:harbor/report", "{}").status())
        .isEqualTo(409);
    introduceOlga();
    assertThat(ana.call("POST", Client.V3 + "/users/@u2:harbor/report", "{}").status())
        .isEqualTo(409);
  }

  @Test
  void aPrivateThreatCanBeReportedAfterItsDeletionAndOnlyByAMember() {
    introduceOlga();
    String room = ben.post("/createRoom", "{'invite': ['@u3:harbor']}").path("room_id").asText();
    String path = threatenAndDelete(room);
    Client stranger = new Browser(5, "Cy").signIn(gateway);

    assertThat(stranger.call("POST", Client.V3 + path, "{}").status()).isEqualTo(403);
    List<String> texts = reportToOlga(path);

    assertThat(texts).hasSize(2);
    assertThat(texts.get(0)).startsWith("Report about @u4:harbor " + room).endsWith("\nHelp");
    assertThat(texts.get(1)).matches("harbor:evidence/[\\w-]+\\.[\\w-]+\\.[\\w-]{22}");
  }

  @Test
  void reportingGivesNobodyAPublicTextThatWasDeleted() {
    introduceOlga();

    assertThat(reportToOlga(threatenAndDelete(ben.createRoom()))).hasSize(1);
  }

  @Test
  void manyReportsToManyOrganisersLeaveTheReporterHerVoice() {
    for (int i = 100; i < 140; i++)
      gateway.receive(List.of(Badges.device(i, Role.ORGANISER, "Olga").enrolment()));
    String room = ana.createRoom();

    for (int i = 0; i < 20; i++) ana.post("/users/@u4:harbor/report", "{'reason': 'Again'}");

    for (int i = 0; i < 200; i++) ana.say(room, "x".repeat(8_000));
    assertThat(ana.texts(room)).hasSize(200);
  }

  @Test
  void noRoomBecomesAReportOrCeasesToBeOneByANewName() {
    introduceOlga();
    String report = ana.post("/users/@u4:harbor/report", "{}").path("chat.harbor.room_id").asText();
    String other = ana.post("/createRoom", "{}").path("room_id").asText();

    assertThat(rename(report, "Urgent")).isEqualTo(403);
    assertThat(rename(other, "Report to the staff")).isEqualTo(403);
    assertThat(rename(other, "Lunch")).isEqualTo(200);
  }

  @Test
  void anOrganiserWhoHasBlockedSomeoneStillGetsHerReportAndNothingElse() {
    Client staff = olga.owner();
    introduceOlga();
    staff.put(
        "/user/@u2:harbor/account_data/m.ignored_user_list",
        "{'ignored_users': {'@u3:harbor': {}}}");
    String other = ana.post("/createRoom", "{'invite': ['@u2:harbor']}").path("room_id").asText();
    String report = fileAReport();
    olga.receive(gateway.eventsIn(other));

    assertThat(staff.get("/sync").at("/rooms/invite").fieldNames())
        .toIterable()
        .containsExactly(report);
    staff.post("/join/" + report, "");
    assertThat(staff.texts(report)).containsExactly("Report about @u4:harbor\nHelp");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReportOutlastsItsReportersBanFromTheVenue(boolean wasOpened) {
    Client staff = olga.owner();
    introduceOlga();
    String report = fileAReport();
    String filed = Client.HARBOR + "/rooms/" + report + "/filed";
    assertThat(ana.call("GET", filed, "").status()).isEqualTo(403);
    if (wasOpened) staff.post("/join/" + report, "");
    Attendee otto = new Attendee(6, Role.ORGANISER, "Otto");
    otto.hears(olga, report);

    otto.bansFromTheVenue(new UserId(3));
    otto.tells(olga);

    assertThat(
            staff
                .get("/sync")
                .at(wasOpened ? "/rooms/join" : "/rooms/invite")
                .path(report)
                .toString())
        .contains("Report to the staff");
    staff.post("/join/" + report, "");
    assertThat(Client.bodies(staff.call("GET", filed, "").json().path("chunk")))
        .containsExactly("Report about @u4:harbor\nHelp");
  }

  @Test
  void theEvidenceOfAWithdrawnMessageHasItsEditsAndIsOnlyForTheStaff() {
    Attendee otto = new Attendee(6, Role.ORGANISER, "Otto");
    Attendee eve = new Attendee(7, "Eve");
    String room = otto.creates(JoinRule.PUBLIC);
    eve.hears(otto);
    eve.does(room, new Action.Join());
    String message = eve.says(room, "Hello");
    eve.does(room, new Action.Edit(Ids.parseEvent(message), "Watch out"));
    eve.tells(olga);
    eve.tells(gateway);
    String path = Client.HARBOR + "/rooms/" + room + "/evidence/" + message;
    JsonNode versions = olga.owner().get(path).path("versions");
    assertThat(versions).hasSize(2);

    otto.bansFromTheVenue(eve.user());
    otto.tells(olga);
    otto.tells(gateway);

    assertThat(olga.owner().texts(room)).isEmpty();
    assertThat(olga.owner().get(path).path("versions")).isEqualTo(versions);
    assertThat(ana.get(path).path("versions")).isEmpty();
  }

  private String fileAReport() {
    String report =
        ana.post("/users/@u4:harbor/report", "{'reason': 'Help'}")
            .path("chat.harbor.room_id")
            .asText();
    olga.receive(gateway.eventsIn(report));
    return report;
  }

  private int rename(String room, String name) {
    return ana.call("PUT", "/rooms/" + room + "/state/m.room.name/", "{'name': '" + name + "'}")
        .status();
  }

  private void introduceOlga() {
    gateway.receive(olga.eventsIn(olga.owner().createRoom()));
  }

  /** Returns the path at which to report it. */
  private String threatenAndDelete(String room) {
    ana.post("/join/" + room, "");
    String threat = ben.say(room, "Watch out");
    ben.put("/rooms/" + room + "/redact/" + threat + "/1", "{}");
    return "/rooms/" + room + "/report/" + threat;
  }

  private List<String> reportToOlga(String path) {
    String report = ana.post(path, "{'reason': 'Help'}").path("chat.harbor.room_id").asText();
    olga.receive(gateway.eventsIn(report));
    olga.owner().post("/join/" + report, "");
    return olga.owner().texts(report);
  }
}
