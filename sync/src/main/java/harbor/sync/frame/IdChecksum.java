package harbor.sync.frame;

import harbor.room.event.EventId;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.Collection;

/**
 * Goes with a list of hints, and shows whether the events that a node holds under them are the ones
 * that were meant. As in Fletcher's checksum, the second sum locates a single wrong term.
 *
 * @param sum of the four bytes that follow each id's hint
 * @param weighted the same with each term multiplied by its hint, modulo 2<sup>16</sup>
 */
public record IdChecksum(int sum, short weighted) {
  public static final int BYTES = 6;

  /** Of no events. With a list that has some, it says that the list cannot be checked. */
  public static final IdChecksum ZERO = new IdChecksum(0, (short) 0);

  public static IdChecksum of(Collection<EventId> ids) {
    IdChecksum checksum = ZERO;
    for (EventId id : ids) checksum = checksum.add(id.hint(), (int) id.high());
    return checksum;
  }

  public IdChecksum without(EventId id) {
    return add(id.hint(), -(int) id.high());
  }

  /** Whether this is what remains if just the event under that hint was mistaken for another. */
  public boolean pointsTo(int hint) {
    return (short) (hint * sum) == weighted;
  }

  private IdChecksum add(int hint, int term) {
    return new IdChecksum(sum + term, (short) (weighted + hint * term));
  }

  static IdChecksum read(WireReader in) {
    return new IdChecksum((int) in.fixed(Integer.BYTES), (short) in.fixed(Short.BYTES));
  }

  void write(WireWriter out) {
    out.fixed(Integer.BYTES, sum).fixed(Short.BYTES, weighted);
  }
}
