package harbor.lab.scenario;

import harbor.lab.json.Fields;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads cells, and keeps track of how steps tune them. */
final class CellParser {
  private static final int MTU_MAX = 65_000;
  private static final double KBIT_MIN = 0.001;
  private static final double RANGE_METRES_MIN = 0.1;

  private enum FloorMode {
    BROADCAST,
    BOTH
  }

  private final Names cells = new Names("cell");
  private final Names nodes;
  private final FloorRoster roster;
  private final Map<Link.Medium, CellSpec> firstOfMedium = new EnumMap<>(Link.Medium.class);
  private final Map<String, Conditions> latest = new HashMap<>();

  CellParser(Names nodes, FloorRoster roster) {
    this.roster = roster;
    this.nodes = nodes;
  }

  CellSpec cell(Fields fields) {
    Link.Medium medium = fields.choice("kind", Link.Medium.values());
    boolean internet = medium == Link.Medium.INTERNET;
    FloorSpec floor = floor(fields, medium);
    CellSpec cell =
        new CellSpec(
            cells.declare(fields, "id"),
            medium,
            internet
                ? Link.Mode.UNICAST
                : floor != null ? Link.Mode.BROADCAST : fields.choice("mode", Link.Mode.values()),
            internet ? Link.STREAM_MTU : fields.whole("mtu", Link.MTU_MIN, MTU_MAX),
            nodes.all(fields, "nodes"),
            !internet && fields.has("pairs") ? pairs(fields) : null,
            firstConditions(fields, internet),
            floor);
    CellSpec first = firstOfMedium.computeIfAbsent(medium, unused -> cell);
    if (first.mode() != cell.mode()
        || first.connects() != cell.connects()
        || first.mtu() != cell.mtu()) {
      throw fields.wrong("kind", "its mode and mtu must be those of cell '" + first.id() + "'");
    }
    latest.put(cell.id(), cell.conditions());
    roster.open(cell, fields);
    return cell;
  }

  /** A key that the lab would have to ignore is an error: the run would not be what was asked. */
  private static @Nullable FloorSpec floor(Fields fields, Link.Medium medium) {
    if (!fields.has("range_m")) {
      for (String key : List.of("fringe_m", "broadcast_kbit", "broadcast_ms")) {
        if (fields.has(key)) throw fields.wrong(key, "only for a floor, which has a range_m");
      }
      if ("both".equals(fields.textOrNull("mode"))) {
        throw fields.wrong("mode", "'both' is only for a floor, which has a range_m");
      }
      return null;
    }
    if (medium != Link.Medium.BLUETOOTH) throw fields.wrong("range_m", "only for Bluetooth");
    if (fields.has("pairs")) throw fields.wrong("pairs", "not on a floor, where distance decides");
    double range = fields.atLeast("range_m", RANGE_METRES_MIN);
    return new FloorSpec(
        range,
        fields.has("fringe_m") ? fields.atLeast("fringe_m", range) : range,
        fields.choice("mode", FloorMode.values()) == FloorMode.BOTH,
        fields.has("broadcast_kbit")
            ? fields.atLeast("broadcast_kbit", KBIT_MIN)
            : Double.POSITIVE_INFINITY,
        fields.has("broadcast_ms") ? fields.atLeast("broadcast_ms", 0) : 0);
  }

  /** The cell that a step or an expectation names. */
  String named(Fields fields) {
    return cells.one(fields, "cell");
  }

  Step.Tune tune(double at, Fields fields) {
    String cell = named(fields);
    for (String key :
        List.of("range_m", "fringe_m", "broadcast_kbit", "broadcast_ms", "mode", "mtu")) {
      if (fields.has(key)) throw fields.wrong(key, "cannot be tuned");
    }
    Conditions tuned = changed(Objects.requireNonNull(latest.get(cell)), fields);
    latest.put(cell, tuned);
    return new Step.Tune(at, cell, tuned);
  }

  private List<CellSpec.Pair> pairs(Fields fields) {
    List<CellSpec.Pair> pairs = new ArrayList<>();
    for (List<String> pair : fields.listsOfTexts("pairs")) {
      if (pair.size() != 2) throw fields.wrong("pairs", pair + " is not two nodes");
      pair.forEach(node -> nodes.known(fields, "pairs", node));
      pairs.add(new CellSpec.Pair(pair.get(0), pair.get(1)));
    }
    return pairs;
  }

  private static Conditions firstConditions(Fields fields, boolean internet) {
    double channelKbit = internet ? Double.POSITIVE_INFINITY : fields.number("channel_kbit");
    Conditions required =
        new Conditions(
            channelKbit,
            fields.number("link_kbit"),
            fields.number("rtt_ms"),
            fields.number("loss"),
            0);
    return changed(required, fields);
  }

  private static Conditions changed(Conditions old, Fields fields) {
    return new Conditions(
        fields.has("channel_kbit") ? fields.atLeast("channel_kbit", KBIT_MIN) : old.channelKbit(),
        fields.has("link_kbit") ? fields.atLeast("link_kbit", KBIT_MIN) : old.linkKbit(),
        fields.has("rtt_ms") ? fields.atLeast("rtt_ms", 0) : old.rttMillis(),
        fields.has("loss") ? fields.number("loss", 0, 1) : old.loss(),
        fields.has("burst") ? fields.atLeast("burst", 0) : old.burst(),
        fields.has("duplicate") ? fields.number("duplicate", 0, 1) : old.duplicate(),
        fields.has("jitter_ms") ? fields.atLeast("jitter_ms", 0) : old.jitterMillis());
  }
}
