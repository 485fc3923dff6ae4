package harbor.cli.browser;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.ConsoleMessage;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.PlaywrightException;
import com.microsoft.playwright.Request;
import com.microsoft.playwright.options.AriaRole;
import com.microsoft.playwright.options.ColorScheme;
import com.microsoft.playwright.options.ScreenshotAnimations;
import com.microsoft.playwright.options.ViewportSize;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** An open page, watched for what no page of Harbor may ever do. */
final class Tab {
  static final ViewportSize PHONE = new ViewportSize(390, 844);
  static final ViewportSize LAPTOP = new ViewportSize(1280, 800);
  private static final Path AXE = Path.of("../web/node_modules/axe-core/axe.min.js");
  private static final Path PICTURES = Path.of("target/screens");

  // Colours are judged at rest, not halfway through a fade.
  private static final String FINDINGS =
      """
      async () => {
        for (const each of document.getAnimations()) {
          if (each.effect.getComputedTiming().endTime < Infinity) each.finish();
        }
        const { violations } = await axe.run({ iframes: false, preload: false });
        const findings = violations
          .filter(({ impact }) => impact == "serious" || impact == "critical")
          .flatMap(({ id, nodes }) => nodes.map((n) => `${id}: ${n.html} ${n.failureSummary}`));
        if (document.documentElement.scrollWidth > innerWidth) findings.push("scrolls sideways");
        return findings;
      }
      """;

  private static final String RECORD_NOTICES =
      """
      window.notices = new Set();
      new MutationObserver(() => notices.add(document.querySelector(".toasts")?.textContent))
        .observe(document, { subtree: true, childList: true, characterData: true });
      """;

  private static final String DESCRIPTION =
      """
      JSON.stringify([
        sessionStorage["harbor.host"], [...notices].filter(Boolean), location.hash.slice(0, 16),
        document.body.innerText.replace(/\\s+/g, " ").slice(-600)])
      """;

  private static final String STORAGE =
      """
      async () => {
        const ask = (request) => new Promise((done) => (request.onsuccess = () => done(request.result)));
        let all = JSON.stringify([localStorage, sessionStorage]);
        for (const { name } of await indexedDB.databases()) {
          const database = await ask(indexedDB.open(name));
          for (const store of database.objectStoreNames)
            all += JSON.stringify(await ask(database.transaction(store).objectStore(store).getAll()));
          database.close();
        }
        return all + all.replace(/(?:[\\w-]{4}){20,}/g, (run) => atob(run.replaceAll("-", "+").replaceAll("_", "/")));
      }
      """;

  private final Page page;
  private final List<Request> requests = new ArrayList<>();
  private final List<String> traffic = new ArrayList<>();
  private final List<String> misdeeds = new ArrayList<>();
  private final Set<String> allowedOrigins;

  Tab(Page page, Set<String> allowedOrigins) {
    this.allowedOrigins = allowedOrigins;
    this.page = page;
    page.addInitScript(RECORD_NOTICES);
    page.onRequest(this::watch);
    page.onConsoleMessage(this::watch);
    page.onPageError(error -> misdeeds.add("threw " + error));
    page.onRequestFailed(request -> note(request, request.failure()));
    page.onResponse(
        response -> {
          note(response.request(), response.status());
          boolean isFile = !response.request().resourceType().equals("fetch");
          if (response.status() == 500 || (isFile && response.status() >= 400)) {
            misdeeds.add(response.status() + " from " + response.url());
          }
        });
    page.onDialog(
        dialog -> {
          misdeeds.add("opened a box that says " + dialog.message());
          dialog.dismiss();
        });
  }

  Page page() {
    return page;
  }

  /** Finds a thing as a screen reader would. The name is a regular expression. */
  Locator find(AriaRole role, String name) {
    return page.getByRole(role, new Page.GetByRoleOptions().setName(Pattern.compile(name)));
  }

