package harbor.cli.export;

import harbor.room.Room;
import harbor.room.event.Body.Setting;
import harbor.room.event.EventId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * For people to read. A badge's number comes before its name and a text's later lines are indented,
 * so that nobody can write what looks like another's line.
 */
final class PlainText implements Format {
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss").withZone(ZoneOffset.UTC);

  private final Map<EventId, Integer> numbers = new HashMap<>();

  static String nameOf(Room room) {
    return oneLine(Objects.requireNonNullElse(room.shownSetting(Setting.NAME), "Unnamed room"));
  }

  @Override
  public String heading(Room room, List<String> warnings) {
    StringBuilder text = new StringBuilder("Room: " + nameOf(room) + "\n");
    text.append("Times are in UTC, by each sender's clock.\n");
    for (String warning : warnings) text.append("Warning: ").append(warning).append('\n');
    return text.toString();
  }

  @Override
  public String line(Item item) {
    numbers.put(item.id(), numbers.size() + 1);
    StringBuilder line = new StringBuilder("#" + numbers.size() + " " + TIME.format(item.time()));
    line.append(' ').append(item.sender()).append(' ').append(oneLine(item.name()));
    Integer answered = numbers.get(item.replyTo());
    if (answered != null) line.append(", to #").append(answered);
    if (item.unwitnessed()) line.append(", unconfirmed");
    line.append(item.isMessage() ? ": " : " ").append(bodyOf(item));
    if (item.edited()) line.append(" (edited)");
    if (item.closing() != null) line.append(" (").append(item.closing()).append(')');
    item.reactions().forEach((key, count) -> line.append(" [" + oneLine(key) + " " + count + "]"));
    return line.toString();
  }

  private static String bodyOf(Item item) {
    if (item.text() != null) {
      return String.join("\n    ", item.text().lines().map(PlainText::oneLine).toList());
    }
    String why = Objects.requireNonNull(item.removed()).replace('_', ' ');
    return item.isWithdrawn() ? "(withdrawn: " + why + ")" : "(deleted)";
  }

  /** Also keeps a terminal's escapes, and changes of direction, out of the file. */
  private static String oneLine(String text) {
    return text.replaceAll("[\\p{Cc}\\p{Zl}\\p{Zp}\\u202a-\\u202e\\u2066-\\u2069]", " ");
  }
}
