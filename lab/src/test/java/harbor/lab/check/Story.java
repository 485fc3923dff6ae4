package harbor.lab.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.lab.record.Line;
import harbor.lab.scenario.Scenario;
import harbor.room.wire.Sha256;
import harbor.sync.frame.TrafficClass;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The scenario in story.json with a sound record of it, written by hand. Tests doctor both. */
public final class Story {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final List<String> READERS = List.of("home", "ana", "ben", "cy", "eve", "late");

  /** A view, open to change. Unless {@code texts} is set, the digest fits the messages. */
  final class Page {
    final double t;
    final String node;
    final String room;
    final List<String> messages;
    final List<String> banned = new ArrayList<>();
    int joined = 2;
    @Nullable String topic;
    @Nullable String texts;
    String state = "digest";

    Page(double t, String node, String room, String... messages) {
      this.t = t;
      this.node = node;
      this.room = room;
      this.messages = new ArrayList<>(List.of(messages));
      if (room.equals("talk")) {
        banned.add("dee");
        joined = 6;
        topic = "Lunch";
      }
    }

    Line line() {
      String digest = texts == null ? digest(messages) : texts;
      return new Line.View(t, node, room, messages, digest, joined, banned, topic, state);
    }
  }

  final List<Line> lines = new ArrayList<>();
  final List<Page> pages = new ArrayList<>();
  private final ObjectNode scenario;

