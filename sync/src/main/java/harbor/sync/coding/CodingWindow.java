package harbor.sync.coding;

import harbor.room.event.Event;
import harbor.sync.frame.Piece;
import harbor.sync.frame.SplitMix;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A speaker's events, end to end, in numbered cells that wrap into rows. A mix is a random sum of
 * rows, so it gives one equation for each column. It needs no names, however many events it spans,
 * and one mix repairs any event that is no longer than a row, wherever that lies.
 *
 * <p>An event starts on a cell, and its last cell ends with its length. So it can be read back even
 * by one who never heard its name.
 */
public final class CodingWindow {
  /** An eighth of a piece, so that each piece of a long event fills whole cells. */
  static final int CELL_BYTES = Piece.BYTES / 8;

  public static final int COLUMNS = 8;
  public static final int ROW_BYTES = COLUMNS * CELL_BYTES;

  /** The most that one mix spans. It bounds the work of making one, and of using one. */
  public static final int SPAN_CELLS_MAX = 256 * COLUMNS;

  private static final int LENGTH_BYTES = 2;

  /** A cell is kept in whole words, so that eight bytes are added at once. */
  private static final int CELL_WORDS = (CELL_BYTES + Long.BYTES - 1) / Long.BYTES;

  private static final int ROW_WORDS = COLUMNS * CELL_WORDS;

  /** A ring of the rows from the first to the end. Those never written are null. */
  private long[][] rows = new long[0][];

  private int firstRow;
  private int endRow;

  static int cellsFor(int eventBytes) {
    return (eventBytes + LENGTH_BYTES + CELL_BYTES - 1) / CELL_BYTES;
  }

  /** How many pieces an event of so many cells has, unless only its length took the last cell. */
  static int piecesIn(int cells) {
    return Piece.countFor(Math.min(Event.BYTES_MAX, cells * CELL_BYTES - LENGTH_BYTES));
  }

  /** The cells of an event, from all its bytes or from those of its last piece. */
  static byte[] ending(byte[] bytes, int eventBytes) {
    byte[] cells = Arrays.copyOf(bytes, cellsFor(bytes.length) * CELL_BYTES);
    cells[cells.length - 2] = (byte) (eventBytes >> 8);
    cells[cells.length - 1] = (byte) eventBytes;
    return cells;
  }

  static int factor(int serial, int row) {
    return 1 + (int) ((SplitMix.of((long) row << 8 | serial) >>> 1) % 255);
  }

  void write(int at, byte[] cells) {
    ByteBuffer padded = ByteBuffer.allocate(CELL_WORDS * Long.BYTES);
    for (int offset = 0; offset < cells.length; offset += CELL_BYTES, at++) {
      long[] row = rowForWriting(at / COLUMNS);
      System.arraycopy(cells, offset, padded.array(), 0, CELL_BYTES);
      for (int i = 0; i < CELL_WORDS; i++)
        row[at % COLUMNS * CELL_WORDS + i] = padded.getLong(i * Long.BYTES);
    }
  }

  /** Cells that were never written read as zeros. */
  byte[] read(int at, int byteCount) {
    byte[] bytes = new byte[byteCount];
    for (int offset = 0; offset < byteCount; offset += CELL_BYTES, at++) {
      long[] row = row(at / COLUMNS);
      if (row != null) unpack(row, at % COLUMNS, bytes, offset);
    }
    return bytes;
  }

  /** The length of the event whose last cell comes just before {@code end}. */
  int lengthBefore(int end) {
    byte[] cell = read(end - 1, CELL_BYTES);
    return (cell[CELL_BYTES - 2] & 0xff) << 8 | cell[CELL_BYTES - 1] & 0xff;
  }

  void dropBefore(int at) {
    for (; firstRow < Math.min(endRow, at / COLUMNS); firstRow++) rows[slotOf(firstRow)] = null;
  }

  /** The sum of the known cells of a span. */
  byte[] mix(int from, int to, int serial) {
    Gf256.Sum sum = new Gf256.Sum(ROW_WORDS);
    for (int number = from / COLUMNS; number * COLUMNS < to; number++) {
      long[] row = row(number);
      if (row == null) continue;
      int start = number * COLUMNS;
      sum.add(
          factor(serial, number),
          row,
          Math.max(0, from - start) * CELL_WORDS,
          Math.min(COLUMNS, to - start) * CELL_WORDS);
    }
    long[] words = sum.total();
    byte[] bytes = new byte[ROW_BYTES];
    for (int column = 0; column < COLUMNS; column++)
      unpack(words, column, bytes, column * CELL_BYTES);
    return bytes;
  }

  /** As much of one cell as there is room for. */
  private static void unpack(long[] row, int column, byte[] bytes, int offset) {
    ByteBuffer padded = ByteBuffer.allocate(CELL_WORDS * Long.BYTES);
    for (int i = 0; i < CELL_WORDS; i++) padded.putLong(row[column * CELL_WORDS + i]);
    System.arraycopy(padded.array(), 0, bytes, offset, Math.min(CELL_BYTES, bytes.length - offset));
  }

  private long @Nullable [] row(int number) {
    return firstRow <= number && number < endRow ? rows[slotOf(number)] : null;
  }

  private long[] rowForWriting(int number) {
    long[] row = row(number);
    if (row != null) return row;
    if (firstRow == endRow) firstRow = endRow = number;
    widen(Math.min(firstRow, number), Math.max(endRow, number + 1));
    row = new long[ROW_WORDS];
    rows[slotOf(number)] = row;
    return row;
  }

  private void widen(int first, int end) {
    if (end - first > rows.length) {
      long[][] wider = new long[2 * Integer.highestOneBit(end - first)][];
      for (int i = firstRow; i < endRow; i++) wider[i & wider.length - 1] = rows[slotOf(i)];
      rows = wider;
    }
    firstRow = first;
    endRow = end;
  }

  private int slotOf(int number) {
    return number & rows.length - 1;
  }
}
