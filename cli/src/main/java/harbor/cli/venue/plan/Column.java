package harbor.cli.venue.plan;

import java.util.List;
import java.util.stream.Stream;

/**
 * What Harbor reads from a list of attendees, and the headings that it goes by. A ticket shop may
 * list the buyer beside the attendee, so a heading that says whose it is comes before a plain one.
 */
final class Column {
  static final Column NAME =
      new Column("attendee name", "attendee full name", "ticket full name", "full name", "name");
  static final Column FIRST_NAME =
      new Column(
          "attendee first name",
          "attendee name: given name",
          "ticket first name",
          "first name",
          "given name");
  static final Column LAST_NAME =
      new Column(
          "attendee last name",
          "attendee surname",
          "attendee name: family name",
          "ticket last name",
          "last name",
          "surname",
          "family name");
  static final Column EMAIL =
      new Column("attendee email", "ticket email", "email", "email address");
  static final Column ROLE = new Column("role");

  private final List<String> headings;

  private Column(String... headings) {
    this.headings = Stream.of(headings).map(Column::letters).toList();
  }

  /** The first of its cells in the row that is not empty, or else "". */
  String in(Csv.Row row, Csv.Row heading) {
    List<String> columns = heading.cells().stream().map(Column::letters).toList();
    return headings.stream()
        .map(each -> row.cell(columns.indexOf(each)))
        .filter(cell -> !cell.isEmpty())
        .findFirst()
        .orElse("");
  }

  boolean isIn(Csv.Row heading) {
    return !in(heading, heading).isEmpty();
  }

  private static String letters(String heading) {
    return Holder.folded(heading).replaceAll("\\P{L}", "");
  }
}