  public Story() {
    try (InputStream in = requireNonNull(Story.class.getResourceAsStream("story.json"))) {
      scenario = (ObjectNode) JSON.readTree(in);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    add(new Line.Run(-2, Line.Mode.SIMULATED), new Line.Sent(-1, "ana", "welcome", 100, null));
    send(
        1,
        "ana",
        "question",
        null,
        1.5,
        Map.of("ben", 2.2, "cy", 3.5, "home", 1.6, "eve", 2.5, "late", 42.0));
    send(2, "late", "sorry", null, 42, Map.of("ana", 41.0, "ben", 41.0, "cy", 41.5, "home", 42.0));
    send(
        5,
        "ben",
        "answer",
        "question",
        7,
        Map.of("ana", 6.2, "cy", 6.5, "home", 7.0, "eve", 6.4, "late", 43.0));
    send(
        8,
        "ana",
        "thanks",
        null,
        8.5,
        Map.of("ben", 9.3, "cy", 8.2, "home", 8.4, "eve", 9.4, "late", 44.0));
    send(9, "ana", "aside", null, 9.5, Map.of("ben", 10.5));
    send(10.5, "dee", "spam", null, 12, Map.of("cy", 11.6));
    add(new Line.Hidden(11.7, "cy", "spam"), new Line.Hidden(11.7, "dee", "spam"));
    add(new Line.Done(3.1, "cy", 3), new Line.Done(9.1, "ben", 7), new Line.Done(10.1, "ben", 8));
    add(new Line.Refused(20.1, "dee", 10, "banned"), new Line.Attacked(24, "eve", "fake", 3, 0));
    add(air(2, "hall", 900), air(11, "hall", 700), air(42, "hall", 800), air(70, "hall", 90));
    add(air(2, "desk", 2000), new Line.Cost(101, 1.5, 64, 2));
    pages.add(new Page(30, "ana", "talk", "welcome", "question", "answer", "thanks"));
    pages.add(new Page(30, "ana", "side", "aside"));
    for (String node : READERS) {
      pages.add(new Page(100, node, "talk", "welcome", "question", "sorry", "answer", "thanks"));
    }
    pages.add(new Page(100, "ana", "side", "aside"));
    pages.add(new Page(100, "ben", "side", "aside"));
  }

  public Evidence evidence() {
    return Evidence.of(Scenario.parse(scenarioJson()), record());
  }

  Verdict verdict() {
    return Checker.judge(Scenario.parse(scenarioJson()), record());
  }

  String scenarioJson() {
    return scenario.toString();
  }

  List<Line> record() {
    List<Line> record = new ArrayList<>(lines);
    pages.forEach(page -> record.add(page.line()));
    record.sort(Comparator.comparingDouble(Line::t));
    return record;
  }

  public Story add(Line... more) {
    lines.addAll(List.of(more));
    return this;
  }

  <L extends Line> Story drop(Class<L> type, Predicate<L> which) {
    lines.removeIf(line -> type.isInstance(line) && which.test(type.cast(line)));
    return this;
  }

  <L extends Line> Story change(Class<L> type, UnaryOperator<L> how) {
    lines.replaceAll(line -> type.isInstance(line) ? how.apply(type.cast(line)) : line);
    return this;
  }

  Story showAt(double t, String node, String id) {
    drop(Line.Shown.class, shown -> shown.node().equals(node) && shown.id().equals(id));
    return add(new Line.Shown(t, node, id));
  }

  Story showEverywhere(double t, String id) {
    READERS.forEach(node -> showAt(t, node, id));
    return this;
  }

  /** Changes every view of the main room alike, so that they still agree. */
  Story inTalk(Consumer<Page> how) {
    pages.stream().filter(page -> page.room.equals("talk")).forEach(how);
    return this;
  }

  Story onPage(double t, String node, Consumer<Page> how) {
    return inTalk(
        page -> {
          if (page.t == t && page.node.equals(node)) how.accept(page);
        });
  }

  /** Leaves no trace of the message in any timeline but its sender's. */
  Story lose(String id, String sender) {
    drop(Line.Shown.class, shown -> shown.id().equals(id) && !shown.node().equals(sender));
    return inTalk(page -> page.messages.remove(id));
  }

  /** Adds a step to the scenario, and renumbers the record's lines about later steps. */
  Story step(Map<String, Object> keys) {
    JsonNode step = JSON.valueToTree(keys);
    ArrayNode steps = scenario.withArray("steps");
    int place = 0;
    for (JsonNode other : steps) {
      if (other.get("at").asDouble() <= step.get("at").asDouble()) place++;
    }
    steps.insert(place, step);
    int index = place;
    UnaryOperator<Integer> moved = old -> old < index ? old : old + 1;
    change(Line.Done.class, it -> new Line.Done(it.t(), it.node(), moved.apply(it.step())));
    return change(
        Line.Refused.class,
        it -> new Line.Refused(it.t(), it.node(), moved.apply(it.step()), it.why()));
  }

  /**
   * Makes the hall a floor with a range of 15 m and a fringe to 20 m, and takes the Wi-Fi away.
   *
   * @param metres where each node stands on a line
   */
  Story onAFloor(ToDoubleFunction<String> metres) {
    for (JsonNode node : scenario.get("nodes")) {
      ((ObjectNode) node).putArray("xy").add(metres.applyAsDouble(node.get("id").asText())).add(0);
    }
    ((ObjectNode) scenario.at("/cells/0")).put("range_m", 15).put("fringe_m", 20);
    ((ObjectNode) scenario.at("/cells/1")).put("kind", "internet").putArray("nodes");
    ((ObjectNode) scenario.at("/expect/1")).put("copies", 2);
    return this;
  }

  Story walk(double at, String node, double toMetres, double seconds) {
    return step(
        Map.of("at", at, "do", "walk", "node", node, "to", List.of(toMetres, 0), "for_s", seconds));
  }

  Story expectingClocks(int slackSeconds) {
    return expecting(Map.of("check", "clocks", "slack_s", slackSeconds));
  }

  Story expecting(Map<String, Object> keys) {
    scenario.withArray("expect").add(JSON.<JsonNode>valueToTree(keys));
    return this;
  }

  Story withoutCatchingUp() {
    ArrayNode expected = scenario.withArray("expect");
    for (int i = expected.size() - 1; i >= 0; i--) {
      if (expected.get(i).get("check").asText().equals("caught_up")) expected.remove(i);
    }
    return this;
  }

  ObjectNode node(String id) {
    return named("nodes", id);
  }

  ObjectNode room(String id) {
    return named("rooms", id);
  }

  private ObjectNode named(String list, String id) {
    for (JsonNode each : scenario.get(list)) {
      if (each.get("id").asText().equals(id)) return (ObjectNode) each;
    }
    throw new IllegalArgumentException(id);
  }

  Story fault(double at, String kind, String node) {
    return step(Map.of("at", at, "do", kind, "nodes", List.of(node)));
  }

  static Line air(double t, String cell, long bytes) {
    return new Line.Air(
        t,
        cell,
        bytes,
        4,
        Map.of(TrafficClass.HEADER, 80L, TrafficClass.EVENTS, bytes - 80),
        Map.of());
  }

  private void send(
      double at,
      String node,
      String id,
      @Nullable String replyTo,
      double leftAt,
      Map<String, Double> shownAt) {
    add(new Line.Sent(at + 0.1, node, id, 110, replyTo), new Line.Shown(at + 0.1, node, id));
    add(new Line.Left(leftAt, node, id));
    READERS.stream()
        .filter(shownAt::containsKey)
        .forEach(reader -> add(new Line.Shown(requireNonNull(shownAt.get(reader)), reader, id)));
  }

  private String digest(List<String> ids) {
    StringBuilder texts = new StringBuilder();
    for (String id : ids) {
      for (JsonNode step : scenario.get("steps")) {
        if (step.path("id").asText().equals(id)) texts.append(step.get("text").asText() + "\n");
      }
    }
    return HexFormat.of().formatHex(Sha256.of(texts.toString().getBytes(UTF_8)));
  }
}
