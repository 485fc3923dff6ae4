package harbor.sync.coding;

import harbor.room.event.Event;
import harbor.room.event.Notary;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireWriter;
import harbor.sync.frame.Item;
import harbor.sync.frame.Piece;
import harbor.sync.time.BoundedMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Turns slices back into events. It checks hashes, and leaves signatures to others. */
public final class Reassembler {
  private static final int PIECES_MAX = 4_096;

  private final Notary notary;
  private final IntFunction<List<Event>> known;
  private final Map<Piece, byte[]> pieces = new BoundedMap<>(PIECES_MAX);
  private final Map<Integer, Boolean> spoiled = new BoundedMap<>(PIECES_MAX);
  private final PieceVerifier pieceVerifier = new PieceVerifier();

  /**
   * @param known the events at hand that have a given hint
   */
  public Reassembler(Notary notary, IntFunction<List<Event>> known) {
    this.notary = notary;
    this.known = known;
  }

  /** Returns the events that the slice completes. */
  public List<Event> add(Item.Slice slice) {
    List<Event> complete = new ArrayList<>();
    Piece first = slice.first();
    byte[] bytes = slice.bytes();
    if (first == null) {
      Event event = decode(bytes);
      if (event != null) complete.add(event);
    } else {
      Event held = knownEvent(first);
      int count = Math.min(Piece.countFor(bytes.length), first.count() - first.index());
      for (int i = 0; i < count; i++) {
        Piece piece = new Piece(first.hint(), first.count(), first.index() + i);
        int end = Math.min(bytes.length, (i + 1) * Piece.BYTES);
        byte[] part = Arrays.copyOfRange(bytes, i * Piece.BYTES, end);
        // Comparing bytes, not hints, lets in an event whose hint collides with a held one's.
        if (held == null || !Arrays.equals(part, piece.cutFrom(held)))
          keep(piece, part, held, complete);
      }
    }
    return complete;
  }

  /** Returns the events that the bead completes, with other beads alone. */
  public List<Event> add(Item.Bead bead) {
    List<Event> complete = new ArrayList<>();
    for (byte[] bytes : pieceVerifier.add(bead)) {
      Event event = decode(bytes);
      if (event != null && bead.piece().fits(event)) complete.add(event);
    }
    return complete;
  }

  /** The pieces of an event that have not arrived. */
  public List<Piece> missing(int hint, int count) {
    List<Piece> missing = Piece.allOf(hint, count);
    missing.removeIf(pieces::containsKey);
    return missing;
  }

  /** Whether pieces under this name have failed to make an event, so that more may be false. */
  public boolean wasSpoiled(int hint) {
    return spoiled.containsKey(hint);
  }

  List<Event> atHand(int hint) {
    return known.apply(hint);
  }

  /** A piece that has come, of an event that is not whole yet and that nobody has tampered with. */
  byte @Nullable [] loose(Piece piece) {
    return wasSpoiled(piece.hint()) ? null : pieces.get(piece);
  }

  private void keep(Piece piece, byte[] bytes, @Nullable Event held, List<Event> complete) {
    pieces.put(piece, bytes);
    List<Piece> all = Piece.allOf(piece.hint(), piece.count());
    WireWriter whole = new WireWriter();
    boolean borrowed = false;
    for (Piece each : all) {
      byte[] part = pieces.get(each);
      borrowed |= part == null;
      // What it has in common with a held event of the same hint was never kept.
      if (part == null && held != null) part = each.cutFrom(held);
      if (part == null) return;
      whole.bytes(part);
    }
    Event event = decode(whole.toBytes());
    if (event != null && piece.fits(event)) complete.add(event);
    else if (borrowed) return;
    else spoiled.put(piece.hint(), true);
    all.forEach(pieces::remove);
  }

  private @Nullable Event knownEvent(Piece piece) {
    for (Event event : known.apply(piece.hint())) {
      if (piece.fits(event)) return event;
    }
    return null;
  }

  @Nullable Event decode(byte[] bytes) {
    try {
      return notary.decode(bytes);
    } catch (Malformed e) {
      return null;
    }
  }
}
