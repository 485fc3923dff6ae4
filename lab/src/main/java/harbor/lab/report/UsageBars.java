package harbor.lab.report;

import harbor.lab.check.Evidence;
import harbor.lab.json.Fields;
import harbor.lab.record.Activity;
import harbor.lab.record.Line;
import harbor.lab.record.Usage;
import harbor.lab.scenario.NodeSpec;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Who sent the bytes, and what the run costs a battery, as horizontal bars. */
record UsageBars(Evidence run) {
  private static final int SENDERS_LISTED = 8;

  Markup draw() {
    Usage usage = run.cost().map(Line.Cost::usage).orElse(Usage.NONE);
    Markup cards =
        new Markup()
            .add(senders("Bluetooth", usage, Activity.BLUETOOTH_BYTES_SENT))
            .add(senders("Wi-Fi", usage, Activity.WIFI_BYTES_SENT))
            .add(senders("Internet", usage, Activity.INTERNET_BYTES_SENT));
    if (cards.toString().isEmpty()) return cards;
    return new Markup()
        .add("<h2>Who sent it</h2><p>The busiest nodes on each kind of link.</p>")
        .add("<div class='tiles'>%s</div>", cards)
        .add(battery());
  }

  private Markup senders(String medium, Usage usage, Activity bytesSent) {
    List<NodeSpec> nodes =
        run.scenario().nodes().stream()
            .filter(node -> usage.total(node.id(), bytesSent) > 0)
            .sorted(Comparator.comparingDouble(node -> -usage.total(node.id(), bytesSent)))
            .toList();
    if (nodes.isEmpty()) return new Markup();
    double[] bytes =
        nodes.stream().mapToDouble(node -> usage.total(node.id(), bytesSent)).toArray();
    double all = Arrays.stream(bytes).sum();
    Markup rows = new Markup();
    for (int i = 0; i < Math.min(nodes.size(), SENDERS_LISTED); i++) {
      String figure = Units.bytes(bytes[i]) + " · " + Units.percent(bytes[i] / all);
      rows.add(row(nodes.get(i).id(), bar("events", bytes[i] / bytes[0], figure), figure));
    }
    return new Markup()
        .add(
            "<div class='card'><h3>%s<small>%,d senders · the median sent %s</small></h3>%s</div>",
            medium, nodes.size(), Units.bytes(bytes[bytes.length / 2]), rows);
  }

  private Markup battery() {
    List<Battery.Example> examples = new Battery(run).examples();
    if (examples.isEmpty()) return new Markup();
    double most = examples.stream().mapToDouble(each -> each.draw().share()).max().orElseThrow();
    Markup rows = new Markup();
    for (Battery.Example each : examples) {
      Markup bars = new Markup();
      each.draw()
          .milliamps()
          .forEach(
              (drain, milliamps) -> {
                double share = Battery.shareOf(milliamps);
                if (share > 0)
                  bars.add(
                      bar(
                          "drain-" + Fields.nameOf(drain),
                          share / most,
                          drain.title + " " + Units.percent(share)));
              });
      rows.add(
          row(
              each.title() + " (" + each.draw().node() + ")",
              bars,
              Units.percent(each.draw().share())));
    }
    Markup legend = new Markup();
    for (Battery.Drain drain : Battery.Drain.values())
      legend.add("<span class='drain-%s'>%s</span>", Fields.nameOf(drain), drain.title);
    return new Markup()
        .add(
            "<h2>Battery</h2><p>The share of 3,000 mAh that Harbor would take in ten hours like this run. It is a model, and leaves out the screen and mobile data.</p>")
        .add("<div class='card wide'>%s<div class='legend'>%s</div></div>", rows, legend);
  }

  private static Markup row(String name, Markup bars, String figure) {
    return new Markup()
        .add(
            "<div class='bars'><span>%s</span><div>%s</div><span>%s</span></div>",
            name, bars, figure);
  }

  private static Markup bar(String style, double width, String title) {
    return new Markup()
        .add("<i class='%s' style='width:%.2f%%' title='%s'></i>", style, 100 * width, title);
  }
}
