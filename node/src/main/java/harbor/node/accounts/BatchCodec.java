package harbor.node.accounts;

import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireWriter;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.zip.CRC32;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/**
 * Deflates the batches that go one way on a connection, with the end of those before as the
 * dictionary. People's marks name the same few rooms and messages, in the same JSON. A checksum
 * shows if the two ends' dictionaries differ, since a batch may then inflate to something else.
 */
final class BatchCodec {
  private static final int DICTIONARY_BYTES = 16 * 1024;
  private static final int BUFFER_BYTES = 4_096;
  private static final byte PLAIN = 0;
  private static final byte DEFLATED = 1;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  private byte[] dictionary = new byte[0];

  /** A plain one is not remembered, so it costs no memory. */
  byte[] encode(byte[] batch, boolean deflates) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.write(deflates ? DEFLATED : PLAIN);
    if (!deflates) {
      out.write(batch, 0, batch.length);
      return out.toByteArray();
    }
    out.write(checksumOf(batch), 0, Integer.BYTES);
    Deflater deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, true);
    if (dictionary.length > 0) deflater.setDictionary(dictionary);
    deflater.setInput(batch);
    deflater.finish();
    byte[] buffer = new byte[BUFFER_BYTES];
    while (!deflater.finished()) out.write(buffer, 0, deflater.deflate(buffer));
    deflater.end();
    remember(batch);
    return out.toByteArray();
  }

  /**
   * @throws Malformed if it is spoiled, or holds more than so many bytes
   */
  byte[] decode(byte[] encoded, int bytesMax) {
    if (encoded[0] == PLAIN) return Arrays.copyOfRange(encoded, 1, encoded.length);
    Malformed.unless(encoded[0] == DEFLATED && encoded.length > HEADER_BYTES, Flaw.TRUNCATED);
    Inflater inflater = new Inflater(true);
    if (dictionary.length > 0) inflater.setDictionary(dictionary);
    inflater.setInput(encoded, HEADER_BYTES, encoded.length - HEADER_BYTES);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    byte[] buffer = new byte[BUFFER_BYTES];
    try {
      while (!inflater.finished()) {
        int count = inflater.inflate(buffer);
        Malformed.unless(count > 0 || inflater.finished(), Flaw.TRUNCATED);
        Malformed.unless(out.size() + count <= bytesMax, Flaw.TOO_LARGE);
        out.write(buffer, 0, count);
      }
    } catch (DataFormatException spoiled) {
      throw new Malformed(Flaw.NOT_CANONICAL);
    } finally {
      inflater.end();
    }
    byte[] batch = out.toByteArray();
    byte[] checksum = Arrays.copyOfRange(encoded, 1, HEADER_BYTES);
    Malformed.unless(Arrays.equals(checksum, checksumOf(batch)), Flaw.NOT_CANONICAL);
    remember(batch);
    return batch;
  }

  private static byte[] checksumOf(byte[] batch) {
    CRC32 checksum = new CRC32();
    checksum.update(batch, 0, batch.length);
    return new WireWriter().fixed(Integer.BYTES, checksum.getValue()).toBytes();
  }

  private void remember(byte[] batch) {
    byte[] both = Arrays.copyOf(dictionary, dictionary.length + batch.length);
    System.arraycopy(batch, 0, both, dictionary.length, batch.length);
    dictionary = Arrays.copyOfRange(both, Math.max(0, both.length - DICTIONARY_BYTES), both.length);
  }
}
