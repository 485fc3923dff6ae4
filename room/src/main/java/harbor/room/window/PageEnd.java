package harbor.room.window;

import harbor.room.event.EventId;
import harbor.room.graph.OrderKey;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.List;

/**
 * How far back a {@link Page} goes.
 *
 * @param start the page has all the accepted talk from here on. At the time 0, it has all there is
 * @param beyond the hints of the messages just before that, by which the asker can tell whether it
 *     has a gap. Only the newest page has any
 * @param beyondTime the time of the earliest of those
 */
public record PageEnd(OrderKey start, List<Integer> beyond, long beyondTime) {
  public static final int BEYOND_MAX = 30;

  public static PageEnd at(OrderKey start) {
    return new PageEnd(start, List.of(), 0);
  }

  public static PageEnd read(WireReader in) {
    OrderKey start = new OrderKey(in.fixed(Long.BYTES) & Long.MAX_VALUE, EventId.read(in));
    List<Integer> beyond = in.list(BEYOND_MAX, each -> (int) each.fixed(Integer.BYTES));
    return new PageEnd(start, beyond, beyond.isEmpty() ? 0 : in.fixed(Long.BYTES));
  }

  public void write(WireWriter out) {
    start.id().write(out.fixed(Long.BYTES, start.time()));
    out.list(beyond, (hint, each) -> each.fixed(Integer.BYTES, Integer.toUnsignedLong(hint)));
    if (!beyond.isEmpty()) out.fixed(Long.BYTES, beyondTime);
  }
}
