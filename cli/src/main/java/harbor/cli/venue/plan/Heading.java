package harbor.cli.venue.plan;

import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The row that names a table's columns, and where in it each {@link Column} is. */
record Heading(
    Tables.Table table,
    Row row,
    Map<Column, List<Integer>> columns,
    boolean namesAttendees,
    boolean partsAreBuyers) {
  /** A report may begin with a title, a date and its filters. */
  private static final int ROWS_SEARCHED = 30;

  private static final Set<Column> PARTS = Set.of(Column.FIRST_NAME, Column.LAST_NAME);
  private static final Set<String> PRODUCT = Set.copyOf(Vocabulary.of("product"));

  /**
   * The first of the rows that name the most columns. Attendees' names come before any others.
   *
   * @param named the columns that the venue file names
   */
  static Heading find(Path file, List<Tables.Table> tables, Section named) throws IOException {
    Heading best = null;
    for (Tables.Table table : tables) {
      for (Row row : table.rows().stream().limit(ROWS_SEARCHED).toList()) {
        Heading heading = of(table, row, named);
        if (best == null || heading.merit() > best.merit()) best = heading;
      }
    }
    for (Column column : Column.values()) {
      Section.Value value = named.get(column.key);
      if (!value.text().isEmpty() && (best == null || !best.has(column)))
        throw value.place().mistake(file + " has no column called '" + value.text() + "'");
    }
    if (best == null || !best.hasNames()) {
      throw (best == null ? new Place(file, 1) : best.row.place())
          .mistake(
              "the first line must name the columns, like: name,email,role. Or say in the venue file, under [attendees], which holds the names: name = ITS HEADING");
    }
    IOException flaw = best.table.flaw();
    if (flaw != null) throw flaw;
    return best;
  }

  private static Heading of(Tables.Table table, Row row, Section named) {
    List<String> headings =
        row.cells().stream()
            .map(Vocabulary::letters)
            .map(each -> PRODUCT.contains(each) ? "" : each)
            .toList();
    boolean namesNames =
        Stream.of(Column.NAME, Column.FIRST_NAME, Column.LAST_NAME)
            .anyMatch(each -> !named.get(each.key).text().isEmpty());
    Map<Column, List<Integer>> columns = new EnumMap<>(Column.class);
    for (Column column : Column.values()) {
      String given = named.get(column.key).text();
      List<Integer> found = column.among(headings);
      if (!given.isEmpty()) {
        int at =
            row.cells().stream()
                .map(Vocabulary::letters)
                .toList()
                .indexOf(Vocabulary.letters(given));
        found = at < 0 ? List.of() : List.of(at);
      } else if (namesNames && column.compareTo(Column.LAST_NAME) <= 0) {
        continue;
      }
      if (!found.isEmpty()) columns.put(column, found);
    }
    boolean hasWhole = !namesNames && Column.NAME.isAttendeesAmong(headings);
    boolean hasParts =
        !namesNames && PARTS.stream().anyMatch(part -> part.isAttendeesAmong(headings));
    boolean partsAreBuyers = hasWhole && !hasParts && columns.keySet().containsAll(PARTS);
    return new Heading(table, row, columns, hasWhole || hasParts, partsAreBuyers);
  }

  private int merit() {
    int found = columns.values().stream().mapToInt(List::size).sum();
    return hasNames() ? found + (namesAttendees ? 2 : 1) * Short.MAX_VALUE : found;
  }

  private boolean hasNames() {
    return has(Column.NAME) || has(Column.LAST_NAME);
  }

  boolean has(Column column) {
    return columns.containsKey(column);
  }

  /** The rows below it. */
  List<Row> body() {
    return table.rows().subList(table.rows().indexOf(row) + 1, table.rows().size());
  }

  List<Integer> placesOf(Column column) {
    return columns.getOrDefault(column, List.of());
  }

  /** The first of the column's cells that is not empty, or else "". */
  String cell(Column column, Row of) {
    return firstFilled(placesOf(column).stream(), of);
  }

  /** The same, but not under a heading that may also mean the whole name, as "Nom" or "Nombre". */
  String part(Column column, Row of) {
    return firstFilled(
        placesOf(column).stream().filter(at -> !placesOf(Column.NAME).contains(at)), of);
  }

  private static String firstFilled(Stream<Integer> places, Row of) {
    return places.map(of::cell).filter(cell -> !cell.isEmpty()).findFirst().orElse("");
  }
}
