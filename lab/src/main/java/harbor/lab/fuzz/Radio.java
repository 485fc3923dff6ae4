package harbor.lab.fuzz;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;

/** The usual ways in which a hall's phones reach each other. */
enum Radio {
  BROADCASTS("bluetooth", "broadcast", 2_000),
  CONNECTIONS("bluetooth", "unicast", 300),
  FLOOR("bluetooth", "both", 2_000),
  /** As Android's: quick to answer, and slow to broadcast. */
  SLOW_FLOOR("bluetooth", "both", 300),
  WIFI("wifi", "broadcast", 20),
  FILTERED_WIFI("wifi", "unicast", 20);

  final String kind;
  final String mode;
  final int roundTripMillis;

  Radio(String kind, String mode, int roundTripMillis) {
    this.kind = kind;
    this.mode = mode;
    this.roundTripMillis = roundTripMillis;
  }

  boolean isWifi() {
    return kind.equals("wifi");
  }

  boolean isFloor() {
    return mode.equals("both");
  }

  Figures figures() {
    return new Figures(isWifi() ? 1_000 : 100, roundTripMillis, 0.1, 0);
  }

  ObjectNode cell(Draft draft, String id, List<String> nodes) {
    ObjectNode cell = draft.cell(id, "kind", kind, "mode", mode, "nodes", nodes);
    Draft.with(cell, figures().fields());
    cell.put("mtu", isWifi() ? 1_400 : 244);
    cell.put("channel_kbit", isWifi() ? 6_000 : 1_000);
    if (isFloor()) cell.put("range_m", 15).put("fringe_m", 20);
    if (this == SLOW_FLOOR) cell.put("broadcast_kbit", 14.6).put("broadcast_ms", 145);
    return cell;
  }
}
