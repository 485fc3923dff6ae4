package harbor.cli.venue.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** What Harbor reads from a list of attendees. */
enum Column {
  NAME("name"),
  FIRST_NAME("first-name"),
  LAST_NAME("last-name"),
  EMAIL("email"),
  ROLE("role"),
  STATUS("status");

  /** In the venue file, and in the {@link Vocabulary}. */
  final String key;

  private final Pattern plain;
  private final Pattern attendees;

  Column(String key) {
    this.key = key;
    String word = Vocabulary.anyOf(key);
    plain = Pattern.compile(word);
    // The second form is pretix's, as in "Attendee name: Given name".
    attendees = Pattern.compile(owned(word) + "|" + owned(Vocabulary.anyOf("name")) + word);
  }

  private static String owned(String word) {
    return "(?:%1$s%2$s?%3$s|%3$s%2$s?%1$s)"
        .formatted(Vocabulary.anyOf("attendee"), Vocabulary.anyOf("of"), word);
  }

  /** Whether one of these headings is this column, and says that it is the attendee's. */
  boolean isAttendeesAmong(List<String> headings) {
    return headings.stream().anyMatch(attendees.asMatchPredicate());
  }

  /**
   * Where it is among these headings, the best first. A ticket shop may list the buyer beside the
   * attendee, so a heading that says whose it is comes before a plain one.
   */
  List<Integer> among(List<String> headings) {
    List<Integer> found = new ArrayList<>();
    for (Pattern form : List.of(attendees, plain)) {
      for (int i = 0; i < headings.size(); i++)
        if (form.matcher(headings.get(i)).matches()) found.add(i);
    }
    return found;
  }
}
