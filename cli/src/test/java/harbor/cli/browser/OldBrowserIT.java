package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.microsoft.playwright.Route;
import java.nio.file.Files;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What earlier releases left in a browser, as src/test/clients/record-browser.cjs recorded it. The
 * gateway has lost its disk meanwhile, so all that was said must come from the browsers.
 */
class OldBrowserIT extends BrowserTest {
  private static final String FILL_STORAGE =
      """
      async (json) => {
        const { localStorage: items, databases } = JSON.parse(json);
        for (const [key, value] of Object.entries(items)) localStorage.setItem(key, value);
        for (const { name, version, store, keyPath, records } of databases) {
          const opening = indexedDB.open(name, version);
          opening.onupgradeneeded = () => {
            const table = opening.result.createObjectStore(store, { keyPath });
            for (const record of records) table.put(record);
          };
          await new Promise((done) => (opening.onsuccess = done));
          opening.result.close();
        }
      }
      """;

  @ParameterizedTest
  @CsvSource({"6803a93, false", "97b06091, true"})
  void itOpensWholeAndGoesOnTalking(String release, boolean keptNeeds) throws Exception {
    JsonNode old =
        new ObjectMapper().readTree(getClass().getResourceAsStream("storage-" + release + ".json"));
    String room = old.path("room").asText();
    Files.writeString(folder.resolve("old.badge"), old.path("gateway").asText());
    Files.write(folder.resolve("old.events"), old.path("events").binaryValue());
    Host gateway = startKnowingNothing("gateway --data old --badge old.badge --import old.events");
    gateway.node().join(room);

    Chat ana = open(gateway, old.path("ana"), room);
    if (!keptNeeds) open(gateway, old.path("ben"), room);

    assertThat(ana.composer()).hasValue("Still being typed");
    ana.send("After the upgrade");
    gateway
        .node()
        .awaitTexts(
            room,
            "A question",
            "An answer that only its gateway had",
            "Signed, and never uploaded",
            "Not even signed",
            "After the upgrade");
    ana.choose(ana.message("Signed, and never uploaded"), "Edit");
    ana.composer().fill("Edited in the new form");
    ana.tab().button("^Save$").click();
    assertThat(ana.message("Edited in the new form")).containsText("edited");
  }

  private Chat open(Host host, JsonNode storage, String room) throws Exception {
    Tab tab = browsers.open("about:blank");
    Route.FulfillOptions blank =
        new Route.FulfillOptions()
            .setContentType("text/html")
            .setBody("<link rel=icon href=data:,>");
    tab.page().route("**/blank", route -> route.fulfill(blank));
    tab.page().navigate(host.publicAddress() + "/blank");
    tab.page().unrouteAll();
    tab.page().evaluate(FILL_STORAGE, storage.toString());
    tab.page().navigate(host.publicAddress());
    return Chat.open(tab, room);
  }
}
