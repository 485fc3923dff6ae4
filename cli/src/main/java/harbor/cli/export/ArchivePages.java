package harbor.cli.export;

import static harbor.cli.venue.print.BadgeSheet.escaped;
import static java.util.Objects.requireNonNull;

import harbor.cli.venue.plan.Shortening;
import harbor.room.Room;
import harbor.room.event.Body.Setting;
import harbor.room.event.EventId;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Collator;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** An index, and for each room a run of pages. Files are named by ids, and never by users' text. */
final class ArchivePages {
  private static final int ITEMS_A_PAGE = 1_000;
  private static final int QUOTE_BYTES_MAX = 120;
  private static final String FOLD =
      "<details><summary class=\"act\">Unconfirmed: it is dated before its sender lost the right to"
          + " post here, but nobody could confirm that.</summary>%s</details>";

  private record Listing(String name, boolean isOfficial, long messages, String html) {}

  private final Path folder;
  private final ArchiveFiles files;
  private final ZoneId zone;
  private final DateTimeFormatter days;
  private final DateTimeFormatter times;
  private final List<Listing> listings = new ArrayList<>();

  ArchivePages(Path folder, Path blobs, ZoneId zone) {
    files = new ArchiveFiles(blobs, folder);
    this.folder = folder;
    this.zone = zone;
    days = DateTimeFormatter.ofPattern("EEEE d MMMM uuuu", Locale.ENGLISH).withZone(zone);
    times = DateTimeFormatter.ofPattern("HH:mm").withZone(zone);
  }

  /** A room in which nothing was said is left out, and so is what was withdrawn. */
  void add(Room room, boolean isOfficial, List<Item> all) throws IOException {
    List<Item> items = all.stream().filter(each -> !each.isWithdrawn()).toList();
    long messages = items.stream().filter(each -> each.isMessage() && each.text() != null).count();
    if (messages == 0) return;
    String name = PlainText.nameOf(room);
    String topic =
        "<p dir=\"auto\" class=\"quiet\">"
            + escaped(Objects.requireNonNullElse(room.shownSetting(Setting.TOPIC), ""))
            + "</p>";
    Map<EventId, Integer> places = new HashMap<>();
    for (Item each : items) places.put(each.id(), places.size());
    for (int from = 0; from < items.size(); from += ITEMS_A_PAGE) {
      String links = links(room.id(), from, items.size());
      StringBuilder html = new StringBuilder(topic + links);
      String day = "";
      for (int at = from; at < Math.min(items.size(), from + ITEMS_A_PAGE); at++) {
        Item item = items.get(at);
        String today = days.format(item.time());
        if (!today.equals(day)) html.append("<h2>").append(today).append("</h2>\n");
        day = today;
        Integer answered = places.get(item.replyTo());
        html.append(
            article(
                item, at, answered == null ? "" : quote(room.id(), answered, items.get(answered))));
      }
      write(fileOf(room.id(), from), name, html + links);
    }
    listings.add(
        new Listing(
            name,
            isOfficial,
            messages,
            "<li><a dir=\"auto\" href=\"%s\">%s</a> <span class=\"quiet\">%s</span>%s</li>\n"
                .formatted(
                    fileOf(room.id(), 0), escaped(name), counted(messages, "message"), topic)));
  }

  List<String> warnings() {
    int lacking = files.lackingCount();
    return lacking == 0
        ? List.of()
        : List.of("This server lacks " + counted(lacking, "file") + ". Another may have them all.");
  }

  /** Returns what to tell the user. */
  String finish(String title, List<String> warnings) throws IOException {
    String total =
        counted(listings.stream().mapToLong(Listing::messages).sum(), "message")
            + " in "
            + counted(listings.size(), "public room");
    StringBuilder html =
        new StringBuilder(
            "<p>%s. Times are in %s, by each sender’s clock.</p>\n".formatted(total, zone));
    for (String each : warnings)
      html.append("<p><strong>").append(escaped(each)).append("</strong></p>\n");
    listings.sort(Comparator.comparing(Listing::name, Collator.getInstance(Locale.ROOT)));
    for (boolean official : List.of(true, false)) {
      String rows =
          listings.stream()
              .filter(each -> each.isOfficial() == official)
              .map(Listing::html)
              .collect(Collectors.joining());
      if (!rows.isEmpty())
        html.append(
            "<h2>%s</h2>\n<ul>\n%s</ul>\n"
                .formatted(official ? "Official rooms" : "Attendees’ rooms", rows));
    }
    try (InputStream style =
        requireNonNull(ArchivePages.class.getResourceAsStream("archive.css"))) {
      Files.copy(style, folder.resolve("archive.css"));
    }
    return "Wrote " + total + ". Open " + write("index.html", title, html.toString());
  }

  private String article(Item item, int place, String quote) throws IOException {
    StringBuilder notes = new StringBuilder(item.edited() ? " · edited" : "");
    if (item.closing() != null) notes.append(" · ").append(item.closing());
    item.reactions()
        .forEach((key, count) -> notes.append(" · <bdi>" + escaped(key) + "</bdi> " + count));
    return """
        <article id="m%d">%s<header><span class="quiet">%s</span> <bdi>%s</bdi> <span class="quiet"><a href="#m%1$d">%s</a>%s</span></header>
        %s</article>
        """
        .formatted(
            place,
            quote,
            item.sender(),
            escaped(item.name()),
            times.format(item.time()),
            notes,
            item.unwitnessed() ? FOLD.formatted(content(item)) : content(item));
  }

  private String content(Item item) throws IOException {
    return "<p class=\"%s\">%s</p>%s"
        .formatted(
            item.isMessage() && item.text() != null ? "text" : "act",
            escaped(textOf(item)),
            files.add(item));
  }

  private static String quote(EventId room, int place, Item item) {
    return "<blockquote><a href=\"%s#m%d\"><bdi>%s</bdi>: <bdi>%s</bdi></a></blockquote>"
        .formatted(
            fileOf(room, place),
            place,
            escaped(item.name()),
            item.unwitnessed()
                ? "(unconfirmed)"
                : escaped(Shortening.to(QUOTE_BYTES_MAX, textOf(item))));
  }

  private static String textOf(Item item) {
    return Objects.requireNonNullElse(item.text(), "(removed)");
  }

  private static String links(EventId room, int from, int count) {
    String html = "<p><a href=\"index.html\">All rooms</a>";
    if (from > 0) html += " · <a href=\"" + fileOf(room, from - 1) + "\">Earlier</a>";
    if (from + ITEMS_A_PAGE < count)
      html +=
          " · <a href=\"%s\">Later</a> · <a href=\"%s\">Last</a>"
              .formatted(fileOf(room, from + ITEMS_A_PAGE), fileOf(room, count - 1));
    return html + "</p>\n";
  }

  /** The page that holds the item at this place. */
  private static String fileOf(EventId room, int place) {
    return "room-" + room + "-" + (place / ITEMS_A_PAGE + 1) + ".html";
  }

  private Path write(String file, String title, String body) throws IOException {
    return Files.writeString(
        folder.resolve(file),
        """
        <!doctype html>
        <html lang="en">
        <meta charset="utf-8">
        <meta name="viewport" content="width=device-width, initial-scale=1">
        <link rel="stylesheet" href="archive.css">
        <title>%1$s</title>
        <main><h1 dir="auto">%1$s</h1>
        %2$s</main>
        </html>
        """
            .formatted(escaped(title), body));
  }

  private static String counted(long count, String noun) {
    return String.format(Locale.ENGLISH, "%,d %s%s", count, noun, count == 1 ? "" : "s");
  }
}
