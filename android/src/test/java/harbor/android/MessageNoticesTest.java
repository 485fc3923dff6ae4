package harbor.android;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.robolectric.Shadows.shadowOf;

import android.app.Notification;
import android.content.Intent;
import harbor.android.notice.MessageNotices;
import harbor.android.notice.StatusNotice;
import harbor.node.link.lan.LocalNetwork;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.After;
import org.junit.Before;
import org.junit.Rule;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.annotation.Config;
import org.robolectric.shadows.ShadowNetwork;

/** Ana's phone is in her pocket, and Ben's is on the same Wi-Fi. */
@RunWith(RobolectricTestRunner.class)
@SuppressWarnings("NullAway.Init") // JUnit 4 sets them up.
public class MessageNoticesTest {
  @Rule public final Handset phone = new Handset();
  private final Peer peer = new Peer(phone.badge(8, Role.ORGANISER, "Ben"));
  private Caller ana;
  private Caller ben;
  private String room;

  @Before
  public void meetInARoom() throws IOException {
    peer.assembly.joinLocalNetwork(new LocalNetwork.Settings(List.of("lo"), 0, List.of()));
    ben = peer.start();
    ana = new Caller(phone.enrol());
    phone.connect(ShadowNetwork.newInstance(100), "lo");
    room = ben.createRoom("Hall A");
    receive(ben.say(room, "@Ana, before she is a member"));
    phone.await(() -> ana.call("POST", "v3/join/" + room, "{}").status() == 200);
    String hello = ana.say(room, "Hello, I am @Ana");
    phone.await(() -> ben.holds(room, hello));
  }

  @After
  public void part() {
    peer.close();
  }

  @Test
  public void tellsOfMentionsRepliesAndAnnouncementsAndOfNothingElse() {
    receive(ben.say(room, "Coffee for @Anatol and ana@Ana.example"));
    assertThat(told()).isEmpty();

    String mention = receive(ben.say(room, "Where is @ana?"));
    assertThat(told()).containsExactly("mentions: Ben in Hall A | Where is @ana?");
    Intent tap = shadowOf(notices().get(0).contentIntent).getSavedIntent();
    assertThat(requireNonNull(tap.getData()).getSchemeSpecificPart()).isEqualTo(room);

    receive(delete(mention));
    assertThat(told()).as("once it is deleted").isEmpty();

    String question = ana.say(room, "Lunch?");
    phone.await(() -> ben.holds(room, question));
    receive(ben.reply(room, question, "Yes"));
    assertThat(told()).containsExactly("mentions: Ben in Hall A | Yes");

    ben.set(room, "announcements", "true");
    receive(ben.say(room, "Keynote moved"));
    assertThat(told()).containsExactly("mentions: Ben in Hall A | Keynote moved");
  }

  @Test
  public void tellsOfAnnouncementsThatSheOnlyFollows() {
    room = ben.createRoom("News");
    ben.set(room, "announcements", "true");
    phone.await(() -> ana.must("GET", "joined_rooms", "").toString().contains(room));

    receive(ben.say(room, "Keynote moved"));

    assertThat(told()).containsExactly("mentions: Ben in News | Keynote moved");
  }

  @Test
  public void tellsOfAnInvitationAndOfWhatIsWrittenBeforeSheAccepts() {
    room =
        ben.must("POST", "createRoom", "{\"is_direct\":true,\"invite\":[\"@u7:harbor\"]}")
            .get("room_id")
            .asText();
    awaitTold("mentions: Ben | Invites you to talk");

    ben.say(room, "Just us");

    awaitTold("mentions: Ben | Just us");
  }

  private void awaitTold(String notice) {
    phone.await(
        () -> {
          phone.pass(MessageNotices.GATHER_MILLIS);
          return told().equals(List.of(notice));
        });
  }

  @Test
  public void tellsOfADirectMessageWithItsDecryptedText() {
    room =
        ben.must("POST", "createRoom", "{\"is_direct\":true,\"invite\":[\"@u7:harbor\"]}")
            .get("room_id")
            .asText();
    phone.await(() -> ana.call("POST", "v3/join/" + room, "{}").status() == 200);
    String hello = ana.say(room, "Hello");
    phone.await(() -> ben.holds(room, hello));

    receive(ben.say(room, "Just us"));

    assertThat(told()).containsExactly("mentions: Ben | Just us");
  }

  @Test
  public void goesByTheIdsThatAMessageListsAndElseByItsText() {
    String listing = "\"body\":\"%s\",\"m.mentions\":{\"user_ids\":[\"@u%d:harbor\"]}";
    receive(ben.send(room, listing.formatted("@Ana Lima, your turn", 9)));
    assertThat(told()).isEmpty();

    receive(ben.send(room, listing.formatted("@Her old name", 7)));
    assertThat(told()).containsExactly("mentions: Ben in Hall A | @Her old name");

    receive(ben.say(room, "请问@Ana你在哪里"));
    assertThat(told()).containsExactly("mentions: Ben in Hall A | 请问@Ana你在哪里");
  }

