package harbor.lab.attack;

import harbor.lab.mesh.Plan;
import harbor.lab.record.Line;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A stranger attacks a small venue for five minutes, and then stops. The talk goes on throughout.
 * Meanwhile one phone restarts, one loses its disk, and one is away for a while. JSON uses single
 * quotes.
 */
final class Blockade {
  static final int ATTACK_FROM = 30;
  static final int ATTACK_TO = 330;
  static final int TALK_TO = 450;

  private static final String WIFI =
      "'kind': 'wifi', 'mode': 'broadcast', 'channel_kbit': 6000, 'link_kbit': 1000, 'rtt_ms': 20,"
          + " 'loss': 0.1, 'mtu': 1400";

  enum Venue {
    /** One cell of broadcasts. */
    HALL,
    /** Two cells, and two phones that are heard in both. */
    DOORWAY,
    /** Two cells. During the attack, one phone of each comes to hear the other. */
    THRESHOLD,
    /** A ring of Bluetooth connections. */
    RING,
    /** Android's radio, with a gateway, and half of the phones in pockets. */
    FLOOR,
    WIFI,
    /** No multicast, and a gateway. */
    GUEST_WIFI
  }

  final Plan plan;

  private final List<String> phones;
  private final Map<String, Double> sentAt = new HashMap<>();

  Blockade(Venue venue, int seed, double messagesPerSecond) {
    plan = new Plan(TALK_TO + 90, seed);
    boolean placed = venue == Venue.FLOOR;
    phones = placed ? plan.nodes("p", "phone", 12, 8, 16) : plan.nodes("p", "phone", 12);
    List<String> eve = placed ? plan.nodes("eve", "phone", 1, 8, 0) : plan.nodes("eve", "phone", 1);
    lay(venue, eve);
    plan.room("talk", Plan.all(phones, eve));
    plan.talk("talk", phones.subList(3, phones.size()), 5, TALK_TO, messagesPerSecond);
    plan.befall(80, "kill", phones.subList(0, 1));
    plan.befall(110, "start", phones.subList(0, 1));
    plan.befall(100, "kill", phones.subList(1, 2));
    plan.befall(101, "wipe", phones.subList(1, 2));
    plan.befall(130, "start", phones.subList(1, 2));
    plan.befall(120, "pause", phones.subList(2, 3));
    plan.befall(160, "resume", phones.subList(2, 3));
    for (int i = 0; i < 2; i++)
      plan.step(
          200,
          "'do': 'send', 'node': %s, 'room': 'talk', 'id': 'again%d', 'text': 'back %2$d'"
              .formatted(phones.get(i), i));
  }

  Blockade attack(String kind, double perSecond) {
    int seconds = ATTACK_TO - ATTACK_FROM;
    plan.step(
        ATTACK_FROM,
        "'do': 'attack', 'node': 'eve0', 'room': 'talk', 'id': 'x', 'kind': '%s', 'count': %d,"
                .formatted(kind, (int) (perSecond * seconds))
            + " 'for_s': "
            + seconds);
    return this;
  }

  /** After the run: for each message sent in the span and each phone, the wait, shortest first. */
  List<Double> waits(int from, int to) {
    plan.lines(Line.Sent.class).forEach(sent -> sentAt.put(sent.id(), sent.t()));
    Map<List<String>, Double> waits = new HashMap<>();
    for (Line.Shown shown : plan.lines(Line.Shown.class).toList()) {
      double at = sentAt.getOrDefault(shown.id(), -1.0);
      if (from <= at && at < to && shown.node().startsWith("p"))
        waits.put(List.of(shown.node(), shown.id()), shown.t() - at);
    }
    return waits.values().stream().sorted().toList();
  }

  private void lay(Venue venue, List<String> eve) {
    List<String> west = Plan.all(phones.subList(0, 6), eve);
    List<String> east = Plan.all(phones.subList(6, 12), eve);
    List<String> all = Plan.all(phones, eve);
    switch (venue) {
      case HALL -> plan.cell("air", Plan.BROADCASTS, all);
      case DOORWAY -> {
        plan.cell("air", Plan.BROADCASTS, west);
        plan.cell("east", Plan.BROADCASTS, Plan.all(east, phones.subList(4, 6)));
      }
      case THRESHOLD -> {
        plan.cell("air", Plan.BROADCASTS, west);
        plan.cell("east", Plan.BROADCASTS, east);
        plan.cell("door", Plan.BROADCASTS, List.of());
        plan.step(60, "'do': 'enter', 'cell': 'door', 'nodes': " + phones.subList(5, 7));
      }
      case RING -> {
        List<List<String>> pairs = new ArrayList<>();
        for (int i = 0; i < phones.size(); i++) {
          pairs.add(List.of(phones.get(i), phones.get((i + 1) % phones.size())));
          pairs.add(List.of(phones.get(i), phones.get((i + 4) % phones.size())));
          if (i % 2 == 0) pairs.add(List.of(phones.get(i), eve.get(0)));
        }
        plan.cell(
            "air", Plan.BROADCASTS.replace("broadcast", "unicast") + ", 'pairs': " + pairs, all);
      }
      case FLOOR -> {
        plan.cell("air", Plan.ANDROID, Plan.all(all, plan.nodes("g", "gateway", 1, 0, 0)));
        plan.befall(1, "pocket", phones.subList(6, 12));
      }
      case WIFI -> plan.cell("air", WIFI, all);
      case GUEST_WIFI ->
          plan.cell("air", Plan.GUEST_WIFI, Plan.all(all, plan.nodes("g", "gateway", 1)));
    }
  }
}
