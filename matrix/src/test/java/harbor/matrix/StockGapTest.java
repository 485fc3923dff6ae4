package harbor.matrix;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.view.Ids;
import harbor.room.Action;
import harbor.room.event.Cut;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.identity.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A stock client is given every change, also where its node cannot list them: after a restart, a
 * lost disk, or a change that is too large. Cy is on the far side of a split.
 */
class StockGapTest {
  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final Attendee ben = new Attendee(2, "Ben");
  private final Attendee cy = new Attendee(3, "Cy");
  private final String room = ben.creates(JoinRule.PUBLIC);
  private final StockScreen screen = new StockScreen(ana, room);

  @BeforeEach
  void allAreInBensRoom() {
    cy.hears(ben);
    cy.does(room, new Action.Join());
    cy.tells(phone);
    ana.post("/join/" + room, "");
    ben.hears(phone, room);
    cy.hears(ben);
    ben.setClock(System.currentTimeMillis() + 10_000);
    screen.sync();
  }

  @AfterEach
  void stop() {
    phone.close();
  }

  @Test
  void aVenueBanTakesSpamOutOfASmallRoomOnABusyNode() {
    // These weigh as much as 8,300 short messages.
    for (int i = 0; i < 520; i++) ben.says(room, "x".repeat(8_000));
    String small = ben.creates(JoinRule.PUBLIC);
    cy.hears(ben);
    cy.does(small, new Action.Join());
    cy.says(small, "spam");
    cy.tells(phone);
    ana.post("/join/" + small, "");
    StockScreen other = new StockScreen(ana, small);
    other.sync();
    assertThat(other.shown()).contains("spam");
    Attendee organiser = new Attendee(1, Role.ORGANISER, "Olga");
    organiser.bansFromTheVenue(cy.user());
    organiser.tells(phone);

    other.sync();
    assertThat(other.shown()).isEmpty();
    other.sync();
    assertThat(other.heardByABot()).isEmpty();
  }

  @Test
  void aBotIsToldOfAnOldMessageThatWasWithdrawnInAGap() {
    cy.says(room, "spam");
    cy.tells(phone);
    for (int i = 0; i < 300; i++) ben.says(room, "talk");
    ben.tells(phone);
    screen.syncUntilSilent();
    ben.does(room, new Action.Ban(cy.user()));
    ben.tells(phone);
    phone.restart();

    screen.syncUntilSilent();
    assertThat(screen.heardByABot()).doesNotContain("spam");
  }

  /** The ban cannot name them all, and the others are rejected until a later one comes. */
  @Test
  void aBotHearsTheMessagesThatABansTipsBringBackInAGap() {
    List<String> said = new ArrayList<>();
    for (int i = 0; i < 1_000; i++) said.add(cy.says(room, "kept " + i));
    ben.hears(cy);
    ben.does(room, new Action.Ban(cy.user()));
    ben.tellsAllBut(phone, said);
    ben.tellsAllBut(phone, said.subList(300, 1_000));
    screen.syncUntilSilent();
    assertThat(screen.heardByABot()).hasSizeLessThan(300);

    cy.tells(phone);
    phone.restart();

    screen.syncUntilSilent();
    assertThat(new HashSet<>(screen.heardByABot())).hasSize(1_000);
  }

  @Test
  void soItDoesIfTheTipsComeOverSeveralGapsAndTheBanIsLifted() {
    List<String> said = new ArrayList<>();
    for (int i = 0; i < 1_000; i++) said.add(cy.says(room, "kept " + i));
    ben.hears(cy);
    ben.does(room, new Action.Ban(cy.user()));
    ben.does(room, new Action.Unban(cy.user(), ""));
    ben.tellsAllBut(phone, said);
    for (int held : List.of(300, 310, 650, 1_000)) {
      ben.tellsAllBut(phone, said.subList(held, 1_000));
      phone.restart();
      screen.syncUntilSilent();
    }

    assertThat(new HashSet<>(screen.heardByABot())).hasSize(1_000);
  }

