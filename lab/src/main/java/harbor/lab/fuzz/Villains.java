package harbor.lab.fuzz;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.lab.json.Fields;
import harbor.lab.scenario.Step.Attack.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The phones that turn hostile during the storm, if any do. */
final class Villains {
  /**
   * No villain is a moderator: its bans would be valid ones that no step accounts for. A smear
   * needs long events, which a venue may lack. A flap makes up roots too, and one more kind would
   * give every known seed another storm.
   */
  static final List<Kind> KINDS =
      Stream.of(Kind.values())
          .filter(kind -> kind != Kind.BACKDATE_BAN && kind != Kind.SMEAR && kind != Kind.UNSEAT)
          .filter(kind -> kind.compareTo(Kind.ROOM_SKETCH) < 0)
          .toList();

  final List<String> nodes;

  private final Dice dice;
  private final Draft draft;

  private final Talk talk;
  private int attackCount;

  Villains(Dice dice, Draft draft, Guests guests, Talk talk) {
    this.dice = dice;
    this.draft = draft;

    this.talk = talk;
    List<String> suspects = new ArrayList<>(guests.early());
    suspects.removeIf(node -> !node.startsWith("p"));
    // An outsider would join in order to attack, and no step would account for that member.
    suspects.removeIf(node -> talk.roomsOf(node).isEmpty());
    talk.rooms.forEach(room -> suspects.removeAll(room.staff()));
    this.nodes = dice.some(suspects, dice.count(-2, 2));
  }

  /** One who would end up with nobody to attack stays honest. Returns those who turn. */
  List<String> plot(Layout layout, Mishaps mishaps, double endSeconds) {
    List<String> honest = new ArrayList<>(mishaps.survivors);
    honest.removeAll(nodes);
    List<String> turned = nodes.stream().filter(node -> layout.isNearAny(node, honest)).toList();
    for (String node : turned) {
      // A copy that was acknowledged by a node that then turns hostile is as good as lost.
      if (mishaps.losesDisks()) attack(node, 0);
      for (int i = dice.count(1, 3); i > 0; i--) attack(node, dice.between(10, endSeconds - 10));
    }
    return turned;
  }

  private void attack(String node, double at) {
    Talk.Room room = dice.oneOf(talk.roomsOf(node));
    Kind kind = dice.oneOf(KINDS);
    if (kind == Kind.BACKDATE) {
      draft.step(
          dice.between(0, at),
          "ban",
          "node",
          room.staff().get(0),
          "room",
          room.id(),
          "target",
          node);
    }
    ObjectNode step =
        draft.step(at, "attack", "node", node, "room", room.id(), "id", "a" + ++attackCount);
    step.put("kind", Fields.nameOf(kind)).put("count", (int) dice.scale(2, 150));
    step.put("target", room.staff().get(0));
  }
}
