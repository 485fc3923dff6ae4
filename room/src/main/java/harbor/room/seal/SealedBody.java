package harbor.room.seal;

import harbor.room.event.BlobId;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of a sealed post: the name of its file if it has one, a marker, which of its {@code
 * after} is its key share, and ciphertext.
 */
final class SealedBody {
  /** No UTF-8 text begins with this byte. */
  private static final int MARKER = 0xfe;

  private static final int CIPHERTEXT_AT = 2;

  private SealedBody() {}

  static byte[] of(RoomEvent post, EventId share, byte[] ciphertext) {
    int index = post.citations().after().indexOf(share);
    return withPrefixOf(post, new WireWriter().u8(MARKER).u8(index).bytes(ciphertext).toBytes());
  }

  /** A body without the {@link BlobId#prefixOf prefix} that stays in the clear. */
  static byte[] withoutPrefix(RoomEvent post) {
    byte[] body = post.rawBody();
    return Arrays.copyOfRange(body, BlobId.prefixOf(body).length, body.length);
  }

  static byte[] withPrefixOf(RoomEvent post, byte[] rest) {
    return new WireWriter().bytes(BlobId.prefixOf(post.rawBody())).bytes(rest).toBytes();
  }

  /** Null unless the event is a sealed post that names one. */
  static @Nullable EventId shareOf(RoomEvent event) {
    if (!event.kind().isPost() || !event.isTalk() || event.isStub()) return null;
    WireReader in = new WireReader(withoutPrefix(event));
    if (in.remaining() < CIPHERTEXT_AT || in.u8() != MARKER) return null;
    List<EventId> after = event.citations().after();
    int index = in.u8();
    return index < after.size() ? after.get(index) : null;
  }

  static byte[] ciphertextOf(RoomEvent post) {
    byte[] body = withoutPrefix(post);
    return Arrays.copyOfRange(body, CIPHERTEXT_AT, body.length);
  }
}
