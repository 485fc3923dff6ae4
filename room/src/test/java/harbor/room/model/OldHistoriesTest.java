package harbor.room.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.Event;
import harbor.room.event.Kind;
import harbor.room.event.Notary;
import harbor.room.graph.Placed;
import harbor.room.limit.Allowance;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

/**
 * Old events keep their meaning. The histories were signed and judged by release 97b06091, and
 * src/test/releases/record says how.
 */
class OldHistoriesTest {
  record Recorded(
      long seed, int allowance, List<String> events, List<String> verdicts, List<Shown> rooms) {}

  /** Events are named by their places in the history. */
  record Shown(int creation, List<Integer> order, String digest) {}

  @Test
  void theEngineGivesTheOrderVerdictsAndDigestsThatTheReleaseGave() throws IOException {
    List<Recorded> histories = read();
    assertThat(histories).hasSizeGreaterThanOrEqualTo(240);
    for (Recorded then : histories) {
      List<Event> events =
          then.events.stream().map(hex -> Event.decode(HexFormat.of().parseHex(hex))).toList();
      Replica node = new Replica(Notary.PLAIN, new Allowance(then.allowance));
      ConvergenceTest.deliver(events, node, new Dice(then.seed));
      // What an overdrawn badge's events retain is known only a link at a time.
      for (int round = 0; round < 32; round++) events.forEach(node::offer);

      assertThat(verdicts(events, node.history())).as("%d", then.seed).isEqualTo(then.verdicts);
      assertThat(rooms(events, node.history())).as("%d", then.seed).isEqualTo(then.rooms);
    }
  }

  private static List<String> verdicts(List<Event> events, History history) {
    List<String> verdicts = new ArrayList<>();
    for (Event event : events) {
      Placed placed = history.placed(event.id());
      if (history.isVoid(event.id())) verdicts.add("void");
      else verdicts.add(placed == null ? "not placed" : history.verdict(placed).name());
    }
    return verdicts;
  }

  private static List<Shown> rooms(List<Event> events, History history) {
    List<Shown> rooms = new ArrayList<>();
    for (Event event : events) {
      if (event.kind() != Kind.CREATE || history.isVoid(event.id())) continue;
      Room room = history.room(event.id());
      if (room == null) continue;
      List<Integer> order =
          room.pageAfter(null, Integer.MAX_VALUE).stream()
              .filter(entry -> !history.isVoid(entry.placed().id()))
              .map(entry -> events.indexOf(entry.placed().event()))
              .toList();
      rooms.add(new Shown(events.indexOf(event), order, room.stateDigest().toString()));
    }
    return rooms;
  }

  private static List<Recorded> read() throws IOException {
    String other = System.getProperty("histories");
    try (InputStream file =
        other != null
            ? new FileInputStream(other)
            : requireNonNull(
                OldHistoriesTest.class.getResourceAsStream("histories-97b06091.jsonl.gz"))) {
      return new ObjectMapper()
          .readerFor(Recorded.class)
          .<Recorded>readValues(new InputStreamReader(new GZIPInputStream(file), UTF_8))
          .readAll();
    }
  }
}
