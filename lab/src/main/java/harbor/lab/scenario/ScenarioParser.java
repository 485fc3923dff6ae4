package harbor.lab.scenario;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import harbor.lab.json.BadFile;
import harbor.lab.json.Fields;
import harbor.lab.json.JsonFiles;
import harbor.node.carry.CarryingSpace;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Turns JSON into a {@link Scenario}, or says in one line what is wrong with it. */
final class ScenarioParser {
  private static final double SLOWDOWN_MIN = 0.1;
  private static final double SLOWDOWN_MAX = 100;
  private static final double SHARE_DEFAULT = 0.9;
  private static final int RECENT_DEFAULT = 50;
  private static final int CARRYING_BYTES_MIN = 10_000;
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private final Names nodes = new Names("node");
  private final Names rooms = new Names("room");
  private final FloorRoster roster = new FloorRoster();
  private final CellParser cells = new CellParser(nodes, roster);
  private final Map<String, Double> offSince = new HashMap<>();
  private final Fields root;
  private final double durationSeconds;

  private ScenarioParser(Fields root) {
    this.root = root;
    this.durationSeconds = root.atLeast("duration_s", 0);
  }

  static Scenario read(Path file) throws IOException {
    try (InputStream in = JsonFiles.read(file)) {
      return parse(new String(in.readAllBytes(), StandardCharsets.UTF_8));
    } catch (BadFile e) {
      throw new BadFile(file + ": " + e.getMessage());
    }
  }

  static Scenario parse(String json) {
    try {
      return new ScenarioParser(new Fields(JSON.readTree(json), "")).scenario();
    } catch (JsonProcessingException e) {
      throw new BadFile("not JSON: " + e.getOriginalMessage());
    }
  }

  private Scenario scenario() {
    if (root.flag("whole_set_up"))
      throw root.wrong("whole_set_up", "phones always start with only their own rooms");
    return new Scenario(
        root.text("name"),
        root.has("about") ? root.text("about") : "",
        root.has("seed") ? root.whole("seed") : 1,
        durationSeconds,
        nodes(),
        root.objects("cells", cells::cell),
        root.objects("rooms", this::room),
        steps(),
        root.has("expect") ? root.objects("expect", this::expectation) : List.of(),
        root.has("carrying_bytes")
            ? root.whole("carrying_bytes", CARRYING_BYTES_MIN, Integer.MAX_VALUE)
            : CarryingSpace.USUAL.bytes());
  }

  private List<NodeSpec> nodes() {
    List<NodeSpec> all = root.objects("nodes", this::node);
    if (all.stream().filter(node -> node.role() == NodeSpec.Role.HOME).count() > 1) {
      throw root.wrong("nodes", "more than one home server");
    }
    return all;
  }

  private NodeSpec node(Fields fields) {
    String id = nodes.declare(fields, "id");
    return new NodeSpec(
        id,
        fields.choice("role", NodeSpec.Role.values()),
        fields.has("clock_skew_s") ? fields.number("clock_skew_s") : 0,
        fields.flag("fresh"),
        fields.has("off_since") ? offSince(id, fields) : null,
        fields.has("xy") ? roster.place(id, fields) : null,
        fields.flag("pocket"),
        fields.has("slowdown") ? fields.number("slowdown", SLOWDOWN_MIN, SLOWDOWN_MAX) : 1);
  }

  private double offSince(String node, Fields fields) {
    double seconds = fields.number("off_since");
    if (seconds >= 0) throw fields.wrong("off_since", "expected a negative time");
    offSince.put(node, seconds);
    return seconds;
  }

  private RoomSpec room(Fields fields) {
    return new RoomSpec(
        rooms.declare(fields, "id"),
        nodes.one(fields, "creator"),
        fields.has("moderators") ? nodes.all(fields, "moderators") : List.of(),
        nodes.all(fields, "members"),
        fields.flag("followed"),
        fields.flag("sealed"));
  }

  private List<Step> steps() {
    StepParser parser = new StepParser(nodes, rooms, cells, roster, durationSeconds);
    List<Step> steps = root.objects("steps", fields -> whileOn(parser.step(fields), fields));
    root.objects("steps", step -> step).forEach(parser::checkReply);
    return steps;
  }

  /** Every step of the set-up is done, so none may fall to a node that is off by then. */
  private Step whileOn(Step step, Fields fields) {
    if (step instanceof Step.Chat chat
        && chat.at() < 0
        && chat.at() >= offSince.getOrDefault(chat.node(), 0.0)) {
      throw fields.wrong("node", "'" + chat.node() + "' is off by then");
    }
    return step;
  }

  private Expectation expectation(Fields fields) {
    double from = fields.has("from") ? fields.number("from") : 0;
    double to = fields.has("to") ? fields.atLeast("to", from) : durationSeconds;
    return switch (fields.text("check")) {
      case "latency" -> new Expectation.Latency(from, to, share(fields));
      case "recent" -> recent(from, fields);
      case "airtime" ->
          new Expectation.Airtime(
              from,
              to,
              cells.named(fields),
              fields.atLeast("max_ratio", 0),
              fields.has("copies") ? fields.count("copies") : 0);
      case "idle" ->
          new Expectation.Idle(from, to, cells.named(fields), fields.atLeast("max_bytes_per_s", 0));
      case "clocks" -> new Expectation.Clocks(from, to, fields.atLeast("slack_s", 0));
      case "caught_up" ->
          new Expectation.CaughtUp(
              fields.number("since"), fields.atLeast("within_s", 0), fields.flag("only_connected"));
      default -> throw fields.wrong("check", "unknown check '" + fields.text("check") + "'");
    };
  }

  private Expectation recent(double from, Fields fields) {
    List<String> timed = nodes.all(fields, "nodes");
    if (timed.isEmpty()) throw fields.wrong("nodes", "expected at least one node");
    int count = fields.has("count") ? fields.whole("count", 1, Integer.MAX_VALUE) : RECENT_DEFAULT;
    return new Expectation.Recent(from, timed, fields.atLeast("within_s", 0), count, share(fields));
  }

  private static double share(Fields fields) {
    return fields.has("share") ? fields.number("share", 0, 1) : SHARE_DEFAULT;
  }
}
