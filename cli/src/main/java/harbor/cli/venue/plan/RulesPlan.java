package harbor.cli.venue.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.matrix.view.HouseRules;
import harbor.room.event.Body;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Reads the {@link HouseRules} of a venue file. */
final class RulesPlan {
  private RulesPlan() {}

  /** The value of each setting, which is empty if the file does not give it. */
  static Map<String, String> read(Section top) throws IOException {
    Map<String, String> rules = new TreeMap<>();
    for (HouseRules.Limit limit : HouseRules.Limit.values()) {
      Section.Value line = top.get(limit.key);
      if (!HouseRules.Limit.isValue(line.text()))
        throw line.place().mistake("expected a number from 1 to 99999, or off");
      rules.put(limit.key, line.text());
    }
    rules.put(HouseRules.CONDUCT, textOf(top.get(HouseRules.CONDUCT)));
    rules.put(HouseRules.PRIVACY, textOf(top.get(HouseRules.PRIVACY)));
    return rules;
  }

  /** The words themselves, since a page on the internet cannot be read during an outage. */
  private static String textOf(Section.Value line) throws IOException {
    if (line.text().isEmpty()) return "";
    Path file = line.place().file().resolveSibling(line.text());
    if (!Files.exists(file))
      throw line.place().mistake("there is no such file: put the text into one, and name it here");
    String text =
        Place.linesOf(file, Place.bytesOf(file), UTF_8).stream()
            .map(Row::tidy)
            .collect(Collectors.joining("\n"))
            .strip();
    int bytes = text.getBytes(UTF_8).length;
    if (bytes == 0) throw line.place().mistake(file + " is empty");
    if (bytes <= Body.TEXT_BYTES_MAX) return text;
    throw line.place()
        .mistake(
            "%s takes %d bytes, and %d is the most: give the gist, and the address of the rest"
                .formatted(file, bytes, Body.TEXT_BYTES_MAX));
  }
}
