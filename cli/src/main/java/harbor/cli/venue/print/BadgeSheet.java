package harbor.cli.venue.print;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;

import harbor.cli.venue.plan.Holder;
import harbor.cli.venue.plan.Plan;
import harbor.cli.words.Phrases;
import harbor.node.folder.PrivateFiles;
import harbor.room.event.EventId;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Collator;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Badges to print, cut and fold. The name is on the front and the code on the back, since whoever
 * photographs the code can speak as its owner.
 */
public final class BadgeSheet {
  private static final int BADGES_A_PAGE = 4;

  /** A quarter of a ream, and a file that a browser prints without a struggle. */
  private static final int BADGES_A_SHEET = 500;

  private static final int LONG_NAME = 24;

  public record Card(Holder holder, PrintedBadge printed) {}

  private final Plan plan;
  private final Phrases phrases;
  private final Set<Holder> namesakes = new HashSet<>();

  public BadgeSheet(Plan plan) {
    this.plan = plan;
    this.phrases = new Phrases(plan.languages().get(0));
    Collator alphabet = alphabet();
    for (List<Holder> bearers :
        plan.holders().stream()
            .collect(groupingBy(each -> alphabet.getCollationKey(each.name())))
            .values()) {
      if (bearers.size() > 1 || bearers.get(0).name().isEmpty()) namesakes.addAll(bearers);
    }
  }

  /** The sheet of each of these people, so that the sheets follow one another by surname. */
  public static Map<Holder, Integer> batches(List<Holder> people, int firstSheet) {
    Map<Holder, Integer> sheets = new HashMap<>();
    for (Holder each : people.stream().sorted(bySurname()).toList())
      sheets.put(each, firstSheet + sheets.size() / BADGES_A_SHEET);
    return sheets;
  }

  /** As the desk hands them out. */
  public static Comparator<Holder> bySurname() {
    Collator alphabet = alphabet();
    return Comparator.comparing(Holder::surname, alphabet).thenComparing(Holder::name, alphabet);
  }

  private static Collator alphabet() {
    Collator alphabet = Collator.getInstance(Locale.ROOT);
    alphabet.setStrength(Collator.PRIMARY);
    return alphabet;
  }

  /**
   * Drawing the codes takes most of a run, so a file that would come out the same is left alone.
   */
  public void write(Path file, List<Card> badges) throws IOException {
    String mark = "<!-- " + EventId.hashOf(html(badges, link -> link).getBytes(UTF_8)) + " -->";
    if (Files.exists(file)) {
      try (InputStream old = Files.newInputStream(file)) {
        old.skipNBytes(Math.max(0, Files.size(file) - mark.length()));
        if (mark.equals(new String(old.readAllBytes(), UTF_8))) return;
      }
    }
    PrivateFiles.write(file, (html(badges, QrCode::svg) + mark).getBytes(UTF_8));
  }

  private String html(List<Card> badges, UnaryOperator<String> drawing) throws IOException {
    List<String> cards = badges.parallelStream().map(each -> card(each, drawing)).toList();
    StringBuilder pages = new StringBuilder();
    for (int i = 0; i < cards.size(); i += BADGES_A_PAGE) {
      pages.append("<section>\n");
      cards.subList(i, Math.min(cards.size(), i + BADGES_A_PAGE)).forEach(pages::append);
      pages.append("</section>\n");
    }
    return """
        <!doctype html>
        <html lang="en">
        <meta charset="utf-8">
        <title>Badges for %1$s</title>
        <style>
        %2$s</style>
        <header><h1>Badges for %1$s</h1>
        <p>Print on A4 or Letter, on one side, at 100%%. Cut along the solid lines and fold along the
        dashed one, so that the code faces its wearer. Whoever sees a code can speak as its owner.</p>
        </header>
        %3$s</html>
        """
        .formatted(escaped(plan.name()), style(), pages);
  }

  /** One badge, to be shown with the {@link #style}. */
  public static String single(Plan plan, PrintedBadge badge) {
    return new BadgeSheet(plan).card(badge, "", QrCode::svg);
  }

  /** The desk tells namesakes and the nameless apart by their emails, on the hidden side. */
  private String card(Card card, UnaryOperator<String> drawing) {
    return card(
        card.printed(), namesakes.contains(card.holder()) ? card.holder().email() : "", drawing);
  }

  private String card(PrintedBadge printed, String email, UnaryOperator<String> drawing) {
    String name = printed.badge().name();
    return """
        <article>
        <div class="front" %s><p class="venue" dir="auto">%s</p><h2 dir="auto"%s>%s</h2><p class="role">%s</p></div>
        <div class="back">%s<div %s><h3>%s</h3><p>%s</p><p>%s</p>
        <p>%s</p><p class="number" dir="ltr">%s <span>%s</span></p></div></div>
        </article>
        """
        .formatted(
            phrases.attributes(),
            escaped(plan.name()),
            name.length() > LONG_NAME ? " class=\"long\"" : "",
            escaped(name),
            printed.badge().role() == Role.ORGANISER ? phrases.get("badge.organiser") : "",
            drawing.apply(plan.link(printed)),
            phrases.attributes(),
            phrases.get("badge.heading"),
            naming(plan.wifi(), phrases, plan.address() == null ? "badge.scan" : "badge.camera"),
            phrases.get("badge.outage"),
            phrases.get("badge.secret"),
            printed.badge().user(),
            escaped(email));
  }

  /** That phrase, or its form that names the Wi-Fi if the venue file does. */
  static String naming(String wifi, Phrases phrases, String key) {
    return wifi.isEmpty()
        ? phrases.get(key)
        : phrases.get(key + ".wifi", "<b>" + escaped(wifi) + "</b>");
  }

  public static String style() throws IOException {
    try (InputStream file = BadgeSheet.class.getResourceAsStream("badges.css")) {
      return new String(Objects.requireNonNull(file).readAllBytes(), UTF_8);
    }
  }

  /** For between tags, and not for an attribute. */
  public static String escaped(String text) {
    return text.replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;")
        .replace("\"", "&#34;");
  }
}
