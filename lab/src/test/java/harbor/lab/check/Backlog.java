package harbor.lab.check;

import harbor.lab.record.Line;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * The story with a long past, which the latecomer has slept through. It shows the newest of that at
 * 41 s, in a window, and the rest at 45 s. The first of the newest answers one in the gap.
 */
final class Backlog {
  static final int MESSAGES = 50;
  static final int WINDOW_FROM = 30;
  static final int QUOTED = 3;

  private Backlog() {}

  static String old(int number) {
    return "old" + number;
  }

  static Story story() {
    Story story = new Story().fault(0.5, "start", "late");
    story.node("late").put("off_since", -200);
    story.expecting(
        Map.of("check", "recent", "nodes", List.of("late"), "within_s", 42, "count", 20));
    story.change(Line.Run.class, run -> new Line.Run(-100, run.mode()));
    List<String> past = new ArrayList<>();
    for (int i = 0; i < MESSAGES; i++) {
      past.add(old(i));
      send(story, i, i == WINDOW_FROM ? old(QUOTED) : "");
      story.showAt(i >= WINDOW_FROM || i == QUOTED ? 41 : 45, "late", old(i));
    }
    return story
        .inTalk(page -> page.messages.addAll(0, past))
        .showAt(41, "late", "welcome")
        .add(new Line.Window(41, "late", "talk", old(WINDOW_FROM)))
        .add(new Line.Window(45, "late", "talk", null));
  }

  /** Ana and ben take turns. */
  private static void send(Story story, int number, String replyTo) {
    String node = number % 2 == 0 ? "ana" : "ben";
    String id = old(number);
    Map<String, Object> step =
        new HashMap<>(
            Map.of("at", number - 100, "do", "send", "node", node, "room", "talk", "id", id));
    step.put("text", "text of " + id);
    if (!replyTo.isEmpty()) step.put("reply_to", replyTo);
    story
        .step(step)
        .add(new Line.Sent(number - 100, node, id, 110, replyTo.isEmpty() ? null : replyTo));
  }

  /** One change, to what is shown when, to a window, or to who held what. */
  static void alter(Story story, Random random) {
    double t = 39 + random.nextInt(16) / 2.0;
    String id = random.nextInt(8) == 0 ? "spam" : old(random.nextInt(MESSAGES));
    String node = List.of("late", "late", "late", "cy", "home").get(random.nextInt(5));
    switch (random.nextInt(11)) {
      case 0, 1 -> story.showAt(t, node, id);
      case 2, 3 -> story.add(new Line.Window(t, node, "talk", random.nextInt(4) == 0 ? null : id));
      case 4 -> story.drop(Line.Window.class, window -> random.nextBoolean());
      case 5 -> story.node("late").put("off_since", -110 + random.nextInt(70));
      case 6 -> story.node("late").put("fresh", true);
      case 7 -> story.room("talk").put("followed", true);
      case 8 -> story.fault(t, "wipe", node);
      case 9 -> story.lose(id, "nobody").add(new Line.Hidden(t, node, id));
      default ->
          story.expecting(
              Map.of(
                  "check",
                  "recent",
                  "nodes",
                  List.of("late", "cy", "home"),
                  "within_s",
                  14,
                  "share",
                  0.5));
    }
  }
}
