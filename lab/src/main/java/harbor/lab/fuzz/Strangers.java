package harbor.lab.fuzz;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes a scenario of a few phones that hold only their own rooms, and reach each other through
 * strangers. After long quiet, a single message is said where some member cannot hear it. No later
 * talk cites it, so only sync's own checks can find it. See docs/scenarios.md.
 */
public final class Strangers {
  /** More than any appetite, so that nobody copies a whole store. */
  private static final int MESSAGES_ELSEWHERE = 4_500;

  private static final int ROOMS = 5;
  private static final int LIMIT_SECONDS = 240;
  private static final int STEP_METRES = 12;
  private static final String HOME = "home";
  private static final String REMOTE = "remote";

  /** With this seed's keys, these texts give the first messages of two rooms the same hint. */
  static final long SEED_OF_TWINS = 1;

  private static final List<String> TWINS = List.of("one 63861", "two 131653");

  /** Tests name earlier seeds, whose scenarios must stay as they are. */
  private static final long FIRST_SEED_WITH_OFFLINE_GATEWAYS = 2_000;

  private record Room(String id, List<String> members) {}

  private final Dice dice;
  private final Draft draft = new Draft();
  private final Radio radio;
  private final List<String> phones = new ArrayList<>();
  private final List<Room> rooms = new ArrayList<>();

  /** The one node in the hall that has a line. */
  private final String uplink;

  private double now = 60;
  private int messageCount;

  private Strangers(long seed) {
    dice = new Dice(seed);
    radio = dice.chance(0.4) ? Radio.SLOW_FLOOR : dice.oneOf(List.of(Radio.values()));
    uplink = dice.chance(0.3) ? "g" : "p0";
  }

  /** The text of its file. */
  public static String scenario(long seed) {
    return new Strangers(seed).draw(seed);
  }

  private String draw(long seed) {
    boolean hasTwins = dice.chance(0.3);
    boolean evicts = dice.chance(0.3);
    seatPeople(seed >= FIRST_SEED_WITH_OFFLINE_GATEWAYS && dice.chance(0.3));
    makeRooms();
    if (evicts) fillCaches();
    for (int i = dice.count(1, 3); i > 0; i--) {
      if (dice.chance(0.6)) cutOff();
      else walkOut();
    }
    if (dice.chance(0.6)) {
      move(now, "exit", "net", uplink);
      for (int i = dice.count(1, 3); i > 0; i--) walkOut();
    }
    return draft.toJson(hasTwins ? SEED_OF_TWINS : seed, Math.ceil(now));
  }

  /** Each stands next to an earlier one, so that the hall is a tree with few other paths. */
  private void seatPeople(boolean withOfflineGateway) {
    draft.node(HOME, "role", "home");
    draft.node(REMOTE, "role", "phone");
    List<String> hall = new ArrayList<>(List.of(uplink));
    List<double[]> places = new ArrayList<>(List.of(new double[] {0, 0}));
    List<List<String>> pairs = new ArrayList<>();
    for (int i = 1, count = dice.count(4, 10); i < count; i++) {
      int beside = dice.count(Math.max(0, i - 3), i - 1);
      double angle = dice.between(-1.3, 1.3);
      double[] from = places.get(beside);
      places.add(
          new double[] {
            Dice.rounded(from[0] + STEP_METRES * StrictMath.cos(angle)),
            Dice.rounded(from[1] + STEP_METRES * StrictMath.sin(angle))
          });
      hall.add("p" + i);
      pairs.add(List.of(hall.get(beside), hall.get(i)));
    }
    double pocketShare = dice.oneOf(List.of(0.0, 0.5, 0.9));
    int offlineGateway = withOfflineGateway ? dice.count(1, hall.size() - 1) : -1;
    for (int i = 0; i < hall.size(); i++) {
      String node = hall.get(i);
      boolean isGateway = node.equals("g") || i == offlineGateway;
      draft.node(node, "role", isGateway ? "gateway" : "phone");
      if (!node.equals("g")) phones.add(node);
      if (radio.isFloor())
        draft.mark(
            node, "xy", places.get(i), "pocket", i > 0 && !isGateway && dice.chance(pocketShare));
    }
    ObjectNode cell = radio.cell(draft, "hall", hall);
    if (!radio.isFloor()) Draft.with(cell, "pairs", pairs);
    ObjectNode line = draft.cell("net", "kind", "internet", "nodes", List.of(uplink, REMOTE));
    Draft.with(line, new Figures(10_000, 80, 0.01, 0).fields());
  }

