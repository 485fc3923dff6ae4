package harbor.matrix.feed;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one stream has yet to write, in pieces that it shares with others. In either form, a client
 * gets a cursor only with all the news before it.
 */
final class StreamBuffer {
  private final List<byte[]> pieces = new ArrayList<>();
  private int sizeBytes;

  /** The edition whose line is the last piece. */
  private @Nullable EncodedCommit open;

  // Of the compact form.
  private EncodedCommit.@Nullable Cursor owedCursor;
  private byte @Nullable [] heading;

  boolean isEmpty() {
    return pieces.isEmpty() && owedCursor == null;
  }

  int sizeBytes() {
    return sizeBytes;
  }

  void addLine(byte[] line) {
    close();
    add(line);
  }

  /** An edition's parts are one line. */
  @SuppressWarnings("ReferenceEquality")
  void addPart(EncodedCommit edition, byte[] part) {
    if (open == edition) pieces.set(pieces.size() - 1, EncodedCommit.COMMA);
    else addLine(edition.head());
    add(part);
    add(EncodedCommit.TAIL);
    open = edition;
  }

  /** The client holds items back until a cursor comes, so one cursor serves a whole write. */
  void addItems(byte[] items, EncodedCommit.Cursor cursor) {
    add(items);
    addCursor(cursor);
  }

  void addRows(byte[] heading, byte[] rows, EncodedCommit.Cursor cursor) {
    if (!Arrays.equals(heading, this.heading)) add(heading);
    this.heading = heading;
    addItems(rows, cursor);
  }

  void addCursor(EncodedCommit.Cursor cursor) {
    owedCursor = cursor;
  }

  /** Valid until the next change. */
  List<byte[]> pieces() {
    close();
    return pieces;
  }

  void clear() {
    pieces.clear();
    sizeBytes = 0;
    open = null;
    owedCursor = null;
  }

  private void close() {
    if (owedCursor != null) add(owedCursor.item());
    owedCursor = null;
    open = null;
  }

  private void add(byte[] piece) {
    pieces.add(piece);
    sizeBytes += piece.length;
  }
}
