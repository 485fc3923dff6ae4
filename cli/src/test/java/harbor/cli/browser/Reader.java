package harbor.cli.browser;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Locator;
import com.microsoft.playwright.options.AriaRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** A tab in another language than English. A test names things in English all the same. */
final class Reader {
  private static final Pattern ENTRY =
      Pattern.compile("(?:msgctxt \"(.*)\"\n)?msgid \"(.+)\"\nmsgstr \"(.+)\"");

  /**
   * The texts that leave the page, a box that clips them, or their button. A box that scrolls down
   * hides nothing, and a user's topic or message may end in an ellipsis in a list. A field's hint
   * and a list's choice are measured in their own type.
   */
  static final String CUT_OFF =
      """
      () => {
        for (const each of document.getAnimations()) {
          if (each.effect.getComputedTiming().endTime < Infinity) each.finish();
        }
        const root = [...document.querySelectorAll("dialog[open]")].pop() ?? document.body;
        const isShown = (element) => element.checkVisibility() && !element.closest(".unseen");
        const cut = [];
        const texts = document.createTreeWalker(root, NodeFilter.SHOW_TEXT);
        for (let text; (text = texts.nextNode()); ) {
          if (!text.data.trim() || !isShown(text.parentElement) || text.parentElement.closest(".parts > bdi")) continue;
          const range = document.createRange();
          range.setStart(text, text.data.length - text.data.trimStart().length);
          range.setEnd(text, text.data.trimEnd().length);
          const { left, right, top, bottom } = range.getBoundingClientRect();
          if (left === right) continue;
          // A line's box is higher than its letters.
          const slack = 0.3 * parseFloat(getComputedStyle(text.parentElement).fontSize);
          let isCut = left < -1 || right > innerWidth + 1;
          let scrolls = false;
          for (let box = text.parentElement; box !== root.parentElement; box = box.parentElement) {
            const { overflowX, overflowY } = getComputedStyle(box);
            const edge = box.getBoundingClientRect();
            const isButton = box.matches("button, .pill");
            if (isButton || overflowX !== "visible") isCut ||= left < edge.left - 1 || right > edge.right + 1;
            scrolls ||= overflowY === "auto";
            if (!scrolls && (isButton || overflowY !== "visible"))
              isCut ||= top < edge.top - slack || bottom > edge.bottom + slack;
          }
          if (isCut) cut.push(text.data);
        }
        for (const button of [...root.querySelectorAll("button, .pill")].filter(isShown)) {
          const { left, right } = button.getBoundingClientRect();
          if (left < 0 || right > innerWidth) cut.push(button.outerHTML);
        }
        const pen = document.createElement("canvas").getContext("2d");
        for (const field of [...root.querySelectorAll("[placeholder], select")].filter(isShown)) {
          const style = getComputedStyle(field);
          const words = field.placeholder ?? field.selectedOptions[0].text;
          pen.font = `${style.fontWeight} ${style.fontSize} ${style.fontFamily}`;
          const taken = parseFloat(style.paddingLeft) + parseFloat(style.paddingRight) + (field.options ? 24 : 0);
          if (pen.measureText(words).width > field.clientWidth - taken) cut.push(words);
        }
        return cut;
      }
      """;

  final Tab tab;
  private final String language;
  private final Map<String, String> translations = new HashMap<>();
  private final List<String> cut = new ArrayList<>();

  Reader(Tab tab, String language) throws IOException {
    this.tab = tab;
    this.language = language;
    ENTRY
        .matcher(Files.readString(Path.of("../web/src/main/po/" + language + ".po")))
        .results()
        .forEach(
            each -> {
              String context = each.group(1) == null ? "" : each.group(1) + ": ";
              translations.put(context + each.group(2), each.group(3));
            });
  }

  /** A message's translation as a regular expression. A context goes before it, with a colon. */
  String say(String english) {
    return requireNonNull(translations.get(english), english)
        .replaceAll("[.?()]", "\\\\$0")
        .replaceAll("\\{.*?}", ".+")
        .replace("\u00a0", "\\s");
  }

  Locator find(AriaRole role, String english) {
    return tab.find(role, "^" + say(english) + "$");
  }

  Locator text(String english) {
    return tab.page().getByText(Pattern.compile(say(english))).first();
  }

  /** A button or a link. Of several, the last, as that of a dialog is. */
  void press(String english) {
    find(AriaRole.BUTTON, english)
        .or(find(AriaRole.LINK, english))
        .or(find(AriaRole.MENUITEM, english))
        .last()
        .click();
  }

  void goTo(String route) {
    tab.page().evaluate("route => { location.hash = route }", route);
  }

  /** Measures the screen once it has that message, and leaves a picture. */
  void look(String screen, String english) {
    text(english).waitFor();
    tab.photograph(language + "-" + screen);
    for (Object each : (List<?>) requireNonNull(tab.page().evaluate(CUT_OFF)))
      cut.add(screen + ": " + each);
  }

  /** Opens a dialog, measures it, and closes it. */
  void peek(String screen, String control, String english) {
    press(control);
    look(screen, english);
    tab.page().keyboard().press("Escape");
  }

  void assertNothingWasCutOff() {
    assertThat(cut).as("cut off in " + language).isEmpty();
  }
}
