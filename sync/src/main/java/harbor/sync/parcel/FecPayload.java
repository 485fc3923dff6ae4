package harbor.sync.parcel;

import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/**
 * How events lie in a parcel: each behind its length, or all deflated into one bundle. A bundle is
 * about a sixth smaller, but none of it can be read until all of it has come.
 */
final class FecPayload {
  private static final int BUNDLE = 1;

  /** Or one forged frame could make every listener check hundreds of signatures. */
  private static final int SHRINKAGE_MAX = 3;

  private FecPayload() {}

  static byte[] single(byte[] event) {
    return new WireWriter().varint(event.length << 1).bytes(event).toBytes();
  }

  /** Returns the singles as they were, if deflating gains nothing. */
  static List<byte[]> bundled(List<byte[]> singles, int level) {
    WireWriter line = new WireWriter();
    singles.forEach(line::bytes);
    Deflater deflater = new Deflater(level, true);
    try {
      deflater.setInput(line.toBytes());
      deflater.finish();
      byte[] room = new byte[line.size() * 15 / 16];
      int length = deflater.deflate(room);
      if (!deflater.finished() || length * SHRINKAGE_MAX < line.size()) return singles;
      byte[] deflated = Arrays.copyOf(room, length);
      return List.of(new WireWriter().varint(length << 1 | BUNDLE).bytes(deflated).toBytes());
    } finally {
      deflater.end();
    }
  }

  /** The events in a run that may be cut short, padded or false. */
  static List<byte[]> unwrap(byte[] run) {
    return unwrap(run, true);
  }

  private static List<byte[]> unwrap(byte[] run, boolean mayBeBundle) {
    List<byte[]> events = new ArrayList<>();
    WireReader in = new WireReader(run);
    try {
      for (int head; in.remaining() > 0 && (head = in.varint()) > 0; ) {
        byte[] bytes = in.bytes(head >>> 1);
        if ((head & BUNDLE) != 0) return mayBeBundle ? unwrap(inflate(bytes), false) : events;
        events.add(bytes);
      }
    } catch (Malformed cutShort) {
      // The run ends within an event.
    }
    return events;
  }

  private static byte[] inflate(byte[] deflated) {
    Inflater inflater = new Inflater(true);
    try {
      inflater.setInput(Arrays.copyOf(deflated, deflated.length + 1));
      byte[] room = new byte[Math.min(FecBlock.BYTES_MAX, SHRINKAGE_MAX * deflated.length)];
      return Arrays.copyOf(room, inflater.inflate(room));
    } catch (DataFormatException spoiled) {
      return new byte[0];
    } finally {
      inflater.end();
    }
  }
}
