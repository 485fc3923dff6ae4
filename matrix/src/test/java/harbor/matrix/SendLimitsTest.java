package harbor.matrix;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.matrix.http.RateLimit;
import harbor.room.Action;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The buckets' clock stands still unless a test moves it. */
class SendLimitsTest {
  private final AtomicLong now = new AtomicLong();
  private final Phone gateway = Phone.gateway(2);
  private final Attendee olga = new Attendee(1, Role.ORGANISER, "Olga");
  private final String news = olga.creates(JoinRule.PUBLIC);
  private final String hall = olga.creates(JoinRule.PUBLIC);
  private final Client ana;

  SendLimitsTest() {
    gateway.restartWithRateLimits(Clocks.reading(now::get));
    olga.does(news, new Action.Configure("announcements", "true"));
    olga.tells(gateway);
    ana = member(17);
  }

  @AfterEach
  void stop() {
    gateway.close();
  }

  private Client member(int number) {
    Client client = new Browser(number, "Guest").signIn(gateway);
    client.post("/join/" + hall, "{}");
    return client;
  }

  private Client.Reply post(Client client) {
    return client.trySend(hall, "m.room.message", Client.text("Buy now"));
  }

  private static long countOf(int status, int tries, Supplier<Client.Reply> call) {
    List<Integer> statuses = Stream.generate(call).limit(tries).map(Client.Reply::status).toList();
    assertThat(statuses).isSubsetOf(status, 429);
    return statuses.stream().filter(each -> each == status).count();
  }

  /** The first send after a second has the node read its settings, and a read comes after that. */
  private void lay(String key, String value) {
    olga.does(news, new Action.Configure(key, value));
    olga.tells(gateway);
    now.addAndGet(1_000);
    ana.trySend(hall, "no.such.type", "{}");
    ana.get("/joined_rooms");
  }

  @Test
  void aFloodIsRefusedUntilTheTimeThatItIsToldAndNobodyElseIs() {
    assertThat(countOf(200, 50, () -> post(ana))).isEqualTo(20);

    Client.Reply refusal = post(ana);
    assertThat(refusal.error()).isEqualTo("429 M_LIMIT_EXCEEDED");
    assertThat(refusal.json().path("retry_after_ms").asLong()).isEqualTo(1_000);
    assertThat(ana.texts(hall)).hasSize(20);
    post(member(18)).ok();
    assertThat(post(member(17)).status()).as("her second sign-in").isEqualTo(429);
    now.addAndGet(1_000);
    assertThat(countOf(200, 5, () -> post(ana))).isOne();
  }

  @Test
  void aMessageEverySecondNeverMeetsIt() {
    for (int i = 0; i < 100; i++, now.addAndGet(1_000)) post(ana).ok();
  }

  @Test
  void aBrowserWithItsOwnKeyGetsNoMoreDrafts() {
    Client browser = new Browser(19, "Cy").signInWithOwnKey(gateway);

    assertThat(countOf(428, 15, () -> browser.call("POST", "/createRoom", "{}"))).isEqualTo(10);
  }

  @Test
  void roomsAreCountedApartFromMessagesAndReportsFromBoth() {
    assertThat(countOf(200, 40, () -> ana.call("POST", "/createRoom", "{}"))).isEqualTo(10);

    Client.Reply refusal = ana.call("POST", "/createRoom", "{}");
    assertThat(refusal.json().path("retry_after_ms").asLong()).isEqualTo(120_000);
    assertThat(refusal.json().path("chat.harbor.limit").asText()).isEqualTo("rooms");
    post(ana).ok();
    member(18);
    ana.post("/users/@u18:harbor/report", "{'reason':'Rude'}");
  }

  @Test
  void aNewRoomsInvitationsCountAsMessagesAndMayOverdrawOnce() {
    String invitees =
        IntStream.range(100, 130).mapToObj("'@u%d:harbor'"::formatted).collect(joining(","));
    Supplier<Client.Reply> create =
        () -> ana.call("POST", "/createRoom", "{'invite':[" + invitees + "]}");

    assertThat(countOf(200, 15, create)).isOne();
    assertThat(post(ana).json().path("retry_after_ms").asLong()).isEqualTo(11_000);
    assertThat(countOf(200, 15, () -> ana.call("POST", "/createRoom", "{}"))).isEqualTo(9);
  }

  @Test
  void whatIsRefusedAnywayCostsNothingAndDeletingIsNeverRefused() {
    String own = ana.say(hall, "Oops");
    String toNothing =
        "{'m.relates_to':{'rel_type':'m.annotation','key':'x','event_id':'$%s'}}"
            .formatted("0".repeat(40));

    assertThat(countOf(404, 40, () -> ana.trySend(hall, "m.reaction", toNothing))).isEqualTo(40);
    assertThat(countOf(200, 25, () -> post(ana))).isEqualTo(19);
    ana.put("/rooms/" + hall + "/redact/" + own + "/1", "{}");
  }

  @Test
  void anOrganiserChangesAndLiftsItAndNonsenseGivesTheUsual() {
    lay("messages-per-minute", "6");
    assertThat(countOf(200, 5, () -> post(ana))).isEqualTo(2);
    lay("messages-per-minute", "off");
    assertThat(countOf(200, 30, () -> post(ana))).isEqualTo(30);
    lay("messages-per-minute", "0");
    assertThat(countOf(200, 30, () -> post(ana))).isEqualTo(20);
  }

  @Test
  void aModeratorOfTheAnnouncementsCannot() {
    ana.post("/join/" + news, "{}");
    olga.does(news, new Action.SetPower(PowerLevels.USUAL.with(new UserId(17), 50)));
    olga.tells(gateway);
    String settings = "/rooms/" + news + "/state/chat.harbor.setting/";

    ana.put(settings + "slow_mode", "{'value':'5'}");
    assertThat(ana.call("PUT", settings + "messages-per-minute", "{'value':'off'}").status())
        .isEqualTo(403);
  }

  @Test
  void aServersOwnUserHasNoLimit() {
    Client own = gateway.owner();
    own.post("/join/" + hall, "{}");

    assertThat(countOf(200, 30, () -> post(own))).isEqualTo(30);
  }

  @Test
  void aCrowdThatComesAndGoesDoesNotMakeAFlooderForgotten() {
    RateLimit limit = new RateLimit(20, 1_000, 8_000, Clocks.reading(now::get));
    while (limit.trySpend("flooder")) {}

    for (int sender = 0; sender < 6_000; sender++) assertThat(limit.trySpend(sender)).isTrue();

    assertThat(limit.spendOrWait("flooder", 1)).isEqualTo(1_000);
    for (int sender = 6_000; sender < 14_000; sender++) limit.spend(sender);
    assertThat(limit.trySpend("flooder")).as("beyond the bound on memory").isTrue();
  }
}
