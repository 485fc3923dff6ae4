package harbor.lab.bench;

import harbor.lab.bench.Conference.Session;
import harbor.lab.client.ApiError;
import harbor.lab.client.Message;
import harbor.lab.process.Loner;
import harbor.lab.process.Program;
import harbor.node.folder.Bundle;
import harbor.node.folder.DataFolder;
import harbor.node.folder.Scratch;
import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.event.Body;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.Role;
import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * One real phone lives through a whole conference, which a real home server tells it as fast as it
 * can listen. It is in three session rooms and the announcements. Then it is killed and started
 * again, in turn with a phone that holds nothing.
 */
public final class DaysBenchmark {
  private static final int STAGES = 10;
  private static final int BURSTS_PER_STAGE = 10;
  private static final int PEOPLE_PER_SESSION = 30;
  private static final int SESSION_MEMBERS = 100;

  /** The busiest session, and two quieter ones. */
  private static final List<Integer> SESSIONS_JOINED = List.of(1, 20, 40);

  private static final int PROBES = 41;
  private static final int STARTS = 7;
  private static final int SEARCH_MILLIS_MAX = 300;

  /** What is spent on an event, a send, a page of history and a first sync, in milliseconds. */
  private record Stage(double event, double send, double page, double sync) {}

  private interface Call {
    void run() throws IOException, InterruptedException;
  }

  private final Program program;
  private final Path folder;
  private final Report report;
  private final Conference conference = new Conference(new MemoryStore());
  private final List<Session> rooms = new ArrayList<>();
  private final List<Session> joined = new ArrayList<>();
  private final int elsewhere;
  private int told;
  private int sends;
  private long diskPeakBytes;
  private long restartPeakBytes;

  private DaysBenchmark(Program program, Path folder, int elsewhere, Report report) {
    this.elsewhere = elsewhere;
    this.program = program;
    this.folder = folder;
    this.report = report;
  }

  /**
   * Returns whether every limit was met.
   *
   * @param elsewhere multiplies the talk in the rooms that the phone is not in
   */
  public static boolean run(
      Program program, Path parent, int people, int events, int elsewhere, PrintStream out)
      throws IOException, InterruptedException {
    Report report = new Report(out, 1);
    try (Scratch scratch = Scratch.beside(parent.resolve("bench"))) {
      DaysBenchmark benchmark = new DaysBenchmark(program, scratch.folder(), elsewhere, report);
      benchmark.convene(people);
      benchmark.live(events);
      benchmark.restart();
    }
    return report.allMet();
  }

  private void convene(int count) {
    List<Device> people = conference.enrol(count);
    rooms.add(conference.convene(people));
    int sessions = Math.max(Conference.SESSIONS, count / PEOPLE_PER_SESSION);
    int members = Math.min(SESSION_MEMBERS, Math.max(2, count / PEOPLE_PER_SESSION));
    for (int room = 0; room < sessions; room++) {
      int first = room * (count - members) / (sessions - 1);
      Session session = conference.convene(people.subList(first, first + members));
      conference.act(
          people.get(first), session.id(), new Action.Configure(Body.Setting.NAME, "Café " + room));
      rooms.add(session);
    }
    for (int rank : SESSIONS_JOINED) joined.add(rooms.get(rank));
    joined.add(conference.openAnnouncements());
  }

  private void live(int events) throws IOException, InterruptedException {
    tell();
    String news = folder.resolve("news").toString();
    try (Loner home = enrol(Role.HOME, "home", "--listen", "127.0.0.1:0", "--import", news);
        CountingRelay line = new CountingRelay(home.port());
        Loner phone = enrol(Role.ATTENDEE, "phone", "--home", line.address())) {
      for (int rank : SESSIONS_JOINED) join(rooms.get(rank).id(), phone);
      while (phone.client.roomsAtFirstSight() < joined.size()) Thread.sleep(100);
      awaitAll(phone, home);
      report.line(
          "%9s %9s %16s %9s %9s %12s",
          "in all", "held", "CPU for an event", "send", "page", "first sync");
      List<Stage> stages = new ArrayList<>();
      int messages = events - told;
      for (int i = 0; i < STAGES; i++) stages.add(stage(phone, home, (messages + i) / STAGES));
      // The first stage also pays for compiling the code.
      Stage early = stages.get(1);
      Stage last = stages.get(STAGES - 1);
      report.line("At the end / in the second tenth");
      report.figure("CPU for an event", "x", 1.5, last.event / early.event);
      report.figure("a send", "x", 1.5, last.send / early.send);
      report.figure("a page of history", "x", 1.5, last.page / early.page);
      report.figure("a first sync", "x", 1.5, last.sync / early.sync);
      report.line("At most, in all that time");
      report.figure("resident", " MiB", 100, phone.peakBytes() / 0x1p20);
      report.figure("on disk", " MB", 80, diskPeakBytes / 1e6);
      report.line("  %,.1f MB went over its line, both ways together", line.bytes() / 1e6);
      timeSearches(home);
    }
  }

