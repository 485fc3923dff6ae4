package harbor.room.event;

import harbor.room.wire.Flaw;
import harbor.room.wire.Limits;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import org.bouncycastle.util.encoders.Hex;
import org.jspecify.annotations.Nullable;

/**
 * What a message says of its file. Every file is encrypted under a key of its own, so it is exactly
 * as private as its message, and no copy can be read once that is erased.
 *
 * @param key in hex
 * @param width 0 if unknown, as is the height
 * @param preview a BlurHash, or empty
 * @param name empty if the message's text is the name
 */
public record Attachment(
    BlobId blob, String mediaType, String key, int width, int height, String preview, String name) {
  public static final int KEY_BYTES = 16;
  public static final int PREVIEW_BYTES_MAX = 166;

  /** So its length is a byte that no sealed body begins with. */
  private static final int MEDIA_TYPE_BYTES_MAX = 127;

  private static final int NAME_BYTES_MAX = 1_024;

  public Attachment {
    Limits.text(mediaType, MEDIA_TYPE_BYTES_MAX);
    Limits.text(preview, PREVIEW_BYTES_MAX);
    Limits.text(name, NAME_BYTES_MAX);
    Malformed.unless(key.matches("[0-9a-f]{32}") && width >= 0 && height >= 0, Flaw.BAD_SHAPE);
  }

  /** Reads nothing, and gives null, if the body has none. */
  static @Nullable Attachment read(WireReader in) {
    if (in.peek() != BlobId.MARKER) return null;
    in.u8();
    return new Attachment(
        BlobId.read(in),
        in.text(in.varint()),
        Hex.toHexString(in.bytes(KEY_BYTES)),
        in.varint(),
        in.varint(),
        in.text(in.varint()),
        in.text(in.varint()));
  }

  void write(WireWriter out) {
    blob.write(out.u8(BlobId.MARKER)).sizedText(mediaType).bytes(Hex.decode(key));
    out.varint(width).varint(height).sizedText(preview).sizedText(name);
  }
}
