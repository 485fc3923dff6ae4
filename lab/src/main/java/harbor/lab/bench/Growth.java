package harbor.lab.bench;

import static harbor.lab.bench.RoomsBenchmark.GROUP_EVENTS;
import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.lab.bench.Conference.Session;
import harbor.node.store.MemoryStore;
import harbor.node.store.Sqlite;
import harbor.node.store.Store;
import harbor.room.event.Body;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.RoomEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;

/** A node that holds a whole conference, against one that holds the first hour of one room. */
final class Growth {
  private static final int FEW_EVENTS = 2_000;
  private static final int MANY_EVENTS = 200_000;
  private static final int ROUND_EVENTS = 2_000;
  private static final int PEOPLE = 3_000;
  private static final int ROOM_MEMBERS = 100;

  private final Scratch scratch;
  private final List<byte[]> firstHour;
  private final List<byte[]> secondHour;
  private final IntSummaryStatistics envelopeBytes = new IntSummaryStatistics();

  Growth(Scratch scratch) {
    this.scratch = scratch;
    Conference small = new Conference(new MemoryStore());
    List<Session> session = List.of(small.convene(small.enrol(ROOM_MEMBERS)));
    small.chat(session, FEW_EVENTS - 2 * ROOM_MEMBERS);
    firstHour = small.drain();
    small.chat(session, ROUND_EVENTS);
    secondHour = small.drain();
  }

  void measure(Report report) throws IOException {
    report.line("An event with %,d stored / with %,d stored", MANY_EVENTS, FEW_EVENTS);
    Path authors = scratch.newFile();
    List<Session> sessions;
    Conference conference;
    try (Store store = Sqlite.open(authors, Sqlite.NO_QUOTA)) {
      conference = new Conference(store);
      sessions = holdThreeDays(conference);
    }
    Path file = scratch.copyOf(authors);
    try (Store store = Sqlite.open(authors, Sqlite.NO_QUOTA);
        Replica large = restart(file, report)) {
      conference.moveTo(store);
      report.ratio(
          "talk in one room on both sides",
          1.5,
          () -> takeInMore(large, conference, sessions.subList(0, 1)),
          this::takeInWithFewStored);
      report.ratio(
          "talk in all " + Conference.SESSIONS + " rooms / in one",
          Report.NO_LIMIT,
          () -> takeInMore(large, conference, sessions),
          this::takeInWithFewStored);
    }
    report.line("The envelope of a chat message: all of it but the text");
    report.figure("mean of " + envelopeBytes.getCount(), " bytes", 128, envelopeBytes.getAverage());
  }

  private List<Session> holdThreeDays(Conference conference) {
    List<Device> people = conference.enrol(PEOPLE);
    List<Session> sessions = new ArrayList<>();
    List<List<Device>> audiences = Conference.audiencesOf(people);
    Collections.reverse(audiences);
    for (List<Device> audience : audiences) sessions.add(conference.convene(audience));
    for (int held = conference.drain().size(); held < MANY_EVENTS; held += ROUND_EVENTS) {
      conference.chat(sessions, Math.min(ROUND_EVENTS, MANY_EVENTS - held));
      conference.drain().forEach(this::weigh);
    }
    return sessions;
  }

  private void weigh(byte[] bytes) {
    Body.Message message = (Body.Message) ((RoomEvent) Event.decode(bytes)).body();
    envelopeBytes.accept(bytes.length - message.text().getBytes(UTF_8).length);
  }

  private static Replica restart(Path file, Report report) throws IOException {
    long startNanos = System.nanoTime();
    Replica replica = new Replica(file);
    long openNanos = System.nanoTime();
    int held = replica.listHeld();
    report.line(
        "  %,d events take %.0f MB; opening the store and its rooms %.2f s; listing them %.2f s",
        held,
        Files.size(file) / 1e6,
        (openNanos - startNanos) / 1e9,
        (System.nanoTime() - openNanos) / 1e9);
    return replica;
  }

  private static double takeInMore(Replica large, Conference conference, List<Session> talking) {
    conference.chat(talking, ROUND_EVENTS);
    return large.takeIn(conference.drain(), GROUP_EVENTS);
  }

  private double takeInWithFewStored() {
    try (Replica replica = new Replica(scratch.newFile())) {
      replica.takeIn(firstHour, GROUP_EVENTS);
      return replica.takeIn(secondHour, GROUP_EVENTS);
    }
  }
}