  private void timeSearches(Loner home) throws IOException, InterruptedException {
    report.line("At the home server, the slowest of %d", PROBES);
    for (String term : List.of("", "cafe 17"))
      report.figure(
          "rooms by '" + term + "'",
          " ms",
          SEARCH_MILLIS_MAX,
          slowestMillis(() -> requireAny(home.client.findRooms(term))));
    for (String term : List.of("g", "guest 17"))
      report.figure(
          "people by '" + term + "'",
          " ms",
          SEARCH_MILLIS_MAX,
          slowestMillis(() -> requireAny(home.client.findPeople(term))));
  }

  private static void requireAny(int found) throws IOException {
    if (found == 0) throw new IOException("a search found nothing");
  }

  private static void join(EventId room, Loner phone) throws IOException, InterruptedException {
    while (true) {
      try {
        phone.client.move(room, "join");
        return;
      } catch (ApiError e) {
        if (!e.isCatchingUp()) throw e;
        Thread.sleep(100);
      }
    }
  }

  private Stage stage(Loner phone, Loner home, int messages)
      throws IOException, InterruptedException {
    Duration before = phone.cpu();
    List<Session> others = new ArrayList<>(rooms);
    others.removeAll(joined);
    for (int burst = 0; burst < BURSTS_PER_STAGE; burst++) {
      int share = (messages + burst) / BURSTS_PER_STAGE;
      conference.chat(rooms, share - 1);
      conference.chat(others, (elsewhere - 1) * share);
      conference.chat(joined.subList(SESSIONS_JOINED.size(), joined.size()), 1);
      tell();
      awaitAll(phone, home);
    }
    EventId busiest = joined.get(0).id();
    Stage stage =
        new Stage(
            (double) phone.cpu().minus(before).toMillis() / messages,
            medianMillis(() -> phone.client.send(busiest, "t" + sends++, "Hello", null)),
            medianMillis(() -> phone.client.newest(busiest, 50)),
            medianMillis(phone.client::roomsAtFirstSight));
    report.line(
        "%,9d %,9d %13.2f ms %6.1f ms %6.1f ms %9.1f ms",
        told, phone.client.status().eventsHeld(), stage.event, stage.send, stage.page, stage.sync);
    return stage;
  }

  private void restart() throws IOException, InterruptedException {
    enrol(Role.ATTENDEE, "empty").close();
    double[] full = new double[STARTS];
    double[] empty = new double[STARTS];
    for (int i = 0; i < STARTS; i++) {
      empty[i] = secondsToServe("empty", 0);
      full[i] = secondsToServe("phone", joined.size());
    }
    report.line(
        "From a kill to the first sync: %s s, against %s s",
        Report.spread(full), Report.spread(empty));
    report.figure("with all stored", " s", 2, Report.median(full));
    report.figure(
        "with all stored / with nothing", "x", 2, Report.median(full) / Report.median(empty));
    report.figure("resident", " MiB", 100, restartPeakBytes / 0x1p20);
  }

  private double secondsToServe(String name, int roomsOwed)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    try (Loner phone = new Loner(program, "phone", folder.resolve(name))) {
      int served = phone.client.roomsAtFirstSight();
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      if (served != roomsOwed) throw new IOException(served + " rooms, and not " + roomsOwed);
      restartPeakBytes = Math.max(restartPeakBytes, phone.peakBytes());
      return seconds;
    }
  }

  private Loner enrol(Role role, String name, String... options)
      throws IOException, InterruptedException {
    Path badge = Files.writeString(folder.resolve(name + ".badge"), conference.issue(role).code());
    List<String> all = new ArrayList<>(List.of("--badge", badge.toString()));
    all.addAll(List.of(options));
    String command = role == Role.HOME ? "home" : "phone";
    return new Loner(program, command, folder.resolve(name), all.toArray(String[]::new));
  }

  /** Through the file that the home server watches. */
  private void tell() throws IOException {
    List<Event> fresh = conference.drain().stream().map(Event::decode).toList();
    new Bundle(Conference.VENUE, fresh).write(folder.resolve("news"));
    told += fresh.size();
  }

  private void awaitAll(Loner phone, Loner home) throws IOException, InterruptedException {
    while (home.client.status().eventsHeld() < told) Thread.sleep(100);
    for (Session room : joined) {
      while (!newest(room, phone).equals(newest(room, home)) || phone.client.status().catchingUp())
        Thread.sleep(100);
    }
    long bytes = 0;
    File store = folder.resolve("phone").resolve(DataFolder.STORE).toFile();
    for (File file : Objects.requireNonNull(store.listFiles())) bytes += file.length();
    diskPeakBytes = Math.max(diskPeakBytes, bytes);
  }

  private static List<EventId> newest(Session room, Loner node)
      throws IOException, InterruptedException {
    return node.client.newest(room.id(), 50).stream().map(Message::id).toList();
  }

  private static double medianMillis(Call call) throws IOException, InterruptedException {
    return Report.median(millisOf(call));
  }

  private static double slowestMillis(Call call) throws IOException, InterruptedException {
    return Arrays.stream(millisOf(call)).max().orElseThrow();
  }

  private static double[] millisOf(Call call) throws IOException, InterruptedException {
    double[] millis = new double[PROBES];
    for (int i = 0; i < PROBES; i++) {
      long startNanos = System.nanoTime();
      call.run();
      millis[i] = (System.nanoTime() - startNanos) / 1e6;
    }
    return millis;
  }
}
