package harbor.cli.bluez;

import harbor.node.link.bluetooth.Radio;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns blocking {@link ByteStream}s into the radio's connections, which never block. */
final class Connections implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Connections.class);

  interface StreamSource {
    ByteStream get() throws IOException;
  }

  private final Executor workers;
  private final Consumer<Consumer<Radio.Listener>> report;
  private final Set<Connection> all = ConcurrentHashMap.newKeySet();
  private volatile boolean allClosed;

  /**
   * @param workers has a thread for each task
   * @param report takes news to the radio's listener, on its thread
   */
  Connections(Executor workers, Consumer<Consumer<Radio.Listener>> report) {
    this.workers = workers;
    this.report = report;
  }

  Radio.Connection add(StreamSource source) {
    Connection connection = new Connection();
    all.add(connection);
    workers.execute(() -> connection.run(source));
    return connection;
  }

  @Override
  public void close() {
    allClosed = true;
    all.forEach(Connection::close);
  }

  private final class Connection implements Radio.Connection {
    private volatile @Nullable ByteStream stream;
    private volatile int writeMax = 1;
    private volatile boolean closed;

    @Override
    public int writeMax() {
      return writeMax;
    }

    @Override
    public void write(byte[] bytes) {
      ByteStream opened = stream;
      if (opened == null) return;
      workers.execute(
          () -> {
            try {
              opened.write(bytes);
              report.accept(listener -> listener.written(this));
            } catch (IOException e) {
              LOG.debug("Could not write: {}", e.getMessage());
              opened.close();
            }
          });
    }

    @Override
    public void close() {
      closed = true;
      ByteStream made = stream;
      if (made != null) workers.execute(made::close);
    }

    void run(StreamSource source) {
      try {
        ByteStream made = source.get();
        stream = made;
        if (closed || allClosed) return;
        made.open();
        writeMax = made.writeMax();
        LOG.debug("Connected by {}", made.getClass().getSimpleName());
        reportUnlessClosed(listener -> listener.opened(this));
        while (true) {
          byte[] bytes = made.read();
          reportUnlessClosed(listener -> listener.received(this, bytes));
        }
      } catch (IOException e) {
        LOG.debug("A connection ended: {}", e.getMessage());
      } finally {
        reportUnlessClosed(listener -> listener.closed(this));
        all.remove(this);
        ByteStream made = stream;
        if (made != null) made.close();
      }
    }

    /** A dial that was given up must not come back as a caller. */
    private void reportUnlessClosed(Consumer<Radio.Listener> news) {
      report.accept(
          listener -> {
            if (!closed) news.accept(listener);
          });
    }
  }
}