  @Test
  void aBotHearsAMessageThatAModeratorRestoredInAGap() {
    String unseen = cy.says(room, "unseen");
    ben.does(room, new Action.Ban(cy.user()));
    for (int i = 0; i < 100; i++) ben.says(room, "talk");
    ben.hears(cy);
    ben.tells(phone);
    screen.syncUntilSilent();
    assertThat(screen.heardByABot()).doesNotContain("unseen");

    ben.does(room, new Action.Keep(List.of(Ids.parseEvent(unseen)), List.of()));
    ben.tells(phone);
    phone.restart();

    screen.syncUntilSilent();
    assertThat(screen.heardByABot()).contains("unseen");
  }

  @Test
  void aBotIsToldOfAnOldMessageThatAVenueBanWithdrewInAGap() {
    for (int i = 0; i < 2_100; i++) ben.says(room, "talk");
    ben.tells(phone);
    cy.says(room, "spam");
    cy.tells(phone);
    screen.syncUntilSilent();
    Attendee organiser = new Attendee(1, Role.ORGANISER, "Olga");
    organiser.bansFromTheVenue(cy.user());
    organiser.tells(phone);
    phone.restart();

    screen.syncUntilSilent();
    // The second page of the search had nothing to tell, and the next must not wait for news.
    screen.sync(300_000);
    assertThat(screen.heardByABot()).doesNotContain("spam");
  }

  @Test
  void aBotIsToldOfAWithdrawnMessageThatReachesANewDiskAfterItsBan() {
    cy.says(room, "spam");
    cy.tells(phone);
    screen.syncUntilSilent();
    ben.does(room, new Action.Ban(cy.user()));
    phone.wipe();
    ben.tells(phone);
    screen.syncUntilSilent();
    cy.tells(phone);

    screen.syncUntilSilent();
    assertThat(screen.heardByABot()).isEmpty();
  }

  @Test
  void aBotHearsAMessageThatWasRejectedAsItCameAndIsAcceptedInAGap() {
    Attendee organiser = new Attendee(1, Role.ORGANISER, "Olga");
    for (int i = 0; i < 2_100; i++) ben.says(room, "talk");
    ben.tells(phone);
    screen.syncUntilSilent();
    organiser.bansFromTheVenue(cy.user());
    organiser.tells(phone);
    cy.says(room, "said under a ban that falls");
    cy.tells(phone);
    screen.syncUntilSilent();
    assertThat(screen.heardByABot()).hasSize(2_100);

    phone.receive(List.of(Badges.revocation(organiser.user(), Cut.KEEPS_NOTHING)));
    phone.restart();
    List<String> given = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      given.addAll(Client.bodies(screen.sync().at("/timeline/events")));
      // A second gap, before the search has come to the message.
      if (i == 1) phone.restart();
    }

