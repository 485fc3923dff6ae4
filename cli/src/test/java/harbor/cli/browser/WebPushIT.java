package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.microsoft.playwright.CDPSession;
import com.microsoft.playwright.options.AriaRole;
import harbor.cli.push.MockPushService;
import harbor.cli.role.SmallVenue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/**
 * From a message at another node, through the home server and a mock service, to a notification.
 */
class WebPushIT extends BrowserTest {
  @Test
  void aClosedAppIsToldOfMentionsAnnouncementsAndPrivateTalkAndOfNothingElse() throws Exception {
    try (MockPushService service = new MockPushService()) {
      Host home =
          startHome(SelfSigned.optionsIn(venue.shell) + " --push-service " + service.origin());
      Cable internet = internetTo(home);
      String badge = venue.shell.runHarbor("venue badge v --role organiser Olga");
      Host olga =
          start("phone --data olga --badge " + badge + " --home 127.0.0.1:" + internet.port());
      olga.node().join(venue.room);
      Chat ben = subscribe(home, service);
      assertThat(ben.page().getByText("A locked phone is told of")).isVisible();
      ben.tab().audit("push-on");
      ben.page().navigate("about:blank");
      home.crash();
      home.restart();
      internet.leadTo(SmallVenue.portOf(home.node()));

      olga.say(venue.room, "For nobody in particular");
      service.failures.set(1);
      mention(olga, "Look, <b>Ben</b>");
      JsonNode mention = service.next();
      assertThat(mention.path("title").asText()).isEqualTo("Olga in Hall");
      assertThat(mention.path("body").asText()).isEqualTo("Look, <b>Ben</b>");

      Map<String, ?> direct = Map.of("is_direct", true, "invite", List.of("@u4:harbor"));
      String id = olga.call("POST", "createRoom", direct).path("room_id").asText();
      assertThat(service.next().toString()).contains(id, "An invitation");
      ben.page().navigate(home.publicAddress() + "/#/room/" + id);
      ben.tab().button("Accept").click();
      ben.composer().waitFor();
      ben.page().evaluate("id => { location.hash = `#/room/!${id}:harbor` }", venue.room);
      assertThat(ben.page().locator("main h1")).hasText("Hall");
      ben.tab().find(AriaRole.LINK, "Members").click();
      ben.page()
          .waitForResponse(
              answer ->
                  String.valueOf(answer.request().postData())
                      .matches(".*p256dh.*" + venue.room + ".*"),
              () -> ben.tab().button("Mute").click());
      mention(olga, "In the muted room");
      olga.say(id.replaceAll("!|:harbor", ""), "A private walrus");
      assertThat(service.next().toString())
          .contains(id, "A private message")
          .doesNotContain("walrus");

      String news = olga.createRoom("News");
      String setting = "rooms/!" + news + ":harbor/state/chat.harbor.setting/announcements";
      olga.call("PUT", setting, Map.of("value", "true"));
      olga.say(news, "Lunch is served");
      assertThat(service.next().path("body").asText()).isEqualTo("Lunch is served");

      deliver(mention, ben, home);
      Object shown =
          ben.page()
              .evaluate(
                  """
                  async () => (await (await navigator.serviceWorker.ready).getNotifications())
                    .map(({ body }) => body)
                  """);
      assertThat(shown).isEqualTo(List.of("Look, <b>Ben</b>"));
    }
  }

