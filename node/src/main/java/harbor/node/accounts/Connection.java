package harbor.node.accounts;

import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Carries batches of messages to one partner, in order and once each, over datagrams that can be
 * lost. It is stop-and-wait, so it never has more than one datagram in a link's queue.
 *
 * <p>Each end draws a number, and the connection is open once each has heard its own number back. A
 * partner that shows another number has restarted, and both then begin anew.
 */
final class Connection {
  private static final int BATCH_BYTES_MAX = 2 * Records.FRAGMENT_BYTES_MAX;
  private static final byte[] NOTHING = new byte[0];

  private final long own;
  private final BatchCodec outward = new BatchCodec();
  private final BatchCodec inward = new BatchCodec();
  private long theirs;
  private int sent;
  private int received;
  private byte[] batch = NOTHING;
  private int batchFrom;
  private int inFlightBytes;
  private ByteArrayOutputStream arriving = new ByteArrayOutputStream(0);

  /** The number is not 0. */
  Connection(long own) {
    this.own = own;
  }

  boolean isOpen() {
    return theirs != 0;
  }

  /** Whether the segment is of another end than that to which this one is open. */
  boolean isOutlivedBy(Segment segment) {
    return isOpen() && segment.from() != theirs;
  }

  /** Any other segment is only to be answered with this end's number. */
  boolean isAddressedBy(Segment segment) {
    return segment.to() == own;
  }

  boolean awaitsAcknowledgement() {
    return inFlightBytes > 0;
  }

  boolean isWithinABatch() {
    return batchFrom < batch.length;
  }

  /** It is not empty. */
  void begin(byte[] next, boolean deflates) {
    batch = outward.encode(next, deflates);
    batchFrom = 0;
  }

  /** Takes a segment that is addressed to this end. Returns the batch that it completes. */
  byte @Nullable [] take(Segment segment) {
    theirs = segment.from();
    if (awaitsAcknowledgement() && segment.acknowledged() == sent + 1) {
      sent++;
      batchFrom += inFlightBytes;
      inFlightBytes = 0;
      if (!isWithinABatch()) {
        batch = NOTHING;
        batchFrom = 0;
      }
    }
    byte[] payload = segment.payload();
    if (payload.length == 0 || segment.sequence() != received) return null;
    Malformed.unless(arriving.size() + payload.length <= BATCH_BYTES_MAX, Flaw.TOO_LARGE);
    received++;
    arriving.write(payload, 0, payload.length);
    if (!segment.endsBatch()) return null;
    byte[] whole = arriving.toByteArray();
    arriving = new ByteArrayOutputStream(0);
    return inward.decode(whole, BATCH_BYTES_MAX);
  }

  /** Whether the payload that is under way could be sent again on a lane with so much room. */
  boolean fits(int payloadBytesMax) {
    return inFlightBytes <= payloadBytesMax;
  }

  /** With the payload that is under way, or else the batch's next. */
  Segment withPayload(boolean isKeptOpen, boolean takesAll, int payloadBytesMax) {
    if (!awaitsAcknowledgement())
      inFlightBytes = Math.min(payloadBytesMax, batch.length - batchFrom);
    int end = batchFrom + inFlightBytes;
    byte[] payload = Arrays.copyOfRange(batch, batchFrom, end);
    return new Segment(
        own, theirs, isKeptOpen, takesAll, end == batch.length, sent, received, payload);
  }

  /** A greeting or an acknowledgement. */
  Segment bare(boolean isKeptOpen, boolean takesAll) {
    return answer(theirs, isKeptOpen, takesAll);
  }

  Segment answer(long to, boolean isKeptOpen, boolean takesAll) {
    return new Segment(own, to, isKeptOpen, takesAll, false, sent, received, NOTHING);
  }
}
