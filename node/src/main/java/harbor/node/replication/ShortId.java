package harbor.node.replication;

import harbor.room.event.EventId;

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

  /** It has the event's hint and author, and is good for nothing else. */
  public static EventId asEventId(long shortId) {
    return new EventId(shortId, 0, (int) (shortId & AUTHOR_MASK));
  }
}
