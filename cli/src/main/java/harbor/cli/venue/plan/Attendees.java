package harbor.cli.venue.plan;

import static java.util.Objects.requireNonNull;

import harbor.room.identity.Badge;
import harbor.room.identity.Role;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The people in the organiser's list, as written by hand or as a ticket shop exports it. */
final class Attendees {
  private static final Set<String> ORGANISER_WORDS = Set.copyOf(Vocabulary.of("organiser"));
  private static final int WORDS_SHOWN = 12;

  private final Path file;
  private final Consumer<String> notes;
  private final Map<List<String>, Holder> people = new LinkedHashMap<>();
  private final Map<String, Set<List<String>>> byNameOrEmail = new HashMap<>();
  private final boolean givesRoles;

  /**
   * @param format the venue file's section on this list
   * @param organisers the venue file's line. If it is there, no column gives that role
   */
  Attendees(Path file, Section format, Section.Value organisers, Consumer<String> notes)
      throws IOException {
    this.file = file;
    this.notes = notes;
    format.allowOnly(
        "name", "first-name", "last-name", "email", "role", "status", "cancelled", "encoding");
    Heading heading =
        Heading.find(file, Tables.read(file, encoding(format.get("encoding")), notes), format);
    givesRoles = heading.has(Column.ROLE) || !organisers.items().isEmpty();
    List<Ticket> tickets = validTickets(heading, format.get("cancelled"));
    for (Ticket each : tickets) add(holderOf(each));
    noteOthers(
        "These roles get an attendee's badge",
        tickets.stream().map(Ticket::role),
        "organiser",
        "attendee");
    noteOthers(
        "Tickets with these statuses get a badge",
        tickets.stream().map(Ticket::status),
        "valid",
        "no");
    if (!organisers.items().isEmpty()) appoint(organisers);
  }

  List<Holder> people() {
    return List.copyOf(people.values());
  }

  /** Whether the files say at all who organises. */
  boolean givesRoles() {
    return givesRoles;
  }

  /** The one person with this name or email. */
  Holder find(String word, Place asker) throws IOException {
    Set<List<String>> found = byNameOrEmail.getOrDefault(Holder.folded(word), Set.of());
    if (found.isEmpty()) throw asker.mistake("nobody in " + file + " is called '" + word + "'");
    if (found.size() > 1) {
      throw asker.mistake(
          word.contains("@")
              ? "several share the email " + word + ": give the name"
              : "several are called '" + word + "': give the email");
    }
    return requireNonNull(people.get(found.iterator().next()));
  }

  private static @Nullable Charset encoding(Section.Value value) throws IOException {
    try {
      return value.text().isEmpty() ? null : Charset.forName(value.text());
    } catch (IllegalArgumentException e) {
      throw value
          .place()
          .mistake("'" + value.text() + "' should look like windows-1250 or Shift_JIS");
    }
  }

  private List<Ticket> validTickets(Heading heading, Section.Value cancelled) throws IOException {
    Set<String> alsoCancelled =
        cancelled.items().stream().map(Vocabulary::letters).collect(Collectors.toSet());
    List<Ticket> valid = new ArrayList<>();
    String firstSkipped = null;
    for (Row row : heading.body()) {
      if (row.cells().size() > heading.row().width()) {
        throw row.place()
            .mistake("more cells than columns: put quotation marks round one with a comma");
      }
      Ticket ticket = new Ticket(heading, row);
      String objection = ticket.objection(alsoCancelled);
      if (objection == null) {
        valid.add(ticket);
      } else {
        notes.accept(row.place() + ": skipped, since " + objection + ".");
        if (firstSkipped == null) firstSkipped = row.place() + ": " + objection;
      }
    }
    if (valid.isEmpty() && firstSkipped != null)
      throw new IOException(
          firstSkipped
              + ", and no other row gets a badge either: name the right columns under [attendees] in the venue file");
    return valid;
  }

  private Holder holderOf(Ticket ticket) {
    Place place = ticket.row().place();
    return new Holder(
        place,
        ORGANISER_WORDS.contains(Vocabulary.letters(ticket.role()))
            ? Role.ORGANISER
            : Role.ATTENDEE,
        Shortening.to(Badge.NAME_BYTES_MAX, ticket.name(), place, notes),
        ticket.surname(),
        ticket.email());
  }

  private static List<String> identityOf(Holder person) {
    return List.of(person.key(), Holder.folded(person.name()));
  }

  private void add(Holder person) throws IOException {
    List<String> identity = identityOf(person);
    Holder first = people.putIfAbsent(identity, person);
    if (first != null) notes.accept(aboutRepeated(person, first));
    for (String word : List.of(person.name(), person.email()))
      byNameOrEmail.computeIfAbsent(Holder.folded(word), unused -> new HashSet<>()).add(identity);
  }

  /** A shop's column called "role" may hold what attendees typed themselves. */
  private void appoint(Section.Value organisers) throws IOException {
    Set<Holder> named = new HashSet<>();
    for (String word : organisers.items()) named.add(find(word, organisers.place()));
    for (Holder each : people()) {
      if (each.role() == Role.ORGANISER && !named.contains(each))
        notes.accept(
            "%s: %s is not among the venue file's organisers, and gets an attendee's badge."
                .formatted(each.place(), each.name()));
      people.put(identityOf(each), each.as(named.contains(each) ? Role.ORGANISER : Role.ATTENDEE));
    }
  }

  private void noteOthers(String note, Stream<String> cells, String... usualMeanings) {
    List<String> usual =
        Stream.of(usualMeanings).flatMap(each -> Vocabulary.of(each).stream()).toList();
    List<String> others =
        cells
            .map(Holder::folded)
            .distinct()
            .filter(each -> !each.isEmpty() && !usual.contains(Vocabulary.letters(each)))
            .sorted()
            .toList();
    if (others.isEmpty()) return;
    String shown = String.join(", ", others.subList(0, Math.min(others.size(), WORDS_SHOWN)));
    notes.accept(note + ": " + shown + (others.size() > WORDS_SHOWN ? ", and others." : "."));
  }

  /** Shops list someone with two tickets twice. Without an email, it may be two people. */
  private static String aboutRepeated(Holder person, Holder first) throws IOException {
    String who = person.name().isEmpty() ? person.email() : person.name();
    String also = who + " is on line " + first.place().line() + " too";
    if (person.email().isEmpty()) {
      throw person.place().mistake(also + ": tell them apart in a column called email");
    }
    if (person.role() != first.role()) throw person.place().mistake(also + ", with another role");
    return person.place() + ": " + also + ", and gets one badge.";
  }
}
