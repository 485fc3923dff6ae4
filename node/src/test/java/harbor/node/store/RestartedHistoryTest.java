package harbor.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Admission;
import harbor.room.Entry;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Notary;
import harbor.room.event.PowerLevels;
import harbor.room.event.Revocation;
import harbor.room.identity.UserId;
import harbor.room.state.Verdict;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartedHistoryTest {
  private static final List<Device> PEOPLE =
      List.of(
          Samples.ANA,
          Samples.BEN,
          Samples.device(3, 0),
          Samples.device(4, 0),
          Samples.device(4, 1));

  @TempDir Path folder;
  private final History steady = historyOn(new MemoryStore());
  private final List<Event> story = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void aNodeThatKeepsRestartingOnSqliteShowsWhatASteadyOneDoesInMemory(int seed) throws Refused {
    Random random = new Random(seed);
    EventId room = quarrel(random);
    Collections.shuffle(story.subList(PEOPLE.size(), story.size()), random);

    Path file = folder.resolve("store.db");
    for (int next = 0; next < story.size(); ) {
      try (Store store = Sqlite.open(file, Sqlite.NO_QUOTA)) {
        History restarted = historyOn(store);
        if (random.nextBoolean()) restarted.room(room);
        int end = Math.min(story.size(), next + random.nextInt(40));
        for (Event event : story.subList(next, end)) {
          assertThat(restarted.add(event)).isEqualTo(Admission.STORED);
        }
        if (random.nextInt(4) == 0) continue; // It dies before its commit.
        store.commit();
        next = end;
      }
    }

    try (Store store = Sqlite.open(file, Sqlite.NO_QUOTA)) {
      Room expected = Objects.requireNonNull(steady.room(room));
      Room actual = Objects.requireNonNull(historyOn(store).room(room));
      List<Entry> timeline = expected.pageAfter(null, story.size());
      assertThat(timeline)
          .hasSizeGreaterThan(100)
          .anyMatch(each -> each.verdict() != Verdict.ACCEPTED);
      assertThat(actual.pageAfter(null, story.size())).isEqualTo(timeline);
      assertThat(actual.members()).isEqualTo(expected.members());
      assertThat(actual.stateDigest()).isEqualTo(expected.stateDigest());
    }
  }

  /** In each turn several people act at once, none seeing the others. Returns the room. */
  private EventId quarrel(Random random) throws Refused {
    for (Device person : PEOPLE) tell(person.enrolment());
    Action create = new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL);
    EventId room = tell(steady.compose(Samples.ANA, EventId.VENUE, create, 0));
    for (int turn = 1; turn <= 150; turn++) {
      List<Event> atOnce = new ArrayList<>();
      for (Device person : PEOPLE) {
        try {
          atOnce.add(steady.compose(person, room, anyAction(random), turn * 10L));
        } catch (Refused notAllowed) {
          // Most people may not do most things.
        }
      }
      atOnce.forEach(this::tell);
      if (turn == 140) {
        UserId ben = Samples.BEN.user();
        tell(
            Revocation.ofBadge(
                Samples.ORGANISER, ben, Revocation.Reason.STOLEN, steady.cutOf(ben), turn * 10L));
      }
    }
    return room;
  }

  private Action anyAction(Random random) {
    UserId someone = PEOPLE.get(random.nextInt(PEOPLE.size())).user();
    EventId recent = story.get(story.size() - 1 - random.nextInt(PEOPLE.size())).id();
    return switch (random.nextInt(14)) {
      case 0, 1, 2 -> new Action.Join();
      case 3 -> new Action.Kick(someone);
      case 4 -> new Action.Ban(someone);
      case 5 -> new Action.Unban(someone);
      case 6 -> new Action.SetPower(PowerLevels.USUAL.with(someone, 50));
      case 7 -> new Action.Configure("topic", "Boats " + random.nextInt());
      case 8 -> new Action.Edit(recent, "better");
      case 9 -> new Action.Redact(recent);
      case 10 -> new Action.Post("a reply", recent);
      default -> new Action.Post("hello", null);
    };
  }

  private EventId tell(Event event) {
    steady.add(event);
    story.add(event);
    return event.id();
  }

  private static History historyOn(Store store) {
    return new History(
        Samples.ANA.venue(), store.events(), Notary.PLAIN, new History.Observer() {});
  }
}