  /** Nothing that is drawn comes before the twins, or they would be other events. */
  private void makeRooms() {
    draft.room("elsewhere", "creator", HOME, "members", List.of());
    for (int i = 0; i < ROOMS; i++) {
      Room room = new Room("chat" + i, dice.some(phones, dice.count(2, 3)));
      rooms.add(room);
      draft.room(room.id, "creator", HOME, "members", List.of());
      ObjectNode first = say(-9_000 + i, HOME, room.id);
      if (i < TWINS.size()) first.put("text", TWINS.get(i));
      draft.step(-8_000, "join", "node", REMOTE, "room", room.id);
      for (String member : room.members) {
        double at = dice.chance(i < TWINS.size() ? 0.6 : 0.1) ? dice.between(20, 50) : -7_000;
        draft.step(at, "join", "node", member, "room", room.id);
      }
      for (int j = dice.count(0, 30); j > 0; j--) say(-6_000 - j, REMOTE, room.id);
    }
    for (int i = 0; i < MESSAGES_ELSEWHERE; i++) say(i - 5_000, HOME, "elsewhere");
    expectCaughtUp();
  }

  private void fillCaches() {
    draft.set("carrying_bytes", dice.oneOf(List.of(15_000, 50_000)));
    for (int i = 0; i < 200; i++) {
      Room room = dice.oneOf(rooms);
      say(now++, dice.oneOf(room.members), room.id);
    }
    expectCaughtUp();
  }

  /** Something is said from afar, while the line or one of the phones is down. */
  private void cutOff() {
    fallQuiet();
    double back = now + dice.scale(15, 300);
    if (dice.chance(0.6)) {
      move(now, "exit", "net", uplink);
      move(back, "enter", "net", uplink);
    } else {
      String phone = dice.oneOf(phones);
      boolean isKilled = dice.chance(0.5);
      draft.befall(now, isKilled ? "kill" : "pause", phone);
      draft.befall(back, isKilled ? "start" : "resume", phone);
    }
    say(now + 5, REMOTE, dice.oneOf(rooms).id);
    now = back;
    expectCaughtUp();
  }

  /** A member says something while away and online, so that it is no cargo on the way back. */
  private void walkOut() {
    fallQuiet();
    Room room = dice.oneOf(rooms);
    List<String> able = new ArrayList<>(room.members);
    able.remove(uplink);
    String walker = dice.oneOf(able);
    move(now, "exit", "hall", walker);
    move(now + 1, "enter", "net", walker);
    say(now + 40, walker, room.id);
    move(now + 70, "exit", "net", walker);
    now += dice.between(71, 150);
    move(now, "enter", "hall", walker);
    expectCaughtUp();
  }

  private void fallQuiet() {
    now += dice.scale(30, 1_800);
  }

  private void expectCaughtUp() {
    now = Math.ceil(now);
    draft.expect("caught_up", "since", now, "within_s", LIMIT_SECONDS, "only_connected", true);
    now += LIMIT_SECONDS + 1;
  }

  private ObjectNode say(double at, String node, String room) {
    String id = "m" + ++messageCount;
    return draft.step(at, "send", "node", node, "room", room, "id", id, "text", id);
  }

  private void move(double at, String way, String cell, String node) {
    draft.step(at, way, "cell", cell, "nodes", List.of(node));
  }
}
