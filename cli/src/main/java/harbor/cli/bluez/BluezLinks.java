package harbor.cli.bluez;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import harbor.assembly.Assembly;
import harbor.node.link.bluetooth.Bluetooth;
import harbor.node.time.Clock;
import harbor.sync.link.Link;
import harbor.sync.link.Power;
import java.security.SecureRandom;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A node's {@link Bluetooth} link, over the machine's adapter and on a thread of its own. */
public final class BluezLinks implements AutoCloseable {
  private final ScheduledExecutorService thread =
      new ScheduledThreadPoolExecutor(
          1, BluezRadio::daemon, new ThreadPoolExecutor.DiscardPolicy());
  private final BluezRadio radio;
  private final Bluetooth bluetooth;

  /**
   * The link starts when the assembly does.
   *
   * @param adapter such as hci0, or null for any
   */
  public BluezLinks(Assembly assembly, @Nullable String adapter) {
    radio = new BluezRadio(adapter, this::run);
    bluetooth =
        new Bluetooth(
            radio,
            assembly.inbox(),
            assembly.device(),
            this::run,
            Clock.SYSTEM,
            new SecureRandom());
    bluetooth.setPower(Power.MAINS);
    assembly.add(
        bluetooth.links().stream().filter(link -> link.mode() == Link.Mode.UNICAST).toList(),
        () -> run(this::start));
  }

  @Override
  public void close() {
    radio.close();
    thread.shutdown();
  }

  private void start() {
    bluetooth.start();
    var unused =
        thread.scheduleWithFixedDelay(
            () -> logFailure(bluetooth::tick), 0, Bluetooth.TICK_MILLIS, MILLISECONDS);
  }

  private void run(Runnable work) {
    thread.execute(() -> logFailure(work));
  }

  /** The executor would hide the exception, and never tick again. */
  private static void logFailure(Runnable work) {
    try {
      work.run();
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(BluezLinks.class).error("Bluetooth failed", e);
    }
  }
}