  @Test
  public void tellsOfAMentionThatRepliesToAnOverdrawnBadgesEnrolment() {
    Device spammer =
        Device.enrol(phone.badge(10, Role.ATTENDEE, "Spam"), SigningKey.generate(new Random(1)));
    peer.assembly.node().tell(replica -> replica.publish(spammer.enrolment(), refusal -> {}));
    publishInVenue(spammer, 0, new Body.Profile("Solvent"));
    phone.await(() -> spammersProfile().contains("Solvent"));
    for (int i = 0; i < 33; i++)
      publishInVenue(spammer, i, new Body.Setting("", "x".repeat(8_000)));
    phone.await(() -> !spammersProfile().contains("Solvent"));
    receive(ben.say(room, "The spammer is gone"));

    receive(ben.reply(room, "$" + spammer.enrolment().id(), "Hi @Ana"));

    assertThat(told()).containsExactly("mentions: Ben in Hall A | Hi @Ana");
  }

  private String spammersProfile() {
    return ana.call("GET", "v3/profile/@u10:harbor/displayname", "").body().toString();
  }

  private void publishInVenue(Device author, long clock, Body body) {
    Event event =
        author.sign(
            new Draft(EventId.VENUE, 0, null, clock, null, Citations.INHERITED, List.of(), body));
    peer.assembly.node().tell(replica -> replica.publish(event, refusal -> {}));
  }

  @Test
  public void tellsOfNothingThatABlockedUserSays() {
    String list = "{\"ignored_users\":{\"@u8:harbor\":{}}}";
    ana.must("PUT", "user/@u7:harbor/account_data/m.ignored_user_list", list);
    ben.say(room, "@Ana abuse");
    // A change of state is shown even from a blocked user, and comes after what he said before.
    ben.set(room, "later", "yes");
    String later = "v3/rooms/" + room + "/state/chat.harbor.setting/later";
    phone.await(() -> ana.call("GET", later, "").status() == 200);
    phone.pass(MessageNotices.GATHER_MILLIS);

    assertThat(told()).isEmpty();
  }

  @Test
  public void followsTheSettingAndIsQuietWhileTheAppIsOnScreen() {
    Preferences preferences = new Preferences(phone.app);
    preferences.setInterest("nothing");
    receive(ben.say(room, "@Ana"));
    assertThat(told()).isEmpty();

    preferences.setInterest("everything");
    phone.app.setOnScreen(true);
    receive(ben.say(room, "Seen in the app"));
    assertThat(told()).isEmpty();

    phone.app.setOnScreen(false);
    receive(ben.say(room, "Coffee"));
    assertThat(told()).containsExactly("messages: Ben in Hall A | Coffee");

    MessageNotices.clear(phone.app);
    assertThat(phone.notifications().getActiveNotifications())
        .extracting(each -> each.getId())
        .containsExactly(StatusNotice.ID);
  }

  @Test
  public void tellsOfAnUrgentAnnouncementWhateverTheSettingUntilItIsEnded() {
    new Preferences(phone.app).setInterest("nothing");
    String pin = "pin." + receive(ben.say(room, "Not the announcements yet")).substring(1);
    ben.set(room, pin, "urgent");
    receive(ben.say(room, "Chatter"));
    assertThat(told()).isEmpty();

    ben.set(room, "announcements", "true");
    pin = "pin." + ben.say(room, "Evacuate").substring(1);
    ben.set(room, pin, "urgent");
    receive(ben.say(room, "Later news"));
    assertThat(told()).containsExactly("urgent: Ben in Hall A | Evacuate");

    MessageNotices.clear(phone.app);
    receive(edit("$" + pin.substring("pin.".length()), "Stay inside"));
    assertThat(told()).as("once corrected").containsExactly("urgent: Ben in Hall A | Stay inside");

    ben.set(room, pin, "");
    receive(ben.say(room, "All clear"));
    assertThat(told()).isEmpty();
  }

  @Test
  @Config(qualifiers = "fr")
  public void anAlarmIsToldInThePhonesLanguage() {
    ben.set(room, "announcements", "true");
    new Preferences(phone.app).setInterest("nothing");
    raise("[en] Evacuate\\n[fr] Évacuez");

    assertThat(told()).containsExactly("urgent: Ben dans Hall A | Évacuez");
  }

