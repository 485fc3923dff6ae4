package harbor.lab.scenario;

import harbor.lab.json.Fields;
import harbor.room.event.PowerLevels;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.Set;

/** Reads a scenario's steps, one after the other. */
final class StepParser {
  private static final int TEXT_BYTES_MAX = 4_000;
  private static final int ATTACK_SECONDS = 10;

  private final Names nodes;
  private final Names rooms;
  private final CellParser cells;
  private final FloorRoster roster;
  private final Names messages = new Names("message");
  private final Names texts = new Names("message with the text");
  private final Set<String> backedUp = new HashSet<>();
  private final double durationSeconds;
  private double latestAt = Double.NEGATIVE_INFINITY;
  private int index = -1;

  StepParser(
      Names nodes, Names rooms, CellParser cells, FloorRoster roster, double durationSeconds) {
    this.nodes = nodes;
    this.rooms = rooms;
    this.cells = cells;
    this.roster = roster;
    this.durationSeconds = durationSeconds;
  }

  Step step(Fields fields) {
    double at = fields.number("at");
    if (at < latestAt) throw fields.wrong("at", "steps must be sorted by time");
    if (at > durationSeconds) throw fields.wrong("at", "after the scenario's end");
    latestAt = at;
    index++;
    return switch (fields.text("do")) {
      case "send" -> chat(fields, send(fields));
      case "join" -> chat(fields, new Deed.Join());
      case "leave" -> chat(fields, new Deed.Leave());
      case "ban" -> chat(fields, new Deed.Ban(target(fields)));
      case "unban" -> chat(fields, new Deed.Unban(target(fields)));
      case "kick" -> chat(fields, new Deed.Kick(target(fields)));
      case "set_power" -> chat(fields, new Deed.SetPower(target(fields), level(fields)));
      case "set_topic" -> chat(fields, new Deed.SetTopic(text(fields)));
      case "enter" -> enter(at, fields);
      case "exit" -> exit(at, fields);
      case "walk" -> walk(at, fields);
      case "pocket" -> new Step.Pocket(at, nodes.all(fields, "nodes"), true);
      case "unpocket" -> new Step.Pocket(at, nodes.all(fields, "nodes"), false);
      case "tune" -> cells.tune(at, fields);
      case "deafen" -> deafness(at, fields, true);
      case "undeafen" -> deafness(at, fields, false);
      case "tune_device" -> tuneDevice(at, fields);
      case "attack" -> attack(at, fields);
      default -> fault(at, fields);
    };
  }

  /** Once all steps are read, since a reply may be planned before what it answers. */
  void checkReply(Fields fields) {
    if (fields.has("reply_to")) messages.one(fields, "reply_to");
  }

  private Step chat(Fields fields, Deed deed) {
    return new Step.Chat(
        fields.number("at"), index, nodes.one(fields, "node"), rooms.one(fields, "room"), deed);
  }

  private Deed send(Fields fields) {
    texts.declare(fields, "text");
    return new Deed.Send(
        messages.declare(fields, "id"),
        text(fields),
        fields.textOrNull("reply_to"),
        fields.flag("destroy_on_left"));
  }

  private Step enter(double at, Fields fields) {
    Step.Enter enter = new Step.Enter(at, cells.named(fields), nodes.all(fields, "nodes"));
    roster.enter(enter.cell(), enter.nodes(), fields);
    return enter;
  }

  private Step exit(double at, Fields fields) {
    Step.Exit exit = new Step.Exit(at, cells.named(fields), nodes.all(fields, "nodes"));
    roster.exit(exit.cell(), exit.nodes());
    return exit;
  }

  private Step walk(double at, Fields fields) {
    String node = nodes.one(fields, "node");
    roster.requirePlace(node, fields, "node");
    return new Step.Walk(at, node, FloorRoster.point(fields, "to"), fields.atLeast("for_s", 0));
  }

  private Step deafness(double at, Fields fields, boolean deaf) {
    return new Step.Deafness(at, nodes.all(fields, "nodes"), nodes.all(fields, "to"), deaf);
  }

  private Step tuneDevice(double at, Fields fields) {
    return new Step.TuneDevice(
        at,
        nodes.all(fields, "nodes"),
        fields.has("clock_skew_s") ? fields.number("clock_skew_s") : null,
        fields.has("sync_ms") ? fields.atLeast("sync_ms", 0) : null);
  }

  private Step attack(double at, Fields fields) {
    Step.Attack.Kind kind = fields.choice("kind", Step.Attack.Kind.values());
    return new Step.Attack(
        at,
        nodes.one(fields, "node"),
        rooms.one(fields, "room"),
        messages.declare(fields, "id"),
        kind,
        fields.count("count"),
        fields.has("for_s") ? fields.count("for_s") : ATTACK_SECONDS,
        kind.needsTarget() || fields.has("target") ? target(fields) : null);
  }

  private Step fault(double at, Fields fields) {
    Step.Fault fault = new Step.Fault(at, faultKind(fields), nodes.all(fields, "nodes"));
    if (fault.kind() == Step.Fault.Kind.SNAPSHOT) backedUp.addAll(fault.nodes());
    if (fault.kind() == Step.Fault.Kind.RESTORE && !backedUp.containsAll(fault.nodes())) {
      throw fields.wrong("nodes", "a restore needs an earlier snapshot");
    }
    return fault;
  }

  private static Step.Fault.Kind faultKind(Fields fields) {
    String name = fields.text("do");
    for (Step.Fault.Kind kind : Step.Fault.Kind.values()) {
      if (Fields.nameOf(kind).equals(name)) return kind;
    }
    throw fields.wrong("do", "unknown step '" + name + "'");
  }

  private String target(Fields fields) {
    return nodes.one(fields, "target");
  }

  private static int level(Fields fields) {
    return fields.whole("level", -PowerLevels.LEVEL_MAX, PowerLevels.LEVEL_MAX);
  }

  private static String text(Fields fields) {
    String text = fields.text("text");
    if (text.getBytes(StandardCharsets.UTF_8).length <= TEXT_BYTES_MAX) return text;
    throw fields.wrong("text", "longer than " + TEXT_BYTES_MAX + " bytes");
  }
}
