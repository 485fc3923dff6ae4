package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.DIALOG;
import static com.microsoft.playwright.options.AriaRole.LINK;
import static harbor.cli.browser.FilesIT.choose;
import static harbor.cli.browser.FilesIT.confirm;
import static harbor.cli.browser.FilesIT.hand;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Locator;
import harbor.cli.role.SmallVenue;
import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.Test;

/** The app sends what was confirmed, whatever happens to its requests, and nothing else. */
class FileSendingIT extends BrowserTest {
  /** Lets the next new request that matches {@code window.trap} fail as that says. */
  private static final String TRAP =
      """
      const realFetch = window.fetch;
      const seen = new Set();
      window.fetch = async (url, options) => {
        const { trap } = window;
        const isRepeat = seen.has(url + options?.body) && !trap?.lasts;
        seen.add(url + options?.body);
        if (!trap || isRepeat || !new RegExp(trap.step).test(`${options?.method} ${url}`))
          return realFetch(url, options);
        if (!trap.lasts) window.trap = undefined;
        if (trap.arrives) await realFetch(url, options);
        window.sprung = trap.step;
        if (trap.hangs) await new Promise(() => {});
        await new Promise((later) => setTimeout(later, 300));
        throw new TypeError("The answer was lost.");
      };
      """;

  private static final String QUOTA = "POST .*/files/quota";
  private static final String UPLOAD = "PUT .*/files/";
  private static final List<String> STEPS =
      List.of("PUT .*/send/", "POST .*/chat.harbor/events", "GET .*/files/", UPLOAD);

  @Test
  void aFileArrivesWhicheverAnswerIsLostAndWhereverThePageIsReloaded() throws Exception {
    List<Host> gateways = startGateways();
    Chat ana = withTrap(arrive(gateways.get(0), "u3"));
    Chat ben = arrive(gateways.get(1), "u4");
    int count = 0;

    sendInto(ana, QUOTA, "arrives: true", "quota.bin");
    fetch(ben, "quota.bin");
    for (String step : STEPS) {
      for (String fate : List.of("arrives: true", "arrives: true, hangs: true", "hangs: true")) {
        String name = "file-" + ++count + ".bin";
        sendInto(ana, step, fate, name);
        if (fate.contains("hangs")) ana.page().reload();
        fetch(ben, name);
      }
    }
  }

  @Test
  void aMessageSaysThatItHasLeftOnlyOnceItsFileHas() throws Exception {
    List<Host> gateways = startGateways();
    Chat ana = withTrap(arrive(gateways.get(0), "u3"));

    sendInto(ana, UPLOAD, "lasts: true", "notes.bin");
    ana.send("Later");
    assertThat(ana.message("Later")).hasAttribute("data-delivery", "left_this_device");
    assertThat(ana.message("notes.bin")).containsText("File: only in this browser");
    assertThat(ana.message("notes.bin").getAttribute("data-delivery")).isNull();

    ana.page().evaluate("window.trap = undefined");
    assertThat(ana.message("notes.bin")).hasAttribute("data-delivery", "left_this_device");
  }

  @Test
  void neitherACancelledFileNorTheOneBehindADoubleTapIsSent() throws Exception {
    Chat ana = withTrap(arrive(startRoamingHosts(SmallVenue.GATEWAY).get(0), "u3"));
    Locator form = ana.page().getByRole(DIALOG);

    hand(ana, "drop", List.of("payslip.pdf"), 10);
    form.evaluate(
        """
        form => ["Send", "Cancel"].forEach(name =>
          [...form.querySelectorAll("button")].find(each => each.textContent === name).click())
        """);
    assertThat(form).hasCount(0);
    hand(ana, "drop", List.of("one.pdf", "two.pdf"), 10);
    form.evaluate(
        """
        async form => {
          form.querySelector("button.primary").click();
          await new Promise(later => setTimeout(later, 300));
          document.querySelector("dialog button.primary")?.click();
        }
        """);
    assertThat(form).containsText("two.pdf");
    ana.tab().button("Cancel").click();
    ana.send("That is all");

    assertThat(ana.message("That is all")).isVisible();
    assertThat(ana.timeline().locator(".file-card bdi")).hasText(new String[] {"one.pdf"});
  }

  @Test
  void aPictureOfTooManyPixelsCanOnlyBeSavedAndOddFilesGoWhole() throws Exception {
    Host gateway = startRoamingHosts(SmallVenue.GATEWAY).get(0);
    Chat ana = arrive(gateway, "u3");
    Chat ben = arrive(gateway, "u4");

    // What calls itself a GIF goes as it is.
    choose(ana, "huge.gif", "image/gif", blankPng(5_000, 5_000));
    confirm(ana);
    assertThat(ben.message("huge.gif").getByRole(LINK)).containsText("Save");
    assertThat(ben.timeline().locator("img")).hasCount(0);

    choose(ana, "n".repeat(210) + ".dxf", "image/vnd.dxf", new byte[10]);
    confirm(ana);
    fetch(ben, "n….dxf");
    choose(ana, "scrolled.png", "image/png", blankPng(1_080, 12_000));
    confirm(ana);
    ben.tab().awaitTrue("document.querySelector('.picture img')?.naturalWidth === 900");
    ben.tab().audit("file-odd");
  }

  private static Chat withTrap(Chat chat) {
    chat.page().addInitScript(TRAP);
    chat.page().reload();
    chat.composer().waitFor();
    return chat;
  }

  private static void sendInto(Chat chat, String step, String fate, String name) {
    chat.composer().waitFor();
    chat.page()
        .evaluate("step => { window.sprung = ''; window.trap = { step, " + fate + " } }", step);
    choose(chat, name, "application/octet-stream", new byte[1_000]);
    confirm(chat);
    assertThat(chat.page().getByRole(DIALOG)).hasCount(0);
    chat.tab().awaitTrue("window.sprung !== ''");
  }

  private static void fetch(Chat reader, String name) {
    reader.message(name).getByText("Fetch").click();
    assertThat(reader.message(name).getByRole(LINK)).containsText("Save");
  }

  private static byte[] blankPng(int width, int height) throws IOException {
    ByteArrayOutputStream png = new ByteArrayOutputStream();
    ImageIO.write(new BufferedImage(width, height, BufferedImage.TYPE_BYTE_BINARY), "png", png);
    return png.toByteArray();
  }
}
