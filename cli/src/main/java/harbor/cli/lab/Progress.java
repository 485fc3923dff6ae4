package harbor.cli.lab;

import harbor.lab.scenario.Scenario;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.function.DoubleConsumer;

/** Says every few seconds, and at the end, how far a run has come on its scenario's clock. */
final class Progress implements DoubleConsumer {
  private static final long GAP_NANOS = Duration.ofSeconds(3).toNanos();

  private final Scenario scenario;
  private final PrintWriter out;
  private final long beganNanos = System.nanoTime();
  private long saidNanos = beganNanos;

  Progress(Scenario scenario, PrintWriter out) {
    this.scenario = scenario;
    this.out = out;
  }

  void sayNodesAreUp() {
    out.printf("%s: the nodes are up%n", scenario.name());
    out.flush();
  }

  @Override
  public void accept(double seconds) {
    long nowNanos = System.nanoTime();
    if (nowNanos - saidNanos < GAP_NANOS && seconds < scenario.durationSeconds()) return;
    saidNanos = nowNanos;
    out.printf(
        "%s: at %.0f of %.0f s, after %.1f s%n",
        scenario.name(), seconds, scenario.durationSeconds(), (nowNanos - beganNanos) / 1e9);
    out.flush();
  }
}
