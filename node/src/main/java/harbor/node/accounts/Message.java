package harbor.node.accounts;

import harbor.room.identity.UserId;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.HashSet;
import java.util.Set;

/** What one node tells another about one user's record. */
sealed interface Message {
  enum Type {
    HAVE,
    WANT,
    FRAGMENT,
    UNSUBSCRIBE,
    PING
  }

  UserId user();

  /** The sum of the digests of the sender's items. */
  record Have(UserId user, Part part, int digest) implements Message {}

  /** Asks for all items but these. */
  record Want(UserId user, Part part, boolean subscribes, Set<Integer> digests)
      implements Message {}

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Fragment(UserId user, Part part, byte[] bytes) implements Message {}

  record Unsubscribe(UserId user) implements Message {}

  /** Only asks for an acknowledgement. */
  record Ping(UserId user) implements Message {}

  default void write(WireWriter out) {
    user().write(out);
    if (this instanceof Have have) {
      out.u8(Type.HAVE.ordinal()).u8(have.part().ordinal());
      out.fixed(Integer.BYTES, Integer.toUnsignedLong(have.digest()));
    } else if (this instanceof Want want) {
      out.u8(Type.WANT.ordinal()).u8(want.part().ordinal()).bool(want.subscribes());
      out.list(want.digests(), (each, to) -> to.fixed(Integer.BYTES, Integer.toUnsignedLong(each)));
    } else if (this instanceof Fragment fragment) {
      out.u8(Type.FRAGMENT.ordinal()).u8(fragment.part().ordinal());
      out.varint(fragment.bytes().length).bytes(fragment.bytes());
    } else {
      out.u8((this instanceof Ping ? Type.PING : Type.UNSUBSCRIBE).ordinal());
    }
  }

  static Message read(WireReader in) {
    UserId user = UserId.read(in);
    return switch (in.choice(Type.values())) {
      case HAVE -> new Have(user, in.choice(Part.values()), (int) in.fixed(Integer.BYTES));
      case WANT ->
          new Want(
              user,
              in.choice(Part.values()),
              in.bool(),
              new HashSet<>(in.list(Records.ITEMS_MAX, each -> (int) each.fixed(Integer.BYTES))));
      case FRAGMENT -> new Fragment(user, in.choice(Part.values()), in.bytes(in.varint()));
      case UNSUBSCRIBE -> new Unsubscribe(user);
      case PING -> new Ping(user);
    };
  }
}
