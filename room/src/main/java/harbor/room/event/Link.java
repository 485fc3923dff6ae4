package harbor.room.event;

import harbor.room.identity.UserId;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;

/**
 * How talk names its device's previous talk in the room.
 *
 * @param to see {@link EventId#asLink}
 * @param count from 1 to {@link #COUNTS}, and then from 1 again. No rule reads it: it tells sync
 *     how long a gap is
 * @param ageMillis at least the time between the two. No rule reads it: it tells a node that holds
 *     only a room's newest talk whether the link points into that
 */
record Link(EventId to, int count, long ageMillis) {
  static final int COUNTS = 256;

  private static final int AGE_CODE_MAX = 255;

  static Link read(UserId author, WireReader in) {
    EventId to = EventId.readStart(EventId.LINK_BYTES, author, in);
    int count = in.u8();
    return new Link(to, count == 0 ? COUNTS : count, ageOf(in.u8()));
  }

  void write(WireWriter out) {
    int code = 0;
    while (code < AGE_CODE_MAX && ageOf(code) < ageMillis) code++;
    to.writeStart(EventId.LINK_BYTES, out);
    out.u8(count % COUNTS).u8(code);
  }

  /**
   * The time between the two is more than this, since the age is rounded up by one step at most.
   */
  long exceededMillis() {
    long below = 0;
    for (int code = 0; ageOf(code) < ageMillis && code < AGE_CODE_MAX; code++) below = ageOf(code);
    return below;
  }

  /** A floating-point number, from a second to a century in steps of an eighth or less. */
  private static long ageOf(int code) {
    return (8L + code % 8) << (7 + code / 8);
  }
}