  @Test
  public void eachAlarmStaysUntilItIsEndedItselfAlsoAcrossARestart() {
    new Preferences(phone.app).setInterest("nothing");
    ben.set(room, "announcements", "true");
    String fire = raise("Evacuate");
    String wallet = raise("A wallet was found");
    assertThat(told()).hasSize(2);

    ben.set(room, wallet, "");
    receive(ben.say(room, "Claimed"));
    assertThat(told()).containsExactly("urgent: Ben in Hall A | Evacuate");

    restart();
    receive(ben.say(room, "Keep going"));
    assertThat(told()).containsExactly("urgent: Ben in Hall A | Evacuate");
    ben.set(room, fire, "");
    receive(ben.say(room, "All clear"));
    assertThat(told()).isEmpty();
  }

  @Test
  public void aMentionThatIsDeletedAfterARestartGoes() {
    String mention = receive(ben.say(room, "@Ana the code is 1234"));
    restart();

    receive(delete(mention));

    assertThat(told()).isEmpty();
  }

  @Test
  public void aMentionHasTheWordsThatItsMessageHasNow() {
    String mention = receive(ben.say(room, "@Ana the code is 1234"));

    String edit = receive(edit(mention, "@Ana ask me"));
    assertThat(told()).containsExactly("mentions: Ben in Hall A | @Ana ask me");

    receive(delete(edit));
    assertThat(told()).containsExactly("mentions: Ben in Hall A | @Ana the code is 1234");
  }

  @Test
  public void theEndOfTheEventLeavesNoTextInANoticeOrInAnEarlierBadgesStore() throws IOException {
    Path vault = phone.app.getNoBackupFilesDir().toPath().resolve("harbor");
    String venue = phone.badge(9, Role.ATTENDEE, "Ana").venue().key().toString();
    Path earlier = vault.resolve(venue + "-u9");
    Path damaged = vault.resolve("aside-1");
    Path otherVenues = vault.resolve(SigningKey.generate(new Random(2)).verifyingKey() + "-u9");
    for (Path each : List.of(earlier, damaged, otherVenues))
      Files.copy(
          vault.resolve(venue + "-u7/harbor.db"), Files.createDirectory(each).resolve("harbor.db"));
    receive(ben.say(room, "@Ana, goodbye"));
    assertThat(told()).hasSize(1);

    peer.assembly.node().tell(replica -> replica.publish(phone.endOfTheEvent(), refusal -> {}));
    phone.await(
        () -> phone.app.state() instanceof NodeState.Running now && !now.door().equals(ana.door()));

    assertThat(List.of(earlier, damaged, otherVenues))
        .filteredOn(Files::exists)
        .containsExactly(otherVenues);
    phone.await(() -> told().isEmpty());
  }

  @Test
  public void tellsOfAMentionJustAfterAJoinThoughNoClientHasReadTheRoom() {
    room = ben.createRoom("Hall B");
    phone.await(() -> ana.call("POST", "v3/join/" + room, "{}").status() == 200);
    String hello = ana.say(room, "Hello");
    phone.await(() -> ben.holds(room, hello));

    ben.say(room, "Welcome, @Ana");

    awaitTold("mentions: Ben in Hall B | Welcome, @Ana");
  }

  private String raise(String alarm) {
    String pin = "pin." + ben.say(room, alarm).substring(1);
    ben.set(room, pin, "urgent");
    receive(ben.say(room, "Later news"));
    return pin;
  }

  private String edit(String message, String text) {
    String content =
        "\"body\":\"\",\"m.new_content\":{\"msgtype\":\"m.text\",\"body\":\"%s\"},"
            + "\"m.relates_to\":{\"rel_type\":\"m.replace\",\"event_id\":\"%s\"}";
    return ben.send(room, content.formatted(text, message));
  }

  private String delete(String event) {
    return ben.must("PUT", "rooms/" + room + "/redact/" + event + "/1", "{}")
        .get("event_id")
        .asText();
  }

  private void restart() {
    phone.destroyService();
    phone.command((Intent) null);
    ana = new Caller(phone.running());
    phone.connect(ShadowNetwork.newInstance(101), "lo");
  }

  @Test
  public void tellsOfAMentionAfterARebootThoughNoClientHasAskedAnything() {
    phone.destroyService();
    ben.say(room, "@Ana, call me");

    phone.broadcast(Intent.ACTION_BOOT_COMPLETED);
    phone.running();
    phone.connect(ShadowNetwork.newInstance(101), "lo");

    phone.await(
        () -> {
          phone.pass(MessageNotices.GATHER_MILLIS);
          return told().equals(List.of("mentions: Ben in Hall A | @Ana, call me"));
        });
  }

  private String receive(String event) {
    phone.await(() -> ana.holds(room, event));
    phone.pass(MessageNotices.GATHER_MILLIS);
    return event;
  }

  private List<Notification> notices() {
    return Arrays.stream(phone.notifications().getActiveNotifications())
        .filter(each -> each.getId() != StatusNotice.ID)
        .map(each -> each.getNotification())
        .toList();
  }

  private List<String> told() {
    return notices().stream()
        .map(each -> each.getChannelId() + ": " + Handset.wordsOf(each))
        .toList();
  }
}
