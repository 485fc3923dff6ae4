package harbor.room.seal;

import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of a sealed post: a marker, which of its {@code after} is its key share, ciphertext. */
final class SealedBody {
  /** No UTF-8 text begins with this byte. */
  private static final int MARKER = 0xfe;

  private static final int CIPHERTEXT_AT = 2;

  private SealedBody() {}

  static byte[] of(RoomEvent post, EventId share, byte[] ciphertext) {
    int index = post.citations().after().indexOf(share);
    return new WireWriter().u8(MARKER).u8(index).bytes(ciphertext).toBytes();
  }

  /** Null unless the event is a sealed post that names one. */
  static @Nullable EventId shareOf(RoomEvent event) {
    if (!event.kind().isPost() || !event.isTalk() || event.isStub()) return null;
    WireReader in = new WireReader(event.rawBody());
    if (in.remaining() < CIPHERTEXT_AT || in.u8() != MARKER) return null;
    List<EventId> after = event.citations().after();
    int index = in.u8();
    return index < after.size() ? after.get(index) : null;
  }

  static byte[] ciphertextOf(RoomEvent post) {
    byte[] body = post.rawBody();
    return Arrays.copyOfRange(body, CIPHERTEXT_AT, body.length);
  }
}
