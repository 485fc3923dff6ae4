package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static com.microsoft.playwright.options.AriaRole.ARTICLE;
import static com.microsoft.playwright.options.AriaRole.LOG;
import static com.microsoft.playwright.options.AriaRole.MENUITEM;
import static com.microsoft.playwright.options.AriaRole.TEXTBOX;
import static java.util.Objects.requireNonNull;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import harbor.cli.role.RunningNode;
import java.util.List;

/** A tab that shows a room's conversation. */
record Chat(Tab tab) {
  static Chat open(Tab tab, String room) {
    // Signing in rewrites the address.
    tab.page().waitForURL(url -> !url.contains("#token="));
    tab.page().evaluate("room => { location.hash = `#/room/${room}` }", RunningNode.id(room));
    Chat chat = new Chat(tab);
    assertThat(chat.timeline()).isVisible();
    return chat;
  }

  Page page() {
    return tab.page();
  }

  Locator timeline() {
    return tab.find(LOG, "Messages");
  }

  Locator composer() {
    return tab.find(TEXTBOX, "^Message$");
  }

  void send(String text) {
    composer().fill(text);
    tab.button("^Send$").click();
  }

  /**
   * Goes back to the list, having read what is on the screen and nothing that comes later. The app
   * marks a row as read by a timer of 150 ms, and a page's timers of one length fire in order.
   */
  void leave() {
    page().evaluate("new Promise(done => setTimeout(done, 150))");
    tab.button("^Back$").click();
    assertThat(timeline()).isHidden();
  }

  /** The rows that hold this text, whether the node has them yet or not. */
  Locator row(String text) {
    return timeline().getByRole(ARTICLE).filter(new Locator.FilterOptions().setHasText(text));
  }

  /** Those that the node has. */
  Locator message(String text) {
    return row(text).and(page().locator("[data-event-id]"));
  }

  /** Waits until the mark says this to a person, and not only to a program. */
  void awaitDelivery(String text, String delivery, String words) {
    assertThat(row(text)).hasAttribute("data-delivery", delivery);
    assertThat(row(text)).containsText(words);
  }

  void openMenuOf(Locator message) {
    message.hover();
    message.getByLabel("Message actions").click();
  }

  void choose(Locator message, String action) {
    openMenuOf(message);
    tab.find(MENUITEM, action).click();
  }

  /** The ids of the messages that are drawn, from the top. */
  List<?> ids() {
    Locator messages = timeline().locator("[data-event-id]");
    return (List<?>) requireNonNull(messages.evaluateAll("all => all.map(m => m.dataset.eventId)"));
  }
}