  Locator button(String name) {
    return find(AriaRole.BUTTON, name);
  }

  /** Playwright's waitForFunction breaks the security policy, but only if it has to wait. */
  void awaitTrue(String expression) {
    page.waitForCondition(() -> Boolean.TRUE.equals(page.evaluate(expression)));
  }

  /** A notice is gone in seconds, and a busy machine might not look in time. This remembers. */
  void awaitNotice(String text) {
    String shown = "text => [...notices].some(each => each?.includes(text))";
    page.waitForCondition(() -> Boolean.TRUE.equals(page.evaluate(shown, text)));
  }

  /** Its host, every notice that it has given, its address, and the end of its text. */
  String describe() {
    try {
      return String.valueOf(page.evaluate(DESCRIPTION));
    } catch (PlaywrightException closedOrBlank) {
      return "nothing";
    }
  }

  String lastRequests() {
    return String.join("\n", traffic.subList(Math.max(0, traffic.size() - 60), traffic.size()));
  }

  /** All that the page's origin has stored. */
  String storage() {
    return String.valueOf(page.evaluate(STORAGE));
  }

  List<Request> requests() {
    return requests;
  }

  /** Errors, breaches of the security policy, and requests to other origins. */
  List<String> misdeeds() {
    return misdeeds;
  }

  /** Runs axe on this screen at both sizes, light and dark, and leaves a picture of each. */
  void audit(String screen) throws IOException {
    page.evaluate("() => { if (!window.axe) {" + Files.readString(AXE) + "\n} }");
    ViewportSize before = requireNonNull(page.viewportSize());
    List<String> findings = new ArrayList<>();
    for (ViewportSize size : List.of(PHONE, LAPTOP)) {
      page.setViewportSize(size.width, size.height);
      for (ColorScheme scheme : List.of(ColorScheme.DARK, ColorScheme.LIGHT)) {
        page.emulateMedia(new Page.EmulateMediaOptions().setColorScheme(scheme));
        String name = (screen + "-" + size.width + "-" + scheme).toLowerCase(Locale.ROOT);
        photograph(name);
        for (Object each : (List<?>) requireNonNull(page.evaluate(FINDINGS)))
          findings.add(name + ": " + each);
      }
    }
    page.setViewportSize(before.width, before.height);
    assertThat(findings).isEmpty();
  }

  void photograph(String name) {
    page.screenshot(
        new Page.ScreenshotOptions()
            .setAnimations(ScreenshotAnimations.DISABLED)
            .setPath(PICTURES.resolve(name + ".png")));
  }

  private void note(Request request, Object outcome) {
    traffic.add(
        "%tT.%<tL %s %.160s %s"
            .formatted(System.currentTimeMillis(), request.method(), request.url(), outcome));
  }

  private void watch(Request request) {
    requests.add(request);
    if (request.isNavigationRequest() || !request.url().startsWith("http")) return;
    if (isAboutAnIcon(request.url()) && request.frame().url().equals("about:blank")) return;
    String origin = originOf(request.url());
    if (!origin.equals(originOf(request.frame().url())) && !allowedOrigins.contains(origin)) {
      misdeeds.add("asked for " + request.url());
    }
  }

  /** Chromium reports a breach of the policy here, but also each refusal and each cut cable. */
  private void watch(ConsoleMessage message) {
    if (isAboutAnIcon(message.text()) && message.text().contains("from origin 'null'")) return;
    if (message.type().equals("error") && !message.text().startsWith("Failed to load resource")) {
      misdeeds.add("logged " + message.text());
    }
  }

  /** Chromium fetches a page's icon late, and perhaps once the tab has gone on to about:blank. */
  private static boolean isAboutAnIcon(String text) {
    return text.contains("/favicon.ico") || text.contains("/icon.png");
  }

  private static String originOf(String url) {
    return url.replaceFirst("^(\\w+://[^/]+).*", "$1");
  }
}
