package harbor.cli.role;

import static harbor.cli.role.SmallVenue.ANA;
import static harbor.cli.role.SmallVenue.BEN;
import static harbor.cli.role.SmallVenue.GATEWAY;
import static harbor.cli.role.SmallVenue.portOf;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.cli.role.CountingAir.Count;
import harbor.lab.process.Loner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What real nodes say of themselves, against what is really so. */
class MonitoringIT {
  private static final String KNOWING = " --import v/venue.events";

  @TempDir Path folder;
  private SmallVenue venue;
  private String room;

  @BeforeEach
  void makeVenue() throws Exception {
    venue = new SmallVenue(folder);
    room = venue.room;
  }

  @AfterEach
  void killAll() throws InterruptedException {
    venue.killAll();
  }

  @Test
  void theFramesAndBytesThatAreCountedAreThoseThatTheAirCarried() throws Exception {
    try (CountingAir air = new CountingAir()) {
      RunningNode gateway = venue.start(GATEWAY + KNOWING + air.optionsFor(1));
      RunningNode ana = venue.start(ANA + air.optionsFor(2));
      gateway.join(room);
      ana.join(room);
      ana.say(room, "a long one, ".repeat(60));
      gateway.awaitTexts(room, "a long one, ".repeat(60));

      Shell.await(
          "the counts agree, between two frames",
          () -> {
            Scrape now = scrape(gateway);
            return counted(now, "sent").equals(air.sentBy(1))
                && counted(now, "received").equals(air.heardBy(1));
          });
      assertThat(air.sentBy(1).bytes()).isGreaterThan(200).isNotEqualTo(air.heardBy(1).bytes());
      assertThat(scrape(gateway).of("link_neighbours bluetooth_broadcast")).isEqualTo(1);
    }
  }

  @Test
  void aGatewayThatIsCutShowsAsCutEvenAfterTheHomeServerRestarts() throws Exception {
    RunningNode home = venue.startHome();
    RunningNode gateway = venue.start(GATEWAY + " --home 127.0.0.1:" + portOf(home));
    awaitMetric(home, "gateway_connected Gateway", 1);

    long cutAt = System.currentTimeMillis();
    gateway.kill();
    awaitMetric(home, "gateway_connected Gateway", 0);
    JsonNode cut = overview(home).path("gateways");
    assertThat(cut.at("/0/since").asLong()).isBetween(cutAt, System.currentTimeMillis());
    assertThat(findings(home)).contains("The gateway “Gateway” is cut off.");

    home.stop();
    RunningNode again = venue.startHome();
    assertThat(overview(again).path("gateways")).isEqualTo(cut);

    venue.start(GATEWAY + " --home 127.0.0.1:" + portOf(again));
    awaitMetric(again, "gateway_connected Gateway", 1);
    assertThat(findings(again)).doesNotContain("cut off");
  }

  @Test
  void aHomeServerThatDiesIsNamedByTheOther() throws Exception {
    venue.shell.runHarbor("venue badge v --role home Spare");
    List<String> addresses = Loner.freeAddresses(2);
    String both = " --home " + String.join(",", addresses) + " --listen ";
    RunningNode home = venue.start(SmallVenue.HOME + both + addresses.get(0));
    String second = "home --data spare --badge v/badges/u6.badge" + both + addresses.get(1);
    RunningNode spare = venue.start(second);
    spare.join(room);
    spare.say(room, "here");
    home.join(room);
    home.awaitTexts(room, "here");

    spare.kill();
    String missed = "“Spare” is out of reach";
    awaitFindings(home, "it is missed", now -> now.contains(missed));

    spare = venue.start(second);
    // A server that is in reach has its own findings shown under its name, without quotes.
    awaitFindings(
        home,
        "it is back",
        now -> now.contains("Spare: No gateway has connected yet.") && !now.contains("“Spare”"));

    spare.kill();
    awaitFindings(home, "it is missed again", now -> now.contains(missed));
    venue.shell.runHarbor("venue revoke v u6 --keep-nothing --force");
    awaitFindings(home, "none is missed", now -> !now.contains("between the home servers"));
  }

  @Test
  void theFiguresLeaveOutARevokedBadgeAndOutlastARestart() throws Exception {
    RunningNode home = venue.startHome();
    RunningNode gateway = venue.start(GATEWAY + " --home 127.0.0.1:" + portOf(home));
    awaitMetric(home, "gateway_connected Gateway", 1);
    for (String phone : List.of(ANA, BEN)) {
      RunningNode each = venue.start(phone + " --home 127.0.0.1:" + portOf(home));
      each.join(room);
      each.say(room, "hello");
    }
    Shell.await("both have written", () -> overview(home).path("people_active").asInt() == 2);
    venue.shell.runHarbor("venue revoke v u4 --keep-nothing");
    Shell.await("one badge is in use", () -> overview(home).path("people").asInt() == 1);

    home.kill();
    gateway.kill();
    long diedAt = System.currentTimeMillis();
    JsonNode again = overview(venue.startHome());

    assertThat(again.path("people").asInt()).isOne();
    assertThat(again.path("people_active").asInt()).isOne();
    assertThat(again.at("/gateways/0/since").asLong()).isPositive().isLessThanOrEqualTo(diedAt);
  }

