package harbor.cli.role;

import harbor.room.event.Event;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Objects;

/** A list of events that only grows, and lies in a file, since a history need not fit in memory. */
public final class SpilledEvents extends AbstractList<Event> implements Closeable {
  private final RandomAccessFile file;

  /** Where each event begins, and then where the last one ends. */
  private long[] offsets = new long[1_024];

  private int size;

  public SpilledEvents(Path path) throws IOException {
    file = new RandomAccessFile(path.toFile(), "rw");
  }

  @Override
  public boolean add(Event event) {
    byte[] bytes = event.bytes();
    try {
      file.seek(offsets[size]);
      file.write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (++size == offsets.length) offsets = Arrays.copyOf(offsets, 2 * size);
    offsets[size] = offsets[size - 1] + bytes.length;
    return true;
  }

  @Override
  public Event get(int index) {
    Objects.checkIndex(index, size);
    byte[] bytes = new byte[(int) (offsets[index + 1] - offsets[index])];
    try {
      file.seek(offsets[index]);
      file.readFully(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Event.decode(bytes);
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
