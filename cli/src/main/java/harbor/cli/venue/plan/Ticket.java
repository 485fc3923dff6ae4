package harbor.cli.venue.plan;

import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One row of a list of attendees, read by its heading. */
record Ticket(Heading heading, Row row) {
  private static final Set<String> CANCELLED = Set.copyOf(Vocabulary.of("cancelled"));
  private static final Set<String> YES = Set.copyOf(Vocabulary.of("yes"));
  private static final Set<String> NOBODY = Set.copyOf(Vocabulary.of("nobody"));

  /** Beside a first and a last name, a whole one may be the buyer's. */
  String name() {
    String whole = heading.cell(Column.NAME, row);
    if (heading.partsAreBuyers() && !whole.isEmpty()) return whole;
    String first = heading.part(Column.FIRST_NAME, row);
    String last = heading.part(Column.LAST_NAME, row);
    if (isOtherPart(Column.LAST_NAME, Column.FIRST_NAME) && !begins(whole, first)) last = whole;
    else if (isOtherPart(Column.FIRST_NAME, Column.LAST_NAME)
        && heading.has(Column.FIRST_NAME)
        && !whole.endsWith(" " + last)) first = whole;
    else if (!whole.isEmpty() && !(hasOwn(Column.FIRST_NAME) && hasOwn(Column.LAST_NAME)))
      return whole;
    boolean isFamilyFirst = heading.part(Column.LAST_NAME, heading.row()).endsWith("姓");
    String joined = (isFamilyFirst ? last + " " + first : first + " " + last).strip();
    return joined.isEmpty() ? whole : joined;
  }

  /** Whether the name's column holds the missing part, as "Name" does beside "Vorname". */
  private boolean isOtherPart(Column missing, Column given) {
    return hasOwn(given) && !hasOwn(missing);
  }

  private boolean hasOwn(Column part) {
    return !heading.part(part, heading.row()).isEmpty();
  }

  private static boolean begins(String whole, String first) {
    return (whole + " ").startsWith(first + " ");
  }

  /**
   * Without a column for it, the last word. What follows a comma is a title, or a first name. A
   * ticket with no name is sorted by its email.
   */
  String surname() {
    if (name().isEmpty()) return email();
    String given = heading.part(Column.LAST_NAME, row);
    return given.isEmpty() ? name().replaceFirst(",.*", "").replaceFirst("^.*\\s", "") : given;
  }

  String email() {
    return heading.cell(Column.EMAIL, row);
  }

  String role() {
    return heading.cell(Column.ROLE, row);
  }

  String status() {
    return heading.cell(Column.STATUS, row);
  }

  /**
   * Why it gets no badge, or null if it gets one.
   *
   * @param alsoCancelled further statuses, as {@link Vocabulary#letters} gives them
   */
  @Nullable String objection(Set<String> alsoCancelled) {
    String name = name();
    if (name.isEmpty() && !email().contains("@")) return "the name is empty";
    if (row.cells().equals(heading.row().cells())) return "it repeats the heading";
    if (!email().contains("@") && (isNobody(name) || name.startsWith("```")))
      return "'" + name + "' is no person";
    for (int at : heading.placesOf(Column.STATUS)) {
      // As in "canceled (paid fee)".
      String status = Vocabulary.letters(row.cell(at).replaceFirst(" \\(.*", ""));
      String title = Vocabulary.letters(heading.row().cell(at));
      boolean isTicked = YES.contains(status) && CANCELLED.stream().anyMatch(title::startsWith);
      if (isTicked || CANCELLED.contains(status) || alsoCancelled.contains(status))
        return "the ticket of %s is not valid (%s: %s)"
            .formatted(name.isEmpty() ? email() : name, heading.row().cell(at), row.cell(at));
    }
    return null;
  }

  /** A total, a placeholder, or a remark at the foot such as "Exported: 1 May". */
  private boolean isNobody(String name) {
    return Stream.of(name.replaceAll("\\d", ""), heading.part(Column.FIRST_NAME, row))
            .map(Vocabulary::letters)
            .anyMatch(NOBODY::contains)
        || name.matches("[\\p{N}\\p{P}= ]*|#.*|.*: .*\\d.*");
  }
}
