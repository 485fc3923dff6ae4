package harbor.lab.bench;

import harbor.lab.bench.Conference.Session;
import harbor.node.postgres.DatabaseUrl;
import harbor.node.postgres.Keys;
import harbor.node.postgres.Postgres;
import harbor.node.store.MemoryStore;
import harbor.node.store.Sqlite;
import harbor.node.store.Store;
import harbor.node.store.StoreLease;
import harbor.node.time.Clock;
import harbor.room.Admission;
import harbor.room.History;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.Notary;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;

/** The same conference in SQLite and in PostgreSQL. They take turns, so both see the same noise. */
public final class StoresBenchmark {
  private static final int ROOMS = 40;
  private static final int EVENTS_PER_PERSON = 67;
  private static final int ROUNDS = 5;
  private static final int FILLING_GROUP_EVENTS = 1_000;

  private record Contender(String name, Store store, History history) {
    Contender(String name, Store store) {
      this(
          name,
          store,
          new History(Conference.VENUE, store.events(), Notary.PLAIN, new History.Observer() {}));
    }

    /** Decodes, checks, places and commits. Returns the milliseconds that this took. */
    double takeIn(List<byte[]> group) {
      long startNanos = System.nanoTime();
      for (byte[] bytes : group) {
        Admission admission = history.add(Event.decode(bytes));
        if (admission != Admission.STORED)
          throw new IllegalStateException("an event was " + admission);
      }
      store.commit();
      return (System.nanoTime() - startNanos) / 1e6;
    }
  }

  private final Report report;
  private final int events;
  private final Conference conference = new Conference(new MemoryStore());
  private final List<Session> sessions = new ArrayList<>();
  private final List<Device> people;
  private int held;

  public StoresBenchmark(PrintStream out, int events) {
    this.report = new Report(out, ROUNDS);
    this.events = events;
    this.people = conference.enrol(Math.max(ROOMS, events / EVENTS_PER_PERSON));
    int members = people.size() / ROOMS;
    for (int room = 0; room < ROOMS; room++) {
      sessions.add(conference.convene(people.subList(room * members, (room + 1) * members)));
    }
  }

  /** The database must be empty: under keys that were just made up, any other refuses us. */
  public void run(Path folder, DatabaseUrl url) throws IOException {
    try (Scratch scratch = new Scratch(folder);
        Store sqlite = Sqlite.open(scratch.newFile(), Sqlite.NO_QUOTA);
        Postgres postgres = new Postgres(url, new Keys(UUID.randomUUID().toString(), ""));
        StoreLease storeLease = Objects.requireNonNull(postgres.claim())) {
      List<Contender> both =
          List.of(new Contender("SQLite", sqlite), new Contender("PostgreSQL", storeLease.store()));
      List<byte[]> setUp = conference.drain();
      for (Contender each : both) each.takeIn(setUp);
      held = setUp.size();
      for (Contender each : both) each.history().directory();
      commit(both, FILLING_GROUP_EVENTS, (events - held) / FILLING_GROUP_EVENTS);
      for (int groupEvents : new int[] {1, 10, 100}) {
        commit(both, groupEvents, Math.max(1, events / 100 / (int) Math.sqrt(groupEvents)));
      }
      for (Contender each : both) start(each);
    }
  }

  private void commit(List<Contender> both, int groupEvents, int groups) {
    double[][] millis = new double[both.size()][groups];
    report.line("%,d commits of %,d events, with %,d stored at first", groups, groupEvents, held);
    for (int group = 0; group < groups; group++) {
      conference.chat(sessions, groupEvents);
      List<byte[]> fresh = conference.drain();
      held += fresh.size();
      for (int i = 0; i < both.size(); i++) millis[i][group] = both.get(i).takeIn(fresh);
    }
    for (int i = 0; i < both.size(); i++) {
      double[] sorted = Arrays.stream(millis[i]).sorted().toArray();
      double perSecond = 1e3 * groups / Arrays.stream(sorted).sum();
      report.line(
          "  %-10s %6.0f commits/s %6.0f events/s; a commit: p50 %.2f ms, p99 %.2f ms, worst %.1f ms",
          both.get(i).name(),
          perSecond,
          perSecond * groupEvents,
          sorted[groups / 2],
          sorted[groups * 99 / 100],
          sorted[groups - 1]);
    }
  }

  /** What a node does between having its store and serving every room, in a JVM that is warm. */
  private void start(Contender contender) {
    double[] seconds = new double[ROUNDS];
    for (int round = 0; round < ROUNDS; round++) {
      long startNanos = System.nanoTime();
      var replica =
          new harbor.node.Replica(
              people.get(0), contender.store(), Notary.PLAIN, Clock.SYSTEM, new Random(1));
      int rooms = replica.history().directory().size();
      seconds[round] = (System.nanoTime() - startNanos) / 1e9;
      if (rooms != ROOMS || replica.status().eventsHeld() != held) {
        throw new IllegalStateException(contender.name() + " lacks events");
      }
    }
    Arrays.sort(seconds);
    report.line(
        "A start on %s with %,d events: %.2f s (%.2f to %.2f)",
        contender.name(), held, seconds[ROUNDS / 2], seconds[0], seconds[ROUNDS - 1]);
  }
}
