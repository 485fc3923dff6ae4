package harbor.lab.record;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the air saw each node's radios do from time zero on. It is part of a record's last line.
 *
 * @param screenOn for each node, what it did while its screen was on
 */
public record Usage(
    Map<String, Map<Activity, Double>> screenOn,
    Map<String, Map<Activity, Double>> screenOff,
    List<Connection> connections) {
  public static final Usage NONE = new Usage(Map.of(), Map.of(), List.of());

  /** A Bluetooth connection, to the second. */
  public record Connection(String one, String other, long from, long to) {}

  public Usage {
    screenOn = Collections.unmodifiableMap(new TreeMap<>(screenOn));
    screenOff = Collections.unmodifiableMap(new TreeMap<>(screenOff));
    connections = List.copyOf(connections);
  }

  /** With the screen on or off. */
  public double total(String node, Activity activity) {
    return screenOn.getOrDefault(node, Map.of()).getOrDefault(activity, 0.0)
        + screenOff.getOrDefault(node, Map.of()).getOrDefault(activity, 0.0);
  }

  public Usage plus(Usage more) {
    List<Connection> all = new ArrayList<>(connections);
    all.addAll(more.connections);
    return new Usage(sum(screenOn, more.screenOn), sum(screenOff, more.screenOff), all);
  }

  private static Map<String, Map<Activity, Double>> sum(
      Map<String, Map<Activity, Double>> some, Map<String, Map<Activity, Double>> others) {
    Map<String, Map<Activity, Double>> sums = new TreeMap<>();
    for (Map<String, Map<Activity, Double>> part : List.of(some, others)) {
      part.forEach(
          (node, counts) -> {
            var sum = sums.computeIfAbsent(node, unused -> new EnumMap<>(Activity.class));
            counts.forEach((activity, count) -> sum.merge(activity, count, Double::sum));
          });
    }
    return sums;
  }
}
