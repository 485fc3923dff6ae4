package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.room.Action;
import harbor.room.event.JoinRule;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A bot never pages back, so its syncs must tell it everything. */
class BotTest {
  private final Phone phone = new Phone(17, "Bot");
  private final Client bot = phone.owner();
  private final Attendee ben = new Attendee(2, "Ben");
  private final String room = ben.creates(JoinRule.PUBLIC);
  private final StockScreen screen = new StockScreen(bot, room);

  @AfterEach
  void stop() {
    phone.close();
  }

  @Test
  void isToldOfASecondInvitation() {
    invite();
    String since = bot.get("/sync").path("next_batch").asText();
    bot.post("/rooms/" + room + "/leave", "{}");
    ben.hears(phone, room);
    invite();

    assertThat(roomsSince(since, "").path("invite").has(room)).isTrue();
  }

  @Test
  void getsTheFullStateThoughAReadingIsDue() {
    join();
    String other = bot.createRoom();
    Attendee cy = new Attendee(3, "Cy");
    cy.hears(ben);
    ben.setClock(System.currentTimeMillis() + 60_000);
    ben.says(room, "later");
    ben.tells(phone);
    screen.syncUntilSilent();
    cy.does(room, new Action.Join());
    cy.says(room, "late");
    cy.tells(phone);
    screen.sync();
    screen.skipToTheReading();

    assertThat(roomsSince(screen.token(), "&full_state=true").path("join").has(other)).isTrue();
  }

  @Test
  void hearsAllThatFollowsItsJoin() {
    screen.sync();
    join();
    for (int i = 0; i < 30; i++) ben.says(room, "question " + i);
    ben.tells(phone);

    screen.syncUntilSilent();

    assertThat(screen.heardByABot()).hasSize(30);
  }

  @Test
  void hearsALateMessageThatCameWhileItWasOut() {
    join();
    Attendee cy = new Attendee(3, "Cy");
    cy.hears(ben);
    cy.does(room, new Action.Join());
    cy.says(room, "late");
    screen.syncUntilSilent();
    ben.setClock(System.currentTimeMillis() + 60_000);
    ben.does(room, new Action.Kick(phone.user()));
    ben.tells(phone);
    screen.sync();
    cy.tells(phone);
    screen.sync();
    join();
    for (int i = 0; i < 25; i++) ben.says(room, "later");
    ben.tells(phone);

    screen.syncUntilSilent();

    assertThat(screen.heardByABot()).contains("late");
  }

  @Test
  void hearsASecondStayThatBeganAndEndedBetweenTwoSyncs() {
    join();
    bot.post("/rooms/" + room + "/leave", "{}");
    String since = bot.get("/sync").path("next_batch").asText();
    join();
    ben.says(room, "while it was in");
    ben.tells(phone);
    bot.post("/rooms/" + room + "/leave", "{}");

    assertThat(roomsSince(since, "").path("leave").toString()).contains("while it was in");
  }

  private void invite() {
    ben.does(room, new Action.Invite(phone.user()));
    ben.tells(phone);
  }

  private void join() {
    ben.tells(phone);
    bot.post("/join/" + room, "");
    ben.hears(phone, room);
  }

  private JsonNode roomsSince(String token, String more) {
    return bot.get("/sync?since=" + token + more).path("rooms");
  }
}
