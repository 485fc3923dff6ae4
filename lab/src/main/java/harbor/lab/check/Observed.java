package harbor.lab.check;

import harbor.lab.record.Line;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A record's lines, filed by kind as they come. */
final class Observed implements Consumer<Line> {
  final Sightings shown = new Sightings();
  final Sightings hidden = new Sightings();
  final Map<String, Line.Sent> sent = new LinkedHashMap<>();
  final Map<String, Double> leftAt = new HashMap<>();
  final Map<Integer, Double> doneAt = new HashMap<>();
  final Map<Integer, Double> refusedAt = new HashMap<>();
  final Map<String, Integer> attackCounts = new HashMap<>();
  final Map<String, List<Line.Air>> airByCell = new HashMap<>();
  final List<Line.View> views = new ArrayList<>();
  final Map<Seat, List<Line.Window>> windows = new LinkedHashMap<>();
  Line.@Nullable Mode mode;
  Line.@Nullable Cost cost;

  @Override
  public void accept(Line line) {
    if (line instanceof Line.Shown it) shown.add(it.id(), it.node(), it.t());
    else if (line instanceof Line.Hidden it) hidden.add(it.id(), it.node(), it.t());
    else if (line instanceof Line.Sent it) sent.put(it.id(), it);
    else if (line instanceof Line.Left it) leftAt.putIfAbsent(it.id(), it.t());
    else if (line instanceof Line.Done it) doneAt.put(it.step(), it.t());
    else if (line instanceof Line.Refused it) refusedAt.put(it.step(), it.t());
    else if (line instanceof Line.Attacked it)
      attackCounts.merge(it.id(), it.count(), Integer::sum);
    else if (line instanceof Line.Air it) file(it);
    else if (line instanceof Line.Window it) file(it);
    else if (line instanceof Line.View it) views.add(it);
    else if (line instanceof Line.Run it) mode = it.mode();
    else cost = (Line.Cost) line;
  }

  private void file(Line.Window window) {
    Seat seat = new Seat(window.node(), window.room());
    windows.computeIfAbsent(seat, unused -> new ArrayList<>()).add(window);
  }

  private void file(Line.Air air) {
    airByCell.computeIfAbsent(air.cell(), unused -> new ArrayList<>()).add(air);
  }
}
