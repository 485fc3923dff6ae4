package harbor.lab.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import harbor.lab.check.Evidence;
import harbor.lab.check.Verdict;
import harbor.lab.record.Line;
import harbor.lab.scenario.CellSpec;
import harbor.lab.scenario.Deed;
import harbor.lab.scenario.Places;
import harbor.lab.scenario.Scenario;
import harbor.lab.scenario.Step;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** One run on one page, which loads nothing. Its only script plays the floors, if there are any. */
public final class Report {
  /** Of a chart, in the pixels that the style sheet leaves for it. */
  static final int WIDTH = 1040;

  static final int HALF_WIDTH = 496;
  private static final int CASES_LISTED = 8;

  private Report() {}

  public static void write(Evidence run, Verdict verdict, Path file) throws IOException {
    List<Fault> faults = Fault.of(run);
    Markup body =
        new Markup()
            .add("<h1>%s</h1><p>%s</p>", run.scenario().name(), run.scenario().about())
            .add(facts(run))
            .add(verdict(verdict))
            .add(floors(run))
            .add(new WaitPlots(run, faults).draw())
            .add(new CatchUpPlot(run, faults).draw())
            .add(new AirPlots(run, faults).draw())
            .add(new UsageBars(run).draw())
            .add(faults(faults));
    Markup head =
        new Markup()
            .add("<meta charset='utf-8'><meta name='viewport' content='width=device-width'>")
            .add("<title>%s · Harbor lab</title>", verdict.run());
    String script = floorsOf(run).isEmpty() ? "" : "<script>" + resource("floor.js") + "</script>";
    Files.writeString(
        file,
        "<!doctype html>\n<html lang='en'><head>%s<style>%s</style></head><body>%s%s</body></html>\n"
            .formatted(head, resource("report.css"), body, script));
  }

  private static Markup facts(Evidence run) {
    Scenario scenario = run.scenario();
    long messages =
        scenario.steps(Step.Chat.class).stream().filter(s -> s.deed() instanceof Deed.Send).count();
    Markup facts =
        new Markup()
            .add(fact("Mode", run.mode()))
            .add(fact("Seed", Long.toString(scenario.seed())))
            .add(fact("Length", Units.moment(scenario.durationSeconds())))
            .add(fact("Nodes", new Markup().add("%,d", scenario.nodes().size())))
            .add(fact("Cells", scenario.cells().size()))
            .add(fact("Rooms", scenario.rooms().size()))
            .add(fact("Messages", new Markup().add("%,d", messages)));
    run.cost().map(Report::cost).ifPresent(facts::add);
    return new Markup().add("<dl class='facts'>%s</dl>", facts);
  }

  private static Markup cost(Line.Cost cost) {
    return new Markup()
        .add(fact("CPU", Units.seconds(cost.cpuSeconds())))
        .add(fact("Peak memory", new Markup().add("%,.0f MiB", cost.peakMib())))
        .add(fact("Disks", new Markup().add("%,.1f MiB", cost.diskMib())));
  }

  private static Markup fact(String name, Object value) {
    return new Markup().add("<div><dt>%s</dt><dd>%s</dd></div>", name, value);
  }

  private static Markup verdict(Verdict verdict) {
    Markup items = new Markup();
    verdict
        .broken()
        .forEach(
            (promise, cases) ->
                items.add(
                    "<li><b>%s</b> (%,d): %s%s</li>",
                    promise.title(),
                    cases.size(),
                    String.join("; ", cases.subList(0, Math.min(cases.size(), CASES_LISTED))),
                    cases.size() > CASES_LISTED ? "; …" : ""));
    verdict.figures().forEach(figure -> items.add("<li>%s</li>", figure));
    return new Markup()
        .add(
            "<div class='card verdict %s'><h2>%s</h2><ul>%s</ul></div>",
            verdict.held() ? "held" : "broken",
            verdict.held() ? "Every promise held" : "Promises broken: " + verdict.broken().size(),
            items);
  }

  private static List<CellSpec> floorsOf(Evidence run) {
    return run.scenario().cells().stream().filter(cell -> cell.floor() != null).toList();
  }

  private static Markup floors(Evidence run) {
    Markup html = new Markup();
    if (floorsOf(run).isEmpty()) return html;
    html.add(
        "<h2>Floors</h2><p>One message is followed at a time. A hollow dot is a phone in a pocket, a square is a gateway, and a line is a connection.</p><div class='legend'>"
            + "<span class='author'>its author</span><span class='has-it'>shows it</span>"
            + "<span class='waits'>waits for it</span><span class='bystander'>not in its room</span>"
            + "<span class='relays'>ring: sends a frame a second or more</span></div>");
    Places places = new Places(run.scenario());
    for (CellSpec floor : floorsOf(run)) html.add(new FloorPlayer(run, floor, places).draw());
    return html;
  }

  private static Markup faults(List<Fault> faults) {
    if (faults.isEmpty()) return new Markup();
    Markup items = new Markup();
    for (Fault fault : faults) {
      items.add("<li><time>%s</time>%s</li>", Units.moment(fault.atSeconds()), fault.story());
    }
    return new Markup()
        .add(
            "<h2>Faults</h2><p>The pins along the top of each plot. Point at one to read it.</p>"
                + "<div class='legend'><span class='harm'>a fault or an attack</span>"
                + "<span class='relief'>a return or a meeting</span>"
                + "<span class='change'>another change</span></div>"
                + "<details><summary>List all %d</summary><ul class='card'>%s</ul></details>",
            faults.size(), items);
  }

  private static String resource(String name) throws IOException {
    try (InputStream in = requireNonNull(Report.class.getResourceAsStream(name))) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }
}
