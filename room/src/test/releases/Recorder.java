package harbor.room.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.Event;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.limit.Allowance;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;

/**
 * Prints random histories of an earlier release, with what its engine made of each, as the JSON lines
 * that OldHistoriesTest reads. It is compiled against that release: see {@code record}.
 */
public final class Recorder {
  record Recorded(
      long seed, int allowance, List<String> events, List<String> verdicts, List<Shown> rooms) {}

  record Shown(int creation, List<Integer> order, String digest) {}

  public static void main(String[] arguments) throws Exception {
    PrintStream out = new PrintStream(System.out, false, UTF_8);
    ObjectMapper json = new ObjectMapper();
    Random seeds = new Random(97);
    for (int i = 0; i < Integer.parseInt(arguments[0]); i++) {
      long seed = seeds.nextLong();
      Story story = i % 4 == 0 ? Storyteller.honest(seed) : Storyteller.mixed(seed);
      Allowance allowance = i % 4 == 1 ? overdrawnBySomeone(story, seed) : Allowance.USUAL;
      out.println(json.writeValueAsString(judge(seed, story, allowance)));
    }
    out.flush();
  }

  private static Allowance overdrawnBySomeone(Story story, long seed) {
    List<Event> held = Placement.storable(story.events, Cast.VENUE, story.witness);
    return new Allowance(Overdrawn.weightOf(new Dice(seed).pick(Cast.USERS.subList(2, 5)), held) - 1);
  }

  private static Recorded judge(long seed, Story story, Allowance allowance) {
    Replica node = new Replica(story.witness, allowance);
    for (int round = 0; round < 32; round++) story.events.forEach(node::offer);
    History history = node.history();
    List<String> events = new ArrayList<>();
    List<String> verdicts = new ArrayList<>();
    List<Shown> rooms = new ArrayList<>();
    for (Event event : story.events) {
      events.add(HexFormat.of().formatHex(event.bytes()));
      Placed placed = history.placed(event.id());
      if (history.isVoid(event.id())) verdicts.add("void");
      else verdicts.add(placed == null ? "not placed" : history.verdict(placed).name());
      if (placed == null || event.kind() != Kind.CREATE || history.isVoid(event.id())) continue;
      Room room = history.room(event.id());
      List<Integer> order =
          room.pageAfter(null, Integer.MAX_VALUE).stream()
              .filter(entry -> !history.isVoid(entry.placed().id()))
              .map(entry -> story.events.indexOf(entry.placed().event()))
              .toList();
      rooms.add(new Shown(story.events.indexOf(event), order, room.stateDigest().toString()));
    }
    return new Recorded(seed, allowance.weightMax(), events, verdicts, rooms);
  }
}
