package harbor.node.replication;

import harbor.room.event.EventId;
import harbor.room.identity.UserId;

/** An event's id in eight bytes: six of its hash, and its author's badge number. */
public final class ShortId {
  private static final long AUTHOR_MASK = 0xffff;

  private ShortId() {}

  public static long of(EventId id) {
    return (id.high() & ~AUTHOR_MASK) | id.author().number();
  }

  /** See {@link EventId#hint}. */
  public static int hint(long shortId) {
    return (int) (shortId >>> Integer.SIZE);
  }

  public static UserId author(long shortId) {
    return new UserId((int) (shortId & AUTHOR_MASK));
  }
}
