package harbor.lab.bench.clients;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import harbor.lab.bench.clients.ShareRecord.RoomHistory;
import harbor.lab.bench.clients.ShareRecord.Sighting;
import harbor.lab.bench.clients.VenuePlan.Place;
import java.io.PrintWriter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Holds the records of all shares against each other. */
final class VenueVerdict {
  final Map<String, Integer> faults = new TreeMap<>();
  private final VenuePlan plan;
  private final List<ShareRecord> records;

  /** By room and node. */
  private final Map<String, Map<String, RoomHistory>> histories = new TreeMap<>();

  private final Set<String> nodes = new TreeSet<>();
  private int owed;

  /**
   * @param lost the servers that are gone for good
   */
  VenueVerdict(VenuePlan plan, String keynote, List<ShareRecord> records, Set<String> lost) {
    this.plan = plan;
    this.records = records;
    for (ShareRecord record : records) {
      record.faults().forEach(this::fault);
      nodes.addAll(record.histories().keySet());
      record
          .histories()
          .forEach(
              (node, rooms) ->
                  rooms.forEach((room, history) -> historiesOf(room).put(node, history)));
    }

    for (int serial = 0; serial < records.get(0).messages().size(); serial++) checkMessage(serial);
    checkThatAllAnswered(lost);
    checkHistories(keynote);
    for (int stage = 0; stage < plan.stages().size(); stage++)
      if (plan.stages().get(stage).hasBackup() && !timesIn(stage).containsKey(ShareCrowd.BACKUPS))
        fault("stages in which no backup was made", 1);
  }

  private Map<String, RoomHistory> historiesOf(String room) {
    return histories.computeIfAbsent(room, first -> new TreeMap<>());
  }

  private void checkMessage(int serial) {
    List<Sighting> all = records.stream().map(each -> each.messages().get(serial)).toList();
    List<Ledger.Fate> fates = all.stream().map(Sighting::fate).toList();
    long places =
        all.stream().map(Sighting::order).filter(each -> !each.isEmpty()).distinct().count();
    if (places == 0 && !fates.contains(Ledger.Fate.CONFIRMED)) return;

    owed++;
    if (places > 1) fault("in two places", 1);
    if (fates.contains(Ledger.Fate.REFUSED)) fault("refused, yet read", 1);
    fault("missing at a reader", all.stream().mapToInt(Sighting::lacking).sum());
  }

  private void checkThatAllAnswered(Set<String> lost) {
    Set<String> silent = new TreeSet<>();
    Stream.concat(plan.homes().stream(), plan.gateways().stream())
        .map(VenuePlan::nameOf)
        .forEach(silent::add);
    for (int share : plan.sharesAt(Place.PHONE))
      for (int i = 0; i < plan.shares().get(share).people(); i++)
        silent.add(VenuePlan.phoneName(share, i));
    silent.removeAll(nodes);
    silent.removeAll(lost);
    silent.forEach(node -> fault("no history from " + node, 1));
  }

  private void checkHistories(String keynote) {
    int kept = 0;
    for (Map.Entry<String, Map<String, RoomHistory>> room : histories.entrySet()) {
      Map<RoomHistory, Long> votes =
          room.getValue().values().stream().collect(groupingBy(each -> each, counting()));
      RoomHistory usual = Collections.max(votes.entrySet(), Map.Entry.comparingByValue()).getKey();
      room.getValue()
          .forEach(
              (node, history) ->
                  fault("rooms that differ at " + node, history.equals(usual) ? 0 : 1));
      kept += usual.messages();
      if (room.getKey().equals(keynote))
        fault("joins that are missing", plan.keynoteMembers() - usual.members());
    }
    fault("missing in the history", owed - kept);
    fault("in the history twice, or unread", kept - owed);
  }

  private void fault(String what, int count) {
    if (count > 0) faults.merge(what, count, Integer::sum);
  }

  void print(PrintWriter out) {
    for (int stage = 0; stage < plan.stages().size(); stage++) printStage(stage, out);
    out.printf("%d messages, and the histories of %d nodes%n", owed, nodes.size());
    out.printf(
        "%s%n",
        faults.isEmpty()
            ? "every reader got every message, once and in order, and all nodes agree"
            : faults);
  }

  private void printStage(int stage, PrintWriter out) {
    Map<String, Integer> counts = new TreeMap<>();
    for (ShareRecord record : records)
      record
          .stages()
          .get(stage)
          .counts()
          .forEach((what, count) -> counts.merge(what, count, Integer::sum));
    out.printf("%s: %s%n", plan.stages().get(stage).name(), counts);
    timesIn(stage).forEach((what, each) -> out.printf("  %s: %s%n", what, each));
  }

  /** Of all shares together, by what was timed. */
  Map<String, Latencies> timesIn(int stage) {
    Map<String, Latencies> times = new TreeMap<>();
    for (ShareRecord record : records)
      record
          .stages()
          .get(stage)
          .times()
          .forEach(
              (what, histogram) ->
                  histogram.forEach(times.computeIfAbsent(what, first -> new Latencies())::add));
    times.values().removeIf(each -> each.count() == 0);
    return times;
  }
}
