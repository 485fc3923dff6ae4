package harbor.matrix.feed;

import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.Page;
import java.util.List;

/**
 * Shares the bytes of one sync among its rooms. A room may go over its share by one event, which
 * can be 300 KB of JSON. In hundreds of rooms that would fill the heap, so it is allowed only until
 * the sync has twice a page.
 */
public final class TimelineBudget {
  private final int shareBytes;
  private long spentBytes;

  public TimelineBudget(int rooms) {
    shareBytes = Page.BYTES_MAX / Math.max(1, rooms);
  }

  public int shareBytes() {
    return shareBytes;
  }

  public boolean isSpent() {
    return spentBytes > 2L * Page.BYTES_MAX;
  }

  /** Whether one room may not have these, though it would be over its share only by the last. */
  boolean refuses(List<ClientEvent> lines) {
    return isSpent() && weightOf(lines) > shareBytes;
  }

  void spend(List<ClientEvent> lines) {
    spentBytes += weightOf(lines);
  }

  private static long weightOf(List<ClientEvent> lines) {
    long bytes = 0;
    for (ClientEvent line : lines) bytes += line.weightBytes();
    return bytes;
  }
}
