package harbor.lab.fuzz;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;

/** Random rooms, and what people do in them. Some of it will rightly be refused. */
final class Talk {
  private static final int TEXT_BYTES_MAX = 4_000;

  /** Its first member is the creator, and its staff are the creator and the moderators. */
  record Room(String id, List<String> staff, List<String> members, List<String> messages) {}

  final List<Room> rooms = new ArrayList<>();

  private final Dice dice;
  private final Draft draft;
  private final Guests guests;
  private final double longShare;
  private int messageCount;

  Talk(Dice dice, Draft draft, Guests guests) {
    this.dice = dice;
    this.draft = draft;
    this.guests = guests;
    this.longShare = dice.oneOf(List.of(0.0, 0.03, 0.2));
    for (int i = dice.count(1, 3); i > 0; i--) found("r" + i);
  }

  /** Fills the time from zero. Some nodes neither join nor leave. */
  void fill(double endSeconds, List<String> settled) {
    for (String node : guests.all) {
      if (settled.contains(node)) continue;
      if (dice.chance(guests.fresh.contains(node) ? 0.9 : 0.2))
        join(node, dice.between(0, endSeconds), endSeconds);
    }
    for (int i = (int) dice.scale(3, 60); i > 0; i--) chatter(dice.between(0, endSeconds));
    for (int i = dice.count(0, 2); i > 0; i--) {
      double start = dice.between(0, endSeconds - 10);
      double length = dice.scale(0.1, 10);
      for (int j = dice.count(3, 20); j > 0; j--) chatter(start + dice.between(0, length));
    }
    for (int i = dice.count(-3, 6); i > 0; i--) moderate(dice.between(0, endSeconds));
  }

  /** Hundreds of messages, all within the span. */
  void rush(double from, double to) {
    for (int i = dice.count(100, 400); i > 0; i--) chatter(dice.between(from, to));
  }

  /** The node posts in one of its rooms, if it has any. */
  void post(double at, String node, Object... more) {
    List<Room> own = roomsOf(node);
    if (!own.isEmpty()) Draft.with(send(at, node, dice.oneOf(own)), more);
  }

  List<Room> roomsOf(String node) {
    return rooms.stream().filter(room -> room.members.contains(node)).toList();
  }

  private void found(String id) {
    List<String> members = dice.some(guests.early(), dice.count(2, guests.early().size()));
    List<String> staff =
        List.copyOf(members.subList(0, Math.min(members.size(), dice.count(1, 3))));
    List<String> founders = new ArrayList<>(members);
    founders.add(Guests.DESK);
    draft.room(
        id,
        "creator",
        staff.get(0),
        "moderators",
        staff.subList(1, staff.size()),
        "members",
        founders);
    Room room = new Room(id, staff, members, new ArrayList<>());
    rooms.add(room);
    int history = dice.chance(0.5) ? 0 : (int) dice.scale(1, 120);
    for (int i = history; i > 0; i--) send(-100.0 - i, dice.oneOf(members), room);
  }

  private void join(String node, double at, double endSeconds) {
    Room room = dice.oneOf(rooms);
    if (room.members.contains(node)) {
      draft.step(at, "leave", "node", node, "room", room.id);
      if (dice.chance(0.5)) return;
      at = dice.between(at, endSeconds);
    }
    draft.step(at, "join", "node", node, "room", room.id);
    for (int i = dice.count(0, 3); i > 0; i--) send(dice.between(at, endSeconds), node, room);
  }

  /** The first members of a room talk the most. */
  private void chatter(double at) {
    Room room = dice.oneOf(rooms);
    send(at, room.members.get(dice.count(0, dice.count(0, room.members.size() - 1))), room);
  }

  private ObjectNode send(double at, String node, Room room) {
    String id = "m" + ++messageCount;
    int bytes = dice.chance(longShare) ? dice.count(200, TEXT_BYTES_MAX) : dice.count(8, 80);
    String text = id + " " + "x".repeat(bytes - id.length() - 1);
    ObjectNode step = draft.step(at, "send", "node", node, "room", room.id, "id", id);
    if (!room.messages.isEmpty() && dice.chance(0.3))
      step.put("reply_to", dice.oneOf(room.messages));
    room.messages.add(id);
    return step.put("text", text);
  }

  private void moderate(double at) {
    Room room = dice.oneOf(rooms);
    String deed = dice.oneOf(List.of("ban", "ban", "unban", "kick", "set_power", "set_topic"));
    String node = deed.equals("set_power") ? room.staff.get(0) : dice.oneOf(room.staff);
    String target = dice.oneOf(room.members.subList(1, room.members.size()));
    if (target.equals(node)) return;
    if (deed.equals("unban")) parole(target, room, at);
    ObjectNode step = draft.step(at, deed, "node", node, "room", room.id);
    if (deed.equals("set_topic")) step.put("text", "topic at " + at);
    else step.put("target", target);
    if (deed.equals("set_power")) step.put("level", dice.oneOf(List.of(0, 50)));
  }

  /** Only the banned are unbanned: the checks cannot count the members after any other unban. */
  private void parole(String node, Room room, double at) {
    draft.step(-1, "ban", "node", room.staff.get(0), "room", room.id, "target", node);
    draft.step(at + dice.scale(0.1, 30), "join", "node", node, "room", room.id);
  }
}
