package harbor.cli.venue.print;

import static harbor.cli.venue.print.BadgeSheet.escaped;

import harbor.cli.venue.plan.Plan;
import harbor.cli.words.Phrases;

/** One page for the walls, which says in each of the venue's languages what helps in an outage. */
public final class OutageSign {
  private OutageSign() {}

  public static String html(Plan plan) {
    StringBuilder sections = new StringBuilder();
    for (String language : plan.languages()) sections.append(section(plan, new Phrases(language)));
    // The page holds about the same area of type, however many languages share it.
    long points = Math.round(32 / Math.sqrt(plan.languages().size()));
    return """
        <!doctype html>
        <html lang="%1$s">
        <meta charset="utf-8">
        <title>%2$s</title>
        <style>
        @page { margin: 12mm; }
        * { margin: 0; }
        body { display: flex; flex-direction: column; justify-content: space-evenly; width: 180mm; min-height: 240mm; margin: auto; font: %3$dpt/1.3 system-ui, sans-serif; overflow-wrap: anywhere; }
        h1 { font-size: 20pt; color: #14538a; text-align: center; }
        section { padding-top: 0.4em; border-top: 0.3mm solid #888; }
        h2 { font-size: 1.3em; }
        small { font-size: 0.75em; }
        b { unicode-bidi: plaintext; }
        </style>
        <h1 dir="auto">%2$s</h1>
        %4$s</html>
        """
        .formatted(plan.languages().get(0), escaped(plan.name()), points, sections);
  }

  private static String section(Plan plan, Phrases phrases) {
    boolean isHttps = plan.address() != null && "https".equals(plan.address().getScheme());
    return "<section %s><h2>%s</h2><p>%s</p>%s</section>\n"
        .formatted(
            phrases.attributes(),
            phrases.get("sign.heading"),
            BadgeSheet.naming(plan.wifi(), phrases, "sign.outage"),
            isHttps ? "<p><small>" + phrases.get("sign.dns") + "</small></p>" : "");
  }
}
