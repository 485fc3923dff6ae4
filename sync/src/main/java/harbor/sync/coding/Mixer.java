package harbor.sync.coding;

import harbor.room.event.Event;
import harbor.sync.frame.Item;
import harbor.sync.frame.Piece;
import harbor.sync.frame.Scramble;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Makes repairs. With 10% loss, a hundred listeners miss different pieces, and resending each costs
 * 2.7 copies of everything. One mix of many pieces gives each listener whichever one it lacks.
 */
public final class Mixer {
  /** A piece is mixed as its length, its bytes, and zeros. */
  static final int SYMBOL_BYTES = 1 + Piece.BYTES;

  /** What a repair takes besides the names of its pieces. */
  public static final int OVERHEAD_BYTES = 5 + SYMBOL_BYTES;

  private final List<Piece> pieces = new ArrayList<>();
  private final List<byte[]> symbols = new ArrayList<>();

  public void add(Piece piece, Event event) {
    pieces.add(piece);
    symbols.add(symbolOf(piece.cutFrom(event)));
  }

  public Item.Repair mix(Random random, boolean bulk) {
    int seed = random.nextInt(1 << 16);
    return new Item.Repair(List.copyOf(pieces), seed, mix(seed), bulk);
  }

  public byte[] mix(int seed) {
    int length = 0;
    for (byte[] symbol : symbols) length = Math.max(length, symbol.length);
    byte[] mix = new byte[length];
    for (int i = 0; i < pieces.size(); i++) {
      Gf256.addMultiple(mix, factor(seed, pieces.get(i)), symbols.get(i));
    }
    return mix;
  }

  static int factor(int seed, Piece piece) {
    return 1 + (int) ((Scramble.of(piece.code() << 16 | seed) >>> 1) % 255);
  }

  static byte[] symbolOf(byte[] bytes) {
    byte[] symbol = new byte[1 + bytes.length];
    symbol[0] = (byte) bytes.length;
    System.arraycopy(bytes, 0, symbol, 1, bytes.length);
    return symbol;
  }
}