    assertThat(screen.heardByABot()).contains("said under a ban that falls");
    assertThat(given).as("what is given besides the room's end").hasSizeLessThan(50);
  }

  @Test
  void aBotHearsAMessageWhoseBanLosesToADemotionInAGap() {
    Attendee dee = new Attendee(4, "Dee");
    dee.hears(ben);
    dee.does(room, new Action.Join());
    ben.hears(dee);
    ben.does(room, new Action.SetPower(PowerLevels.USUAL.with(dee.user(), 50)));
    dee.hears(ben);
    for (int i = 0; i < 40; i++) ben.says(room, "talk");
    ben.tells(phone);
    dee.does(room, new Action.Ban(cy.user()));
    dee.tells(phone);
    cy.says(room, "said under a ban that falls");
    cy.tells(phone);
    screen.syncUntilSilent();
    assertThat(screen.heardByABot()).hasSize(40);

    ben.does(room, new Action.SetPower(PowerLevels.USUAL));
    ben.tells(phone);
    phone.restart();
    screen.syncUntilSilent();

    assertThat(screen.heardByABot()).contains("said under a ban that falls");
  }

  @Test
  void aMarkComesOffAMessageThatANeighbourGivesBackToANewDisk() {
    String message = ana.say(room, "left just before the disk was lost");
    screen.syncUntilSilent();
    cy.hears(phone, room);
    phone.wipe();
    ben.tells(phone);
    screen.syncUntilSilent();
    cy.tells(phone);

    screen.syncUntilSilent();
    assertThat(screen.marks(message)).isFalse();
  }

  @Test
  void aMarkComesOffInAGapHoweverMuchOthersHaveSaidSince() {
    String message = ana.say(room, "said alone");
    screen.syncUntilSilent();
    for (int i = 0; i < 300; i++) ben.says(room, "talk");
    ben.tells(phone);
    phone.restartWithAllDelivered();

    screen.syncUntilSilent();
    assertThat(screen.marks(message)).isFalse();
  }

  @Test
  void aMarkComesOffInAGapAfterItsAuthorHasLeftTheRoom() {
    String message = ana.say(room, "said alone");
    screen.syncUntilSilent();
    ana.post("/rooms/" + room + "/leave", "");
    screen.syncUntilSilent();
    assertThat(screen.marks(message)).isTrue();
    phone.restartWithAllDelivered();

    assertThat(screen.sync().isMissingNode()).as("the room is not among the joined").isTrue();
    assertThat(screen.marks(message)).isFalse();
  }

  /** The ban withdraws the message, since it had not left. The client shows it all the same. */
  @Test
  void soItDoesAfterABan() {
    String message = ana.say(room, "said alone");
    screen.syncUntilSilent();
    ben.does(room, new Action.Ban(phone.user()));
    ben.tells(phone);
    screen.syncUntilSilent();
    assertThat(screen.marks(message)).isTrue();
    phone.restartWithAllDelivered();

    screen.sync();
    assertThat(screen.marks(message)).isFalse();
  }

  @Test
  void soItDoesIfTheBanKeptAnEarlierMessage() {
    ana.say(room, "kept");
    ben.hears(phone, room);
    phone.restartWithAllDelivered();
    String message = ana.say(room, "said alone");
    screen.syncUntilSilent();
    ben.does(room, new Action.Ban(phone.user()));
    ben.tells(phone);
    screen.syncUntilSilent();
    assertThat(screen.marks(message)).isTrue();
    phone.restartWithAllDelivered();

    screen.sync();
    assertThat(screen.marks(message)).isFalse();
  }

  @Test
  void everyMarkComesOffInAGapHoweverMuchItsAuthorHasSaidSince() {
    for (int i = 0; i < 2_100; i++) ben.says(room, "talk");
    ben.tells(phone);
    List<String> said = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      said.add(ana.say(room, "said alone"));
      screen.sync();
    }
    screen.syncUntilSilent();
    assertThat(said).allMatch(screen::marks);
    phone.restartWithAllDelivered();

    for (int i = 0; i < 8; i++) {
      screen.sync();
      screen.skipToTheReading();
      // A reaction can no longer be redacted once the room has been read again.
      if (said.stream().noneMatch(screen::marks)) break;
      assertThat(screen.wasToldToReadAgain()).isFalse();
    }
    assertThat(said).noneMatch(screen::marks);
  }

  @Test
  void aNewLoginIsGivenTheMarkOfEveryMessageThatHasNotLeft() {
    List<String> said = new ArrayList<>();
    for (int i = 0; i < 300; i++) said.add(ana.say(room, "said alone"));
    StockScreen fresh = new StockScreen(ana, room);

    fresh.syncUntilSilent();
    assertThat(said).allMatch(fresh::marks);
  }

  @Test
  void aCatchUpMissesNothingOnANewDiskThatHasTheSameEventsInAnotherOrder() {
    for (int i = 0; i < 40; i++) ben.says(room, "talk");
    ben.tells(phone);
    screen.syncUntilSilent();
    cy.says(room, "last here, and first there");
    cy.tells(phone);
    phone.restart();
    screen.sync();
    phone.wipe();
    cy.tells(phone);
    ben.tells(phone);

    screen.syncUntilSilent();
    assertThat(screen.heardByABot()).contains("last here, and first there");
  }

  @Test
  void aClientInHundredsOfRoomsCatchesUpWithATokenThatFitsInARequest() {
    List<String> rooms = new ArrayList<>();
    List<Attendee> hosts = new ArrayList<>();
    for (int i = 0; i < 40; i++) hosts.add(new Attendee(100 + i, "Host"));
    for (int i = 0; i < 400; i++) rooms.add(hosts.get(i / 10).creates(JoinRule.PUBLIC));
    for (Attendee host : hosts) host.tells(phone);
    for (String each : rooms) ana.post("/join/" + each, "");
    String since = ana.get("/sync").path("next_batch").asText();
    // Two of these are more than a room's share of one sync.
    for (int i = 0; i < 2 * rooms.size(); i++)
      hosts.get(i / 20).says(rooms.get(i / 2), "x".repeat(3_000));
    for (Attendee host : hosts) host.tells(phone);
    phone.restart();

    List<String> heard = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      JsonNode sync = ana.get("/sync?since=" + since);
      since = sync.path("next_batch").asText();
      assertThat(since).hasSizeLessThan(4_000);
      for (JsonNode news : sync.at("/rooms/join"))
        heard.addAll(Client.bodies(news.at("/timeline/events")));
    }
    assertThat(heard).hasSize(2 * rooms.size());
  }

  @Test
  void aClientWithUnsentMessagesInHundredsOfRoomsKeepsAShortTokenAndLosesItsMarksInTheEnd() {
    Attendee organiser = new Attendee(1, Role.ORGANISER, "Olga");
    List<String> rooms = new ArrayList<>();
    for (int i = 0; i < 500; i++) rooms.add(organiser.creates(JoinRule.PUBLIC));
    organiser.tells(phone);
    for (String each : rooms) ana.post("/join/" + each, "");
    StockScreen last = new StockScreen(ana, Collections.max(rooms));
    last.sync();
    Map<String, String> unsent = new TreeMap<>();
    for (String each : rooms) unsent.put(each, ana.say(each, "said alone"));
    String message = requireNonNull(unsent.get(Collections.max(rooms)));
    for (int i = 0; i < 2; i++) last.sync();

    phone.restart();
    for (int i = 0; i < 12; i++) {
      last.sync();
      assertThat(last.token()).hasSizeLessThan(2_500);
    }
    assertThat(last.marks(message)).isTrue();

    phone.restartWithAllDelivered();
    for (int i = 0; i < 12; i++) last.sync();
    assertThat(last.marks(message)).isFalse();
    assertThat(last.token()).doesNotContain(".a");
  }

  @Test
  void theLongestTokenFitsInARequestBesideTheLargestFilter() {
    String filter = "{'room': {'not_rooms': ['!" + "0".repeat(4_060) + "']}}";
    String id = ana.post("/user/" + phone.id() + "/filter", filter).path("filter_id").asText();

    ana.get("/sync?timeout=0&filter=" + id + "&since=s1_1." + "x".repeat(6_400));
  }

  @Test
  void aJoinSignedAfterAWipeHidesNoMessage() {
    wipeWithALateMessageOwed().tells(phone);
    ana.post("/join/" + room, "");
    ben.tells(phone);
    cy.tells(phone);

    screen.sync();
    assertThat(screen.shown()).containsExactly("late", "last");
  }

  @Test
  void aMarkFromBeforeAWipeHidesNoMessage() {
    ana.say(room, "lost with the disk");
    screen.sync();
    wipeWithALateMessageOwed();
    ben.tells(phone);
    cy.tells(phone);

    screen.sync();
    assertThat(screen.shown()).contains("late", "last");
    screen.syncUntilSilent();
    assertThat(screen.shown()).containsExactly("late", "last");
  }

  @Test
  void aBotHearsWhatReachedANewDiskBeforeItsOwnJoinDid() {
    for (int i = 0; i < 40; i++) ben.says(room, "talk");
    wipeWithALateMessageOwed().tells(phone);
    cy.tells(phone);
    screen.syncUntilSilent();
    ben.tells(phone);

    screen.syncUntilSilent();
    assertThat(screen.heardByABot()).contains("late");
  }

  /** Returns someone who holds the room's creation, and nothing else. */
  private Attendee wipeWithALateMessageOwed() {
    ben.says(room, "last");
    ben.tells(phone);
    screen.sync();
    cy.says(room, "late");
    Attendee neighbour = new Attendee(2, "Ben");
    JsonNode creation = ana.event(room, "$" + room.substring(1, 41));
    neighbour.setClock(creation.path("origin_server_ts").asLong());
    assertThat(neighbour.creates(JoinRule.PUBLIC)).isEqualTo(room);
    phone.wipe();
    screen.sync();
    return neighbour;
  }

  @Test
  void everyUnsentMessageThatIsReadAfterARestartIsMarked() {
    phone.restart();
    List<String> unsent = List.of(ana.say(room, "one"), ana.say(room, "two"));

    screen.syncUntilSilent();

    assertThat(screen.shown()).containsExactly("one", "two");
    assertThat(unsent).allMatch(screen::marks);
  }

  @Test
  void anUnsentMessageHidesNoLateOneAfterARestart() {
    String unsent = ana.say(room, "unsent");
    ben.says(room, "last");
    ben.tells(phone);
    screen.syncUntilSilent();
    cy.says(room, "late");
    cy.tells(phone);
    phone.restart();

    screen.sync();
    assertThat(screen.shown()).containsExactly("unsent", "last", "late");
    assertThat(screen.marks(unsent)).isTrue();
  }

  @Test
  void aBotHearsEveryLateMessageAfterARestartHoweverManyAndHoweverFarBack() {
    for (int i = 0; i < 40; i++) ben.says(room, "talk");
    ben.tells(phone);
    screen.syncUntilSilent();
    List<String> late = new ArrayList<>();
    for (int i = 0; i < 1_100; i++) late.add("late " + i);
    for (String text : late) cy.says(room, text);
    cy.tells(phone);
    phone.restart();
    screen.sync();
    screen.sync();
    phone.restart();

    screen.syncUntilSilent();
    assertThat(screen.heardByABot()).containsAll(late);
    assertThat(screen.shown()).isEqualTo(ana.texts(room));
  }

  @Test
  void aBusyRoomsStateAndMarksComeInTheSyncAfterTheReading() {
    phone.restart();
    ben.does(room, new Action.Configure("name", "Moved to hall B"));
    String unsent = ana.say(room, "unsent");
    for (int i = 0; i < 3; i++) {
      ben.says(room, "talk");
      ben.tells(phone);
      screen.sync();
    }

    assertThat(screen.state).containsKey("m.room.name/");
    assertThat(screen.marks(unsent)).isTrue();
  }

  @Test
  void aReadingOfOneRoomHoldsBackNoNewsOfAnother() {
    String other = ben.creates(JoinRule.PUBLIC);
    ben.tells(phone);
    ana.post("/join/" + other, "");
    ben.hears(phone, other);
    ana.say(room, "lost with the disk");
    StockScreen second = new StockScreen(ana, other);
    second.syncUntilSilent();
    phone.wipe();
    ben.tells(phone);
    // The first room had a mark, so its reading is due in the sync after this one.
    second.sync();
    ben.says(other, "news");
    ben.tells(phone);

    second.sync();
    assertThat(second.shown()).containsExactly("news");
  }
}
