package harbor.cli.role;

import harbor.matrix.view.Ids;
import harbor.node.monitor.Durations;
import harbor.node.monitor.Reading;
import harbor.node.store.Space;
import harbor.room.identity.Role;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;

/**
 * A reading in Prometheus's text format. Only this class knows the Prometheus client, which is
 * therefore not loaded before the first scrape, and never on a phone.
 */
final class Exposition {
  private static final String PREFIX = "harbor_";

  private final MetricSnapshots.Builder metrics = MetricSnapshots.builder();

  private Exposition() {}

  static byte[] of(Reading reading, long startedAt) {
    Exposition exposition = new Exposition();
    exposition.gauge("start_time_seconds", "When the node started.", startedAt / 1e3);
    exposition.addReach(reading);
    exposition.addLinks(reading.links());
    exposition.addBacklog(reading);
    exposition.addWaits(reading);
    exposition.addResources(reading);
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, exposition.metrics.build());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toByteArray();
  }

  private void addReach(Reading reading) {
    gauge("online", "1 on the home server, or with a stream to it.", reading.status().online());
    gauge("neighbours", "Other nodes heard lately, on any link.", reading.status().neighbours());
    counters(
        "unknown_items",
        "Items of frames that were skipped, being of a later version.",
        Map.of(Labels.EMPTY, (double) reading.unknownItems()));
    counters(
        "reader_faults",
        "Failures of code that reads the history, which the node has survived.",
        Map.of(Labels.EMPTY, (double) reading.readerFaults()));
    Function<Reading.Gateway, Labels> named =
        gateway -> Labels.of("user", Ids.user(gateway.user()), "name", gateway.name());
    if (reading.status().role() != Role.HOME) return;
    gauges(
        "gateway_connected",
        "1 while the gateway has a stream to this home server.",
        series(reading.gateways(), named, gateway -> gateway.connected() ? 1 : 0));
    gauges(
        "gateway_change_time_seconds",
        "When the gateway last came or went.",
        series(reading.gateways(), named, gateway -> gateway.since() / 1e3));
  }

  private void addLinks(List<Reading.Traffic> links) {
    Function<Reading.Traffic, Labels> named = link -> Labels.of("link", link.name());
    gauges(
        "link_neighbours",
        "Other nodes heard lately.",
        series(links, named, Reading.Traffic::neighbours));
    counters("link_sent_frames", "Frames sent.", series(links, named, Reading.Traffic::framesOut));
    counters(
        "link_received_frames", "Frames heard.", series(links, named, Reading.Traffic::framesIn));
    counters(
        "link_sent_bytes",
        "Bytes of frames sent.",
        series(links, named, Reading.Traffic::bytesOut));
    counters(
        "link_received_bytes",
        "Bytes of frames heard.",
        series(links, named, Reading.Traffic::bytesIn));
  }

  private void addBacklog(Reading reading) {
    gauge("catching_up", "1 while the history may have holes.", reading.status().catchingUp());
    gauge("time_confirmed", "1 if other nodes have borne out its time.", reading.timeConfirmed());
    gauge("needs_upgrade", "1 if the venue follows later rules.", reading.status().needsUpgrade());
    gauge("events_held", "Events in the store.", reading.status().eventsHeld());
    gauge("events_missing", "Events known to be lacking.", reading.status().eventsMissing());
    gauge(
        "own_events_only_here",
        "Events made here that no other node is known to hold.",
        reading.underway().onlyHere());
    gauge(
        "own_events_not_at_home",
        "Events made here that the home server has not confirmed.",
        reading.underway().notAtHome());
    gauge(
        "messages_since_cut",
        "Anyone's messages stored here since the home server was last in reach.",
        reading.messagesSinceCut());
  }

  private void addWaits(Reading reading) {
    histogram(
        "message_wait_seconds",
        "From a message's declared time until it was stored here. Wrong clocks spoil it.",
        reading.waits().arrivals());
    counters(
        "messages_from_the_future",
        "Messages dated after their arrival, and so left out of the waits.",
        Map.of(Labels.EMPTY, (double) reading.waits().fromTheFuture()));
    histogram(
        "commit_seconds", "Checking and storing one group of events.", reading.waits().commits());
  }

  private void addResources(Reading reading) {
    gauge("storage_writable", "0 if the disk is full or has failed.", reading.canStore());
    gauge("storage_used_bytes", "The store's size.", (double) reading.space().usedBytes());
    long freeBytes = reading.space().freeBytes();
    if (freeBytes != Space.UNKNOWN)
      gauge("storage_free_bytes", "Room left for it.", (double) freeBytes);
    Reading.Clients clients = reading.clients();
    gauge("hosted_users", "People with a hosted device who called lately.", clients.guests());
    gauge("client_connections", "Open connections to the client API.", clients.connections());
    gauge("client_connections_max", "The most that it takes.", clients.connectionsMax());
    Instant end = clients.certificateEnd();
    if (end != null)
      gauge(
          "certificate_end_time_seconds",
          "When browsers begin to refuse this server.",
          end.toEpochMilli() / 1e3);
    counters(
        "client_connections_closed",
        "Connections to the client API that the node has closed.",
        series(
            List.copyOf(clients.closesByReason().entrySet()),
            each -> Labels.of("reason", each.getKey()),
            each -> each.getValue().doubleValue()));
    Runtime jvm = Runtime.getRuntime();
    gauge("heap_used_bytes", "Garbage included.", (double) (jvm.totalMemory() - jvm.freeMemory()));
    gauge("heap_max_bytes", "The heap's limit.", (double) jvm.maxMemory());
  }

  /** Of two that have the same labels, as a real and an emulated Wi-Fi, it gives the sum. */
  private static <T> Map<Labels, Double> series(
      List<T> things, Function<T, Labels> labels, ToDoubleFunction<T> value) {
    Map<Labels, Double> series = new HashMap<>();
    for (T each : things) series.merge(labels.apply(each), value.applyAsDouble(each), Double::sum);
    return series;
  }

  private void gauge(String name, String help, boolean value) {
    gauge(name, help, value ? 1 : 0);
  }

  private void gauge(String name, String help, double value) {
    gauges(name, help, Map.of(Labels.EMPTY, value));
  }

  private void gauges(String name, String help, Map<Labels, Double> series) {
    GaugeSnapshot.Builder metric = GaugeSnapshot.builder().name(PREFIX + name).help(help);
    series.forEach(
        (labels, value) ->
            metric.dataPoint(GaugeDataPointSnapshot.builder().labels(labels).value(value).build()));
    metrics.metricSnapshot(metric.build());
  }

  private void counters(String name, String help, Map<Labels, Double> series) {
    CounterSnapshot.Builder metric = CounterSnapshot.builder().name(PREFIX + name).help(help);
    series.forEach(
        (labels, value) ->
            metric.dataPoint(
                CounterDataPointSnapshot.builder().labels(labels).value(value).build()));
    metrics.metricSnapshot(metric.build());
  }

  private void histogram(String name, String help, Durations durations) {
    double[] bounds =
        DoubleStream.concat(
                Durations.BOUNDS_MILLIS.stream().mapToDouble(millis -> millis / 1e3),
                DoubleStream.of(Double.POSITIVE_INFINITY))
            .toArray();
    HistogramDataPointSnapshot point =
        HistogramDataPointSnapshot.builder()
            .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, durations.counts()))
            .sum(durations.sumMillis() / 1e3)
            .build();
    metrics.metricSnapshot(
        HistogramSnapshot.builder().name(PREFIX + name).help(help).dataPoint(point).build());
  }
}
