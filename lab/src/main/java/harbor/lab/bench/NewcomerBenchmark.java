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
import java.util.Locale;

/**
 * How soon a new phone is of use after three days of talk. It does what the app does: finds the
 * plenary in the directory and joins it. It posts there, and joins three session rooms.
 *
 * <p>The <em>link time</em> of some events is their bytes at the link's nominal rate: nothing is
 * allowed for losses, framing, round trips or the phone's start.
 */
public final class NewcomerBenchmark {
  static final double POST_SECONDS_MAX = 20;
  static final double LINK_TIMES_MAX = 1.5;

  /** As many as the app shows when it opens a room. In the plenary, one is the newcomer's own. */
  private static final int NEWEST_MESSAGES = 50;

  /** The busiest session, a middling one and the quietest. */
  private static final List<Integer> SESSIONS_JOINED = List.of(1, 20, 40);

  /**
   * In seconds since the phone's start.
   *
   * @param posted the neighbour shows its post
   * @param talk it shows the newest talk of all its rooms
   * @param whole it holds everything
   * @param seemedWhole how long it was behind without saying so
   */
  record Figures(double posted, double talk, double whole, double seemedWhole) {}

  final Past past;
  private final Device newcomer;
  private final List<EventId> sessions = new ArrayList<>();
  private final List<EventId> talk = new ArrayList<>();
  final double talkLinkSeconds;
  final double wholeLinkSeconds;

  public NewcomerBenchmark(int people, int events) {
    past = new Past(people, events);
    newcomer = past.conference.newDevice();
    for (int rank : SESSIONS_JOINED) sessions.add(past.rooms.get(rank).id());
    talk.addAll(past.newestTalk(past.plenary(), NEWEST_MESSAGES - 1));
    for (EventId room : sessions) talk.addAll(past.newestTalk(room, NEWEST_MESSAGES));
    talkLinkSeconds = Visit.linkSeconds(past.bytesOf(past.withAllNeeds(talk)));
    wholeLinkSeconds = Visit.linkSeconds(past.bytesOf(past.everything()));
  }

  /** Returns whether every run met every limit. */
  public boolean run(int seeds, PrintStream out) {
    out.printf(
        Locale.ROOT,
        "The newest %d messages need %,d events: %.0f s of the link. All %,d take %.0f s.%n",
        talk.size(),
        past.withAllNeeds(talk).size(),
        talkLinkSeconds,
        past.everything().size(),
        wholeLinkSeconds);
    boolean allMet = true;
    for (Link.Mode mode : Link.Mode.values()) {
      for (int seed = 1; seed <= seeds; seed++) {
        Figures figures = measure(mode, seed);
        boolean met = meetsLimits(figures);
        allMet &= met;
        out.printf(
            Locale.ROOT,
            "%-9s seed %d: posted %5.1f s; newest talk %4.0f s (%.2fx); everything %4.0f s (%.2fx);"
                + " behind unawares %.0f s: %s%n",
            mode.name().toLowerCase(Locale.ROOT),
            seed,
            figures.posted,
            figures.talk,
            figures.talk / talkLinkSeconds,
            figures.whole,
            figures.whole / wholeLinkSeconds,
            figures.seemedWhole,
            met ? "met" : "MISSED");
      }
    }
    return allMet;
  }

  private boolean meetsLimits(Figures figures) {
    return figures.posted <= POST_SECONDS_MAX
        && figures.talk <= LINK_TIMES_MAX * talkLinkSeconds
        && figures.whole <= LINK_TIMES_MAX * wholeLinkSeconds
        && figures.seemedWhole == 0;
  }

  Figures measure(Link.Mode mode, int seed) {
    Visit visit = arrive(mode, seed);
    double posted = joinAndPost(visit);
    for (EventId room : sessions) visit.act(room, new Action.Join());
    double shown = visit.awaitShown(visit.visitor, talk);
    return new Figures(posted, shown, visit.awaitLevel(), visit.secondsSeemingWhole());
  }

  Visit arrive(Link.Mode mode, int seed) {
    return arrive(mode, seed, 0);
  }

  Visit arrive(Link.Mode mode, int seed, int burst) {
    return new Visit(past, newcomer, new MemoryStore(), mode, seed, burst);
  }

  /** Returns the seconds at which the neighbour shows the post. */
  static double joinAndPost(Visit visit) {
    EventId plenary = visit.findPlenary();
    if (plenary == null) return visit.seconds();
    visit.act(plenary, new Action.Join());
    RoomEvent post = visit.act(plenary, new Action.Post("Hello, I have just arrived", null));
    return post == null ? visit.seconds() : visit.awaitShown(visit.resident, List.of(post.id()));
  }
}
