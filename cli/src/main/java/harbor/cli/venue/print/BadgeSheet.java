package harbor.cli.venue.print;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import harbor.cli.venue.plan.Holder;
import harbor.cli.venue.plan.Plan;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import java.io.IOException;
import java.io.InputStream;
import java.text.CollationKey;
import java.text.Collator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/**
 * Badges to print, cut and fold. The name is on the front and the code on the back, since whoever
 * photographs the code can speak as its owner.
 */
public record BadgeSheet(Plan plan) {
  private static final int BADGES_A_PAGE = 4;
  private static final int LONG_NAME = 24;

  public record Card(Holder holder, PrintedBadge printed) {}

  /** By surname, as the desk hands them out. */
  public String html(List<Card> badges) throws IOException {
    Collator alphabet = Collator.getInstance(Locale.ROOT);
    alphabet.setStrength(Collator.PRIMARY);
    Map<CollationKey, Long> bearers =
        plan.holders().stream()
            .collect(groupingBy(each -> alphabet.getCollationKey(each.name()), counting()));
    List<Card> sorted = new ArrayList<>(badges);
    sorted.sort(
        Comparator.comparing((Card each) -> each.holder().surname(), alphabet)
            .thenComparing(each -> each.holder().name(), alphabet));
    List<String> cards =
        sorted.parallelStream()
            .map(
                each ->
                    card(
                        each,
                        bearers.getOrDefault(alphabet.getCollationKey(each.holder().name()), 0L)
                            > 1))
            .toList();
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

  /** The desk tells namesakes apart by their emails, which go on the hidden side. */
  private String card(Card card, boolean hasNamesake) {
    PrintedBadge printed = card.printed();
    String name = printed.badge().name();
    return """
        <article>
        <div class="front"><p class="venue">%s</p><h2 dir="auto"%s>%s</h2><p class="role">%s</p></div>
        <div class="back">%s<div><h3>Join the chat</h3><p>%s</p>
        <p>Keep this side hidden: it signs you in.</p><p class="number">%s <span>%s</span></p></div></div>
        </article>
        """
        .formatted(
            escaped(plan.name()),
            name.length() > LONG_NAME ? " class=\"long\"" : "",
            escaped(name),
            printed.badge().role() == Role.ORGANISER ? "Organiser" : "",
            QrCode.svg(plan.link(printed)),
            instructions(),
            printed.badge().user(),
            hasNamesake ? escaped(card.holder().email()) : "");
  }

  private String instructions() {
    String wifi = plan.wifi().isEmpty() ? "" : " <b>" + escaped(plan.wifi()) + "</b>";
    if (plan.address() != null) return "Join the Wi-Fi" + wifi + ", and point your camera here.";
    return (wifi.isEmpty() ? "" : "Join the Wi-Fi" + wifi + ". ")
        + "Open Harbor, and scan this code.";
  }

  private static String style() throws IOException {
    try (InputStream file = BadgeSheet.class.getResourceAsStream("badges.css")) {
      return new String(Objects.requireNonNull(file).readAllBytes(), UTF_8);
    }
  }

  private static String escaped(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
  }
}
