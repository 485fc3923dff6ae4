package harbor.node.accounts;

import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;

/**
 * One datagram of a {@link Connection}.
 *
 * @param from the number that the sender has drawn for its end
 * @param to the number of the other end, or 0 if the sender does not know it
 * @param isKeptOpen whether the sender has chosen this partner, and so wants the connection to last
 * @param takesAll whether the sender takes every record, and not just those that it subscribes to
 * @param endsBatch whether the payload is the last part of a batch of messages
 * @param sequence how many of the sender's payloads came before this one
 * @param acknowledged how many payloads the sender has had
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record Segment(
    long from,
    long to,
    boolean isKeptOpen,
    boolean takesAll,
    boolean endsBatch,
    int sequence,
    int acknowledged,
    byte[] payload) {
  static final int HEADER_BYTES_MAX = 19;

  byte[] toBytes() {
    int flags = (isKeptOpen ? 1 : 0) | (takesAll ? 2 : 0) | (endsBatch ? 4 : 0);
    WireWriter out = new WireWriter().fixed(Integer.BYTES, from).fixed(Integer.BYTES, to);
    return out.u8(flags).varint(sequence).varint(acknowledged).bytes(payload).toBytes();
  }

  static Segment read(WireReader in) {
    long from = in.fixed(Integer.BYTES);
    long to = in.fixed(Integer.BYTES);
    int flags = in.u8();
    return new Segment(
        from,
        to,
        (flags & 1) != 0,
        (flags & 2) != 0,
        (flags & 4) != 0,
        in.varint(),
        in.varint(),
        in.bytes(in.remaining()));
  }
}
