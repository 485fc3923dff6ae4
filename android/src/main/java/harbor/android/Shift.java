package harbor.android;

import android.content.Context;
import android.os.Handler;
import android.os.Looper;
import harbor.android.power.WakeLocks;
import harbor.node.erasure.StoreWiper;
import harbor.sync.link.Power;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of the node, as the main thread sees it. Opening and closing wait for the disk, so a
 * worker does them. Nothing is reported once the shift has ended.
 */
final class Shift {
  private static final Logger LOG = LoggerFactory.getLogger(Shift.class);

  private final Handler main = new Handler(Looper.getMainLooper());
  private final Executor worker;
  private final WakeLocks wakeLocks;
  private final Consumer<NodeState> reports;
  private volatile @Nullable RunningNode node;
  private boolean ended;

  Shift(
      Context context,
      Executor worker,
      WakeLocks wakeLocks,
      RunningNode.Preparation preparation,
      Consumer<NodeState> reports) {
    this.worker = worker;
    this.wakeLocks = wakeLocks;
    this.reports = reports;
    worker.execute(
        () -> {
          try {
            node = RunningNode.open(context, wakeLocks, preparation, this::report, this::fail);
          } catch (IOException | RuntimeException e) {
            fail(e);
          }
        });
  }

  private void fail(Throwable cause) {
    if (cause instanceof StoreWiper.StoreEmptied) {
      wakeLocks.inputArrived();
      report(new NodeState.Starting());
      return;
    }
    LOG.error("the node cannot run", cause);
    wakeLocks.inputArrived();
    report(new NodeState.Failed(Failure.of(cause)));
  }

  private void report(NodeState state) {
    main.post(
        () -> {
          if (!ended) reports.accept(state);
        });
  }

  void review(Power power) {
    worker.execute(
        () -> {
          if (node != null) node.review(power);
        });
  }

  void end() {
    ended = true;
    worker.execute(
        () -> {
          if (node != null) node.close();
        });
  }
}
