package harbor.cli.browser;

import com.microsoft.playwright.Browser;
import com.microsoft.playwright.BrowserContext;
import com.microsoft.playwright.BrowserType;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Playwright;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The Chromium on the PATH. Each tab has storage of its own, as if on another person's phone. */
final class Browsers implements AutoCloseable {
  /** A name that leads to loopback, though the page cannot know that. */
  static final String OTHER_MACHINE = "hall.test";

  private static final String ENGLISH = "en-GB";

  // Only a failing test waits this long.
  private static final int PATIENCE_MILLIS = Integer.getInteger("harbor.patience", 180) * 1_000;

  /**
   * The address bar's pop-ups would cost each context a process and a second of processor time.
   * This list replaces Playwright's own, so from the second line on it is that of Playwright 1.61.
   */
  private static final String FEATURES_OFF =
      "WebUIOmniboxPopup,WebUIOmniboxAimPopup,WebUIOmniboxFullPopup,"
          + "AvoidUnnecessaryBeforeUnloadCheckSync,BoundaryEventDispatchTracksNodeRemoval,"
          + "DestroyProfileOnBrowserClose,DialMediaRouteProvider,GlobalMediaControls,HttpsUpgrades,"
          + "LensOverlay,MediaRouter,PaintHolding,ThirdPartyStoragePartitioning,Translate,"
          + "AutoDeElevate,RenderDocument,OptimizationHints";

  private final Playwright playwright;
  private final Browser chromium;
  private final List<Tab> tabs = new ArrayList<>();

  private final Set<String> allowedOrigins = new HashSet<>();

  Browsers() {
    Map<String, String> ownTools =
        Map.of(
            "PLAYWRIGHT_SKIP_BROWSER_DOWNLOAD", "1", "PLAYWRIGHT_NODEJS_PATH", onPath("node") + "");
    playwright = Playwright.create(new Playwright.CreateOptions().setEnv(ownTools));
    String names = "MAP " + OTHER_MACHINE + " 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1";
    chromium =
        playwright
            .chromium()
            .launch(
                new BrowserType.LaunchOptions()
                    .setExecutablePath(onPath("chromium"))
                    .setArgs(
                        List.of(
                            "--host-resolver-rules=" + names,
                            "--no-proxy-server",
                            // A service worker is not covered by the context's own setting.
                            "--ignore-certificate-errors",
                            "--disable-features=" + FEATURES_OFF,
                            "--disable-gpu",
                            "--disable-quic")));
    PlaywrightAssertions.setDefaultAssertionTimeout(PATIENCE_MILLIS);
  }

  Tab open(String url) {
    return openIn(ENGLISH, url);
  }

  /** In a browser that is set to that language, such as ar-EG. */
  Tab openIn(String locale, String url) {
    return open(new Browser.NewContextOptions().setLocale(locale), url);
  }

  /** With the storage in this file, as Playwright saves it. */
  Tab openWith(Path storage, String url) {
    return open(
        new Browser.NewContextOptions().setLocale(ENGLISH).setStorageStatePath(storage), url);
  }

  private Tab open(Browser.NewContextOptions options, String url) {
    BrowserContext context =
        chromium.newContext(options.setViewportSize(Tab.PHONE).setIgnoreHTTPSErrors(true));
    context.setDefaultTimeout(PATIENCE_MILLIS);
    return open(context, url);
  }

  /** Opens the app in a browser with a profile on the disk. Gives what its History page lists. */
  List<String> historyAfterOpening(String url, Path profile) throws SQLException {
    BrowserType.LaunchPersistentContextOptions options =
        new BrowserType.LaunchPersistentContextOptions().setExecutablePath(onPath("chromium"));
    try (BrowserContext context = playwright.chromium().launchPersistentContext(profile, options)) {
      context.setDefaultTimeout(PATIENCE_MILLIS);
      Page page = context.newPage();
      page.navigate(url);
      page.getByText("Start chatting").waitFor();
    }
    String endsOfRedirects =
        "SELECT urls.url FROM visits JOIN urls ON urls.id = visits.url WHERE transition & 0x20000000";
    List<String> listed = new ArrayList<>();
    try (Connection history =
            DriverManager.getConnection("jdbc:sqlite:" + profile + "/Default/History");
        Statement query = history.createStatement();
        ResultSet rows = query.executeQuery(endsOfRedirects)) {
      while (rows.next()) listed.add(rows.getString(1));
    }
    return listed;
  }

  /** Another tab of the same browser, with the same storage. */
  Tab openBeside(Tab other, String url) {
    return open(other.page().context(), url);
  }

  /** The venue's other hosts, which a page may call. */
  void allowOrigins(List<String> origins) {
    allowedOrigins.addAll(origins);
  }

  private Tab open(BrowserContext context, String url) {
    Tab tab = new Tab(context.newPage(), allowedOrigins);
    tabs.add(tab);
    tab.page().navigate(url);
    return tab;
  }

  List<Tab> tabs() {
    return tabs;
  }

  private static Path onPath(String program) {
    return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
        .map(folder -> Path.of(folder, program))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(() -> new AssertionError(program + " is not on the PATH: see scripts/test"));
  }

  @Override
  public void close() {
    playwright.close();
  }
}
