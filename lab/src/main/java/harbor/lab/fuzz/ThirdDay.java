package harbor.lab.fuzz;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;

/**
 * Makes a scenario of a venue with a long history and hundreds of small rooms. Latecomers arrive
 * with empty phones, and sleepers come back after a night, while the talk never stops. What they
 * need fits the air easily, and a copy of everything for each may not. See docs/scenarios.md.
 */
public final class ThirdDay {
  private static final int HISTORY_SECONDS = 172_800;
  private static final int ARRIVED_SECONDS = 120;
  private static final int HEALED_SECONDS = 200;
  private static final int LIMIT_SECONDS = 240;
  private static final int END_SECONDS = 540;
  private static final int RECENT_SECONDS = 90;
  private static final String HOME = "home";
  private static final String GATEWAY = "g";

  /** Its members, and from when each may speak. The first is there all the time. */
  private record Room(String id, Map<String, Double> members, List<String> messages) {}

  private record Silence(double from, double to) {}

  private final Dice dice;
  private final Draft draft = new Draft();
  private final Radio radio;
  private final boolean isOnline;

  /** Keepers may then be away, so no latecomer is timed. */
  private final boolean hasUpheaval;

  private final double lengthMetres;
  private final List<String> hall = new ArrayList<>();
  private final List<String> seated = new ArrayList<>();
  private final List<String> sleepers = new ArrayList<>();
  private final List<Room> rooms = new ArrayList<>();
  private final Map<String, Silence> silences = new HashMap<>();
  private int messageCount;

  private ThirdDay(long seed) {
    dice = new Dice(seed);
    radio = dice.chance(0.4) ? Radio.SLOW_FLOOR : dice.oneOf(List.of(Radio.values()));
    isOnline = dice.chance(0.75);
    hasUpheaval = new Dice(~seed).chance(0.5);
    lengthMetres = dice.oneOf(List.of(10, 30, 50));
  }

  /** The text of its file. */
  public static String scenario(long seed) {
    return new ThirdDay(seed).draw().toJson(seed, END_SECONDS + LIMIT_SECONDS);
  }

  private Draft draw() {
    seatPeople();
    if (isOnline) connect();
    makeRooms();
    talk(-HISTORY_SECONDS, -10, (int) dice.scale(1_000, 16_000));
    admitLatecomers();
    for (String phone : dice.some(seated, dice.count(0, 4)))
      join(dice.between(1, ARRIVED_SECONDS), phone);
    radio.cell(draft, "hall", hall);
    talk(1, END_SECONDS, (int) (END_SECONDS * dice.scale(0.3, 2)));
    if (hasUpheaval) {
      Upheaval upheaval = new Upheaval(dice, draft);
      upheaval.strike(seated, isOnline);
      for (Room room : dice.some(rooms.subList(0, 20), 6))
        upheaval.moderate(room.id, List.copyOf(room.members.keySet()));
    }
    for (int since = HEALED_SECONDS; since + LIMIT_SECONDS <= END_SECONDS; since += 100)
      draft.expect("caught_up", "since", since, "within_s", LIMIT_SECONDS);
    return draft;
  }

  /** The seated are spread evenly, so that a path leads from each end of a floor to the other. */
  private void seatPeople() {
    int count = (int) dice.scale(8, radio.isFloor() ? 50 : 20);
    double pocketShare = dice.oneOf(List.of(0.0, 0.5, 0.9));
    for (int i = 0; i < count; i++) {
      seated.add(place("p" + i, "phone", lengthMetres * i / count));
      if (radio.isFloor()) draft.mark("p" + i, "pocket", dice.chance(pocketShare));
    }
    for (int i = dice.count(0, 10); i > 0; i--) {
      String phone = place("s" + i, "phone", dice.between(0, lengthMetres));
      int offSince = dice.oneOf(List.of(-86_400, -43_200, -3_600));
      double back = dice.between(5, ARRIVED_SECONDS);
      draft.mark(phone, "off_since", offSince);
      draft.befall(back, "start", phone);
      silences.put(phone, new Silence(offSince - 1, back + 1));
      sleepers.add(phone);
      if (dice.chance(0.2)) interrupt(back, phone);
    }
  }

  private String place(String node, String role, double x) {
    draft.node(node, "role", role);
    if (radio.isFloor()) draft.mark(node, "xy", List.of(Dice.rounded(x), dice.between(0, 10)));
    hall.add(node);
    return node;
  }