  @Test
  void aSilentStallShowsAtBothEndsAndOwnEventsPileUpUntilItEnds() throws Exception {
    RunningNode home = venue.startHome();
    RunningNode gateway;
    try (StallingProxy internet = new StallingProxy(portOf(home))) {
      gateway = venue.start(GATEWAY + " --home 127.0.0.1:" + internet.port());
      gateway.join(room);
      gateway.say(room, "before");
      home.join(room);
      home.awaitTexts(room, "before");
      awaitMetric(gateway, "own_events_not_at_home", 0);

      internet.stallForGood();
      gateway.say(room, "one");
      gateway.say(room, "two");
      awaitMetric(home, "gateway_connected Gateway", 0);
      awaitMetric(gateway, "online", 0);
      assertThat(scrape(gateway).of("own_events_only_here")).isEqualTo(2);
      assertThat(scrape(gateway).of("own_events_not_at_home")).isEqualTo(2);
      assertThat(findings(gateway)).contains("The home server is out of reach.");
      gateway.say(room, "three");
      awaitMetric(gateway, "messages_since_cut", 1);
    }
    gateway.stop();
    gateway = venue.start(GATEWAY + " --home 127.0.0.1:" + portOf(home));
    awaitMetric(gateway, "own_events_not_at_home", 0);
    assertThat(scrape(gateway).of("own_events_only_here")).isZero();
  }

  @Test
  void aWaitIsByTheSendersClockAndOneFromTheFutureIsSetAside() throws Exception {
    RunningNode home =
        venue.start(SmallVenue.HOME + " --listen 127.0.0.1:0 --clock-skew-ms 400000");
    String dialling = " --home 127.0.0.1:" + portOf(home);
    RunningNode ana = venue.start(ANA + dialling);
    ana.join(room);
    ana.say(room, "seems 400 s old");
    awaitMetric(home, "message_wait_seconds_count", 1);
    RunningNode ben = venue.start(BEN + dialling + " --clock-skew-ms 4000000");
    ben.join(room);
    ben.say(room, "from the future");
    awaitMetric(home, "messages_from_the_future_total", 1);

    Scrape now = scrape(home);
    assertThat(now.of("message_wait_seconds_bucket 300.0")).isZero();
    assertThat(now.of("message_wait_seconds_bucket 600.0")).isEqualTo(1);
    assertThat(now.of("message_wait_seconds_count")).isEqualTo(1);
    assertThat(now.of("commit_seconds_count")).isGreaterThan(2);
    assertThat(now.of("link_neighbours internet")).isEqualTo(2);
    assertThat(overview(home).path("gateways")).isEmpty();
  }

  @Test
  void aFullDiskMakesANodeUnreadyBeforeAnyWriteIsRefusedButLeavesItLive() throws Exception {
    RunningNode gateway = venue.start(GATEWAY + KNOWING);
    awaitReadiness(gateway, "{\"status\":\"ok\"}\n200");
    Path store = folder.resolve("gateway/store");
    Shell.await(
        "the size is that of the files",
        () ->
            scrape(gateway).of("storage_used_bytes")
                == Files.size(store.resolve("harbor.db"))
                    + Files.size(store.resolve("harbor.db-wal")));

    Files.writeString(folder.resolve("gateway/quota"), "0");
    awaitReadiness(gateway, "CHAT.HARBOR_STORAGE_FULL");
    assertThat(get(venue.shell, gateway, "/health/ready", "")).endsWith("503");
    assertThat(get(venue.shell, gateway, "/health/live", "")).endsWith("200");
    assertThat(scrape(gateway).of("storage_writable")).isZero();
    assertThat(findings(gateway)).contains("The disk is full");

    Files.delete(folder.resolve("gateway/quota"));
    awaitReadiness(gateway, "\n200");
  }

  @Test
  void theTokenForMetricsOpensThemAndNothingElse() throws Exception {
    RunningNode gateway = venue.start(GATEWAY);
    RunningNode ana = venue.start(ANA);
    String token = Scrape.tokenOf(venue.shell, gateway);
    String overview = "/_matrix/client/unstable/chat.harbor/overview";

    assertThat(get(venue.shell, gateway, "/metrics", "")).endsWith("401");
    assertThat(get(venue.shell, gateway, "/metrics", token + "x")).endsWith("401");
    assertThat(get(venue.shell, gateway, "/metrics", token)).endsWith("200");
    assertThat(get(venue.shell, gateway, overview, token)).endsWith("401");
    assertThat(get(venue.shell, gateway, overview, "")).endsWith("401");
    assertThat(get(venue.shell, ana, "/metrics", ana.password())).endsWith("404");
  }

  /** The body, and the status on a line of its own. */
  static String get(Shell shell, RunningNode node, String path, String token) throws Exception {
    String header = token.isEmpty() ? "Authorization:" : "Authorization: Bearer " + token;
    return shell.run(
        "curl", "-sS", "--noproxy", "*", "-w", "\n%{http_code}", "-H", header, node.url() + path);
  }

  private Scrape scrape(RunningNode node) throws Exception {
    return Scrape.of(venue.shell, node);
  }

  private static Count counted(Scrape scrape, String way) {
    return new Count(
        scrape.of("link_" + way + "_frames_total bluetooth_broadcast"),
        scrape.of("link_" + way + "_bytes_total bluetooth_broadcast"));
  }

  private void awaitMetric(RunningNode node, String sample, long value) throws Exception {
    Shell.await(sample + " is " + value, () -> scrape(node).of(sample) == value);
  }

  private void awaitReadiness(RunningNode node, String part) throws Exception {
    Shell.await(
        "readiness says " + part, () -> get(venue.shell, node, "/health/ready", "").contains(part));
  }

  private static void awaitFindings(RunningNode node, String what, Predicate<String> condition)
      throws Exception {
    try {
      Shell.await(what, () -> condition.test(findings(node)));
    } catch (AssertionError e) {
      throw new AssertionError(e.getMessage() + ", and the findings are " + findings(node), e);
    }
  }

  private static JsonNode overview(RunningNode node) throws Exception {
    return node.call("GET", "unstable/chat.harbor/overview", "");
  }

  private static String findings(RunningNode node) throws Exception {
    return overview(node).path("findings").toString();
  }
}
