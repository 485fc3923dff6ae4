package harbor.cli.venue.print;

import static harbor.cli.venue.print.BadgeSheet.escaped;
import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.cli.venue.plan.Plan;
import harbor.cli.words.Phrases;
import java.net.URLEncoder;

/** One page for the walls, which admits whoever scans its code or types its address and word. */
public final class Poster {
  private Poster() {}

  public static String html(Plan plan, String word) {
    StringBuilder sections = new StringBuilder();
    for (String language : plan.languages()) sections.append(section(plan, new Phrases(language)));
    String address = String.valueOf(plan.address());
    String link = address + "/#join=" + URLEncoder.encode(word, UTF_8).replace("+", "%20");
    int languages = plan.languages().size();
    return """
        <!doctype html>
        <html lang="%1$s">
        <meta charset="utf-8">
        <title>%2$s</title>
        <style>
        @page { margin: 12mm; }
        * { margin: 0; }
        body { display: flex; flex-direction: column; justify-content: space-evenly; gap: 3mm; width: 180mm; min-height: 240mm; margin: auto; font: %3$dpt/1.25 system-ui, sans-serif; overflow-wrap: anywhere; text-align: center; }
        h1 { font-size: 26pt; color: #14538a; }
        svg { width: %4$dmm; margin: 0 auto; stroke: #000; shape-rendering: crispEdges; }
        .typed { font: bold 24pt/1.3 ui-monospace, monospace; }
        .word { display: inline-block; padding: 0 0.4em; border: 0.6mm solid #14538a; border-radius: 2mm; }
        main { display: grid; grid-template-columns: repeat(%5$d, 1fr); gap: 3mm 6mm; }
        h2 { font-size: 1.3em; }
        b { unicode-bidi: plaintext; }
        </style>
        <h1 dir="auto">%2$s</h1>
        %6$s
        <div class="typed"><p dir="ltr">%7$s</p><p class="word" dir="auto">%8$s</p></div>
        <main>
        %9$s</main>
        </html>"""
        .formatted(
            plan.languages().get(0),
            escaped(plan.name()),
            Math.round(22 / Math.pow(languages, 0.4)),
            languages > 2 ? 90 : 120,
            languages > 2 ? 2 : 1,
            QrCode.svg(link),
            // A browser tries plain HTTP by itself, and a server with a certificate has none.
            escaped(address.replaceFirst("^http://", "")),
            escaped(word),
            sections);
  }

  private static String section(Plan plan, Phrases phrases) {
    return "<section %s><h2>%s</h2><p>%s %s</p></section>\n"
        .formatted(
            phrases.attributes(),
            phrases.get("badge.heading"),
            BadgeSheet.naming(plan.wifi(), phrases, "badge.camera"),
            phrases.get("poster.typed"));
  }
}
