package harbor.matrix;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.event.JoinRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Whatever restarts, lost disks, late messages, bans and lost responses a stock client lives
 * through, it ends with the room that its node has.
 */
class StockFaultsTest {
  private static final int STEPS = 50;

  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();
  private final Attendee ben = new Attendee(2, "Ben");
  private final List<Attendee> all = List.of(ben, new Attendee(3, "Cy"), new Attendee(4, "Di"));
  private final String room = ben.creates(JoinRule.PUBLIC);
  private final StockScreen screen = new StockScreen(ana, room);
  private final List<String> story = new ArrayList<>();
  private MemoryStore backup = new MemoryStore();
  private final List<String> own = new ArrayList<>();
  private int said;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("harbor.seeds", 15));
  }

  @AfterEach
  void stop() {
    phone.close();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aStockClientEndsWithItsNodesRoom(int seed) {
    for (Attendee other : all.subList(1, all.size())) {
      other.hears(ben);
      other.does(room, new Action.Join());
      other.tells(phone);
    }
    ana.post("/join/" + room, "");
    ben.hears(phone, room);
    for (Attendee each : all) each.hears(ben);
    screen.sync();
    Random random = new Random(seed);
    for (int i = 0; i < STEPS; i++) story.add(step(random));
    for (Attendee each : all) each.tells(phone);
    screen.syncUntilSilent();
    // The order may wait until nothing is unsent, but no message may.
    assertThat(screen.shown()).as("%s", story).containsAll(ana.texts(room));
    if (!own.isEmpty()) phone.restartWithAllDelivered();
    for (int i = 0; i < 3; i++) {
      screen.syncUntilSilent();
      screen.skipToTheReading();
    }

    List<String> texts = ana.texts(room);
    assertThat(screen.shown()).as("%s", story).isEqualTo(texts);
    assertThat(screen.heardByABot()).as("%s", story).containsExactlyInAnyOrderElementsOf(texts);
    assertThat(own).as("%s", story).noneMatch(screen::marks);
    StockScreen fresh = new StockScreen(ana, room);
    fresh.sync();
    fresh.state.forEach(
        (slot, event) ->
            assertThat(requireNonNull(screen.state.get(slot), slot).path("content"))
                .as("%s after %s", slot, story)
                .isEqualTo(event.path("content")));
  }

  private String step(Random random) {
    int who = random.nextInt(all.size());
    Attendee one = all.get(who);
    switch (random.nextInt(20)) {
      case 0, 1, 2, 3 -> {
        int count = random.nextInt(4) == 0 ? 1 + random.nextInt(300) : 1;
        Action.Post post = new Action.Post("", null);
        for (int i = 0; i < count && one.may(room, post); i++) one.says(room, who + ":" + said++);
        return who + " says " + count;
      }
      case 4, 5, 6 -> {
        one.tells(phone);
        return who + " tells";
      }
      case 7 -> {
        one.tellsSome(phone, random.nextDouble());
        return who + " tells some";
      }
      case 8 -> {
        int other = random.nextInt(all.size());
        one.hears(all.get(other));
        return who + " hears " + other;
      }
      case 9 -> {
        phone.restart();
        return "restart";
      }
      case 10 -> {
        if (random.nextBoolean()) {
          backup = phone.backUp();
          return "backup";
        }
        phone.restore(backup);
        return "restore";
      }
      case 11 -> {
        Action action =
            switch (random.nextInt(3)) {
              case 0 -> new Action.Ban(all.get(2).user());
              case 1 -> new Action.Unban(all.get(2).user());
              default -> new Action.Configure("name", "name " + said++);
            };
        if (!ben.may(room, action)) return "nothing";
        ben.does(room, action);
        return action.getClass().getSimpleName();
      }
      case 12 -> {
        screen.loseAResponse();
        return "lost response";
      }
      case 13 -> {
        screen.skipToTheReading();
        return "wait";
      }
      case 14 -> {
        Client.Reply reply = ana.trySend(room, "m.room.message", Client.text("ana " + said++));
        if (reply.status() != 200) return "refused";
        own.add(reply.json().path("event_id").asText());
        ben.hears(phone, room);
        return "ana says";
      }
      case 15 -> {
        phone.restartWithAllDelivered();
        return "deliver";
      }
      default -> {
        screen.sync();
        return "sync";
      }
    }
  }
}
