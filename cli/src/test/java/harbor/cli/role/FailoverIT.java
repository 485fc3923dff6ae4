package harbor.cli.role;

import static harbor.cli.role.Calls.nowMillis;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.cli.role.Calls.Call;
import harbor.cli.role.RoamingClient.Said;
import harbor.lab.process.ReservedPorts;
import harbor.room.identity.PrintedBadge;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Two home servers on one PostgreSQL, a gateway, and clients that never stop. Every call is kept in
 * target/failover-calls.jsonl. The properties failover.laps and failover.history give more laps of
 * all the faults, and a number of events to begin with.
 */
class FailoverIT {
  private static final long TAKEOVER_MILLIS_MAX = 10_000;
  private static final int LAPS = Integer.getInteger("failover.laps", 1);
  private static final int HISTORY_EVENTS = Integer.getInteger("failover.history", 0);
  private static final long PAUSE_MILLIS = 40;
  private static final String SETTING = "user/@u3:harbor/account_data/org.example.round";

  private enum Fault {
    KILL,
    FREEZE,
    FREEZE_IN_A_TRANSACTION,
    CUT_FROM_THE_DATABASE,
    STOP
  }

  @TempDir Path folder;
  private final Calls calls = new Calls();
  private final List<RoamingClient> atHome = new ArrayList<>();
  private SmallVenue venue;
  private ScratchDatabase database;
  private HomeServer active;
  private HomeServer standby;
  private RoamingClient atGateway;
  private int gatewayPort;
  private String anasToken;

  @BeforeEach
  void startAll() throws Exception {
    venue = new SmallVenue(folder);
    database = new ScratchDatabase(folder);
    active = new HomeServer("a", venue, database);
    standby = new HomeServer("b", venue, database);
    String events = " --import v/venue.events" + PastTalk.optionFor(folder, HISTORY_EVENTS);
    gatewayPort = ReservedPorts.next();
    RunningNode gateway =
        venue.start(
            "%s%s --api-port %d --home 127.0.0.1:%d,127.0.0.1:%d"
                .formatted(
                    SmallVenue.GATEWAY, events, gatewayPort, active.nodePort, standby.nodePort));
    RunningNode home = active.start(" --badge v/badges/u1.badge" + events);
    while (HISTORY_EVENTS > 0
        && !(home.output().contains("log in") && gateway.output().contains("log in")))
      Thread.sleep(1_000);
    home.join(venue.room);
    gateway.join(venue.room);
    Files.createDirectory(folder.resolve("b"));
    venue.shell.run("cp", "-a", "a/keys", "b");
    standby.start("");
    noteEveryWriter();

    List<Integer> homes = List.of(active.apiPort, standby.apiPort);
    atHome.add(new RoamingClient("owner", calls, home.password(), venue.room, homes, PAUSE_MILLIS));
    for (String user : List.of("u3", "u4", "u5")) {
      String badge = Files.readString(folder.resolve("v/badges/" + user + ".badge")).strip();
      String token = Guest.tokenOn(home, PrintedBadge.parse(badge));
      String join = "join/" + RunningNode.id(venue.room);
      Shell.await(
          "a guest joins", () -> calls.make(active.apiPort, token, "POST", join, "{}").succeeded());
      atHome.add(new RoamingClient(user, calls, token, venue.room, homes, PAUSE_MILLIS));
    }
    anasToken = atHome.get(1).token;
    atGateway =
        new RoamingClient(
            "gateway", calls, gateway.password(), venue.room, List.of(gatewayPort), PAUSE_MILLIS);
    everyone().forEach(RoamingClient::start);
  }

  @AfterEach
  void stopAll() throws Exception {
    calls.writeTo(Path.of("target/failover-calls.jsonl"));
    for (HomeServer each : List.of(active, standby)) {
      Files.writeString(Path.of("target/failover-" + each.name + ".log"), each.allOutput());
    }
    for (RoamingClient client : everyone()) client.finish();
    venue.killAll();
    active.close();
    standby.close();
    database.close();
  }

