package harbor.assembly.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.Status;
import harbor.node.delivery.UndeliveredCounts;
import harbor.node.monitor.Reading;
import harbor.node.monitor.Waits;
import harbor.node.store.Space;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.sync.link.Link;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DiagnosisTest {
  private Role role = Role.GATEWAY;
  private boolean online = true;
  private int nearby = 3;
  private boolean timeConfirmed = true;
  private boolean needsUpgrade;
  private List<String> outdated = List.of();
  private int missing;
  private int onlyHere;
  private long freeBytes = 1L << 30;
  private int connections = 10;
  private @Nullable Instant certificateEnd;
  private Waits waits = Waits.NONE;
  private final List<Reading.Gateway> gateways = new ArrayList<>();
  private Reading before = read(0);

  @Test
  void aSoundGatewayHasNoFindings() {
    waits = waits.withArrival(2_000).withCommit(20);
    assertThat(findings()).isEmpty();
  }

  @Test
  void aGatewayThatServesOnlyBrowsersIsSound() {
    nearby = 0;

    assertThat(findings()).isEmpty();
  }

  @Test
  void withoutTheHomeServerAGatewayMissesTheOthersItself() {
    gateways.add(new Reading.Gateway(new UserId(2), "Lobby", false, 1));
    assertThat(findings()).isEmpty();

    online = false;
    assertThat(findings()).contains("These gateways are not heard from here: Lobby.");
  }

  @Test
  void faultsComeBeforeWarnings() {
    freeBytes = 5_000_000;
    online = false;
    nearby = 0;
    missing = 12;
    connections = 95;

    assertThat(findings())
        .containsExactly(
            "The home server is out of reach.",
            "Less than 100 MB of storage is left.",
            "No other node has been heard nearby.",
            "This node is catching up: 12 events are missing, at least.",
            "This node has nearly all the connections that it can take.");
  }

  @Test
  void oneCutGatewayIsNamedButAllOfThemAreTheVenuesInternet() {
    role = Role.HOME;
    gateways.add(new Reading.Gateway(new UserId(2), "Lobby", false, 1));
    gateways.add(new Reading.Gateway(new UserId(3), "Hall", true, 0));
    assertThat(findings()).containsExactly("The gateway “Lobby” is cut off.");

    gateways.set(1, new Reading.Gateway(new UserId(3), "Hall", false, 1));
    assertThat(findings()).containsExactly("No gateway is connected.");
  }

  @Test
  void aGatewayThatWasNeverStartedIsMissed() {
    role = Role.HOME;
    gateways.add(new Reading.Gateway(new UserId(2), "Lobby", false, Reading.Gateway.NEVER));
    assertThat(findings()).containsExactly("No gateway has connected yet.");

    gateways.add(new Reading.Gateway(new UserId(3), "Hall", true, 1));
    assertThat(findings()).containsExactly("The gateway “Lobby” has never connected.");
  }

  @Test
  void anUnconfirmedTimeCountsOnceItHasLasted() {
    timeConfirmed = false;
    assertThat(findings()).isEmpty();

    before = read(0);
    assertThat(findings()).containsExactly("No other node has confirmed this node's time.");
  }

  @Test
  void bothEndsOfAHalfUpgradedVenueAreNamed() {
    needsUpgrade = true;
    outdated = List.of("East hall");

    assertThat(findings())
        .containsExactly(
            "This node needs an upgrade, and may not show all that is said.",
            "“East hall” runs Harbor 7a7a5428 or older, and is refused.");
  }

  @Test
  void anEventThatIsOnlyHereCountsOnceItHasStayed() {
    onlyHere = 1;
    assertThat(findings()).isEmpty();

    before = read(0);
    assertThat(findings()).containsExactly("1 event is on this node and nowhere else.");
  }

  @Test
  void lateMessagesAndASlowDiskAreForgottenOnceTheyArePast() {
    waits = waits.withArrival(31_000).withCommit(1_500);
    assertThat(findings()).hasSize(2);

    before = read(0);
    assertThat(findings()).isEmpty();
  }

  @Test
  void messagesFromTheFuturePointToAClock() {
    waits = waits.withArrival(-60_000);
    assertThat(findings()).singleElement().asString().contains("waits cannot be measured");
  }

  @Test
  void aCertificatesEndIsToldTwoWeeksAheadAndIsAFaultInItsLastDays() {
    certificateEnd = Instant.parse("1970-01-16T00:00:00Z");
    assertThat(findings()).isEmpty();

    certificateEnd = Instant.parse("1970-01-14T00:00:00Z");
    assertThat(findings()).singleElement().asString().contains("from Wed, 14 Jan 1970");
    assertThat(Diagnosis.of(before, read(0)).get(0).severity()).isEqualTo(Finding.Severity.WARNING);

    certificateEnd = Instant.parse("1970-01-03T00:00:00Z");
    assertThat(Diagnosis.of(before, read(0)).get(0).severity()).isEqualTo(Finding.Severity.FAULT);
  }

  private List<String> findings() {
    return Diagnosis.of(before, read(60_000)).stream().map(Finding::what).toList();
  }

  private Reading read(long at) {
    return new Reading(
        at,
        at,
        new Status(
            role, nearby, false, online, false, missing > 0, missing, false, 100, needsUpgrade),
        0,
        List.of(
            new Reading.Traffic(Link.Medium.WIFI, Link.Mode.BROADCAST, nearby, 0, 0, 0, 0),
            new Reading.Traffic(Link.Medium.INTERNET, Link.Mode.UNICAST, 1, 0, 0, 0, 0)),
        List.copyOf(gateways),
        new UndeliveredCounts(onlyHere, onlyHere),
        0,
        0,
        0,
        waits,
        new Space(1_000, freeBytes),
        new Reading.Clients(0, connections, 100, Map.of(), certificateEnd),
        new Reading.People(0, 0),
        timeConfirmed,
        outdated,
        Reading.MissingHomes.NONE);
  }
}
