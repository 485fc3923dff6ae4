package harbor.lab.report;

import harbor.lab.json.Fields;
import harbor.lab.record.Line;
import harbor.lab.report.Chart.Point;
import harbor.lab.scenario.CellSpec;
import harbor.sync.frame.TrafficClass;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What one cell carried over time, stacked by kind of frame. */
final class CellAir {
  private static final int SLICES_MAX = 100;

  /** Bytes that the record gives no kind for. */
  private static final String OTHER = "other";

  private final CellSpec cell;
  private final double durationSeconds;
  private final int sliceSeconds;
  private final int slices;
  private final Map<String, long[]> bytesByKind = new LinkedHashMap<>();
  private long bytes;
  private long frames;
  private long peakBytes;

  CellAir(CellSpec cell, List<Line.Air> lines, double durationSeconds) {
    this.cell = cell;
    this.durationSeconds = Math.max(1, durationSeconds);
    this.sliceSeconds = (int) Math.ceil(this.durationSeconds / SLICES_MAX);
    this.slices = (int) Math.ceil(this.durationSeconds / sliceSeconds);
    for (TrafficClass kind : TrafficClass.values())
      bytesByKind.put(Fields.nameOf(kind), new long[slices]);
    lines.stream().filter(air -> air.t() > 0 && air.t() <= durationSeconds).forEach(this::count);
    bytesByKind.values().removeIf(series -> Arrays.stream(series).sum() == 0);
  }

  private void count(Line.Air air) {
    int slice = (int) Math.ceil(air.t() / sliceSeconds) - 1;
    air.kinds().forEach((kind, spent) -> series(Fields.nameOf(kind))[slice] += spent);
    long named = air.kinds().values().stream().mapToLong(Long::longValue).sum();
    series(OTHER)[slice] += Math.max(0, air.bytes() - named);
    bytes += air.bytes();
    frames += air.frames();
    peakBytes = Math.max(peakBytes, air.bytes());
  }

  private long[] series(String kind) {
    return bytesByKind.computeIfAbsent(kind, unused -> new long[slices]);
  }

  long bytes() {
    return bytes;
  }

  Markup draw(int width, List<Fault> faults) {
    Markup legend = new Markup();
    Map<String, List<Point>> outlines = new LinkedHashMap<>();
    long[] stacked = new long[slices];
    bytesByKind.forEach(
        (kind, series) -> {
          Arrays.setAll(stacked, slice -> stacked[slice] + series[slice]);
          outlines.put(kind, outline(stacked));
          String share = Units.percent((double) Arrays.stream(series).sum() / bytes);
          legend.add("<span class='%s'>%s %s</span>", kind, kind, share);
        });
    double top =
        outlines.values().stream().flatMap(List::stream).mapToDouble(Point::y).max().orElse(1);
    Axis time = Axis.time(durationSeconds, width / 80);
    Chart chart = new Chart(width, 170, time, Axis.upTo(top, Units::kilobits)).faults(faults);
    // Each outline goes down to the axis, so the tallest is painted first.
    List<Map.Entry<String, List<Point>>> layers = new ArrayList<>(outlines.entrySet());
    for (int i = layers.size() - 1; i >= 0; i--) {
      chart.area(layers.get(i).getKey(), layers.get(i).getValue());
    }
    return new Markup()
        .add(
            "<div class='card'><h3>%s<small>%s · %s in %s frames · peak %s</small></h3>%s"
                + "<div class='legend'>%s</div></div>",
            cell.id(),
            Fields.nameOf(cell.medium()),
            Units.bytes((double) bytes),
            Units.count((double) frames),
            Units.kilobits(peakBytes * 8 / 1000.0),
            chart.draw("Traffic over time"),
            legend);
  }

  private List<Point> outline(long[] bytesBySlice) {
    List<Point> points = new ArrayList<>(List.of(new Point(0, 0)));
    for (int slice = 0; slice < slices; slice++) {
      double from = (double) slice * sliceSeconds;
      double to = Math.min(durationSeconds, from + sliceSeconds);
      double kilobits = bytesBySlice[slice] * 8 / 1000.0 / (to - from);
      points.add(new Point(from, kilobits));
      points.add(new Point(to, kilobits));
    }
    points.add(new Point(durationSeconds, 0));
    return points;
  }
}
