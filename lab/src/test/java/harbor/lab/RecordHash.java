package harbor.lab;

import harbor.lab.record.Line;
import harbor.lab.record.RecordWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CheckedOutputStream;

/** Tells two records apart. It leaves out the cost, which no two runs share. */
public final class RecordHash {
  private RecordHash() {}

  public static String of(List<Line> record) {
    CRC32 hash = new CRC32();
    try (RecordWriter out =
        new RecordWriter(new CheckedOutputStream(OutputStream.nullOutputStream(), hash))) {
      record.stream().filter(line -> !(line instanceof Line.Cost)).forEach(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return "%08x, of %d lines".formatted(hash.getValue(), record.size());
  }
}
