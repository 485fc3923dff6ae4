package harbor.lab.bench.clients;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;

/** The figures of one stage. Any thread may add to them. */
final class Tally {
  /** From when a message was due to be sent, to each reader on the server under test. */
  final Latencies talk = new Latencies();

  final Latencies announcements = new Latencies();
  final Latencies confirmations = new Latencies();

  /** How late the generator itself was. If that is much, the machine was too busy to measure on. */
  final Latencies lateness = new Latencies();

  /** Of readers, from one host to another. */
  final LongAdder moves = new LongAdder();

  final LongAdder syncs = new LongAdder();
  final LongAdder bytes = new LongAdder();
  final Map<String, Integer> failures = new ConcurrentSkipListMap<>();

  /** Of whatever else is timed, by its name in the figures. */
  final Map<String, Latencies> times = new ConcurrentHashMap<>();

  Latencies timesOf(String what) {
    return times.computeIfAbsent(what, first -> new Latencies());
  }

  void failed(String what, Caller.Reply reply) {
    failures.merge(what + ": " + reply.complaint(), 1, Integer::sum);
  }
}
