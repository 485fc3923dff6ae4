package harbor.room.window;

import harbor.room.event.EventId;
import harbor.room.graph.OrderKey;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * How far back a {@link Page} goes.
 *
 * @param start the page has all the accepted talk from here on. At the time 0, it has all there is
 * @param beyond the hints of the messages just before that, by which the asker can tell whether it
 *     has a gap. Only the newest page has any
 * @param beyondTime the time of the earliest of those
 * @param waiting the hints of some talk that the holder cannot place. Only the newest page has any
 * @param laterTalk how much talk the holder has after the page, up to some thousands
 */
public record PageEnd(
    OrderKey start,
    List<Integer> beyond,
    long beyondTime,
    List<Integer> waiting,
    int laterTalk,
    Holder holder) {
  public static final int BEYOND_MAX = 30;
  public static final int WAITING_MAX = 16;

  /** The ordinal is sent. */
  public enum Holder {
    STRANGER,
    SERVER,
    /**
     * A phone whose user joined before the page starts, and which knows of nothing that it lacks.
     */
    MEMBER
  }

  public static PageEnd at(OrderKey start) {
    return new PageEnd(start, List.of(), 0, List.of(), 0, Holder.STRANGER);
  }

  public PageEnd asTold(int count, Holder by) {
    return new PageEnd(start, beyond, beyondTime, waiting, count, by);
  }

  /** With as many as fit of the messages that lie beyond a page which starts no later. */
  public PageEnd followedBy(PageEnd earlier) {
    if (beyond.size() == BEYOND_MAX
        || earlier.beyond.isEmpty()
        || earlier.start.compareTo(start) > 0) return this;
    Set<Integer> both = new LinkedHashSet<>(beyond);
    both.addAll(earlier.beyond);
    List<Integer> first = List.copyOf(both).subList(0, Math.min(both.size(), BEYOND_MAX));
    return new PageEnd(start, first, earlier.beyondTime, waiting, laterTalk, holder);
  }

  /** For a page that is stale, or whose holder is behind, or gives its word as a keeper. */
  public PageEnd withoutMembersWord() {
    return holder == Holder.MEMBER ? asTold(laterTalk, Holder.STRANGER) : this;
  }

  public static PageEnd read(WireReader in) {
    OrderKey start = new OrderKey(in.fixed(Long.BYTES) & Long.MAX_VALUE, EventId.read(in));
    List<Integer> beyond = in.list(BEYOND_MAX, PageEnd::readHint);
    long beyondTime = beyond.isEmpty() ? 0 : in.fixed(Long.BYTES);
    List<Integer> waiting = in.list(WAITING_MAX, PageEnd::readHint);
    return new PageEnd(start, beyond, beyondTime, waiting, in.varint(), in.choice(Holder.values()));
  }

  public void write(WireWriter out) {
    start.id().write(out.fixed(Long.BYTES, start.time()));
    out.list(beyond, PageEnd::writeHint);
    if (!beyond.isEmpty()) out.fixed(Long.BYTES, beyondTime);
    out.list(waiting, PageEnd::writeHint);
    out.varint(laterTalk).u8(holder.ordinal());
  }

  private static int readHint(WireReader in) {
    return (int) in.fixed(Integer.BYTES);
  }

  private static void writeHint(int hint, WireWriter out) {
    out.fixed(Integer.BYTES, Integer.toUnsignedLong(hint));
  }
}
