package harbor.assembly.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.node.monitor.Monitor;
import harbor.node.monitor.Reading;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a server tells the others of itself, as JSON, so that later releases can say more.
 *
 * @param browsers people whom it has hosted lately
 * @param phones the nodes near it that are no gateways
 * @param waitMillis within which nine in ten of the last minute's messages came; -1 if none did
 */
public record ServerReport(
    String name,
    String version,
    int browsers,
    int phones,
    int eventsMissing,
    int waitMillis,
    List<Finding> findings) {
  private static final int FINDINGS_MAX = 8;

  public static String of(String name, String version, Monitor monitor, Reading now) {
    Reading before = monitor.trail().before(now, OverviewJson.RECENT_MILLIS);
    long servers =
        now.gateways().stream().filter(Reading.Gateway::connected).count()
            - (now.status().online() ? 0 : 1);
    Long wait = now.waits().since(before.waits()).arrivals().withinMillis(90);
    ObjectNode json =
        Json.object()
            .put("name", name)
            .put("version", version)
            .put("browsers", now.clients().guests())
            .put("phones", Math.max(0, now.status().neighbours() - servers))
            .put("events_missing", now.status().eventsMissing())
            .put("wait_p90", wait == null ? -1 : Math.min(wait, Integer.MAX_VALUE));
    List<Finding> findings = Diagnosis.of(before, now, monitor.chores());
    json.set(
        "findings", Finding.json(findings.subList(0, Math.min(FINDINGS_MAX, findings.size()))));
    return new String(Json.bytes(json), UTF_8);
  }

  /** Null for one that makes no sense. */
  static @Nullable ServerReport parse(String text) {
    try {
      Fields json = Json.parse(text.getBytes(UTF_8));
      List<Finding> findings = new ArrayList<>();
      for (Fields each : json.objects("findings")) findings.add(Finding.parse(each));
      return new ServerReport(
          json.text("name"),
          json.text("version"),
          json.number("browsers", 0),
          json.number("phones", 0),
          json.number("events_missing", 0),
          json.number("wait_p90", -1),
          findings);
    } catch (MatrixError e) {
      return null;
    }
  }

  /** The findings of these other servers, each said once, and whether they all run this release. */
  static List<Finding> findingsOf(Collection<ServerReport> others, String version) {
    Map<Finding, List<String>> names = new LinkedHashMap<>();
    for (ServerReport report : others) {
      List<Finding> own = new ArrayList<>(report.findings());
      if (!report.version().equals(version))
        own.add(
            new Finding(
                Finding.Severity.WARNING,
                "The release is " + report.version() + ", and here it is " + version + ".",
                "Install the same one everywhere, one server at a time."));
      for (Finding each : own)
        names.computeIfAbsent(each, unused -> new ArrayList<>()).add(report.name());
    }
    List<Finding> findings = new ArrayList<>();
    names.forEach(
        (each, where) ->
            findings.add(
                new Finding(
                    each.severity(),
                    String.join(", ", where) + ": " + each.what(),
                    each.remedy())));
    return findings;
  }
}
