package harbor.room.window;

import harbor.room.event.EventId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What sync needs of its node to open a room at its newest talk and to fill it backwards.
 *
 * <p>A room's <em>window</em> is all its talk from some place in the order on. What comes before is
 * its <em>gap</em>, whose talk may arrive in any order.
 */
public interface Paging {
  /** For so long a keeper's word on a page holds. Its side of a split may rejoin at any time. */
  long WORD_MILLIS = 5_000;

  /**
   * Ask only for a room that this node keeps up with. Null if it cannot answer: it lacks the room,
   * or the event at which the query starts, or what is asked for lies in its own gap.
   */
  @Nullable Page page(PageQuery query);

  /**
   * All the events of the answer to this query are stored. With the next commit the window moves
   * towards the page's end, as far as {@link LooseEnds} proves it whole. It opens or moves forward
   * only if that skips enough to be worth a gap.
   *
   * @param byKeeper the holder keeps the room, and knows of nothing in it that it lacks
   */
  void fetched(PageQuery query, PageEnd end, boolean byKeeper);

  boolean hasGap(EventId room);

  /** Whether this phone began to keep the room while partial, and has yet to meet a keeper. */
  default boolean isUnfetched(EventId room) {
    return false;
  }

  /** The page before the window. Null if there is no gap, or if no talk is left in it. */
  @Nullable PageQuery next(EventId room, int messages);

  /** What some user is waiting for at this moment, and what would tie a loose end. */
  List<PageQuery> wanted();

  /** Whether the room is on some user's screen. */
  boolean isOpen(EventId room);

  /** About how many of the room's events are missing. Users are shown it as progress. */
  void lacks(EventId room, int events);

  /** This node has all of the room that some holder has. The gap closes once that is proved. */
  void whole(EventId room, boolean byKeeper);
}
