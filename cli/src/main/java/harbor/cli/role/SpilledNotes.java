package harbor.cli.role;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The notes that a salvage finds. Their values are in a file, since they can outgrow the heap. */
public final class SpilledNotes implements RestoredNotes.Source, Closeable {
  private record Extent(long offset, int length) {}

  private final RandomAccessFile file;
  private final Map<String, List<Extent>> versions = new LinkedHashMap<>();

  public SpilledNotes(Path path) throws IOException {
    file = new RandomAccessFile(path.toFile(), "rw");
  }

  public void add(String name, String value) {
    byte[] bytes = value.getBytes(UTF_8);
    try {
      Extent extent = new Extent(file.length(), bytes.length);
      file.seek(extent.offset());
      file.write(bytes);
      versions.computeIfAbsent(name, none -> new ArrayList<>()).add(extent);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Set<String> names() {
    return versions.keySet();
  }

  @Override
  public Set<String> versionsOf(String name) throws IOException {
    Set<String> values = new LinkedHashSet<>();
    for (Extent each : versions.getOrDefault(name, List.of())) {
      byte[] bytes = new byte[each.length()];
      file.seek(each.offset());
      file.readFully(bytes);
      values.add(new String(bytes, UTF_8));
    }
    return values;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
