package harbor.sync.coding;

import harbor.room.event.Event;
import harbor.room.wire.Sha256;
import harbor.room.wire.WireWriter;
import harbor.sync.frame.Item;
import harbor.sync.frame.Piece;
import harbor.sync.time.BoundedMap;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Brings an event through a stream of false pieces. Plain pieces can be checked only all together,
 * so one liar spoils every attempt, and trying each choice among them is exponential. A bead names
 * the next by its hash, so the first one decides all the rest. A false one starts a string of its
 * own, which comes to nothing, and displaces no true one.
 */
public final class PieceVerifier {
  private static final int BEADS_MAX = 4_096;

  private final Map<Long, Item.Bead> byHash = new BoundedMap<>(BEADS_MAX);

  /** Apart, since they may be tiny, and a frame full of them would soon push out the others. */
  private final Map<Long, Item.Bead> lastByHash = new BoundedMap<>(BEADS_MAX / 16);

  /** For the first bead of each unfinished string, the bead that it waits for. */
  private final Map<Long, Long> awaited = new BoundedMap<>(BEADS_MAX / 4);

  /** All the beads of an event, in order. */
  public static List<Item.Bead> of(Event event, boolean bulk) {
    List<Piece> pieces = Piece.allOf(event);
    ArrayDeque<Item.Bead> beads = new ArrayDeque<>();
    for (int i = pieces.size() - 1; i >= 0; i--) {
      long next = beads.isEmpty() ? 0 : hashOf(beads.getFirst());
      beads.addFirst(new Item.Bead(pieces.get(i), pieces.get(i).cutFrom(event), next, bulk));
    }
    return new ArrayList<>(beads);
  }

  /** Returns the bytes of each string that the bead completes. They may be anything. */
  List<byte[]> add(Item.Bead bead) {
    List<byte[]> complete = new ArrayList<>();
    if (!isLast(bead) && bead.bytes().length != Piece.BYTES) return complete;
    long hash = hashOf(bead);
    (isLast(bead) ? lastByHash : byHash).put(hash, bead);
    if (bead.piece().index() == 0) awaited.put(hash, hash);
    for (Iterator<Map.Entry<Long, Long>> each = awaited.entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<Long, Long> string = each.next();
      if (string.getValue() != hash) continue;
      byte[] bytes = follow(string);
      if (bytes == null) continue;
      each.remove();
      complete.add(bytes);
    }
    return complete;
  }

  /** Returns null at a gap, and then notes what is missing. */
  private byte @Nullable [] follow(Map.Entry<Long, Long> string) {
    WireWriter whole = new WireWriter();
    long hash = string.getKey();
    for (int index = 0; ; index++) {
      Item.Bead bead = byHash.getOrDefault(hash, lastByHash.get(hash));
      if (bead == null || bead.piece().index() != index) {
        string.setValue(hash);
        return null;
      }
      whole.bytes(bead.bytes());
      if (isLast(bead)) return whole.toBytes();
      hash = bead.next();
    }
  }

  private static boolean isLast(Item.Bead bead) {
    return bead.piece().index() == bead.piece().count() - 1;
  }

  private static long hashOf(Item.Bead bead) {
    WireWriter all = new WireWriter().fixed(Long.BYTES, bead.piece().code());
    all.fixed(Long.BYTES, bead.next()).bytes(bead.bytes());
    return ByteBuffer.wrap(Sha256.of(all.toBytes())).getLong();
  }
}
