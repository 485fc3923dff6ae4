package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.LOG;
import static com.microsoft.playwright.options.AriaRole.STATUS;
import static com.microsoft.playwright.options.AriaRole.SWITCH;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.FrameLocator;
import com.microsoft.playwright.Locator;
import harbor.cli.Launched;
import org.junit.jupiter.api.Test;

/** What a newcomer sees of ./harbor demo. DemoIT tests the mesh behind it. */
class DemoPageIT extends BrowserTest {
  @Test
  void theTourSplitsTheHallsAndHealsThemOnThePhonesOfThePage() throws Exception {
    try (Launched demo = new Launched("demo", "--no-browser")) {
      demo.readUntil("Open ");
      Tab tab = browsers.open(demo.readUntil("\n").strip());
      tab.page().setViewportSize(Tab.LAPTOP.width, Tab.LAPTOP.height);
      Locator verdict = tab.page().getByRole(STATUS);
      Locator ben = timelineOn(phoneOf(tab, "Ben"));
      Locator zoe = timelineOn(phoneOf(tab, "Zoe"));
      assertThat(zoe).containsText("Good morning!");
      assertThat(verdict).containsText("All 17 devices agree");

      tab.button("Cut the internet and split the halls").click();
      assertThat(tab.find(SWITCH, "^Internet")).not().isChecked();
      assertThat(phoneOf(tab, "Ana").getByLabel("In reach")).containsText("No internet");
      tab.button("Talk in both halls").click();
      assertThat(ben).containsText("East hall here");
      assertThat(zoe).containsText("West hall here");
      assertThat(verdict).containsText("3 different histories");
      tab.audit("demo-split");
      assertThat(zoe).not().containsText("East hall here");

      tab.button("Let two phones meet").click();
      tab.button("Bring the internet back").waitFor();
      tab.find(SWITCH, "^Bluetooth").click();
      assertThat(tab.page().getByLabel("Tour")).containsText("Bluetooth between the halls is off");
      tab.photograph("demo-disturbed");
      tab.button("Undo that").click();
      tab.page().getByText("One slow link was enough").waitFor();
      assertThat(verdict.textContent()).as("when the tour says so").contains("2 different");
      assertThat(zoe).containsText("East hall here");
      assertThat(ben).containsText("West hall here");
      tab.button("Bring the internet back").click();
      assertThat(verdict).containsText("All 17 devices agree");

      Locator composer = phoneOf(tab, "Ana").getByPlaceholder("Message");
      composer.fill("Typed by a visitor");
      composer.press("Enter");
      assertThat(zoe).containsText("Typed by a visitor");
      tab.audit("demo-healed");

      tab.button("^Stop$").click();
      assertThat(tab.page().getByText("The demo has stopped")).isVisible();
      tab.audit("demo-stopped");
      assertThat(demo.exitCode()).isZero();
    }
  }

  private static FrameLocator phoneOf(Tab tab, String owner) {
    return tab.page().getByTitle("The app on " + owner + "'s phone").contentFrame();
  }

  private static Locator timelineOn(FrameLocator phone) {
    return phone.getByRole(LOG, new FrameLocator.GetByRoleOptions().setName("Messages"));
  }
}
