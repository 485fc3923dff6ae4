package harbor.lab.fuzz;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;

/**
 * Makes a scenario in which the talk never stops, and in which links change for good. Faults strike
 * in the first minutes. After them every message must be shown within {@link #LIMIT_SECONDS}, while
 * the talk goes on. A scenario that ends in silence cannot show that. See docs/scenarios.md.
 */
public final class EndlessTalk {
  private static final int HEALED_SECONDS = 240;
  private static final int END_SECONDS = 640;
  private static final int LIMIT_SECONDS = 180;
  private static final String HOME = "home";
  private static final String ONLINE = "online";

  private record Cell(String id, List<String> nodes, Figures figures) {}

  private final Dice dice;
  private final Random letters;
  private final Draft draft = new Draft();
  private final List<Cell> cells = new ArrayList<>();
  private final List<String> members = new ArrayList<>(List.of(ONLINE));
  private final List<String> struck = new ArrayList<>();
  private int messageCount;

  /** So little is said that the slowest link that must work can carry it. */
  private boolean quiet;

  private EndlessTalk(long seed) {
    dice = new Dice(seed);
    letters = new Random(seed);
  }

  /** The text of its file. */
  public static String scenario(long seed) {
    return new EndlessTalk(seed).draw().toJson(seed, END_SECONDS + LIMIT_SECONDS);
  }

  private Draft draw() {
    draft.node(HOME, "role", "home");
    draft.node(ONLINE, "role", "phone");
    Radio radio = dice.oneOf(List.of(Radio.values()));
    for (int i = dice.oneOf(List.of(1, 1, 2)); i > 0; i--) hall("h" + i, radio);
    line("net", ONLINE);
    talk(radio);
    for (int i = dice.count(1, 3); i > 0; i--) changeForGood(dice.oneOf(cells));
    for (int i = dice.count(1, 3); i > 0; i--) takeAway(dice.oneOf(cells));
    for (int since = HEALED_SECONDS; since + LIMIT_SECONDS <= END_SECONDS; since += 110)
      draft.expect("caught_up", "since", since, "within_s", LIMIT_SECONDS);
    return draft;
  }

  private void hall(String id, Radio radio) {
    String gateway = id + "g";
    boolean inARow = radio.isFloor() && dice.chance(0.3);
    double pocketShare = radio.isFloor() ? dice.oneOf(List.of(0.0, 0.5, 1.0)) : 0;
    List<String> nodes = new ArrayList<>(List.of(gateway));
    draft.node(gateway, "role", "gateway");
    if (radio.isFloor()) draft.mark(gateway, "xy", List.of(0, 0));
    for (int i = inARow ? dice.count(2, 4) : (int) dice.scale(2, 21); i > 0; i--) {
      String phone = id + "p" + i;
      draft.node(phone, "role", "phone");
      List<Double> place =
          inARow ? List.of(12.0 * i, 0.0) : List.of(dice.between(0, 12), dice.between(-6, 6));
      if (radio.isFloor()) draft.mark(phone, "xy", place, "pocket", dice.chance(pocketShare));
      nodes.add(phone);
      members.add(phone);
    }
    radio.cell(draft, id, nodes);
    cells.add(new Cell(id, nodes, radio.figures()));
    line(id + "line", gateway);
  }

  private void line(String id, String node) {
    Figures figures = new Figures(10_000, 80, 0.01, 0);
    Draft.with(draft.cell(id, "kind", "internet", "nodes", List.of(node)), figures.fields());
    cells.add(new Cell(id, List.of(node), figures));
  }

  /** Never more than the venue's radios can carry of a member's own rooms. */
  private void talk(Radio radio) {
    double perSecond = dice.oneOf(List.of(0.3, 1.0, radio == Radio.SLOW_FLOOR ? 1.0 : 3.0));
    double longShare = perSecond <= 1 && dice.chance(0.4) ? 0.1 : 0;
    double othersPerSecond = perSecond <= 1 ? dice.oneOf(List.of(0, 0, 1, 5)) : 0;
    quiet = perSecond < 1 && longShare == 0 && othersPerSecond == 0;
    talk("session", members, perSecond, longShare);
    for (int i = 0; othersPerSecond > 0 && i < 5; i++)
      talk("other" + i, List.of(ONLINE), othersPerSecond / 5, 0);
  }

  private void talk(String room, List<String> talkers, double perSecond, double longShare) {
    draft.room(room, "creator", HOME, "members", talkers);
    for (int i = 0; i < perSecond * END_SECONDS; i++) {
      byte[] text = new byte[dice.chance(longShare) ? dice.count(100, 2_000) : 20];
      letters.nextBytes(text);
      draft
          .step(dice.between(1, END_SECONDS), "send", "node", dice.oneOf(talkers), "room", room)
          .put("id", "m" + ++messageCount)
          .put("text", HexFormat.of().formatHex(text));
    }
  }

  private void changeForGood(Cell cell) {
    double at = dice.chance(0.2) ? 0 : dice.between(0, HEALED_SECONDS - 60);
    ObjectNode step = draft.step(at, "tune", "cell", cell.id);
    switch (dice.count(0, 2)) {
      case 0 -> step.put("rtt_ms", dice.scale(300, 5_000));
      case 1 -> step.put("jitter_ms", dice.scale(300, 2_000));
      default -> step.put("link_kbit", quiet ? dice.scale(16, 100) : dice.scale(100, 1_000));
    }
  }

  /** Some miss part of the talk, and must get it while more is said. */
  private void takeAway(Cell cell) {
    List<String> free = new ArrayList<>(cell.nodes);
    free.removeAll(struck);
    List<String> nodes = dice.some(free, dice.oneOf(List.of(1, 1, 3)));
    if (nodes.isEmpty()) return;
    struck.addAll(nodes);
    double from = dice.between(5, HEALED_SECONDS - 20);
    double to = dice.between(from + 10, HEALED_SECONDS);
    List<String> deeds =
        dice.oneOf(
            List.of(
                List.of("exit", "enter"), List.of("kill", "start"), List.of("pause", "resume")));
    for (int i = 0; i < 2; i++) {
      ObjectNode step = draft.step(i == 0 ? from : to, deeds.get(i), "nodes", nodes);
      if (deeds.contains("exit")) step.put("cell", cell.id);
    }
  }
}