  @Test
  void whatIsDeletedWhileTheServiceIsDownIsNotToldButASlowClockHidesNothing() throws Exception {
    try (MockPushService service = new MockPushService()) {
      Host home =
          startHome(SelfSigned.optionsIn(venue.shell) + " --push-service " + service.origin());
      Host ana =
          start(
              SmallVenue.ANA
                  + " --clock-skew-ms -43200000 --home 127.0.0.1:"
                  + internetTo(home).port());
      ana.node().join(venue.room);
      Chat ben = subscribe(home, service);
      assertThat(ben.page().getByText("A locked phone is told of")).isVisible();

      mention(ana, "From half a day ago");
      assertThat(service.next().path("body").asText()).isEqualTo("From half a day ago");

      service.failures.set(Integer.MAX_VALUE);
      String regretted = mention(ana, "An insult");
      ana.call("PUT", "rooms/!" + venue.room + ":harbor/redact/" + regretted + "/1", Map.of());
      ben.page().evaluate("id => { location.hash = `#/room/!${id}:harbor` }", venue.room);
      assertThat(ben.timeline()).containsText(Pattern.compile("deleted", Pattern.CASE_INSENSITIVE));
      service.failures.set(0);
      // A retry comes within seconds, and the room's next push would take its place.
      Thread.sleep(7_000);
      mention(ana, "Sorry");
      assertThat(service.next().path("body").asText()).isEqualTo("Sorry");
    }
  }

  @Test
  void anAddressThatIsNoKnownServiceIsRefusedAndThePageSaysSo() throws Exception {
    try (MockPushService madeUp = new MockPushService()) {
      Chat ben = subscribe(startHome(SelfSigned.optionsIn(venue.shell)), madeUp);

      assertThat(ben.page().getByText("does not know this browser's push service")).isVisible();
    }
  }

  private Chat subscribe(Host home, MockPushService service) throws Exception {
    Chat ben = arrive(home, "u4");
    ben.page().context().grantPermissions(List.of("notifications"));
    ben.page().addInitScript("if (window.PushManager) {" + service.script() + "}");
    ben.page().evaluate("() => { location.hash = '#/settings' }");
    ben.page().reload();
    return ben;
  }

  private String mention(Host writer, String text) throws Exception {
    Map<String, ?> ben = Map.of("user_ids", List.of("@u4:harbor"));
    return writer
        .call(
            "PUT",
            "rooms/!" + venue.room + ":harbor/send/m.room.message/" + text.hashCode(),
            Map.of("msgtype", "m.text", "body", text, "m.mentions", ben))
        .path("event_id")
        .asText();
  }

  /** As the browser's own service would, once the browser has decrypted it. */
  private static void deliver(JsonNode push, Chat to, Host origin) throws Exception {
    CDPSession browser = to.page().context().newCDPSession(to.page());
    List<String> registrations = new ArrayList<>();
    browser.on(
        "ServiceWorker.workerRegistrationUpdated",
        event -> {
          for (JsonElement each : event.getAsJsonArray("registrations"))
            if (!each.getAsJsonObject().get("isDeleted").getAsBoolean())
              registrations.add(each.getAsJsonObject().get("registrationId").getAsString());
        });
    to.page().evaluate("() => navigator.serviceWorker.ready.then(() => true)");
    browser.send("ServiceWorker.enable");
    to.page().waitForCondition(() -> !registrations.isEmpty());
    JsonObject message = new JsonObject();
    message.addProperty("origin", origin.publicAddress());
    message.addProperty("registrationId", registrations.get(0));
    message.addProperty("data", push.toString());
    // Chromium may forget a notification that is listed while it is being shown.
    List<String> happenings = notificationLogOf(browser);
    browser.send("ServiceWorker.deliverPushMessage", message);
    to.page().waitForCondition(() -> happenings.contains("Notification displayed"));
  }

  private static List<String> notificationLogOf(CDPSession browser) {
    List<String> names = new ArrayList<>();
    browser.on(
        "BackgroundService.backgroundServiceEventReceived",
        event ->
            names.add(
                event.getAsJsonObject("backgroundServiceEvent").get("eventName").getAsString()));
    JsonObject service = new JsonObject();
    service.addProperty("service", "notifications");
    browser.send("BackgroundService.startObserving", service);
    service.addProperty("shouldRecord", true);
    browser.send("BackgroundService.setRecording", service);
    return names;
  }
}
