package harbor.cli.venue.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.view.Abstracts;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** What only a talk's own page shows, as one line of JSON. */
final class TalkDetails {
  private static final int LINKS_MAX = 6;
  private static final int ADDRESS_BYTES_MAX = 300;
  private static final int LABEL_BYTES_MAX = 100;
  private static final int PEOPLE_BYTES_MAX = 1_000;

  /** More is not even looked at. */
  private static final int SOURCE_LENGTH_MAX = 20_000;

  private static final Pattern IS_HTML = Pattern.compile("(?i)<(p|br|ul|ol|div)[ />]");
  private static final Pattern ANCHOR =
      Pattern.compile("(?i)<a\\s[^<>]{0,200}?href=\"(https?://[^\"<>]*)\"[^<>]*>([^<]*)</a>");
  private static final Pattern ENTITY =
      Pattern.compile("&(#[0-9]{1,6}|#x\\p{XDigit}{1,5}|[a-z]+);");
  private static final Map<String, String> ENTITIES =
      Map.of("amp", "&", "lt", "<", "gt", ">", "quot", "\"", "apos", "'", "nbsp", " ");

  private TalkDetails() {}

  /**
   * Empty if there is nothing to say.
   *
   * @param shownPeople the speakers as the list of talks has them, which may be shortened
   */
  static String of(ScheduleFile.Slot slot, String shownPeople, int abstractBytesMax) {
    ObjectNode json = Json.object();
    String people = Shortening.to(PEOPLE_BYTES_MAX, String.join(", ", slot.people()));
    if (!people.equals(shownPeople)) json.put("people", people);
    Map<String, String> links = linksOf(slot);
    if (!links.isEmpty()) {
      ArrayNode list = json.putArray("links");
      links.forEach((url, title) -> list.addObject().put("url", url).put("title", title));
    }
    String text = abstractOf(slot);
    if (text.isEmpty()) return json.isEmpty() ? "" : json.toString();
    // JSON's escapes take room too.
    for (int bytes = abstractBytesMax; ; bytes /= 2) {
      String whole = json.put("abstract", Shortening.to(bytes, text)).toString();
      if (bytesOf(whole) <= Abstracts.BYTES_MAX) return whole;
    }
  }

  /** The titles by address. The talk's own page on the event's site comes first, and has none. */
  private static Map<String, String> linksOf(ScheduleFile.Slot slot) {
    List<ScheduleFile.Link> all = new ArrayList<>(slot.links());
    all.add(0, new ScheduleFile.Link(slot.get("url"), ""));
    Map<String, String> links = new LinkedHashMap<>();
    for (ScheduleFile.Link each : all) {
      boolean isFit =
          bytesOf(each.url()) <= ADDRESS_BYTES_MAX && each.url().matches("https?://[^\\s\"\\\\]+");
      if (isFit && links.size() < LINKS_MAX)
        links.putIfAbsent(each.url(), Shortening.to(LABEL_BYTES_MAX, each.title()));
    }
    return links;
  }

  /** Speakers often paste one text into two of the fields. */
  private static String abstractOf(ScheduleFile.Slot slot) {
    List<String> parts = new ArrayList<>();
    for (String field : List.of("subtitle", "abstract", "description")) {
      String text = plain(slot.fields().apply(field));
      parts.removeIf(text::contains);
      if (!text.isEmpty() && parts.stream().noneMatch(each -> each.contains(text))) parts.add(text);
    }
    return String.join("\n\n", parts);
  }

  /** Pentabarf and frab publish HTML, and pretalx Markdown, which reads well as it is. */
  private static String plain(String source) {
    String text = source.substring(0, Math.min(source.length(), SOURCE_LENGTH_MAX));
    if (IS_HTML.matcher(text).find()) text = withoutMarkup(text);
    return text.lines()
        .map(Row::tidy)
        .collect(Collectors.joining("\n"))
        .replaceAll("\n{3,}", "\n\n")
        .strip();
  }

  private static String withoutMarkup(String html) {
    String text =
        ANCHOR
            .matcher(html.replaceAll("\\s+", " "))
            .replaceAll(link -> link.group(1).equals(link.group(2)) ? "$1" : "$2 ($1)")
            .replaceAll("(?i)<li\\b[^<>]*>(\\s*<p>)?", "\n• ")
            .replaceAll("(?i)<br\\b[^<>]*>", "\n")
            .replaceAll("(?i)</(p|div|ul|ol|pre|blockquote|h[1-6])>", "\n\n")
            .replaceAll("</?[a-zA-Z][^<>]*>", "");
    return ENTITY.matcher(text).replaceAll(each -> Matcher.quoteReplacement(letterOf(each)));
  }

  private static String letterOf(MatchResult entity) {
    String name = entity.group(1);
    if (!name.startsWith("#")) return ENTITIES.getOrDefault(name, entity.group());
    int letter =
        name.startsWith("#x")
            ? Integer.parseInt(name.substring(2), 16)
            : Integer.parseInt(name.substring(1));
    return Character.getType(letter) == Character.SURROGATE ? "" : Character.toString(letter);
  }

  private static int bytesOf(String text) {
    return text.getBytes(UTF_8).length;
  }
}
