package harbor.cli.venue.plan;

import harbor.room.identity.Badge;
import harbor.room.identity.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** The organiser's CSV, as written by hand or as a ticket shop exports it. See {@link Column}. */
public record Attendees(Path file, List<Holder> people) {
  private static final Set<String> ORGANISER_WORDS = Set.of("organiser", "organizer");

  public static Attendees read(Path file, Consumer<String> notes) throws IOException {
    List<Csv.Row> rows = Csv.read(file);
    Csv.Row heading = rows.isEmpty() ? new Csv.Row(new Place(file, 1), List.of()) : rows.get(0);
    if (!Column.NAME.isIn(heading) && !Column.LAST_NAME.isIn(heading)) {
      throw heading.place().mistake("the first line must name the columns, like: name,email,role");
    }
    Map<List<String>, Holder> people = new LinkedHashMap<>();
    Set<String> otherRoles = new TreeSet<>();
    for (Csv.Row row : rows.subList(1, rows.size())) {
      Holder person = person(row, heading);
      if (person.role() == Role.ATTENDEE)
        otherRoles.add(Holder.folded(Column.ROLE.in(row, heading)));
      Holder first =
          people.putIfAbsent(List.of(person.key(), Holder.folded(person.name())), person);
      if (first != null) notes.accept(aboutRepeated(person, first));
    }
    otherRoles.removeAll(Set.of("", "attendee"));
    if (!otherRoles.isEmpty()) {
      notes.accept("These roles get an attendee's badge: " + String.join(", ", otherRoles) + ".");
    }
    return new Attendees(file, List.copyOf(people.values()));
  }

  /** The one person with this name or email. */
  Holder find(String word, Place asker) throws IOException {
    List<Holder> found = people.stream().filter(each -> each.answersTo(word)).toList();
    if (found.isEmpty()) throw asker.mistake("nobody in " + file + " is called '" + word + "'");
    if (found.size() > 1) throw asker.mistake("several are called '" + word + "': give the email");
    return found.get(0);
  }

  private static Holder person(Csv.Row row, Csv.Row heading) throws IOException {
    Place place = row.place();
    if (row.cells().size() > heading.cells().size()) {
      throw place.mistake("more cells than columns: put quotation marks round one with a comma");
    }
    String surname = Column.LAST_NAME.in(row, heading);
    String joined = (Column.FIRST_NAME.in(row, heading) + " " + surname).strip();
    // Beside a first and a last name, a whole one may be the buyer's.
    String whole = Column.NAME.in(row, heading);
    String name =
        whole.isEmpty() || (Column.FIRST_NAME.isIn(heading) && !joined.isEmpty()) ? joined : whole;
    boolean organises = ORGANISER_WORDS.contains(Holder.folded(Column.ROLE.in(row, heading)));
    return new Holder(
        place,
        organises ? Role.ORGANISER : Role.ATTENDEE,
        place.text("the name", name, Badge.NAME_BYTES_MAX),
        surname.isEmpty() ? lastWordOf(name) : surname,
        Column.EMAIL.in(row, heading));
  }

  /** What follows a comma is a title, or a first name. */
  private static String lastWordOf(String name) {
    return name.replaceFirst(",.*", "").replaceFirst(".*\\s", "");
  }

  /** Shops list someone with two tickets twice. Without an email, it may be two people. */
  private static String aboutRepeated(Holder person, Holder first) throws IOException {
    String also = person.name() + " is on line " + first.place().line() + " too";
    if (person.email().isEmpty()) {
      throw person.place().mistake(also + ": tell them apart in a column called email");
    }
    if (person.role() != first.role()) throw person.place().mistake(also + ", with another role");
    return person.place() + ": " + also + ", and gets one badge.";
  }
}
