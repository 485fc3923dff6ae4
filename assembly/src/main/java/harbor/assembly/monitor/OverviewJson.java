package harbor.assembly.monitor;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.view.Ids;
import harbor.node.monitor.Durations;
import harbor.node.monitor.Monitor;
import harbor.node.monitor.Reading;
import harbor.node.monitor.TimeSeries;
import harbor.node.monitor.Waits;
import harbor.node.store.Space;
import harbor.room.identity.Badge;
import harbor.room.identity.UserId;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The overview, as web/src/main/ts/status/overview.ts declares it. */
final class OverviewJson {
  static final long RECENT_MILLIS = 60_000;

  private OverviewJson() {}

  static ObjectNode of(Badge badge, Monitor monitor, Reading now, TimeSeries.Span span) {
    Reading before = monitor.trail().before(now, RECENT_MILLIS);
    ObjectNode json =
        point(before, now)
            .put("name", badge.name())
            .put("role", Ids.word(badge.role()))
            .put("started_at", monitor.startedAt())
            .put("online_changed_at", now.onlineChangedAt())
            .put("events_held", now.status().eventsHeld())
            .put("storage_used", now.space().usedBytes())
            .put(
                "storage_free",
                now.space().freeBytes() == Space.UNKNOWN ? null : now.space().freeBytes())
            .put("connections_max", now.clients().connectionsMax())
            .put("people", now.people().signedIn())
            .put("people_active", now.people().active())
            .put("span_ms", span.millis())
            .put("step_ms", span.stepMillis);
    List<Finding> findings = Diagnosis.of(before, now, monitor.chores());
    describeVenue(json, badge.user(), findings, now, monitor.reports().read());
    json.set("links", links(before, now));
    json.set("points", points(monitor.trail().over(span), now));
    return json;
  }

  private static void describeVenue(
      ObjectNode json, UserId self, List<Finding> own, Reading now, Map<UserId, String> said) {
    Map<UserId, ServerReport> reports = new TreeMap<>();
    said.forEach(
        (server, text) -> {
          ServerReport report = ServerReport.parse(text);
          // What the others said before the line was cut says nothing of the present.
          if (report != null && (now.status().online() || server.equals(self)))
            reports.put(server, report);
        });
    ArrayNode gateways = json.putArray("gateways");
    for (Reading.Gateway each : now.gateways())
      gateways.add(gateway(each, reports.get(each.user())));

    List<Finding> findings = new ArrayList<>(own);
    ServerReport here = reports.remove(self);
    if (here != null) findings.addAll(ServerReport.findingsOf(reports.values(), here.version()));
    findings.sort(Comparator.comparing(Finding::severity));
    json.put("version", here == null ? null : here.version())
        .set("findings", Finding.json(findings));
  }

  private static ObjectNode gateway(Reading.Gateway gateway, @Nullable ServerReport report) {
    ObjectNode json =
        Json.object()
            .put("user", Ids.user(gateway.user()))
            .put("name", gateway.name())
            .put("connected", gateway.connected())
            .put("since", gateway.since() == Reading.Gateway.NEVER ? null : gateway.since());
    if (report != null) {
      json.putObject("report")
          .put("version", report.version())
          .put("browsers", report.browsers())
          .put("phones", report.phones())
          .put("events_missing", report.eventsMissing())
          .put("wait_p90", report.waitMillis() < 0 ? null : report.waitMillis());
    }
    return json;
  }

  private static ArrayNode links(Reading before, Reading now) {
    ArrayNode links = Json.array();
    for (int i = 0; i < now.links().size(); i++) {
      Reading.Traffic link = now.links().get(i);
      Reading.Traffic earlier = i < before.links().size() ? before.links().get(i) : link;
      links
          .addObject()
          .put("name", link.name())
          .put("neighbours", link.neighbours())
          .put("frames_in", link.framesIn())
          .put("frames_out", link.framesOut())
          .put("bytes_in", link.bytesIn())
          .put("bytes_out", link.bytesOut())
          .put("rate_in", perSecond(link.bytesIn() - earlier.bytesIn(), before, now))
          .put("rate_out", perSecond(link.bytesOut() - earlier.bytesOut(), before, now));
    }
    return links;
  }

  private static ArrayNode points(List<Reading> trail, Reading now) {
    List<Reading> readings = new ArrayList<>(trail);
    // The last step runs on to the present: a rate over a sliver of one would jump about.
    if (readings.size() > 1) readings.remove(readings.size() - 1);
    readings.add(now);
    ArrayNode points = Json.array();
    for (int i = 1; i < readings.size(); i++) {
      points.add(point(readings.get(i - 1), readings.get(i)));
    }
    return points;
  }

  /** Levels are those of the later reading, and rates and waits those of the time between. */
  private static ObjectNode point(Reading before, Reading now) {
    Waits waits = now.waits().since(before.waits());
    Durations arrivals = waits.arrivals();
    long connected = now.gateways().stream().filter(Reading.Gateway::connected).count();
    return Json.object()
        .put("at", now.wallMillis())
        .put("online", now.status().online())
        .put("gateways_connected", connected)
        .put("neighbours", now.status().neighbours())
        .put("events_missing", now.status().eventsMissing())
        .put("only_here", now.underway().onlyHere())
        .put("not_at_home", now.underway().notAtHome())
        .put("messages_since_cut", now.messagesSinceCut())
        .put("radio_rate", perSecond(bytes(now, false) - bytes(before, false), before, now))
        .put("internet_rate", perSecond(bytes(now, true) - bytes(before, true), before, now))
        .put("messages", arrivals.count())
        .put("wait_p50", arrivals.withinMillis(50))
        .put("wait_p90", arrivals.withinMillis(90))
        .put("commit_p90", waits.commits().withinMillis(90))
        .put("guests", now.clients().guests())
        .put("connections", now.clients().connections());
  }

  private static long bytes(Reading reading, boolean internet) {
    return reading.links().stream()
        .filter(link -> (link.medium() == Link.Medium.INTERNET) == internet)
        .mapToLong(link -> link.bytesIn() + link.bytesOut())
        .sum();
  }

  private static long perSecond(long amount, Reading before, Reading now) {
    long millis = now.steadyMillis() - before.steadyMillis();
    return millis <= 0 ? 0 : Math.round(amount * 1_000.0 / millis);
  }
}
