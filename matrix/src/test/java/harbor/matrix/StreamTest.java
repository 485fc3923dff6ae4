package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.feed.Streams;
import harbor.room.Action;
import harbor.room.event.Cut;
import harbor.room.event.JoinRule;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stream of syncs that the app follows. FollowingTest compares it with /sync. */
class StreamTest {
  private static final String FIRST = "chat.harbor.afresh";

  private final Phone gateway = Phone.gateway(30);
  private final Attendee olga = new Attendee(1, Role.ORGANISER, "Olga");
  private final Attendee anasPhone = new Attendee(17, "Ana");
  private final String room = olga.creates(JoinRule.PUBLIC);
  private final Client ana;

  StreamTest() {
    anasPhone.hears(olga);
    anasPhone.does(room, new Action.Join());
    olga.hears(anasPhone);
    olga.tells(gateway);
    ana = anaAt(gateway);
  }

  private static Client anaAt(Phone host) {
    return BrowserKeyTest.logIn(host, Badges.device(17, "Ana"));
  }

  @AfterEach
  void stop() {
    gateway.close();
  }

  private StreamReader follow(Client client) {
    StreamReader stream = new StreamReader(client);
    stream.until(FIRST);
    return stream;
  }

  private void olgaSays(String text) {
    olga.says(room, text);
    olga.tells(gateway);
  }

  private List<String> textsIn(JsonNode line) {
    return Client.bodies(Follower.joined(line, room).at("/timeline/events"));
  }

  private boolean isLimited(JsonNode line) {
    return Follower.joined(line, room).at("/timeline/limited").asBoolean();
  }

  @Test
  void othersShareOneLineAndOnlyTheSenderIsToldItsTransaction() {
    Client ben = new Browser(18, "Ben").signIn(gateway);
    Client cy = new Browser(19, "Cy").signIn(gateway);
    for (Client each : List.of(ben, cy)) each.post("/join/" + room, "");
    List<StreamReader> streams = List.of(follow(ana), follow(cy), follow(ben));

    ben.say(room, "hello");

    JsonNode shared = streams.get(0).until("hello");
    assertThat(shared.fieldNames()).toIterable().containsExactly("next_batch", "rooms");
    assertThat(shared.toString()).contains("Ben").doesNotContain("transaction_id");
    assertThat(streams.get(1).until("hello")).isEqualTo(shared);
    assertThat(streams.get(2).until("hello").toString()).contains("transaction_id");
  }

  @Test
  void aSilentStreamHasHeartbeatsEvenWhileTheNodeHangs() {
    StreamReader stream = follow(ana);
    CompletableFuture<Boolean> thaw = new CompletableFuture<>();
    gateway.node().tell(replica -> thaw.join());
    try {
      for (int i = 0; i < 2; i++) assertThat(stream.until("next_batch")).hasSize(1);
    } finally {
      thaw.complete(true);
    }
  }

