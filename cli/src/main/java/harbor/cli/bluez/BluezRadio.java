package harbor.cli.bluez;

import harbor.node.link.bluetooth.Radio;
import java.io.File;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bluetooth LE on Linux, through BlueZ: connections, but no broadcast (see docs/links.md).
 *
 * <p>Calls only note what is wanted. A supervisor thread makes the blocking calls that bring the
 * adapter to that state. Whenever it cannot, it reports the radio as off, says why, and keeps
 * trying.
 */
final class BluezRadio implements Radio, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger("harbor.bluetooth");
  private static final long CHECK_EVERY_MILLIS = 2_000;

  private final @Nullable String adapter;
  private final Executor radioThread;
  private final ExecutorService workers = Executors.newCachedThreadPool(BluezRadio::daemon);
  private final Semaphore changes = new Semaphore(0);
  private volatile AdapterSession.@Nullable Advert advert;
  private volatile boolean scanning;
  private volatile boolean closed;

  /**
   * Belongs to the radio's thread. It is kept when it has ended, so that a late dial just fails.
   */
  private @Nullable AdapterSession latest;

  /** Belongs to the supervisor. */
  private String problem = "";

  /**
   * @param adapter such as hci0, or null for any
   */
  BluezRadio(@Nullable String adapter, Executor radioThread) {
    this.adapter = adapter;
    this.radioThread = radioThread;
  }

  static Thread daemon(Runnable work) {
    Thread thread = new Thread(work, "bluetooth");
    thread.setDaemon(true);
    return thread;
  }

  @Override
  public void start(Listener listener) {
    workers.execute(() -> supervise(listener));
  }

  @Override
  public void advertise(byte[] presence, int intervalMillis) {
    advert = new AdapterSession.Advert(presence, intervalMillis);
    changes.release();
  }

  /** BlueZ lets a program choose only whether to scan, not how much. */
  @Override
  public void scan(Duty duty) {
    scanning = duty != Duty.OFF;
    changes.release();
  }

  @Override
  public Connection dial(Address address) {
    return Objects.requireNonNull(latest).dial((Scanner.Sighting) address);
  }

  @Override
  public void broadcast(byte[] frame) {}

  @Override
  public void close() {
    closed = true;
    changes.release();
  }

  private void supervise(Listener listener) {
    while (!closed) {
      try {
        requireAdapter();
        runSession(listener);
      } catch (IOException e) {
        complain(String.valueOf(e.getMessage()));
      } catch (RuntimeException | LinkageError e) {
        // Such as a native library that cannot be loaded. The node's other links must carry on.
        complain(e.toString());
      }
      changes.drainPermits();
      awaitChange();
    }
  }

  /** Asks the kernel, so that a machine without Bluetooth never loads D-Bus or JNA. */
  private void requireAdapter() throws IOException {
    String[] found =
        new File("/sys/class/bluetooth")
            .list((folder, name) -> adapter == null || name.equals(adapter));
    if (found != null && found.length > 0) return;
    throw new IOException("this machine has no adapter" + (adapter == null ? "" : " " + adapter));
  }

  private void runSession(Listener listener) throws IOException {
    Reports reports = new Reports(listener);
    try (AdapterSession session = AdapterSession.open(adapter, workers, reports)) {
      radioThread.execute(() -> reports.switchOn(session));
      boolean announced = false;
      while (!closed) {
        AdapterSession.Advert wanted = advert;
        session.update(wanted, scanning);
        if (wanted != null && !announced) {
          LOG.info("Bluetooth is on, with {}", session.name());
          announced = true;
          problem = "";
        }
        awaitChange();
      }
    } finally {
      radioThread.execute(reports::switchOff);
    }
  }

  /** One line for each new reason, however often the attempt fails. */
  private void complain(String reason) {
    if (!reason.equals(problem)) LOG.warn("No Bluetooth for now: {}", reason);
    problem = reason;
  }

  private void awaitChange() {
    try {
      if (changes.tryAcquire(CHECK_EVERY_MILLIS, TimeUnit.MILLISECONDS)) changes.drainPermits();
    } catch (InterruptedException e) {
      closed = true;
    }
  }

  /** Takes one session's news to the listener, for as long as the listener holds it to be on. */
  private final class Reports implements Consumer<Consumer<Listener>> {
    private final Listener listener;
    private boolean on;

    Reports(Listener listener) {
      this.listener = listener;
    }

    @Override
    public void accept(Consumer<Listener> news) {
      radioThread.execute(
          () -> {
            if (on) news.accept(listener);
          });
    }

    void switchOn(AdapterSession session) {
      on = true;
      latest = session;
      listener.switchedOn(false);
    }

    void switchOff() {
      if (!on) return;
      on = false;
      listener.switchedOff();
      advert = null;
      scanning = false;
    }
  }
}
