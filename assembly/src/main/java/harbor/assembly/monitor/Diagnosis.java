package harbor.assembly.monitor;

import harbor.assembly.monitor.Finding.Severity;
import harbor.matrix.http.Https;
import harbor.node.Status;
import harbor.node.monitor.Chore;
import harbor.node.monitor.Reading;
import harbor.node.monitor.Waits;
import harbor.room.identity.Role;
import harbor.sync.link.Link;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** Says what is wrong with a node, from its meters now and about a minute before. */
final class Diagnosis {
  private static final long LOW_SPACE_BYTES = 100_000_000;
  private static final long LATE_MILLIS = 30_000;
  private static final long UNCONFIRMED_MILLIS = 30_000;
  private static final long SLOW_COMMIT_MILLIS = 1_000;

  private final Reading before;
  private final Reading now;
  private final Status status;
  private final List<Finding> findings = new ArrayList<>();

  private Diagnosis(Reading before, Reading now) {
    this.before = before;
    this.now = now;
    this.status = now.status();
  }

  /** The worst first. */
  static List<Finding> of(Reading before, Reading now) {
    Diagnosis diagnosis = new Diagnosis(before, now);
    diagnosis.checkStorage();
    if (now.status().role() == Role.HOME) diagnosis.checkGateways();
    else diagnosis.checkReach();
    diagnosis.checkHomes();
    diagnosis.checkVersions();
    diagnosis.checkTime();
    diagnosis.checkBacklog();
    diagnosis.checkWaits();
    diagnosis.checkClients();
    diagnosis.checkCertificate();
    diagnosis.findings.sort(Comparator.comparing(Finding::severity));
    return diagnosis.findings;
  }

  /** With the operator's chores, which come last. */
  static List<Finding> of(Reading before, Reading now, List<Chore> chores) {
    List<Finding> findings = of(before, now);
    for (Chore each : chores)
      findings.add(new Finding(Finding.Severity.WARNING, each.what(), each.remedy()));
    return findings;
  }

  private void checkStorage() {
    if (!now.canStore()) {
      fault(
          "The disk is full, or has failed. New messages are refused here.",
          "Make room on the disk, or raise the quota: the node then goes on by itself. If there is"
              + " room already, the disk has failed, and the node's log says how.");
    } else if (now.space().freeBytes() < LOW_SPACE_BYTES) {
      warn(
          "Less than 100 MB of storage is left.",
          "Make room on the disk, or raise the quota, before messages are refused.");
    }
  }

  private void checkGateways() {
    List<Reading.Gateway> cut =
        now.gateways().stream()
            .filter(gateway -> !gateway.connected())
            .collect(Collectors.toList());
    if (now.gateways().stream().allMatch(Diagnosis::isUnseen)) {
      warn(
          "No gateway has connected yet.",
          "Start each gateway with --home and this server's address, and open the port in any"
              + " firewall between them.");
    } else if (cut.size() > 1 && cut.size() == now.gateways().size()) {
      fault(
          "No gateway is connected.",
          "The venue's internet is probably down: tell whoever runs it. People there can still"
              + " talk to each other, and their messages come here when it is back.");
    } else {
      for (Reading.Gateway gateway : cut) {
        if (isUnseen(gateway)) {
          fault(
              "The gateway “" + gateway.name() + "” has never connected.",
              "Start it, and check its internet. If it is not needed, revoke its badge.");
          continue;
        }
        fault(
            "The gateway “" + gateway.name() + "” is cut off.",
            "Check its power and its internet. Phones near it still talk to each other, and their"
                + " messages come here when it is back.");
      }
    }
  }

  private void checkHomes() {
    Reading.MissingHomes missing = now.missingHomes();
    String remedy =
        "Check that it is running, and the network between the home servers. The venue goes on"
            + " with the others meanwhile.";
    for (String name : missing.names())
      fault("The home server “" + name + "” is out of reach.", remedy);
    if (missing.count() > missing.names().size())
      fault("One of the other home servers has never connected.", remedy);
  }

  private static boolean isUnseen(Reading.Gateway gateway) {
    return !gateway.connected() && gateway.since() == Reading.Gateway.NEVER;
  }

  private void checkVersions() {
    if (status.needsUpgrade()) {
      fault(
          "This node needs an upgrade, and may not show all that is said.",
          "Another of the venue's servers runs a later release. Install that here too. If none"
              + " does, a staff badge is being misused: revoke it.");
    }
    for (String name : now.outdated()) {
      fault(
          "“" + name + "” runs Harbor 7a7a5428 or older, and is refused.",
          "Install this release there. It keeps its messages, and sends them once it is upgraded.");
    }
  }

