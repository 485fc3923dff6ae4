package harbor.matrix.http;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;

/**
 * Makes one gzip stream (RFC 1952) of many writes, and keeps no compressor between them, which
 * would take 256 KiB for each reader. A large or rare write is compressed by itself. The rest are
 * stored blocks.
 */
final class GzipFraming {
  private static final byte[] HEADER = {0x1f, (byte) 0x8b, 8, 0, 0, 0, 0, 0, 0, -1};
  private static final int STORED_BYTES_MAX = 0xffff;

  private final CRC32 checksum = new CRC32();
  private boolean hasBegun;
  private int totalBytes;

  static int sizeOf(List<byte[]> pieces) {
    int size = 0;
    for (byte[] piece : pieces) size += piece.length;
    return size;
  }

  /** What to send for these. The client can unpack all of it at once. */
  List<byte[]> frame(List<byte[]> pieces, boolean isRare) {
    List<byte[]> framed = begin();
    int size = sizeOf(pieces);
    totalBytes += size;
    for (byte[] piece : pieces) checksum.update(piece, 0, piece.length);
    if (isRare || size > STORED_BYTES_MAX) {
      framed.add(compress(pieces));
    } else {
      framed.add(storedHead(false, size));
      framed.addAll(pieces);
    }
    return framed;
  }

  List<byte[]> finish() {
    List<byte[]> framed = begin();
    framed.add(storedHead(true, 0));
    framed.add(littleEndian(8).putInt((int) checksum.getValue()).putInt(totalBytes).array());
    return framed;
  }

  private List<byte[]> begin() {
    List<byte[]> framed = new ArrayList<>();
    if (!hasBegun) framed.add(HEADER);
    hasBegun = true;
    return framed;
  }

  private static byte[] storedHead(boolean isLast, int size) {
    return littleEndian(5)
        .put((byte) (isLast ? 1 : 0))
        .putShort((short) size)
        .putShort((short) ~size)
        .array();
  }

  private static ByteBuffer littleEndian(int size) {
    return ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static byte[] compress(List<byte[]> pieces) {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    Deflater deflater = new Deflater(Deflater.BEST_SPEED, true);
    try {
      // Flushed and not closed, since that would mark its last block as the stream's last.
      OutputStream out = new DeflaterOutputStream(packed, deflater, 8_192, true);
      for (byte[] piece : pieces) out.write(piece);
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      deflater.end();
    }
    return packed.toByteArray();
  }
}
