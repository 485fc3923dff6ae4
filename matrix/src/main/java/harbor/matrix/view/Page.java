package harbor.matrix.view;

import static java.util.Objects.requireNonNull;

import harbor.node.partial.Gap;
import harbor.room.Entry;
import harbor.room.graph.OrderKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of a room's one true order.
 *
 * @param lines in the direction of reading
 * @param next the token to go on from; null if there is no more
 */
public record Page(List<ClientEvent> lines, @Nullable String next) {
  public static final int LINES_MAX = 1_000;
  public static final int BYTES_MAX = 1 << 20;

  /**
   * @param from null for the end that the reading starts at
   */
  public record Query(
      boolean backwards, @Nullable OrderKey from, @Nullable OrderKey to, int limit, int bytesMax) {
    boolean isPast(OrderKey key) {
      return to != null && (backwards ? key.compareTo(to) < 0 : key.compareTo(to) > 0);
    }

    String tokenPast(OrderKey key) {
      return backwards ? PageTokens.tokenBefore(key) : PageTokens.tokenAfter(key);
    }
  }

  // Events that the reader may not see must not hold the node's thread: the client asks again.
  private static final int SCANNED_MAX = 4_096;
  private static final int STEP_MIN = 32;

  /** As {@link #read}, but it never enters the room's gap, and so leaves nothing out. */
  public static Page readUpToGap(RoomView view, Query query) {
    Gap gap = view.gap();
    if (gap == null) return read(view, query);
    OrderKey from = query.from();
    if (view.startsInGap(from, query.backwards()))
      return new Page(List.of(), PageTokens.tokenOf(from == null ? PageTokens.START : from));
    OrderKey end = PageTokens.before(gap.end());
    if (!query.backwards() || (query.to() != null && query.to().compareTo(end) >= 0))
      return read(view, query);
    Page page = read(view, new Query(true, from, end, query.limit(), query.bytesMax()));
    return page.next() != null ? page : new Page(page.lines(), PageTokens.tokenOf(end));
  }

  public static Page read(RoomView view, Query query) {
    List<ClientEvent> lines = new ArrayList<>();
    int step = Math.max(STEP_MIN, Math.min(query.limit() + 1, 8 * STEP_MIN));
    // A sync shares its bytes out among all of a user's rooms, and so shares this out too.
    int scannedMax = Math.max(2 * STEP_MIN, Math.min(SCANNED_MAX, query.bytesMax() / 64));
    int scanned = 0;
    int bytes = 0;
    OrderKey at = query.from();
    OrderKey horizon = view.horizon();
    if (horizon != null && query.backwards() && (at == null || at.compareTo(horizon) > 0))
      at = PageTokens.after(horizon);
    if (query.limit() == 0) {
      OrderKey edge = query.backwards() ? PageTokens.END : PageTokens.START;
      return new Page(lines, PageTokens.tokenOf(at == null ? edge : at));
    }
    while (true) {
      List<Entry> entries = view.page(query.backwards(), at, step);
      for (Entry entry : entries) {
        OrderKey key = entry.placed().key();
        if (query.isPast(key) || (horizon != null && key.compareTo(horizon) > 0))
          return new Page(lines, null);
        boolean full =
            lines.size() >= query.limit() || bytes >= query.bytesMax() || scanned >= scannedMax;
        if (full && scanned > 0) return new Page(lines, query.tokenPast(requireNonNull(at)));
        at = key;
        scanned++;
        if (!entry.isShown()) return new Page(lines, query.tokenPast(at));
        if (!view.shows(entry.placed())) continue;
        ClientEvent line = view.line(entry);
        lines.add(line);
        bytes += line.weightBytes();
      }
      if (entries.size() < step) return new Page(lines, null);
    }
  }
}
