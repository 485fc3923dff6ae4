package harbor.room.event;

import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Names a <i>blob</i>, which is the encrypted file of an {@link Attachment}. It stands first in its
 * message's body, in the clear even in a sealed room, so that any node can check and keep the blob.
 */
public record BlobId(EventId hash, int size) {
  public static final int TAG_BYTES = 16;
  public static final int FILE_BYTES_MAX = 8 << 20;

  /** No UTF-8 text begins with this byte. */
  static final int MARKER = 0xfc;

  public BlobId {
    Malformed.unless(TAG_BYTES <= size && size <= FILE_BYTES_MAX + TAG_BYTES, Flaw.OUT_OF_RANGE);
  }

  public static BlobId of(byte[] blob) {
    return new BlobId(EventId.hashOf(blob), blob.length);
  }

  /** Null unless the event is a message that has a file, and is not erased. */
  public static @Nullable BlobId in(Event event) {
    if (!(event instanceof RoomEvent message) || event.kind() != Kind.MESSAGE) return null;
    return message.isTalk() && !message.isStub() ? leading(message.rawBody()) : null;
  }

  /** The start of a body that is not encrypted in a sealed room. Empty if it has no file. */
  public static byte[] prefixOf(byte[] body) {
    BlobId id = leading(body);
    return id == null ? new byte[0] : id.write(new WireWriter().u8(MARKER)).toBytes();
  }

  private static @Nullable BlobId leading(byte[] body) {
    if (body.length == 0 || body[0] != (byte) MARKER) return null;
    try {
      return read(new WireReader(body, 1, body.length));
    } catch (Malformed unreadable) {
      return null;
    }
  }

  public static BlobId read(WireReader in) {
    return new BlobId(EventId.read(in), in.varint());
  }

  public WireWriter write(WireWriter out) {
    hash.write(out);
    return out.varint(size);
  }

  /** The inverse of {@link #toString}. */
  public static BlobId parse(String text) {
    Malformed.unless(text.matches("[0-9a-f]{40}-[1-9][0-9]{1,7}"), Flaw.BAD_SHAPE);
    return new BlobId(EventId.parse(text.substring(0, 40)), Integer.parseInt(text.substring(41)));
  }

  @Override
  public String toString() {
    return hash + "-" + size;
  }
}
