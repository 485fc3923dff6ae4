package harbor.cli.desk;

import harbor.cli.venue.DeskFile.Person;
import harbor.room.TextFolding;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Everyone whom a desk knows, by name, email and badge. */
final class GuestList {
  private record Entry(Person person, String folded) {}

  private final Map<Integer, Entry> entries = new HashMap<>();

  void put(Person person) {
    entries.put(
        person.badge(),
        new Entry(person, " " + TextFolding.plain(person.name() + " " + person.email()) + " "));
  }

  @Nullable Person get(int badge) {
    Entry entry = entries.get(badge);
    return entry == null ? null : entry.person();
  }

  /** The badge of that number, and then those who have each word, whole words first. */
  List<Person> find(String term, int limit) {
    String folded = TextFolding.plain(term).strip();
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
