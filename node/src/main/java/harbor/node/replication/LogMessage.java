package harbor.node.replication;

import harbor.room.identity.UserId;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What two servers say to compare their logs: see docs/links.md. */
interface LogMessage {
  int IDS_MAX = 750;
  int RELAYED_MAX = 256;

  /** More than a page has besides its ids. */
  int OVERHEAD_BYTES = 24;

  /**
   * Asks for the page after a mark. A repeat has the same serial number.
   *
   * @param latest the asker's own latest arrival number. Equal numbers stand for equal sets, so the
   *     other may skip to it
   * @param isFirst the asker knows nothing of the present, so the answer must not wait
   * @param isUntried see {@link Log#isUntried}
   * @param maySkip the page may skip
   * @param claim what the asker says of its own history
   * @param relayed gateways whose logs the asker has read, and all of whose events the other holds
   */
  record Ask(
      int serial,
      Mark mark,
      long latest,
      boolean isFirst,
      boolean isUntried,
      boolean maySkip,
      Claim claim,
      List<UserId> relayed)
      implements LogMessage {
    @Override
    public byte[] encode() {
      WireWriter out = start(1, serial, mark);
      int flags =
          (isFirst ? 1 : 0) | (isUntried ? 2 : 0) | (maySkip ? 4 : 0) | claim.ordinal() << 3;
      out.fixed(Long.BYTES, latest).u8(flags | (relayed.isEmpty() ? 0 : 32));
      return (relayed.isEmpty() ? out : out.list(relayed, UserId::write)).toBytes();
    }
  }

  /**
   * The {@link ShortId}s that lead to a mark, but for those that the asker is known to hold.
   *
   * @param hasMore the sender has had later events for some time
   * @param skips these are only the last ids before the mark, which is their checksum and the
   *     rest's
   */
  record Page(int serial, Mark through, boolean hasMore, boolean skips, List<Long> ids)
      implements LogMessage {
    @Override
    public byte[] encode() {
      WireWriter out = start(2, serial, through).bool(hasMore).bool(skips);
      return out.list(ids, (id, each) -> each.fixed(Long.BYTES, id)).toBytes();
    }
  }

  byte[] encode();

  private static WireWriter start(int kind, int serial, Mark mark) {
    return new WireWriter()
        .u8(kind)
        .fixed(Integer.BYTES, Integer.toUnsignedLong(serial))
        .varint(mark.generation())
        .fixed(Long.BYTES, mark.arrival());
  }

  /**
   * Returns null for another kind.
   *
   * @throws harbor.room.wire.Malformed if it is cut short, or past a limit
   */
  static @Nullable LogMessage decode(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    int kind = in.u8();
    if (kind != 1 && kind != 2) return null;
    int serial = (int) in.fixed(Integer.BYTES);
    Mark mark = new Mark(in.varint(), in.fixed(Long.BYTES));
    if (kind == 2)
      return new Page(
          serial, mark, in.bool(), in.bool(), in.list(IDS_MAX, each -> each.fixed(Long.BYTES)));
    long latest = in.fixed(Long.BYTES);
    int flags = in.u8();
    Claim claim = Claim.values()[flags >> 3 & 3];
    List<UserId> relayed = (flags & 32) == 0 ? List.of() : in.list(RELAYED_MAX, UserId::read);
    return new Ask(
        serial, mark, latest, (flags & 1) != 0, (flags & 2) != 0, (flags & 4) != 0, claim, relayed);
  }
}