  /** Every node doubts its time for a moment after a start, so it takes two readings to tell. */
  private void checkTime() {
    boolean lasts = now.steadyMillis() - before.steadyMillis() >= UNCONFIRMED_MILLIS;
    if (!lasts || before.timeConfirmed() || now.timeConfirmed()) return;
    warn(
        "No other node has confirmed this node's time.",
        "Check this machine's clock. If it is wrong, what is said here can be ordered before or"
            + " after what is said elsewhere at that time. Nothing is lost by it.");
  }

  private void checkReach() {
    boolean dials = now.links().stream().anyMatch(Diagnosis::isInternet);
    if (dials && !status.online()) {
      fault(
          "The home server is out of reach.",
          "Check the internet here, and that the home server is running. People nearby can still"
              + " talk. This node keeps their messages, and dials again by itself.");
    } else if (!dials && status.role() == Role.GATEWAY && status.neighbourOnline()) {
      warn(
          "This gateway has no home server to dial.",
          "Other nodes reach one. Start this gateway again with --home and its address.");
    }
    List<String> unheard =
        now.gateways().stream()
            .filter(each -> !each.connected())
            .map(Reading.Gateway::name)
            .collect(Collectors.toList());
    // Otherwise the home server says which are missing.
    if (!status.online() && !unheard.isEmpty())
      warn(
          "These gateways are not heard from here: " + String.join(", ", unheard) + ".",
          "Check their power, and the network between the halls. Until they are back, post urgent news in each hall.");
    List<Reading.Traffic> radios =
        now.links().stream().filter(link -> !isInternet(link)).collect(Collectors.toList());
    // In a hall where all have only a browser, a gateway has no neighbour.
    if (status.role() == Role.GATEWAY && (status.online() || !dials)) return;
    if (!radios.isEmpty() && radios.stream().allMatch(link -> link.neighbours() == 0)) {
      warn(
          "No other node has been heard nearby.",
          "If people here have the Harbor app, check that this node is on their Wi-Fi. People with"
              + " only a browser are not counted.");
    }
  }

  private void checkBacklog() {
    if (status.catchingUp()) {
      int missing = status.eventsMissing();
      warn(
          missing == 0
              ? "This node is catching up."
              : "This node is catching up: " + events(missing) + " missing, at least.",
          "Wait: that is usual after a start or an outage. Joining and moderating may be refused"
              + " until it is done.");
    }
    // Every event is only here for a moment, so it takes two readings to tell.
    boolean lasts = before.steadyMillis() < now.steadyMillis() && before.underway().onlyHere() > 0;
    if (lasts && now.underway().onlyHere() > 0) {
      warn(
          events(now.underway().onlyHere()) + " on this node and nowhere else.",
          "Keep its data folder safe until it has met another node.");
    }
  }

  private void checkWaits() {
    Waits waits = now.waits().since(before.waits());
    Long wait = waits.arrivals().withinMillis(50);
    if (wait != null && wait > LATE_MILLIS) {
      warn(
          "Most messages of the last minute were over 30 seconds old when they came.",
          "That is usual after an outage. If it lasts, check this machine's clock, and then put a"
              + " gateway nearer to the crowd.");
    }
    if (waits.fromTheFuture() > waits.arrivals().count()) {
      warn(
          "Most messages are dated after they came, so waits cannot be measured.",
          "Check this machine's clock. If it is right, a sender's is fast. Nothing is lost by it.");
    }
    Long commit = waits.commits().withinMillis(50);
    if (commit != null && commit > SLOW_COMMIT_MILLIS) {
      warn(
          "Storing new messages takes over a second.",
          "Stop other work on this machine, or move the data folder to a faster disk.");
    }
  }

  private void checkClients() {
    Reading.Clients clients = now.clients();
    if (clients.connections() * 10L > clients.connectionsMax() * 9L) {
      warn(
          "This node has nearly all the connections that it can take.",
          "Add a gateway, or give this node more memory with -Xmx in HARBOR_JAVA_OPTS.");
    }
  }

  private void checkCertificate() {
    Instant end = now.clients().certificateEnd();
    if (end == null) return;
    Duration left = Duration.between(Instant.ofEpochMilli(now.wallMillis()), end);
    String when = end.atOffset(ZoneOffset.UTC).format(DateTimeFormatter.RFC_1123_DATE_TIME);
    String what = "Browsers refuse the HTTPS certificate from " + when + " on.";
    String remedy =
        "Renew it, and put it over the old files on every server. None needs a restart.";
    if (left.compareTo(Https.LAST_NOTICE) < 0) fault(what, remedy);
    else if (left.compareTo(Https.NOTICE) < 0) warn(what, remedy);
  }

  private static boolean isInternet(Reading.Traffic link) {
    return link.medium() == Link.Medium.INTERNET;
  }

  private static String events(int count) {
    return count == 1 ? "1 event is" : count + " events are";
  }

  private void fault(String what, String remedy) {
    findings.add(new Finding(Severity.FAULT, what, remedy));
  }

  private void warn(String what, String remedy) {
    findings.add(new Finding(Severity.WARNING, what, remedy));
  }
}
