package harbor.cli.venue.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The lines of "key = value" under one [heading] of a venue file. The first has no heading. */
record Section(Place place, String heading, Map<String, Value> values) {
  /** Other programs' files would take these for a comment or for quoting. */
  private static final Pattern MAY_BE_MARKUP = Pattern.compile("\\s#\\s|^[^=]*=\\s*\"[^\"]*\"$");

  record Value(Place place, String text) {
    List<String> items() {
      return Stream.of(text.split(",")).map(String::strip).filter(s -> !s.isEmpty()).toList();
    }
  }

  static List<Section> read(Path file, Consumer<String> notes) throws IOException {
    Section section = new Section(new Place(file, 1), "", new LinkedHashMap<>());
    List<Section> sections = new ArrayList<>(List.of(section));
    List<String> lines = Place.linesOf(file, Place.bytesOf(file), UTF_8);
    for (int i = 0; i < lines.size(); i++) {
      Place place = new Place(file, i + 1);
      String line = trimmed(lines.get(i));
      if (line.startsWith("[") && line.endsWith("]")) {
        String heading = line.substring(1, line.length() - 1).strip();
        section = new Section(place, heading, new LinkedHashMap<>());
        sections.add(section);
      } else if (!line.isEmpty() && !line.startsWith("#")) {
        section.add(place, line);
        if (MAY_BE_MARKUP.matcher(line).find())
          notes.accept(place + ": quotation marks, and a # after a value, are part of that value.");
      }
    }
    return sections;
  }

  void allowOnly(String... keys) throws IOException {
    for (Map.Entry<String, Value> each : values.entrySet()) {
      if (List.of(keys).contains(each.getKey())) continue;
      String complaint = "'%s' means nothing here: use one of %s";
      throw each.getValue()
          .place
          .mistake(complaint.formatted(each.getKey(), String.join(", ", keys)));
    }
  }

  /** Empty if it is not given. */
  Value get(String key) {
    return values.getOrDefault(key, new Value(place, ""));
  }

  String text(String key, int bytesMax, String otherwise) throws IOException {
    Value value = get(key);
    return value.text.isEmpty() ? otherwise : value.place.text("the " + key, value.text, bytesMax);
  }

  /** Also of the no-break spaces that come with pasted text. */
  private static String trimmed(String text) {
    return text.strip().replaceAll("^\\h+|(?<!\\h)\\h+$", "");
  }

  private void add(Place at, String line) throws IOException {
    String[] parts = line.split("=", 2);
    if (parts.length < 2)
      throw at.mistake("expected 'key = value', or a heading like [room Lobby]");
    String key = Holder.folded(trimmed(parts[0]));
    Value earlier = values.put(key, new Value(at, trimmed(parts[1])));
    if (earlier != null)
      throw at.mistake("'" + key + "' is on line " + earlier.place.line() + " too");
  }
}
