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
import harbor.room.state.Verdict;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Old events keep their meaning. The histories were signed and judged by earlier releases, and
 * src/test/releases/record says how.
 */
class OldHistoriesTest {
  private static final Set<String> BY_CUTS =
      Set.of("REVOKED", "BANNED", "KICKED", "NOT_JOINED", "LEVEL_TOO_LOW", "DEMOTED");

  record Recorded(
      long seed, int allowance, List<String> events, List<String> verdicts, List<Shown> rooms) {}

  /** Events are named by their places in the history. */
  record Shown(int creation, List<Integer> order, String digest) {}

  /** Since then, talk that a cut rejects may be folded, or count because the cut was lifted. */
  @ParameterizedTest
  @CsvSource({"97b06091, 240", "7a7a5428, 60"})
  void theEngineGivesTheOrderVerdictsAndDigestsThatTheReleaseGave(String release, int count)
      throws IOException {
    List<Recorded> histories = read(release);
    assertThat(histories).hasSizeGreaterThanOrEqualTo(count);
    for (Recorded then : histories) {
      List<Event> events =
          then.events.stream().map(hex -> Event.decode(HexFormat.of().parseHex(hex))).toList();
      Replica node = new Replica(Notary.PLAIN, new Allowance(then.allowance));
      ConvergenceTest.deliver(events, node, new Dice(then.seed));
      // What an overdrawn badge's events retain is known only a link at a time.
      for (int round = 0; round < 32; round++) events.forEach(node::offer);

      assertThat(verdicts(events, node.history(), then))
          .as("%d", then.seed)
          .isEqualTo(then.verdicts);
      assertThat(rooms(events, node.history())).as("%d", then.seed).isEqualTo(then.rooms);
    }
  }

  private static List<String> verdicts(List<Event> events, History history, Recorded then) {
    List<String> verdicts = new ArrayList<>();
    for (Event event : events) {
      Placed placed = history.placed(event.id());
      String given = then.verdicts.get(verdicts.size());
      if (history.isVoid(event.id())) verdicts.add("void");
      else if (placed != null && BY_CUTS.contains(given) && isJudgedByItsDate(placed, history))
        verdicts.add(given);
      else verdicts.add(placed == null ? "not placed" : history.verdict(placed).name());
    }
    return verdicts;
  }

  private static boolean isJudgedByItsDate(Placed placed, History history) {
    return history.verdict(placed) == Verdict.UNWITNESSED || history.isRestored(placed);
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

  private static List<Recorded> read(String release) throws IOException {
    String other = System.getProperty("histories");
    try (InputStream file =
        other != null
            ? new FileInputStream(other)
            : requireNonNull(
                OldHistoriesTest.class.getResourceAsStream("histories-" + release + ".jsonl.gz"))) {
      return new ObjectMapper()
          .readerFor(Recorded.class)
          .<Recorded>readValues(new InputStreamReader(new GZIPInputStream(file), UTF_8))
          .readAll();
    }
  }
}
