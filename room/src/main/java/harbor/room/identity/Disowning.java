package harbor.room.identity;

import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;

/**
 * An organiser's word that a desk gave this replacement to the wrong person. Like the {@link
 * Issuance} that it overrules, it is the body of an opaque event.
 */
public record Disowning(UserId badge) {
  public static final int OPAQUE_CODE = 27;

  public static Disowning decode(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    Disowning disowning = new Disowning(UserId.read(in));
    in.expectEnd();
    return disowning;
  }

  public byte[] encode() {
    WireWriter out = new WireWriter();
    badge.write(out);
    return out.toBytes();
  }
}
