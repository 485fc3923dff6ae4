package harbor.lab.fuzz;

import java.util.ArrayList;
import java.util.List;

/** What befalls the keepers of a {@link ThirdDay}'s rooms, while others catch up from them. */
final class Upheaval {
  private static final int SPAN_SECONDS = 90;

  private final Dice dice;
  private final Draft draft;

  Upheaval(Dice dice, Draft draft) {
    this.dice = dice;
    this.draft = draft;
  }

  /**
   * @param isBackedUp a server holds all their past, so that they may lose their disks
   */
  void strike(List<String> phones, boolean isBackedUp) {
    // No protocol could order talk after what a phone with a wrong clock has forgotten.
    boolean hasWrongClocks = dice.chance(0.4);
    for (String phone : dice.some(phones, hasWrongClocks ? 3 : 0))
      draft.mark(phone, "clock_skew_s", dice.oneOf(List.of(-90_000, -3_600, -90, 90, 3_600)));
    for (String phone : dice.some(phones, dice.count(1, 6))) {
      double from = dice.between(1, SPAN_SECONDS);
      double to = from + dice.between(5, SPAN_SECONDS);
      switch (dice.count(0, isBackedUp && !hasWrongClocks ? 4 : 2)) {
        case 0 -> {
          draft.step(from, "exit", "cell", "hall", "nodes", List.of(phone));
          draft.step(to, "enter", "cell", "hall", "nodes", List.of(phone));
        }
        case 1 -> befall(phone, from, "kill", to, "start");
        case 2 -> befall(phone, from, "fill_disk", to, "free_disk");
        case 3 -> befall(phone, from, "snapshot", to, "restore");
        default -> draft.befall(to, "wipe", phone);
      }
    }
  }

  /**
   * @param members the first is the room's creator
   */
  void moderate(String room, List<String> members) {
    List<String> others = new ArrayList<>(members);
    String creator = others.remove(0);
    draft.step(
        dice.between(1, SPAN_SECONDS), "set_topic", "node", creator, "room", room, "text", room);
    for (String member : dice.some(others, dice.count(0, 2))) {
      double at = dice.between(1, SPAN_SECONDS);
      String deed = dice.oneOf(List.of("ban", "kick", "leave"));
      if (deed.equals("leave")) draft.step(at, deed, "node", member, "room", room);
      else draft.step(at, deed, "node", creator, "room", room, "target", member);
      if (!deed.equals("ban"))
        draft.step(at + dice.between(5, SPAN_SECONDS), "join", "node", member, "room", room);
    }
  }

  private void befall(String phone, double from, String first, double to, String second) {
    draft.befall(from, first, phone);
    draft.befall(to, second, phone);
  }
}
