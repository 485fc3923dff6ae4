package harbor.cli.push;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.cli.Organiser;
import harbor.cli.role.Shell;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.node.Listener;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.folder.Bundle;
import harbor.node.store.AccountNotes;
import harbor.node.store.Codec;
import harbor.node.store.MemoryStore;
import harbor.node.store.Note;
import harbor.node.time.Clock;
import harbor.room.Action;
import harbor.room.Change;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Notary;
import harbor.room.event.PowerLevels;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A home server, at which Ben's browser has subscribed. Olga is an organiser. */
class NotifierTest {
  private static final long A_MINUTE = 60_000;

  private final Random random = new Random(1);
  private MockPushService service;
  private ServerSocket silentService;
  private History elsewhere;
  private Node node;
  private PushQueue queue;
  private Subscriptions subscriptions;
  private PrintedBadge olgasBadge;
  private Device olga;
  private Device ben;
  private Device eve;
  private EventId news;
  private EventId lobby;
  private Notifier notifier;

  private final class ToTheLatestNotifier implements Listener {
    @Override
    public void placed(Placed placed) {
      notifier.placed(placed);
    }

    @Override
    public void changed(Change change) {
      notifier.changed(change);
    }
  }

  @BeforeEach
  void open(@TempDir Path folder) throws Exception {
    Organiser organiser = new Organiser(folder);
    organiser.make(
        0,
        "name = Fest\nhome = localhost\norganisers = Olga\n[room Lobby]",
        organiser.write("list.csv", "name\nOlga\nBen\nEve"));
    news = requireNonNull(organiser.rooms().get("Announcements")).id();
    lobby = requireNonNull(organiser.rooms().get("Lobby")).id();
    elsewhere = organiser.node();
    Path setup = organiser.fest().resolve("setup/home");
    Device home =
        Device.enrol(
            PrintedBadge.parse(Files.readString(setup.resolve("badge")).strip()),
            SigningKey.generate(random));
    node = new Node(new Replica(home, new MemoryStore(), Notary.PLAIN, Clock.SYSTEM, random));
    node.start();
    Bundle.read(setup.resolve("venue.events")).events().forEach(this::hear);
    olgasBadge = organiser.badges().get(0);
    olga = enrol(olgasBadge);
    ben = enrol(organiser.badges().get(1));
    eve = enrol(organiser.badges().get(2));
    hear(sign(olga, news, new Action.Join(), A_MINUTE));

    service = new MockPushService();
    silentService = new ServerSocket(0, 1_000, InetAddress.getLoopbackAddress());
    List<URI> origins = List.of(URI.create(service.origin()), URI.create(silentOrigin()));
    queue = new PushQueue(new PushServices(home.key(), origins), gone -> {});
    subscriptions = node.ask(Subscriptions::new).join();
    notifier = node.ask(replica -> new Notifier(node, replica, subscriptions, queue)).join();
    node.tell(replica -> replica.listen(new ToTheLatestNotifier()));
    subscribe(ben.id(), service.subscription());
  }

  @AfterEach
  void close() throws IOException {
    queue.close();
    node.close();
    service.close();
    silentService.close();
  }

  @Test
  void anAlarmThatComesLateWithItsEndIsNotPushed() throws Exception {
    Event alarm = sign(olga, news, new Action.Post("Leave the building", null), A_MINUTE);
    hear(
        alarm,
        sign(olga, news, pin(alarm.id(), "urgent"), A_MINUTE),
        sign(olga, news, pin(alarm.id(), ""), A_MINUTE),
        sign(eve, lobby, new Action.Post("@Ben, that is over", null), A_MINUTE));

    assertThat(nextBody()).isEqualTo("@Ben, that is over");
    assertNothingElseComes();
  }

  @Test
  void aPushIsWordedInTheBrowsersLanguageAndHasItsVersionOfAnAlarm() throws Exception {
    subscribe(ben.id(), service.subscription().replaceFirst("\\{", "{\"language\": \"fr\", "));

    EventId alarm = raiseAlarm("[en] " + "Leave the building. ".repeat(12) + "\n[fr] Sortez");

    JsonNode push = service.next();
    assertThat(push.path("title").asText()).isEqualTo("Olga dans Announcements");
    assertThat(push.path("body").asText()).isEqualTo("Sortez");
    act(olga, news, pin(alarm, ""));
    assertThat(nextBody()).isEqualTo("Une annonce précédente a été corrigée ou levée.");
  }

