package harbor.lab.share;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.air.Air;
import harbor.lab.scenario.Scenario;
import harbor.lab.time.Micros;
import harbor.lab.time.RealTime;
import harbor.node.link.Network;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two labs on loopback, with no nodes. */
@Timeout(60)
class MirrorTest {
  private static final long START_MICROS = -3 * Micros.SECOND;
  private static final long LEAD_MICROS = 800 * Micros.MILLISECOND;

  private static final String SCENARIO =
      """
      {'name': 'pair', 'seed': 1, 'duration_s': 600, 'rooms': [], 'steps': [],
       'nodes': [{'id': 'ana', 'role': 'phone'}, {'id': 'ben', 'role': 'phone'}],
       'cells': [{'id': 'hall', 'kind': 'bluetooth', 'mode': 'broadcast', 'nodes': ['ana', 'ben'],
                  'channel_kbit': 1000, 'link_kbit': 100, 'rtt_ms': 2000, 'loss': 0, 'mtu': 244}]}
      """;

  private final CountDownLatch unfinished = new CountDownLatch(2);

  @TempDir Path folder;

  /** The shares resume, since those that start would fail unless they had met by zero. */
  @Test
  void aClockThatIsBehindKeepsUpWithItsPeers() throws Exception {
    Scenario hall = Scenario.parse(SCENARIO.replace('\'', '"'));
    List<InetSocketAddress> hosts = List.of(host(7500), host(7502));
    RealTime behind = new RealTime(START_MICROS);
    RealTime ahead = new RealTime(START_MICROS);
    long beganNanos = System.nanoTime();
    behind.skipTo(START_MICROS);
    ahead.skipTo(START_MICROS + LEAD_MICROS);
    LongSupplier gainedMicros =
        () -> behind.agenda().nowMicros() - START_MICROS - (System.nanoTime() - beganNanos) / 1_000;

    FutureTask<Pace> leader = start(new Share(hall, 0, hosts, 0, true), ahead, () -> true);
    FutureTask<Pace> follower =
        start(
            new Share(hall, 1, hosts, 0, true),
            behind,
            () -> gainedMicros.getAsLong() > LEAD_MICROS / 2);

    assertThat(leader.get().quickestTickMicros()).containsKey(1);
    assertThat(follower.get().quickestTickMicros()).containsKey(0);
  }

  @Test
  void oneTickMakesUpTheWholeLead() throws Exception {
    Scenario hall = Scenario.parse(SCENARIO.replace('\'', '"'));
    Share share = new Share(hall, 1, List.of(host(7504), host(7506)), 0, true);
    try (Network network = new Network()) {
      Wires wires = new Wires(share, Set.of(), network, news -> {}, peer -> {});
      RealTime time = new RealTime(START_MICROS);
      Air air = new Air(hall, time.agenda(), new SplittableRandom(1));
      Mirror mirror =
          new Mirror(share, air, time, new Audience(share), wires, new Gauges(share, time));
      time.skipTo(START_MICROS);

      mirror.heard(new News.Tick(0, share.fingerprint(), START_MICROS + LEAD_MICROS, new BitSet()));
      CountDownLatch turn = new CountDownLatch(1);
      time.execute(turn::countDown);
      time.runUntil(() -> turn.getCount() == 0);

      assertThat(time.agenda().nowMicros()).isGreaterThanOrEqualTo(START_MICROS + LEAD_MICROS);
    }
  }

  private FutureTask<Pace> start(Share share, RealTime time, BooleanSupplier goal) {
    FutureTask<Pace> lab = new FutureTask<>(() -> run(share, time, goal));
    new Thread(lab).start();
    return lab;
  }

  /** Until both have heard a tick and reached their goal. */
  private Pace run(Share share, RealTime time, BooleanSupplier goal) throws Exception {
    try (Network network = new Network()) {
      Gauges gauges = new Gauges(share, time);
      Air air = new Air(share.scenario, time.agenda(), new SplittableRandom(1));
      Exchange exchange =
          new Exchange(share, folder.resolve("" + share.index), air, time, network, gauges);
      time.runUntil(() -> !gauges.read().quickestTickMicros().isEmpty() && goal.getAsBoolean());
      unfinished.countDown();
      time.runUntil(() -> unfinished.getCount() == 0);
      exchange.close();
      return gauges.read();
    }
  }

  /** On a loopback address of this process's own, where nobody else takes a port. */
  private static InetSocketAddress host(int port) {
    long pid = ProcessHandle.current().pid();
    return new InetSocketAddress(
        "127.%d.%d.%d".formatted(1 + (pid >> 16), pid >> 8 & 255, pid & 255), port);
  }
}
