package harbor.node.link.lan;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;

/**
 * Tells from an announcement whether its sender has been in another group. Each announcement has a
 * number, and repeats those of the last few that its sender heard. A node that has heard none of
 * them was out of their reach until now.
 */
final class AnnouncementLog {
  private static final int NONE = 0;
  private static final int KEPT_MAX = 64;
  private static final long REPEATED_FOR_MILLIS = 60_000;

  private record Entry(int number, long atMillis) {}

  private final Deque<Entry> newestFirst = new ArrayDeque<>();
  private int next;

  AnnouncementLog(int firstNumber) {
    next = firstNumber;
  }

  /**
   * The body of this node's next announcement, as large as the ask that it invites.
   *
   * @param inGroup if not, it repeats nothing, since it is looking for peers by itself
   */
  byte[] compose(boolean inGroup, long nowMillis) {
    ByteBuffer body = ByteBuffer.allocate(Greeting.BYTES).putInt(next);
    Iterator<Entry> entries = newestFirst.iterator();
    while (inGroup && entries.hasNext() && body.remaining() >= Integer.BYTES) {
      Entry entry = entries.next();
      if (nowMillis - entry.atMillis() <= REPEATED_FOR_MILLIS) body.putInt(entry.number());
    }
    add(next++, nowMillis);
    return body.array();
  }

  /** Notes an announcement, and returns whether it is a sign of another group. */
  boolean isOfAnotherGroup(byte[] announcement, long nowMillis) {
    ByteBuffer body = ByteBuffer.wrap(announcement, 0, Greeting.BYTES);
    int own = body.getInt();
    boolean repeatsAny = false;
    boolean sharesAny = false;
    while (body.remaining() >= Integer.BYTES) {
      int number = body.getInt();
      if (number == NONE) continue;
      repeatsAny = true;
      sharesAny |= newestFirst.stream().anyMatch(entry -> entry.number() == number);
    }
    add(own, nowMillis);
    return repeatsAny && !sharesAny;
  }

  private void add(int number, long nowMillis) {
    newestFirst.addFirst(new Entry(number, nowMillis));
    if (newestFirst.size() > KEPT_MAX) newestFirst.removeLast();
  }
}
