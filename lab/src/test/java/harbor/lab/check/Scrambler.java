package harbor.lab.check;

import harbor.lab.record.Line;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;

/** Alters the story at random, in its steps and in its record, to reach the checker's corners. */
final class Scrambler {
  private static final List<String> NODES =
      List.of("home", "gate", "ana", "ben", "cy", "dee", "eve", "late");
  private static final List<String> MESSAGES =
      List.of("question", "sorry", "answer", "thanks", "spam", "more");
  private static final List<String> FAULTS =
      List.of(
          "kill",
          "start",
          "pause",
          "resume",
          "destroy",
          "restore",
          "wipe",
          "fill_disk",
          "free_disk");
  private static final List<String> ACTS =
      List.of("join", "leave", "ban", "unban", "kick", "set_power", "set_topic");

  private final Random random;
  private final Story story;

  private Scrambler(long seed, Function<Random, Story> beginning) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    story = beginning.apply(random);
    story.step(Map.of("at", 0, "do", "snapshot", "nodes", NODES));
  }

  static Story story(long seed) {
    Scrambler scrambler = new Scrambler(seed, Scrambler::doctored);
    for (int left = 1 + scrambler.random.nextInt(10); left > 0; left--) scrambler.alter();
    return scrambler.story;
  }

  static Story storyOnAFloor(long seed) {
    Scrambler scrambler = new Scrambler(seed, Scrambler::doctored);
    Random random = scrambler.random;
    int lengthMetres = 10 + random.nextInt(70);
    scrambler.story.onAFloor(node -> random.nextInt(lengthMetres));
    for (int left = random.nextInt(10); left > 0; left--) {
      scrambler.story.walk(
          random.nextInt(100) / 4.0,
          scrambler.any(NODES),
          random.nextInt(lengthMetres),
          0.5 + random.nextInt(20));
      if (random.nextBoolean()) scrambler.alter();
    }
    return scrambler.story;
  }

  static Story storyWithABacklog(long seed) {
    Scrambler scrambler = new Scrambler(seed, random -> Backlog.story());
    for (int left = 1 + scrambler.random.nextInt(8); left > 0; left--) {
      if (scrambler.random.nextInt(4) == 0) scrambler.alter();
      else Backlog.alter(scrambler.story, scrambler.random);
    }
    return scrambler.story;
  }

  private static Story doctored(Random random) {
    return Doctor.breaking(Promise.values()[random.nextInt(Promise.values().length)]);
  }

  private void alter() {
    double t = random.nextInt(100) / 2.0;
    String node = any(NODES);
    String id = any(MESSAGES);
    switch (random.nextInt(12)) {
      case 0, 1, 2 -> story.fault(t, any(FAULTS), node);
      case 3 -> walk(t, node);
      case 4, 5, 6 -> act(t, node);
      case 7 -> story.lines.remove(random.nextInt(story.lines.size()));
      case 8 -> story.showAt(t, node, id);
      case 9 -> story.lose(id, node);
      case 10 -> story.add(new Line.Left(t, node, id));
      default -> story.inTalk(page -> Collections.reverse(page.messages));
    }
  }

  private void walk(double t, String node) {
    String way = any(List.of("enter", "exit"));
    String cell = any(List.of("hall", "desk", "net"));
    story.step(Map.of("at", t, "do", way, "cell", cell, "nodes", List.of(node)));
  }

  /** It is confirmed, refused or never answered. */
  private void act(double t, String node) {
    String act = any(ACTS);
    Map<String, Object> step =
        new HashMap<>(Map.of("at", t, "do", act, "node", node, "room", "talk"));
    switch (act) {
      case "join", "leave" -> {}
      case "set_topic" -> step.put("text", "Dinner");
      default -> step.putAll(Map.of("target", any(NODES), "level", 0));
    }
    story.step(step);
    int index =
        (int) story.evidence().scenario().steps().stream().filter(s -> s.at() <= t).count() - 1;
    int answer = random.nextInt(5);
    if (answer < 3) story.add(new Line.Done(t + 0.25, node, index));
    if (answer == 3) story.add(new Line.Refused(t + random.nextInt(9), node, index, "no"));
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
