package harbor.lab.bench;

import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.sync.link.Link;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * How soon a new phone is of use after three days of talk. Each figure is in seconds since the
 * phone's start, and comes from a visit of its own.
 *
 * <p>The <em>link time</em> of some events is their bytes at the link's nominal rate: nothing is
 * allowed for losses, framing, round trips or the phone's start.
 */
public final class NewcomerBenchmark {
  static final double POST_SECONDS_MAX = 20;
  static final double ONE_ROOM_SECONDS_MAX = 12;
  static final double FOUR_ROOMS_SECONDS_MAX = 20;
  static final double THROUGH_STRANGERS_SECONDS_MAX = 20;
  static final double LINK_TIMES_MAX = 1.5;

  /** As many as the app shows when it opens a room. */
  private static final int NEWEST_MESSAGES = 50;

  /**
   * @param linkTimes until it holds all of its four rooms
   * @param seemedWhole the seconds for which it was behind without saying so
   */
  record CatchUp(double linkTimes, double seemedWhole) {}

  final Past past;
  private final Device newcomer;

  /** The plenary, the busiest session, a middling one and the quietest. */
  private final List<EventId> rooms;

  public NewcomerBenchmark(int people, int events) {
    past = new Past(people, events);
    newcomer = past.conference.newDevice();
    rooms = IntStream.of(0, 1, 20, 40).mapToObj(rank -> past.rooms.get(rank).id()).toList();
  }

  /** Returns whether every limit was met. */
  public boolean run(int seeds, PrintStream out) {
    Report report = new Report(out, 1);
    describe("The newest talk of one room", newestTalk(rooms.subList(0, 1)), report);
    describe("The newest talk of four rooms", newestTalk(rooms), report);
    describe("All of the four", past.allOf(rooms), report);
    for (Link.Mode mode : Link.Mode.values()) {
      report.line("%s, %d seeds: the median and range, and then nine of ten", mode, seeds);
      sweep("one room", ONE_ROOM_SECONDS_MAX, seeds, seed -> open(1, 0, mode, seed), report);
      sweep("four rooms", FOUR_ROOMS_SECONDS_MAX, seeds, seed -> open(4, 0, mode, seed), report);
      sweep(
          "one room through two strangers",
          THROUGH_STRANGERS_SECONDS_MAX,
          seeds,
          seed -> open(1, 2, mode, seed),
          report);
      double[] posted = sorted(seeds, seed -> joinAndPost(arrive(mode, seed)));
      report.figure("posted, on the worst seed", " s", POST_SECONDS_MAX, posted[seeds - 1]);
      CatchUp whole = catchUp(mode, 1);
      report.figure("all of the four / link time, seed 1", "x", LINK_TIMES_MAX, whole.linkTimes);
      report.figure("behind without saying so, seed 1", " s", 0, whole.seemedWhole);
    }
    return report.allMet();
  }

  private void describe(String what, List<EventId> events, Report report) {
    List<EventId> all = List.copyOf(past.withAllNeeds(events));
    double seconds = Visit.linkSeconds(past.bytesOf(all));
    report.line("%s needs %,d events: %,.1f s of the link.", what, all.size(), seconds);
  }

  private static void sweep(
      String label, double limit, int seeds, IntToDoubleFunction visit, Report report) {
    double[] seconds = sorted(seeds, visit);
    report.line("  %-36s %s", label, Report.spread(seconds));
    report.figure("", " s", limit, seconds[(int) Math.ceil(0.9 * seeds) - 1]);
  }

  static double[] sorted(int seeds, IntToDoubleFunction visit) {
    return IntStream.rangeClosed(1, seeds).mapToDouble(visit).sorted().toArray();
  }

  /** Joins rooms by their ids as it starts, and returns when it shows their newest talk. */
  double open(int roomCount, int strangers, Link.Mode mode, int seed) {
    Visit visit =
        new Visit(past, newcomer, new MemoryStore(), new Visit.Hall(mode, strangers, 0), seed);
    List<EventId> joined = rooms.subList(0, roomCount);
    joined.forEach(visit::join);
    visit.awaitJoined(joined);
    return visit.awaitInWindows(newestTalk(joined));
  }

  CatchUp catchUp(Link.Mode mode, int seed) {
    Visit visit = arrive(mode, seed);
    rooms.forEach(visit::join);
    double linkSeconds = Visit.linkSeconds(past.bytesOf(past.withAllNeeds(past.allOf(rooms))));
    return new CatchUp(visit.awaitOwnRooms() / linkSeconds, visit.secondsSeemingWhole());
  }

  private List<EventId> newestTalk(List<EventId> of) {
    List<EventId> talk = new ArrayList<>();
    for (EventId room : of) talk.addAll(past.newestTalk(room, NEWEST_MESSAGES));
    return talk;
  }

  Visit arrive(Link.Mode mode, int seed) {
    return arrive(mode, seed, 0);
  }

  Visit arrive(Link.Mode mode, int seed, int burst) {
    return new Visit(past, newcomer, new MemoryStore(), new Visit.Hall(mode, 0, burst), seed);
  }

  /** Finds the plenary in the directory. Returns the seconds at which the resident shows a post. */
  static double joinAndPost(Visit visit) {
    EventId plenary = visit.findPlenary();
    if (plenary == null) return visit.seconds();
    visit.act(plenary, new Action.Join());
    RoomEvent post = visit.act(plenary, new Action.Post("Hello, I have just arrived", null));
    return post == null ? visit.seconds() : visit.awaitShown(visit.resident, List.of(post.id()));
  }
}
