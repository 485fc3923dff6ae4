package harbor.sync.coding;

import harbor.room.event.Event;
import harbor.sync.frame.Item;
import harbor.sync.frame.Piece;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * A listener's copy of one speaker's {@link CodingWindow}. Names say where the events at hand
 * belong, and mixes fill in the rest. Nothing here is signed: once it is found to contradict itself
 * it is {@linkplain #isSpoiled spoiled}, and must be thrown away.
 */
public final class WindowDecoder {
  /** A mix with more unknowns in a column is passed over, since the work grows as their square. */
  private static final int DEPTH_MAX = 48;

  /** Kept behind the latest mix, for one that it has overtaken. */
  private static final int SLACK_CELLS = 32 * CodingWindow.COLUMNS;

  private static final int NAMELESS_CELLS_MAX = 3 * CodingWindow.COLUMNS;
  private static final int LATE_CELLS = 10 * CodingWindow.COLUMNS;

  private final Reassembler reassembler;
  private final CodingWindow codingWindow = new CodingWindow();
  private final List<Solver<Integer>> columns = new ArrayList<>();
  private final CellSet unknown;
  private final NameIndex nameIndex = new NameIndex();
  private final NameIndex lacking = new NameIndex();

  /** Lacking names whose hint is that of an event at hand with another length. */
  private final NameIndex mismatched = new NameIndex();

  /** Cells from here to {@link #end} are either on the tape or unknown. */
  private int floor;

  /** Where the latest mix began: no mix will come for what lies before. */
  private int mixedFrom;

  private int end;

  /** Where this listener came in. */
  private final int joinedAt;

  private boolean spoiled;

  /**
   * @param at any position on the tape that was just spoken of
   */
  public WindowDecoder(Reassembler reassembler, int at) {
    this.reassembler = reassembler;
    this.floor = at;
    this.joinedAt = at;
    this.end = at;
    this.unknown = new CellSet(at - CodingWindow.SPAN_CELLS_MAX - SLACK_CELLS);
    while (columns.size() < CodingWindow.COLUMNS) columns.add(new Solver<>());
  }

  /** Whether a span could be of this tape, rather than of an earlier or a made-up one. */
  public boolean isNear(Item.Span span) {
    return Math.abs(span.end() - end) <= CodingWindow.SPAN_CELLS_MAX;
  }

  public void add(Item.Index index) {
    extend(index);
    int at = index.from();
    for (Item.Name name : index.names()) {
      if (at >= floor && place(at, name)) lacking.add(at, name);
      at += name.cells();
    }
  }

  public void add(Item.Mix mix) {
    if (mix.end() - mix.from() > CodingWindow.SPAN_CELLS_MAX) return;
    mixedFrom = Math.max(mixedFrom, mix.from());
    extend(mix);
    // A span only moves on, so the latest mix cannot begin before an earlier one did.
    spoiled |= mix.end() == end && mix.from() < floor;
    copyWhatIsAtHand();
    int gaps = unknown.count(mix.from(), mix.end());
    if (mix.from() < floor || gaps == 0 || gaps > DEPTH_MAX * CodingWindow.COLUMNS) return;
    byte[] rest = restOf(mix);
    List<Equation<Integer>> equations = new ArrayList<>();
    for (int at = 0; at < rest.length; at += CodingWindow.CELL_BYTES)
      equations.add(new Equation<>(Arrays.copyOfRange(rest, at, at + CodingWindow.CELL_BYTES)));
    for (int cell = unknown.next(mix.from()); cell < mix.end(); cell = unknown.next(cell + 1)) {
      equations
          .get(cell % CodingWindow.COLUMNS)
          .factors
          .put(cell, CodingWindow.factor(mix.serial(), cell / CodingWindow.COLUMNS));
    }
    for (int i = 0; i < CodingWindow.COLUMNS; i++) {
      if (equations.get(i).factors.size() <= DEPTH_MAX) columns.get(i).add(equations.get(i));
    }
  }

  /** Returns the events that have been worked out. Their signatures are unchecked. */
  public List<Event> solve() {
    List<Event> found = new ArrayList<>();
    copyWhatIsAtHand();
    NavigableSet<Integer> solved = new TreeSet<>();
    for (Solver<Integer> column : columns) {
      if (column.isEmpty()) continue;
      column
          .takeSolved()
          .forEach(
              (cell, bytes) -> {
                if (!unknown.remove(cell)) return;
                codingWindow.write(cell, bytes);
                solved.add(cell);
              });
    }
    for (int cell : solved) if (!nameIndex.covers(cell)) readNameless(cell);
    for (int i = 0; i < lacking.size(); ) {
      if (unknown.next(lacking.at(i)) < lacking.end(i)) {
        i++;
      } else {
        readNamed(lacking.at(i), lacking.name(i), found);
        lacking.remove(i);
      }
    }
    return found;
  }

  public boolean isSpoiled() {
    return spoiled;
  }

  /** Where the tape ends, as far as has been heard. */
  public int end() {
    return end;
  }

  /** Whether the event is lacking, and further mixes can bring it. */
  public boolean awaits(int hint) {
    for (int i = lacking.countBefore(mixedFrom); i < lacking.size(); i++) {
      if (lacking.hint(i) == hint) return true;
    }
    return false;
  }

  /** Whether every event on the tape is known by name. */
  public boolean isAllNamed() {
    return nextNameless(mixedFrom) == CellSet.NONE;
  }

  /**
   * Where so much is nameless that names are cheaper than mixes, as for a newcomer or after a burst
   * of losses; or {@link Item.More#NO_NAMES}.
   */
  public int wantsNamesFrom() {
    int first = nextNameless(mixedFrom);
    int count = 0;
    for (int cell = first; cell != CellSet.NONE; cell = nextNameless(cell + 1)) {
      if (++count > NAMELESS_CELLS_MAX) return first;
    }
    return Item.More.NO_NAMES;
  }

  /** How many more mixes it takes, once any {@linkplain #wantsNamesFrom wanted names} have come. */
  public int deficit() {
    if (unknown.next(mixedFrom) == CellSet.NONE) return 0;
    boolean namedOnly = wantsNamesFrom() != Item.More.NO_NAMES;
    int[] counts = new int[CodingWindow.COLUMNS];
    int most = 0;
    for (int cell = unknown.next(mixedFrom); cell < end; cell = unknown.next(cell + 1)) {
      int column = cell % CodingWindow.COLUMNS;
      if (!columns.get(column).isPivot(cell) && (!namedOnly || nameIndex.covers(cell)))
        most = Math.max(most, ++counts[column]);
    }
    return most;
  }

  /**
   * Whether it came in late, and lacks more of what went before than is a stream's job to bring.
   */
  public boolean isLate() {
    return mixedFrom < joinedAt && unknown.count(mixedFrom, joinedAt) > LATE_CELLS;
  }

  public boolean predates(Item.Index index) {
    return index.from() < joinedAt;
  }

  public Set<Integer> hintsIn(Item.Mix mix) {
    Set<Integer> hints = new HashSet<>();
    int to = nameIndex.countBefore(mix.end());
    for (int i = nameIndex.countBefore(mix.from()); i < to; i++) hints.add(nameIndex.hint(i));
    return hints;
  }

  /** Whether all that the mix spans is known here. */
  public boolean canCheck(Item.Mix mix) {
    return floor <= mix.from() && mix.end() <= end && unknown.next(mix.from()) >= mix.end();
  }

  public boolean addsUp(Item.Mix mix) {
    return Arrays.equals(restOf(mix), new byte[CodingWindow.ROW_BYTES]);
  }

  /** The mix without the known cells. */
  private byte[] restOf(Item.Mix mix) {
    byte[] rest = codingWindow.mix(mix.from(), mix.end(), mix.serial());
    Gf256.addMultiple(rest, 1, mix.sum(), 0, Math.min(rest.length, mix.sum().length));
    return rest;
  }

  private void extend(Item.Span span) {
    int least =
        Math.max(mixedFrom, Math.max(end, span.end()) - CodingWindow.SPAN_CELLS_MAX) - SLACK_CELLS;
    unknown.add(end, span.end());
    end = Math.max(end, span.end());
    unknown.add(Math.max(least, span.from()), floor);
    floor = Math.min(floor, Math.max(least, span.from()));
    if (floor >= least - SLACK_CELLS) return;
    floor = least;
    codingWindow.dropBefore(floor);
    unknown.dropBefore(floor);
    nameIndex.dropBefore(floor);
    lacking.dropBefore(floor);
    mismatched.dropBefore(floor);
    for (Solver<Integer> column : columns) column.dropBefore(floor);
  }

  /** Returns whether the name is new. */
  private boolean place(int at, Item.Name name) {
    int to = at + name.cells();
    int before = nameIndex.countBefore(to) - 1;
    if (before < 0 || nameIndex.end(before) <= at) {
      nameIndex.add(at, name);
      return true;
    }
    spoiled |=
        nameIndex.at(before) != at
            || nameIndex.end(before) != to
            || nameIndex.hint(before) != name.hint();
    return false;
  }

  /** The first unknown cell from here on that no name covers, or {@link CellSet#NONE}. */
  private int nextNameless(int from) {
    int cell = unknown.next(from);
    while (cell != CellSet.NONE) {
      int last = nameIndex.countBefore(cell + 1) - 1;
      if (last < 0 || nameIndex.end(last) <= cell) break;
      cell = unknown.next(nameIndex.end(last));
    }
    return cell;
  }

  private void copyWhatIsAtHand() {
    for (int i = 0; i < lacking.size(); ) {
      if (copy(lacking.at(i), lacking.name(i))) lacking.remove(i);
      else i++;
    }
  }

  /** Returns whether the whole event was at hand, rather than some pieces or nothing. */
  private boolean copy(int at, Item.Name name) {
    // A false name stays lacking, and would have the store read again for every span.
    List<Event> atHand = mismatched.covers(at) ? List.of() : reassembler.atHand(name.hint());
    for (Event event : atHand) {
      byte[] bytes = event.bytes();
      if (CodingWindow.cellsFor(bytes.length) != name.cells()) continue;
      learn(at, CodingWindow.ending(bytes, bytes.length));
      return true;
    }
    if (!atHand.isEmpty()) mismatched.add(at, name);
    int count = CodingWindow.piecesIn(name.cells());
    for (int index = 0; count > 1 && index < count; index++) {
      byte[] piece = reassembler.loose(new Piece(name.hint(), count, index));
      if (piece == null) continue;
      int before = index * Piece.BYTES;
      boolean last = index == count - 1;
      if (last
          ? CodingWindow.cellsFor(before + piece.length) == name.cells()
          : piece.length == Piece.BYTES)
        learn(
            at + before / CodingWindow.CELL_BYTES,
            last ? CodingWindow.ending(piece, before + piece.length) : piece);
    }
    return false;
  }

  private void learn(int at, byte[] cells) {
    for (int offset = 0; offset < cells.length; offset += CodingWindow.CELL_BYTES, at++) {
      if (!unknown.remove(at)) continue;
      byte[] cell = Arrays.copyOfRange(cells, offset, offset + CodingWindow.CELL_BYTES);
      codingWindow.write(at, cell);
      columns.get(at % CodingWindow.COLUMNS).learn(at, cell);
    }
  }

  private void readNamed(int at, Item.Name name, List<Event> found) {
    int length = codingWindow.lengthBefore(at + name.cells());
    Event event =
        CodingWindow.cellsFor(length) == name.cells()
            ? reassembler.decode(codingWindow.read(at, length))
            : null;
    if (event != null && event.id().hint() == name.hint()) found.add(event);
    else spoiled = true;
  }

  /** Names what has been worked out around a cell, going back from the next name. */
  private void readNameless(int cell) {
    int next = nameIndex.countBefore(cell + 1);
    for (int to = next == nameIndex.size() ? end : nameIndex.at(next);
        !spoiled && to > floor && !nameIndex.covers(to - 1) && !unknown.contains(to - 1); ) {
      int length = codingWindow.lengthBefore(to);
      int from = to - CodingWindow.cellsFor(length);
      if (from < floor || unknown.next(from) < to) return;
      Event event = reassembler.decode(codingWindow.read(from, length));
      spoiled = event == null;
      if (event == null) return;
      Item.Name name = new Item.Name(event.id().hint(), to - from);
      if (place(from, name)) lacking.add(from, name);
      to = from;
    }
  }
}