  @Test
  void theStandbyTakesOverWithinTenSecondsOfEveryFaultAndNothingConfirmedIsLost() throws Exception {
    for (int lap = 0; lap < LAPS; lap++) {
      for (Fault fault : Fault.values()) survive(fault);
      surviveTheLossOfTheDatabase();
    }
    for (RoamingClient client : everyone()) client.finish();
    assertEveryConfirmedMessageIsShownOnceAndInOrder();
    assertNoWriterEverCameBack();
    assertThat(calls.all())
        .allSatisfy(call -> assertThat(call.status()).as("%s", call).isIn(0, 200, 404, 503));
    assertThat(active.allOutput() + standby.allOutput())
        .doesNotContain(ScratchDatabase.PASSWORD, "\tat ");
  }

  private void survive(Fault fault) throws Exception {
    awaitCalm();
    String setting = "{\"at\":" + nowMillis() + "}";
    assertThat(calls.make(active.apiPort, anasToken, "PUT", SETTING, setting).succeeded()).isTrue();
    Said earlier = atHome.get(1).awaitFirstAfter(nowMillis());
    Shell.await(
        "it has left the home server", () -> !deliveryOf(earlier).equals("only_on_this_device"));
    String delivery = deliveryOf(earlier);

    long struckAt = strike(fault);
    HomeServer old = active;
    active = standby;
    standby = old;
    long slowestMillis = 0;
    for (RoamingClient client : atHome) {
      Call first = client.awaitFirstConfirmedBy(active.apiPort, struckAt).confirmation();
      slowestMillis = Math.max(slowestMillis, first.endedAt() - struckAt);
    }
    long takenOverAt = nowMillis();
    Said fromTheHall = atGateway.awaitFirstAfter(takenOverAt);
    Shell.await("the gateway has found the standby", () -> eventOf(fromTheHall).succeeded());
    System.out.printf(
        "failover: %s: all clients confirmed again after %d ms, the gateway heard after %d ms%n",
        fault, slowestMillis, nowMillis() - struckAt);
    assertThat(slowestMillis).as("%s", fault).isLessThan(TAKEOVER_MILLIS_MAX);

    assertThat(calls.make(active.apiPort, anasToken, "GET", SETTING, "").answer())
        .isEqualTo(setting);
    assertThat(deliveryOf(earlier)).isEqualTo(delivery);
    assertThat(atHome.get(1).say(earlier.text(), active.apiPort).answer())
        .isEqualTo(earlier.confirmation().answer());

    mend(fault);
    awaitCalm();
    assertThat(calls.all())
        .as("answers from the old one after %s", fault)
        .filteredOn(call -> call.port() == old.apiPort && call.endedAt() > takenOverAt)
        .isNotEmpty()
        .noneMatch(Call::succeeded);
  }

  /** Returns when it struck. */
  private long strike(Fault fault) throws Exception {
    long now = nowMillis();
    switch (fault) {
      case KILL -> active.process().kill();
      case FREEZE -> active.signal("STOP");
      case FREEZE_IN_A_TRANSACTION -> {
        active.signal("STOP");
        String open =
            "SELECT 1 FROM pg_stat_activity WHERE state = 'idle in transaction' AND backend_xid IS NOT NULL";
        if (database.sql(open).isEmpty()) {
          active.signal("CONT");
          Thread.sleep(100);
          return strike(fault);
        }
      }
      case CUT_FROM_THE_DATABASE -> active.pathToDatabase.silence();
      case STOP -> assertThat(active.process().stop()).isZero();
    }
    return now;
  }

  private void mend(Fault fault) throws Exception {
    switch (fault) {
      case KILL, STOP -> standby.start("");
      case CUT_FROM_THE_DATABASE -> standby.pathToDatabase.mend();
      case FREEZE, FREEZE_IN_A_TRANSACTION -> thawAmidQuestions();
    }
  }

  /** They lie in its sockets as it wakes. Some it could answer from memory, at once. */
  private void thawAmidQuestions() throws Exception {
    List<CompletableFuture<Call>> waiting = new ArrayList<>();
    int port = standby.apiPort;
    for (int i = 0; i < 5; i++) {
      for (String path :
          List.of("account/whoami", "/_matrix/client/versions", "sync", "/health/ready")) {
        waiting.add(calls.begin(port, anasToken, "GET", path, "", 30));
      }
      waiting.add(calls.begin(port, anasToken, "PUT", SETTING, "{\"stale\":true}", 30));
    }
    Thread.sleep(300);
    standby.signal("CONT");
    waiting.forEach(CompletableFuture::join);
  }