  private void connect() {
    draft.node(HOME, "role", "home");
    place(GATEWAY, "gateway", 0);
    ObjectNode line = draft.cell("net", "kind", "internet", "nodes", List.of(GATEWAY));
    Draft.with(line, new Figures(10_000, 80, 0.01, 0).fields());
    if (dice.chance(0.3)) interrupt(dice.between(0, ARRIVED_SECONDS), GATEWAY);
  }

  /** Sessions, rooms of other halls, and small rooms. The earlier in the list, the busier. */
  private void makeRooms() {
    for (int i = dice.count(2, 8); i > 0; i--)
      makeRoom("session" + i, dice.oneOf(seated), dice.count(3, seated.size()));
    for (int i = isOnline ? dice.count(0, 20) : 0; i > 0; i--) makeRoom("elsewhere" + i, HOME, 0);
    List<Room> large = dice.some(rooms, rooms.size());
    rooms.clear();
    rooms.addAll(large);
    for (int i = (int) dice.scale(20, 400); i > 0; i--)
      makeRoom("chat" + i, dice.oneOf(seated), dice.oneOf(List.of(1, 1, 1, 2, 3, 7)));
  }

  private void makeRoom(String id, String creator, int guestCount) {
    List<String> people = new ArrayList<>(seated);
    people.addAll(sleepers);
    Map<String, Double> members = new LinkedHashMap<>();
    members.put(creator, Double.NEGATIVE_INFINITY);
    for (String guest : dice.some(people, guestCount)) members.put(guest, Double.NEGATIVE_INFINITY);
    draft.room(id, "creator", creator, "members", members.keySet());
    rooms.add(new Room(id, members, new ArrayList<>()));
  }

  private void admitLatecomers() {
    List<String> timed = new ArrayList<>();
    double spreadSeconds = dice.oneOf(List.of(6, ARRIVED_SECONDS));
    for (int i = dice.count(1, 10); i > 0; i--) {
      String phone = place("q" + i, "phone", dice.between(0, lengthMetres));
      double at = dice.between(5, spreadSeconds);
      draft.mark(phone, "fresh", true);
      draft.befall(at, "start", phone);
      boolean lacksSome = false;
      for (int j = dice.count(1, 4); j > 0; j--)
        lacksSome |= !join(at + 1 + j, phone).messages.isEmpty();
      if (dice.chance(0.25)) interrupt(at + 20, phone);
      else if (lacksSome) timed.add(phone);
    }
    if (!timed.isEmpty() && !hasUpheaval)
      draft.expect("recent", "nodes", timed, "within_s", RECENT_SECONDS);
  }

  private Room join(double at, String phone) {
    Room room = someRoom();
    if (room.members.putIfAbsent(phone, at + 1) == null)
      draft.step(at, "join", "node", phone, "room", room.id);
    return room;
  }

  /** In the middle of a catch-up, as a rule. */
  private void interrupt(double after, String node) {
    double from = after + dice.between(2, 20);
    boolean isKilled = dice.chance(0.6);
    draft.befall(from, isKilled ? "kill" : "pause", node);
    draft.befall(from + dice.between(1, 35), isKilled ? "start" : "resume", node);
  }

  private void talk(double from, double to, int count) {
    DoubleStream times = DoubleStream.generate(() -> dice.between(from, to)).limit(count);
    for (double at : times.sorted().toArray()) {
      Room room = someRoom();
      List<String> able = new ArrayList<>(room.members.keySet());
      able.removeIf(member -> room.members.getOrDefault(member, at) > at || isSilent(member, at));
      String id = "m" + ++messageCount;
      int words = dice.chance(0.02) ? dice.count(20, 300) : dice.count(1, 12);
      ObjectNode step = draft.step(at, "send", "node", dice.oneOf(able), "room", room.id, "id", id);
      step.put("text", id + " word".repeat(words));
      int earlier = room.messages.size();
      if (earlier > 0 && dice.chance(0.15))
        step.put("reply_to", room.messages.get(earlier - (int) dice.scale(1, earlier)));
      room.messages.add(id);
    }
  }

  private boolean isSilent(String member, double at) {
    Silence silence = silences.get(member);
    return silence != null && silence.from <= at && at <= silence.to;
  }

  /** A few rooms are far busier than the rest. */
  private Room someRoom() {
    return rooms.get((int) dice.scale(5, rooms.size() + 4.99) - 5);
  }
}
