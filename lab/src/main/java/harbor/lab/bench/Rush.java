package harbor.lab.bench;

import static harbor.lab.bench.RoomsBenchmark.GROUP_EVENTS;

import harbor.node.store.Sqlite;
import harbor.node.store.Store;
import harbor.room.Action;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** A crowd joins a large room and posts, none seeing another; against each seeing all before. */
final class Rush {
  private static final int MEMBERS = 2_500;
  private static final int NEWCOMERS = 500;

  private final Scratch scratch;
  private final Path before;
  private final List<byte[]> concurrent = new ArrayList<>();
  private final List<byte[]> inALine;

  Rush(Scratch scratch) {
    this.scratch = scratch;
    before = scratch.newFile();
    try (Store store = Sqlite.open(before, Sqlite.NO_QUOTA)) {
      Conference conference = new Conference(store);
      EventId room = conference.convene(conference.enrol(MEMBERS)).id();
      List<Device> newcomers = conference.enrol(NEWCOMERS);
      conference.drain();
      Random random = new Random(3);
      List<String> texts = newcomers.stream().map(each -> ChatText.next(random)).toList();
      List<EventId> lastSeen = List.of(store.events().pageBefore(room, null, 1).get(0).id());

      List<List<byte[]>> pairs = new ArrayList<>();
      for (int i = 0; i < NEWCOMERS; i++) {
        RoomEvent join = conference.composeUnseen(newcomers.get(i), room, new Action.Join());
        Body text = new Body.Message(texts.get(i));
        Draft post =
            new Draft(
                room,
                0,
                null,
                join.clock() + 1,
                join.advance(),
                null,
                new Citations(null, join.id(), List.of()),
                lastSeen,
                text);
        pairs.add(List.of(join.bytes(), newcomers.get(i).sign(post).bytes()));
      }
      Collections.shuffle(pairs, random);
      pairs.forEach(concurrent::addAll);

      for (int i = 0; i < NEWCOMERS; i++) {
        conference.act(newcomers.get(i), room, new Action.Join());
        conference.act(newcomers.get(i), room, new Action.Post(texts.get(i), null));
      }
      store.rollback();
      inALine = conference.drain();
    }
  }

  void measure(Report report) throws IOException {
    report.line(
        "%d concurrent joins and %<d posts into a room of %,d / the same in a line",
        NEWCOMERS, MEMBERS);
    report.ratio(
        "people arrive in any order", 1.5, () -> takeIn(concurrent), () -> takeIn(inALine));
    List<byte[]> shuffled = new ArrayList<>(concurrent);
    Collections.shuffle(shuffled, new Random(4));
    report.ratio(
        "and half the posts before their join", 1.5, () -> takeIn(shuffled), () -> takeIn(inALine));
  }

  private double takeIn(List<byte[]> events) throws IOException {
    Path file = scratch.copyOf(before);
    try (Replica replica = new Replica(file)) {
      return replica.takeIn(events, GROUP_EVENTS);
    } finally {
      Files.delete(file);
    }
  }
}
