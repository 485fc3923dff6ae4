package harbor.node.story;

import harbor.node.folder.DataFolder;
import harbor.node.time.OrderMarks;
import harbor.room.event.EventId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.Set;

/** A node's marks in a real data folder, and what operators and power cuts do to that. */
final class KeysFolder {
  private final Path data;
  private final Path order;
  private final Set<EventId> keys = new HashSet<>();

  /** What a power cut would leave. */
  private byte[] durable = new byte[0];

  private interface Step<T> {
    T run() throws IOException;
  }

  KeysFolder(Path data) {
    this.data = data;
    this.order = data.resolve("keys/order");
  }

  /** For each start. It passes everything on, and sees what is synced. */
  OrderMarks open() {
    OrderMarks file =
        unchecked(
            () -> {
              try (DataFolder folder = new DataFolder(data)) {
                return folder.orderMarks();
              }
            });
    return new OrderMarks() {
      private boolean isDirty;

      {
        for (EventId key : keys) if (file.has(key)) super.put(key, file.get(key));
      }

      @Override
      public void put(EventId key, long value) {
        super.put(key, value);
        file.put(key, value);
        keys.add(key);
        isDirty = true;
      }

      @Override
      public void sync() {
        file.sync();
        if (isDirty) writeBack();
        isDirty = false;
      }

      @Override
      public void flush() {
        file.flush();
      }

      @Override
      public boolean isCopy() {
        return file.isCopy();
      }
    };
  }

  /** As the system does within half a minute. */
  void writeBack() {
    durable = copy();
  }

  /** The file keeps its new time of change, and loses all that was not synced. */
  void cutPower() {
    unchecked(() -> Files.write(order, durable));
  }

  void chown() {
    unchecked(() -> Files.setOwner(order, Files.getOwner(order)));
  }

  byte[] copy() {
    return unchecked(() -> Files.exists(order) ? Files.readAllBytes(order) : new byte[0]);
  }

  void putBack(byte[] copy) {
    Path other = data.resolve("copy");
    unchecked(() -> Files.move(Files.write(other, copy), order, StandardCopyOption.ATOMIC_MOVE));
    durable = copy;
  }

  private static <T> T unchecked(Step<T> step) {
    try {
      return step.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