  @Test
  void whoeverIsBannedIsToldThatAndNothingLater() {
    StreamReader stream = follow(ana);
    olga.does(room, new Action.Ban(anasPhone.user()));
    olgaSays("secret with the ban");
    olgaSays("secret after it");
    ana.put("/user/" + anasPhone.id() + "/account_data/the.end", "{}");

    assertThat(stream.linesUntil("the.end").toString()).doesNotContain("secret");
    assertThat(stream.rooms.rooms()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"revocation", "venue ban", "logout"})
  void theEndOfASessionEndsItsStream(String cause) {
    StreamReader stream = follow(ana);
    switch (cause) {
      case "revocation" ->
          gateway.receive(List.of(Badges.revocation(anasPhone.user(), new Cut(List.of()))));
      case "venue ban" -> olga.bansFromTheVenue(anasPhone.user());
      default -> ana.post("/logout", "");
    }
    olgaSays("secret");

    assertThat(stream.rest()).doesNotContain("secret");
    assertThat(ana.openStream("").statusCode()).isEqualTo(401);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCursorGivesJustWhatWasMissed(boolean acrossARestart) {
    StreamReader before = follow(ana);
    olgaSays("one");
    before.until("\"one\"");
    olgaSays("two");
    if (acrossARestart) gateway.restart();
    olgaSays("three");

    JsonNode first = new StreamReader(ana, before.cursor()).until(FIRST);

    assertThat(textsIn(first)).containsExactly("two", "three");
    assertThat(isLimited(first)).isFalse();
  }

  @Test
  void aRoomIsReadAgainIfABanCameDuringTheBreak() {
    String cursor = follow(ana).cursor();
    olga.does(room, new Action.Ban(new UserId(5)));
    olga.tells(gateway);
    gateway.restart();

    assertThat(isLimited(new StreamReader(ana, cursor).until(FIRST))).isTrue();
  }

  @Test
  void aCursorHoldsAtAnotherHostThatWasInStep() {
    try (Phone west = Phone.gateway(31)) {
      olga.tells(west);
      Client there = anaAt(west);
      west.receive(List.of(gateway.node().ask(replica -> replica.device().enrolment()).join()));
      gateway.receive(List.of(west.node().ask(replica -> replica.device().enrolment()).join()));
      olgaSays("one");
      olga.tells(west);
      String cursor = follow(ana).cursor();
      olga.says(room, "two");
      olga.tells(west);

      JsonNode first = new StreamReader(there, cursor).until(FIRST);

      assertThat(textsIn(first)).containsExactly("two");
      assertThat(isLimited(first)).isFalse();
    }
  }

  @Test
  void anotherHostPassesOverNothingThatOnlyItHad() {
    try (Phone west = Phone.gateway(31)) {
      anasPhone.says(room, "early, and only in the west");
      anasPhone.tells(west);
      StreamReader east = follow(ana);
      olgaSays("later");
      east.until("later");
      olga.tells(west);

      JsonNode first = new StreamReader(anaAt(west), east.cursor()).until(FIRST);

      assertThat(textsIn(first)).contains("early, and only in the west");
      assertThat(isLimited(first)).isTrue();
    }
  }

  @Test
  void ofACrowdsNewcomersOnlyTheCountIsTold() {
    for (int i = 0; i < 250; i++) joins(new Attendee(100 + i, "Guest " + i));
    StreamReader stream = follow(ana);
    Attendee late = new Attendee(999, "Latecomer");

    joins(late);
    assertThat(stream.linesUntil("\"m.joined_member_count\":253").toString())
        .doesNotContain("Latecomer");
    late.says(room, "here I am");
    late.tells(gateway);
    assertThat(stream.until("here I am").toString()).contains("Latecomer");
  }

  private void joins(Attendee guest) {
    guest.hears(olga);
    guest.does(room, new Action.Join());
    guest.tells(gateway);
  }

  @Test
  void oneStreamTooManyEndsTheUsersOldest() {
    StreamReader oldest = follow(ana);
    List<StreamReader> others = new ArrayList<>();
    for (int i = 0; i < Streams.PER_USER_MAX; i++) others.add(follow(ana));
    olgaSays("hello");

    assertThat(oldest.rest()).doesNotContain("hello");
    for (StreamReader each : others) each.until("hello");
  }

  @Test
  void whoeverDoesNotReadIsCutOffAndCanResumeAndHoldsUpNobody() {
    StreamReader deaf = follow(ana);
    StreamReader keen = follow(ana);
    int count = 600;
    // JSON makes each of these six times as long: 29 MB in all, which no socket holds.
    for (int i = 0; i < count; i++) {
      olgaSays("<" + i + ">" + "\1".repeat(7_990));
      keen.until("<" + i + ">");
    }

    deaf.rest();
    assertThat(deaf.rooms.texts(room)).hasSizeLessThan(count);
    deaf.rooms.take(new StreamReader(ana, deaf.cursor()).until(FIRST));
    assertThat(deaf.rooms.texts(room).equals(keen.rooms.texts(room))).isTrue();
  }
}
