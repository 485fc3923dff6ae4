package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.folder.PrivateFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;

/**
 * Release 06b0d33a left all of two browsers' storage, and the folder of their gateway. Ana and Ben
 * had talked in private. Ana then lost the gateway, with one message signed and two not.
 */
class UpgradedBrowserIT extends BrowserTest {
  private static final Path LEFT =
      Path.of("src/test/resources/harbor/cli/browser/left-by-06b0d33a");

  @Test
  void keysPrivateTalkAndUnsentMessagesOpenWhole() throws Exception {
    try (ZipFile zip = new ZipFile(LEFT.resolve("gateway.zip").toFile())) {
      for (ZipEntry each : zip.stream().toList())
        PrivateFiles.write(
            folder.resolve("old/" + each.getName()), zip.getInputStream(each).readAllBytes());
    }
    Host gateway = startKnowingNothing("gateway --data old");

    Chat ana = reopen("ana.json", gateway);
    Chat ben = reopen("ben.json", gateway);

    ana.tab().find(LINK, "Encrypted Ben").click();
    ben.tab().find(LINK, "Encrypted Ana").click();
    assertThat(ana.composer()).hasValue("A drafted walrus");
    assertThat(ben.message("An unsent walrus")).isVisible();
    ben.send("A new walrus");
    String[] talk = {"A sent", "An answering", "A signed", "An unsent", "A new"};
    for (Chat each : List.of(ana, ben)) {
      assertThat(each.message("walrus")).containsText(talk);
      assertThat(each.message("walrus")).hasCount(talk.length);
    }
    ben.page().evaluate("location.hash = '#/'");
    ben.tab().find(LINK, "^Hall").click();
    assertThat(ben.message("An unsent penguin")).hasCount(1);
    ana.page().evaluate("location.hash = '#/settings'");
    ana.tab().button("Unblock Cy").scrollIntoViewIfNeeded();
    ana.tab().photograph("upgraded-blocked");
    assertThat(ana.page().evaluate("localStorage['harbor/@u2:harbor/choices']").toString())
        .contains("block @")
        .doesNotContain("Cy");
    assertThat(ana.page().evaluate("'harbor/@u2:harbor/blocked' in localStorage")).isEqualTo(false);
  }

  private Chat reopen(String name, Host host) throws Exception {
    String state = Files.readString(LEFT.resolve(name));
    Path moved = folder.resolve(name);
    Files.writeString(moved, state.replace("http://origin.test", host.publicAddress()));
    return new Chat(browsers.openWith(moved, host.publicAddress() + "/"));
  }
}
