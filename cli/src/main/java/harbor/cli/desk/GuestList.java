package harbor.cli.desk;

import harbor.cli.venue.DeskFile.Person;
import harbor.cli.venue.Spelling;
import harbor.room.TextFolding;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Everyone whom a desk knows, by name, email and badge. */
final class GuestList {
  private static final Pattern APOSTROPHES = Pattern.compile("['‘’ʼ`´]");

  private record Entry(Person person, String folded, String letters) {}

  private final Map<Integer, Entry> entries = new HashMap<>();

  void put(Person person) {
    entries.put(
        person.badge(),
        new Entry(
            person,
            " " + fold(person.name() + " " + person.email()) + " ",
            Spelling.lettersOf(person.name())));
  }

  /** Keyboards and ticket shops write an apostrophe in several ways, and people leave it out. */
  private static String fold(String text) {
    return APOSTROPHES.matcher(TextFolding.plain(text)).replaceAll("");
  }

  /** Those whom neither their name nor their email tells from this person. */
  List<Person> alike(String name, String email) {
    String letters = Spelling.lettersOf(name);
    return entries.values().stream()
        .filter(each -> each.letters().equals(letters))
        .map(Entry::person)
        .filter(
            each ->
                email.isEmpty() || each.email().isEmpty() || email.equalsIgnoreCase(each.email()))
        .toList();
  }

  @Nullable Person get(int badge) {
    Entry entry = entries.get(badge);
    return entry == null ? null : entry.person();
  }

  /** The badge of that number, and then those who have each word, whole words first. */
  List<Person> find(String term, int limit) {
    String folded = fold(term).strip();
    if (folded.isEmpty()) return List.of();
    List<String> words = List.of(folded.split("[\\s,]+", -1));
    List<String> wholeWords = words.stream().map(word -> " " + word + " ").toList();
    Person numbered =
        folded.matches("u?\\d{1,5}") ? get(Integer.parseInt(folded.replace("u", ""))) : null;
    Stream<Person> named =
        entries.values().stream()
            .filter(each -> words.stream().allMatch(each.folded()::contains))
            .sorted(
                Comparator.comparing(
                    (Entry each) -> !wholeWords.stream().allMatch(each.folded()::contains)))
            .map(Entry::person);
    return Stream.concat(Stream.ofNullable(numbered), named).distinct().limit(limit).toList();
  }
}
