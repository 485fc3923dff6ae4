package harbor.sync.frame;

import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/** The encodings that several items share. */
final class FieldCodec {
  private static final int LIST_MAX = 4_096;
  private static final int ONE_PIECE = 0x80;

  private FieldCodec() {}

  static int hint(WireReader in) {
    return (int) in.fixed(4);
  }

  static List<Integer> hints(WireReader in) {
    return in.list(LIST_MAX, FieldCodec::hint);
  }

  static void hints(List<Integer> hints, WireWriter out) {
    out.list(hints, (hint, each) -> each.fixed(4, hint));
  }

  /** All the pieces of an event, in order, take five bytes together; any other piece takes six. */
  static List<Piece> pieces(WireReader in) {
    List<Piece> pieces = new ArrayList<>();
    for (int runs = in.u8(); runs > 0; runs--) {
      int hint = hint(in);
      int count = in.u8();
      if (count >= ONE_PIECE) pieces.add(new Piece(hint, count - ONE_PIECE, in.u8()));
      else pieces.addAll(Piece.allOf(hint, count));
      Malformed.unless(pieces.size() <= Frame.PIECES_MAX, Flaw.TOO_MANY);
    }
    return pieces;
  }

  static void pieces(List<Piece> pieces, WireWriter out) {
    WireWriter runs = new WireWriter();
    int runCount = 0;
    for (int at = 0; at < pieces.size(); runCount++) {
      Piece piece = pieces.get(at);
      runs.fixed(4, piece.hint());
      int end = Math.min(pieces.size(), at + piece.count());
      if (pieces.subList(at, end).equals(Piece.allOf(piece.hint(), piece.count()))) {
        runs.u8(piece.count());
        at = end;
      } else {
        runs.u8(ONE_PIECE + piece.count()).u8(piece.index());
        at++;
      }
    }
    out.u8(runCount).bytes(runs.toBytes());
  }

  /** A range, as its distance from {@code base} and its length; length 0 runs to the end. */
  static Range range(long base, WireReader in) {
    long from = base + number(in);
    long length = number(in);
    return new Range(from, length == 0 ? Long.MAX_VALUE : from + length - 1);
  }

  static void range(long base, Range range, WireWriter out) {
    number(range.from() - base, out);
    number(range.to() == Long.MAX_VALUE ? 0 : range.to() - range.from() + 1, out);
  }

  private static long number(WireReader in) {
    long value = 0;
    for (int shift = 0; shift < 63; shift += 7) {
      int next = in.u8();
      value |= (long) (next & 0x7f) << shift;
      if (next < 0x80) return value;
    }
    throw new Malformed(Flaw.OUT_OF_RANGE);
  }

  private static void number(long value, WireWriter out) {
    for (; value >= 0x80; value >>>= 7) out.u8((int) value | 0x80);
    out.u8((int) value);
  }
}
