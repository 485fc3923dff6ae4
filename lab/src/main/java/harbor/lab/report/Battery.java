package harbor.lab.report;

import harbor.lab.check.Evidence;
import harbor.lab.record.Activity;
import harbor.lab.record.Line;
import harbor.lab.record.Usage;
import harbor.lab.scenario.NodeSpec;
import harbor.lab.scenario.Step;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * What a run would cost the phones' batteries if it went on for ten hours. It is a model, not a
 * measurement: docs/lab.md gives the source of each figure, and says which are guesses.
 */
public final class Battery {
  private static final double CAPACITY_MILLIAMP_HOURS = 3_000;
  private static final double HOURS = 10;

  // Currents, from the power profile of a Pixel 3.
  private static final double PROCESSOR_IDLE_MILLIAMPS = 5.2;
  private static final double PROCESSOR_BUSY_MILLIAMPS = 34.75;
  private static final double BLUETOOTH_RECEIVE_MILLIAMPS = 9;
  private static final double BLUETOOTH_SEND_MILLIAMPS = 7;
  private static final double WIFI_RECEIVE_MILLIAMPS = 125;
  private static final double WIFI_SEND_MILLIAMPS = 350;

  // Times on the air.
  private static final double BLUETOOTH_BYTE_SECONDS = 8 / 1e6;
  private static final double WIFI_BYTE_SECONDS = 8 / 6e6;
  private static final double ADVERTISEMENT_SECONDS = 3 * 47 * BLUETOOTH_BYTE_SECONDS;
  private static final double CONNECTION_RADIO_SHARE = 0.02;

  // Times of the processor.
  private static final double SCAN_RESULT_SECONDS = 0.002;
  private static final double FRAME_SECONDS = 0.001;
  private static final double WAKE_UP_SECONDS = 0.05;
  private static final double EVENT_SECONDS = 0.012;

  /** A phone's figure for one state of its screen counts if it spent this much of the run so. */
  private static final double SHARE_OF_RUN_MIN = 0.1;

  enum Drain {
    SCANNING("scanning"),
    ADVERTISEMENTS("advertisements"),
    WAKING("wake-ups and wake locks"),
    CONNECTIONS("connections"),
    WIFI("Wi-Fi kept awake"),
    FRAMES("frames"),
    EVENTS("signatures and syncs");

    final String title;

    Drain(String title) {
      this.title = title;
    }
  }

  /** One phone's mean currents. */
  record Draw(String node, Map<Drain, Double> milliamps) {
    double share() {
      return shareOf(milliamps.values().stream().mapToDouble(Double::doubleValue).sum());
    }
  }

  /** A phone that stands for the others. */
  record Example(String title, Draw draw) {}

  private final List<Example> examples = new ArrayList<>();

  public Battery(Evidence run) {
    Usage usage = run.cost().map(Line.Cost::usage).orElse(Usage.NONE);
    double seconds = run.scenario().durationSeconds();
    double eventsPerSecond =
        run.scenario().steps(Step.Chat.class).stream().filter(it -> it.at() >= 0).count() / seconds;
    List<Draw> inPocket = new ArrayList<>();
    List<Draw> screenOn = new ArrayList<>();
    for (NodeSpec node : run.scenario().nodes()) {
      if (node.role() != NodeSpec.Role.PHONE || !run.survives(node.id())) continue;
      Map<Activity, Double> off = usage.screenOff().getOrDefault(node.id(), Map.of());
      Map<Activity, Double> on = usage.screenOn().getOrDefault(node.id(), Map.of());
      draw(node.id(), off, seconds, eventsPerSecond).ifPresent(inPocket::add);
      draw(node.id(), on, seconds, eventsPerSecond).ifPresent(screenOn::add);
    }
    List<Draw> all = new ArrayList<>(inPocket);
    all.addAll(screenOn);
    pick("median in a pocket", inPocket, inPocket.size() / 2);
    pick("median with the screen on", screenOn, screenOn.size() / 2);
    pick("worst", all, all.size() - 1);
  }

  /** One line, or none if the record does not say what the radios did. */
  public List<String> figures() {
    if (examples.isEmpty()) return List.of();
    List<String> parts = new ArrayList<>();
    for (Example each : examples)
      parts.add(String.format(Locale.ROOT, "%s %.1f%%", each.title, 100 * each.draw.share()));
    return List.of("battery in ten hours: " + String.join(", ", parts));
  }

  List<Example> examples() {
    return examples;
  }

  static double shareOf(double milliamps) {
    return milliamps * HOURS / CAPACITY_MILLIAMP_HOURS;
  }

  private void pick(String title, List<Draw> draws, int rank) {
    draws.sort(Comparator.comparingDouble(Draw::share));
    if (!draws.isEmpty()) examples.add(new Example(title, draws.get(rank)));
  }

  private static Optional<Draw> draw(
      String node, Map<Activity, Double> counts, double runSeconds, double eventsPerSecond) {
    double seconds = counts.getOrDefault(Activity.SECONDS, 0.0);
    if (seconds == 0 || seconds < SHARE_OF_RUN_MIN * runSeconds) return Optional.empty();
    Map<Drain, Double> milliamps = new EnumMap<>(Drain.class);
    counts.forEach((activity, count) -> charge(activity, count / seconds, milliamps));
    milliamps.put(Drain.EVENTS, eventsPerSecond * EVENT_SECONDS * PROCESSOR_BUSY_MILLIAMPS);
    return Optional.of(new Draw(node, milliamps));
  }

  private static void charge(Activity activity, double perSecond, Map<Drain, Double> milliamps) {
    Map.Entry<Drain, Double> price =
        switch (activity) {
          case SCAN_SECONDS -> Map.entry(Drain.SCANNING, BLUETOOTH_RECEIVE_MILLIAMPS);
          case ADVERTISEMENTS_SENT ->
              Map.entry(Drain.ADVERTISEMENTS, ADVERTISEMENT_SECONDS * BLUETOOTH_SEND_MILLIAMPS);
          case ADVERTISEMENTS_HEARD ->
              Map.entry(Drain.ADVERTISEMENTS, SCAN_RESULT_SECONDS * PROCESSOR_BUSY_MILLIAMPS);
          case CONNECTION_SECONDS ->
              Map.entry(Drain.CONNECTIONS, CONNECTION_RADIO_SHARE * BLUETOOTH_RECEIVE_MILLIAMPS);
          case BLUETOOTH_BYTES_SENT ->
              Map.entry(Drain.FRAMES, BLUETOOTH_BYTE_SECONDS * BLUETOOTH_SEND_MILLIAMPS);
          case WIFI_BYTES_SENT -> Map.entry(Drain.FRAMES, WIFI_BYTE_SECONDS * WIFI_SEND_MILLIAMPS);
          case FRAMES -> Map.entry(Drain.FRAMES, FRAME_SECONDS * PROCESSOR_BUSY_MILLIAMPS);
          case WIFI_AWAKE_SECONDS -> Map.entry(Drain.WIFI, WIFI_RECEIVE_MILLIAMPS);
          case AWAKE_SECONDS -> Map.entry(Drain.WAKING, PROCESSOR_IDLE_MILLIAMPS);
          case WAKE_UPS -> Map.entry(Drain.WAKING, WAKE_UP_SECONDS * PROCESSOR_BUSY_MILLIAMPS);
          case SECONDS, INTERNET_BYTES_SENT -> Map.entry(Drain.FRAMES, 0.0);
        };
    milliamps.merge(price.getKey(), perSecond * price.getValue(), Double::sum);
  }
}