  @Test
  void norIsOneWhoseEndCameFirst() throws Exception {
    Device laptop = Device.enrol(olgasBadge, SigningKey.generate(random));
    elsewhere.add(laptop.enrolment());
    hear(laptop.enrolment());
    Event alarm =
        elsewhere.compose(laptop, news, new Action.Post("Leave", null), System.currentTimeMillis());
    act(olga, news, pin(alarm.id(), "urgent"));
    act(olga, news, pin(alarm.id(), ""));
    hear(alarm);

    assertNothingElseComes();
  }

  @Test
  void anAttendeesPinCancelsNoAlarm() throws Exception {
    service.failures.set(Integer.MAX_VALUE);
    EventId alarm = raiseAlarm("Leave the building");
    EventId own = act(eve, EventId.VENUE, new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL));
    act(eve, own, pin(alarm, ""));
    Shell.await("an attempt has failed", () -> service.failures.get() < Integer.MAX_VALUE);
    service.failures.set(0);

    assertThat(service.next().path("urgent").asBoolean()).isTrue();
  }

  @Test
  void aCorrectionIsPushedAndSoIsItsDeletion() throws Exception {
    EventId alarm = raiseAlarm("North door");
    assertThat(nextBody()).isEqualTo("North door");
    EventId correction = act(olga, news, new Action.Edit(alarm, "South door"));
    assertThat(nextBody()).isEqualTo("South door");
    act(olga, news, new Action.Redact(correction));
    assertThat(nextBody()).isEqualTo("North door");
  }

  @Test
  void anAlarmThatHasEndedIsReplacedWhereverItWaits() throws Exception {
    EventId alarm = raiseAlarm("North door");
    JsonNode raised = service.next();

    act(olga, news, pin(alarm, ""));

    JsonNode ended = service.next();
    assertThat(ended.path("tag").asText()).isEqualTo(raised.path("tag").asText());
    assertThat(ended.path("body").asText()).contains("ended").doesNotContain("North");
    assertThat(ended.path("urgent").asBoolean()).isFalse();
    assertNothingElseComes();
  }

  @Test
  void aThrottledPushIsTriedAgainInItsLatestWords() throws Exception {
    service.failureStatus = 406;
    service.failures.set(Integer.MAX_VALUE);
    EventId said = act(olga, news, new Action.Post("Lunch at one", null));
    Shell.await("an attempt has failed", () -> service.failures.get() < Integer.MAX_VALUE);
    act(olga, news, new Action.Edit(said, "Lunch at two"));
    int left = service.failures.get();
    Shell.await("another has", () -> service.failures.get() < left);
    service.failures.set(0);

    assertThat(nextBody()).isEqualTo("Lunch at two");
  }

  @Test
  void ofTwoCorrectionsThatWereMadeApartTheLaterEndsTheEarlier() throws Exception {
    EventId first = act(olga, news, new Action.Post("North door", null));
    assertThat(nextBody()).isEqualTo("North door");
    EventId south = raiseAlarm("South door");
    act(olga, news, pin(first, "$" + south));
    assertThat(nextBody()).isEqualTo("South door");
    EventId west = raiseAlarm("West door");
    assertThat(nextBody()).isEqualTo("West door");

    act(olga, news, pin(first, "$" + west));

    assertThat(service.next().toString()).contains(south.toString(), "ended");
    assertNothingElseComes();
    act(olga, news, pin(south, ""));
    assertThat(service.next().toString()).contains(west.toString(), "ended");
    act(olga, news, pin(south, "urgent"));
    assertThat(nextBody()).isEqualTo("South door");
  }

  @Test
  void aCorrectionThatAnEndHasBeatenIsNotPushedAndOneThatWinsIs() throws Exception {
    EventId first = raiseAlarm("North door");
    assertThat(nextBody()).isEqualTo("North door");
    Event south = sign(olga, news, new Action.Post("South door", null), 0);
    hear(south, sign(olga, news, pin(first, "urgent $" + south.id()), 0));
    assertThat(List.of(nextBody(), nextBody()))
        .contains("South door")
        .anyMatch(body -> body.contains("ended"));

    Event west = sign(olga, news, new Action.Post("West door", null), 0);
    Event lost = sign(olga, news, pin(first, "urgent $" + west.id()), 0);
    hear(west, lost, sign(olga, news, pin(first, ""), 0));

    assertThat(service.next().toString()).contains(south.id().toString(), "ended");
    assertNothingElseComes();
  }

  @Test
  void aDeletedAlarmIsTakenBack() throws Exception {
    EventId alarm = raiseAlarm("North door");
    assertThat(nextBody()).isEqualTo("North door");

    act(olga, news, new Action.Redact(alarm));

    assertThat(service.next().toString()).contains(alarm.toString(), "ended");
    assertNothingElseComes();
  }

  @Test
  void anAlarmThatRunsAtARestartIsPushedAndTakenBackAndOneThatHadEndedIsNot() throws Exception {
    EventId over = raiseAlarm("Fire");
    assertThat(nextBody()).isEqualTo("Fire");
    act(olga, news, pin(over, ""));
    assertThat(service.next().toString()).contains(over.toString(), "ended");
    EventId alarm = raiseAlarm("North door");
    assertThat(nextBody()).isEqualTo("North door");
    node.tell(replica -> notifier = new Notifier(node, replica, subscriptions, queue));
    assertThat(nextBody()).isEqualTo("North door");

    act(olga, news, pin(alarm, ""));

    assertThat(service.next().toString()).contains(alarm.toString(), "ended");
    assertNothingElseComes();
  }

  @Test
  void aCorrectionEndsWhatBecameOfItsRival() throws Exception {
    EventId first = act(olga, news, new Action.Post("North door", null));
    assertThat(nextBody()).isEqualTo("North door");
    EventId south = correct(first, "South door");
    EventId east = correct(south, "East door");
    assertThat(service.next().toString()).contains(south.toString(), "ended");

    correct(first, "West door");

    assertThat(service.next().toString()).contains(east.toString(), "ended");
    assertNothingElseComes();
  }

  @Test
  void theLatestCorrectionStandsThoughItCorrectsOneThatHasLost() throws Exception {
    EventId first = act(olga, news, new Action.Post("North door", null));
    assertThat(nextBody()).isEqualTo("North door");
    EventId south = correct(first, "South door");
    EventId west = correct(first, "West door");
    assertThat(service.next().toString()).contains(south.toString(), "ended");

    correct(south, "East door");

    assertThat(service.next().toString()).contains(west.toString(), "ended");
    assertNothingElseComes();
  }

  @Test
  void aCorrectionLeavesAnotherAnnouncementsCorrectionRunning() throws Exception {
    for (String subject : List.of("Fire", "Flood")) {
      EventId first = act(olga, news, new Action.Post(subject, null));
      assertThat(nextBody()).isEqualTo(subject);
      correct(first, subject + " in the cellar");
    }

    assertNothingElseComes();
  }

  @Test
  void aMentionThatAnEditAddsIsPushed() throws Exception {
    EventId message = act(eve, lobby, new Action.Post("Look", null));
    act(eve, lobby, new Action.Edit(message, "@Ben, look"));

    assertThat(nextBody()).isEqualTo("@Ben, look");
  }

  @Test
  void anEditTellsNobodyWhomAnEarlierWordingMentioned() throws Exception {
    EventId message = act(eve, lobby, new Action.Post("@Ben, look", null));
    assertThat(nextBody()).isEqualTo("@Ben, look");
    for (String text : List.of("@Ben, look here", "Look", "@Ben, look again"))
      act(eve, lobby, new Action.Edit(message, text));

    assertNothingElseComes();
  }

  @Test
  void aDeletedMessageDoesNotTakeAnEarlierOnesWaitingPushAlong() throws Exception {
    service.failures.set(Integer.MAX_VALUE);
    act(olga, lobby, new Action.Post("@Ben, come to the stage", null));
    act(eve, lobby, new Action.Redact(act(eve, lobby, new Action.Post("@Ben, oops", null))));
    int left = service.failures.get();
    Shell.await("another attempt has failed", () -> service.failures.get() < left);
    service.failures.set(0);

    assertThat(nextBody()).isEqualTo("@Ben, come to the stage");
  }

  @Test
  void aPushThatIsTriedAgainHeedsABlockThatCameMeanwhile() throws Exception {
    service.failures.set(Integer.MAX_VALUE);
    act(olga, lobby, new Action.Post("@Ben, from Olga", null));
    act(eve, lobby, new Action.Post("@Ben, from Eve", null));
    int left = service.failures.get();
    Shell.await("two more attempts have failed", () -> service.failures.get() < left - 1);
    String own = "{\"choices\": {\"block @%s:harbor\": [1, true]}, ".formatted(eve.user());
    subscribe(ben.id(), service.subscription().replaceFirst("\\{", own));
    service.failures.set(0);

    assertThat(nextBody()).isEqualTo("@Ben, from Olga");
  }

  @Test
  void onlyARepeatOfAPushHasItsIdAndEdition() throws Exception {
    EventId alarm = raiseAlarm("North door");
    JsonNode first = service.next();
    EventId correction = act(olga, news, new Action.Edit(alarm, "South door"));
    JsonNode corrected = service.next();
    act(olga, news, new Action.Redact(correction));

    assertThat(service.next()).isEqualTo(first);
    assertThat(corrected.path("id").asText()).isEqualTo("$" + alarm);
    assertThat(corrected.path("edition")).isNotEqualTo(first.path("edition"));
  }

  @Test
  void aPushThatCannotBeMadeStopsNoLaterOneOfItsRoom() throws Exception {
    Subscription to = node.ask(replica -> subscriptions.of(ben.user()).iterator().next()).join();
    CompletableFuture<Boolean> tried = new CompletableFuture<>();
    queue.add(
        to,
        new News(lobby, lobby, false),
        () -> {
          tried.complete(true);
          throw new IllegalStateException();
        });
    tried.join();

    act(eve, lobby, new Action.Post("@Ben, hello", null));

    assertThat(nextBody()).isEqualTo("@Ben, hello");
  }

  @Test
  void aBlockOnAnotherDeviceHoldsForABrowserThatIsClosed() throws Exception {
    String note =
        "{'': {'chat.harbor.choices': {'block @%s:harbor': [1, true]}}}".formatted(eve.user());
    node.tell(it -> it.putNote(AccountNotes.of(ben.user()), note.replace('\'', '"'), none -> {}));

    act(eve, lobby, new Action.Post("@Ben, from Eve", null));
    act(olga, news, new Action.Post("Lunch", null));
    act(olga, lobby, new Action.Post("@Ben, from Olga", null));

    assertThat(List.of(nextBody(), nextBody())).containsOnly("Lunch", "@Ben, from Olga");
  }

  @Test
  void ofTheRecordAndTheSubscriptionTheLaterChoiceCounts() throws Exception {
    String choices = "{'block @%s:harbor': [%d, %b], 'mute !%s:harbor': [%d, %b]}";
    String note =
        "{'': {'chat.harbor.choices': "
            + choices.formatted(eve.user(), 1, false, news, 3, false)
            + "}}";
    node.tell(it -> it.putNote(AccountNotes.of(ben.user()), note.replace('\'', '"'), none -> {}));
    String own = "{'choices': " + choices.formatted(eve.user(), 2, true, news, 2, true) + ", ";
    subscribe(ben.id(), service.subscription().replaceFirst("\\{", own.replace('\'', '"')));

    act(eve, lobby, new Action.Post("@Ben, from Eve", null));
    act(olga, news, new Action.Post("Lunch", null));
    assertThat(nextBody()).isEqualTo("Lunch");
    act(olga, lobby, new Action.Post("@Ben, from Olga", null));

    assertThat(nextBody()).isEqualTo("@Ben, from Olga");
  }

  /** Olga's badge comes before Ben's, so her note is read first. */
  @Test
  void noSettingsThatAreTakenKeepAnAlarmFromSomeoneElse() throws Exception {
    String own = service.subscription().replace(service.origin(), silentOrigin());
    List<String> fields =
        List.of("x", "language", "muted", "blocked", "urgent_only", "keys", "choices");
    int taken = 0;
    for (int i = 0; i < 300; i++) {
      int depth = List.of(0, 1, 29, 30, 31, 32).get(random.nextInt(6));
      String leaf = List.of("1", "true", "null", "\"\\ud800\"", "\"fr\"").get(random.nextInt(5));
      String field =
          "\"%s\": %s, "
              .formatted(
                  fields.get(random.nextInt(fields.size())),
                  "[".repeat(depth) + leaf + "]".repeat(depth));
      int at = own.indexOf('{', random.nextBoolean() ? 0 : 1) + 1;
      try {
        subscribe(olga.id(), own.substring(0, at) + field + own.substring(at));
      } catch (MatrixError refused) {
        continue;
      }
      taken++;
      assertThat(node.ask(replica -> subscriptions.of(olga.user())).get(1, MINUTES)).hasSize(1);
    }

    raiseAlarm("North door");

    assertThat(taken).isGreaterThan(100);
    assertThat(nextBody()).isEqualTo("North door");
  }

  @Test
  void aStoredSubscriptionThatCannotBeReadIsSkippedAndCanBeRenewed() throws Exception {
    Note<String> note = new Note<>("push " + olga.user(), Codec.TEXT);
    String own = service.subscription().replace(service.origin(), silentOrigin());
    subscribe(olga.id(), own);
    String deep = "{\"1\": {\"x\": " + "[".repeat(31) + "]".repeat(31) + "}}";
    node.tell(replica -> replica.putNote(note, deep, none -> {}));

    raiseAlarm("North door");

    assertThat(nextBody()).isEqualTo("North door");
    subscribe(olga.id(), own);
    assertThat(node.ask(replica -> subscriptions.of(olga.user())).join()).hasSize(1);
    assertThat(node.ask(replica -> replica.readers().faultCount()).join()).isZero();
  }

  @Test
  void anInvitationIsPushed() throws Exception {
    EventId direct =
        act(eve, EventId.VENUE, new Action.Create(JoinRule.INVITE, PowerLevels.USUAL, true));
    act(eve, direct, new Action.Invite(ben.user()));

    assertThat(nextBody()).isEqualTo("An invitation");
  }

  /** In one queue, each 128 of them would take 15 s, and the mock waits for only a minute. */
  @Test
  void aSilentServiceHoldsUpNoOther() throws Exception {
    for (int user = 100; user < 900; user++) {
      subscribe(
          new DeviceId(new UserId(user), 1),
          service.subscription().replace(service.origin(), silentOrigin() + "/" + user));
    }
    raiseAlarm("North door");
    assertThat(nextBody()).isEqualTo("North door");

    raiseAlarm("Now");

    assertThat(nextBody()).isEqualTo("Now");
  }

  /** The second of a room's pushes is sent seconds after the first. */
  private void assertNothingElseComes() throws Exception {
    for (String text : List.of("@Ben one", "@Ben two")) {
      act(eve, lobby, new Action.Post(text, null));
      assertThat(nextBody()).isEqualTo(text);
    }
  }

  private String nextBody() throws Exception {
    return service.next().path("body").asText();
  }

  private EventId raiseAlarm(String text) throws Refused {
    Event alarm = sign(olga, news, new Action.Post(text, null), 0);
    hear(alarm, sign(olga, news, pin(alarm.id(), "urgent"), 0));
    return alarm.id();
  }

  private EventId correct(EventId announcement, String text) throws Exception {
    EventId correction = raiseAlarm(text);
    assertThat(nextBody()).isEqualTo(text);
    act(olga, news, pin(announcement, "$" + correction));
    return correction;
  }

  private static Action pin(EventId message, String value) {
    return new Action.Configure("pin." + message, value);
  }

  private String silentOrigin() {
    return "http://127.0.0.1:" + silentService.getLocalPort();
  }

  private void subscribe(DeviceId device, String json) {
    String settings = json.replaceFirst("\\{", "{\"origin\": \"https://fest.example\", ");
    Subscription subscription = new Subscription(device, Json.parse(settings.getBytes(UTF_8)));
    CompletableFuture<@Nullable Refused> stored = new CompletableFuture<>();
    node.tell(replica -> subscriptions.put(subscription, stored::complete));
    assertThat(stored.join()).isNull();
  }

  private Device enrol(PrintedBadge badge) throws Refused {
    Device device = Device.enrol(badge, SigningKey.generate(random));
    elsewhere.add(device.enrolment());
    hear(device.enrolment(), sign(device, lobby, new Action.Join(), A_MINUTE));
    return device;
  }

  private EventId act(Device author, EventId room, Action action) throws Refused {
    Event event = sign(author, room, action, 0);
    hear(event);
    return event.id();
  }

  private Event sign(Device author, EventId room, Action action, long agoMillis) throws Refused {
    Event event = elsewhere.compose(author, room, action, System.currentTimeMillis() - agoMillis);
    elsewhere.add(event);
    return event;
  }

  /** In one commit. */
  private void hear(Event... events) {
    CompletableFuture<@Nullable Refused> stored = new CompletableFuture<>();
    node.tell(
        replica -> {
          for (Event each : events) replica.importEvent(each, stored::complete);
        });
    assertThat(stored.join()).isNull();
  }
}