  /** For longer than a lease. Either server may come out on top. */
  private void surviveTheLossOfTheDatabase() throws Exception {
    database.crash();
    Thread.sleep(8_000);
    for (HomeServer each : List.of(active, standby))
      assertThat(readiness(each).status()).isEqualTo(503);
    database.start();
    long backAt = nowMillis();
    int port = 0;
    for (RoamingClient client : atHome) port = client.awaitFirstAfter(backAt).confirmation().port();
    System.out.printf(
        "failover: the database is back: all confirmed again after %d ms%n", nowMillis() - backAt);
    if (port == active.apiPort) return;
    HomeServer old = active;
    active = standby;
    standby = old;
  }

  /** As a balancer sees it. */
  private void awaitCalm() throws Exception {
    Shell.await("one is ready", () -> readiness(active).succeeded());
    Shell.await("the other stands by", () -> readiness(standby).answer().contains("STANDBY"));
  }

  private Call readiness(HomeServer server) {
    return calls.make(server.apiPort, "", "GET", "/health/ready", "");
  }

  private Call eventOf(Said said) {
    String path = "rooms/" + RunningNode.id(venue.room) + "/event/" + said.eventId();
    return calls.make(active.apiPort, anasToken, "GET", path, "");
  }

  private String deliveryOf(Said said) {
    return eventOf(said).json().path("unsigned").required("chat.harbor.delivery").asText();
  }

  /** The database's own record, which owes nothing to the lease. */
  private void noteEveryWriter() throws Exception {
    database.sql(
        """
        CREATE TABLE writes (number BIGSERIAL, writer TEXT);
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO writes (writer) VALUES (current_setting('application_name')); RETURN NULL;
        END $$;
        CREATE TRIGGER note AFTER INSERT ON events EXECUTE FUNCTION note();
        CREATE TRIGGER note AFTER INSERT ON notes EXECUTE FUNCTION note()
        """);
  }

  private void assertNoWriterEverCameBack() throws Exception {
    String turns =
        """
        SELECT writer FROM (SELECT writer, lag(writer) OVER (ORDER BY number) AS last FROM writes) AS w
        WHERE writer IS DISTINCT FROM last
        """;
    assertThat(database.sql(turns).lines())
        .doesNotHaveDuplicates()
        .hasSize(1 + LAPS * (Fault.values().length + 1));
  }

  private void assertEveryConfirmedMessageIsShownOnceAndInOrder() throws Exception {
    Shell.await(
        "both show the same",
        () -> timeline(active.apiPort, anasToken).equals(timeline(gatewayPort, atGateway.token)));
    List<String> shown = timeline(active.apiPort, anasToken);
    for (RoamingClient client : everyone()) {
      // Its last attempt may have got through unconfirmed.
      String open = client.getName() + "-" + client.said.size() + " ";
      assertThat(
              shown.stream()
                  .filter(line -> line.startsWith(client.getName()) && !line.startsWith(open))
                  .toList())
          .isEqualTo(client.said.stream().map(said -> said.text() + " " + said.eventId()).toList());
    }
    System.out.printf("failover: %d calls, %d messages%n", calls.all().size(), shown.size());
  }

  private List<String> timeline(int port, String token) {
    List<String> lines = new ArrayList<>();
    String path = "rooms/" + RunningNode.id(venue.room) + "/messages?dir=f&limit=1000";
    for (String from = ""; ; ) {
      JsonNode page = calls.make(port, token, "GET", path + from, "").json();
      for (JsonNode event : page.required("chunk")) {
        if (!event.path("content").has("body")) continue;
        lines.add(event.at("/content/body").asText() + " " + event.path("event_id").asText());
      }
      if (!page.has("end") || page.path("chunk").isEmpty()) return lines;
      from = "&from=" + page.path("end").asText();
    }
  }

  private List<RoamingClient> everyone() {
    List<RoamingClient> all = new ArrayList<>(atHome);
    all.add(atGateway);
    return all;
  }
}
