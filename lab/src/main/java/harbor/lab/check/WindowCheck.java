package harbor.lab.check;

import harbor.lab.record.Line;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A node that shows a room's newest messages first tells its client the truth about the gap. */
final class WindowCheck {
  /** A shorter gap is filled in order. */
  private static final int GAP_MESSAGES_MIN = 20;

  /** A message of the final view, as this node came by it. */
  private record Entry(String id, double sentAt, double shownAt) {}

  private final Evidence run;
  private final Findings findings;
  private final String node;
  private final String room;
  private final List<Entry> entries;

  private WindowCheck(Evidence run, Findings findings, Seat seat) {
    this.run = run;
    this.findings = findings;
    this.node = seat.node();
    this.room = seat.room();
    this.entries =
        run.finalViews.messages(room).stream()
            .map(
                id ->
                    new Entry(id, run.timelines.sentAt(id), run.timelines.shownAt(seat.node(), id)))
            .toList();
  }

  static void check(Evidence run, Findings findings) {
    run.observed.windows.forEach(
        (seat, windows) -> {
          if (run.survives(seat.node()) && run.finalViews.first(seat.room()).isPresent())
            new WindowCheck(run, findings, seat).check(windows);
        });
  }

  private void check(List<Line.Window> windows) {
    if (windows.get(windows.size() - 1).from() != null
        && run.finalViews.of(room).containsKey(node)) {
      findings.broken(Promise.WINDOW_CLOSES, node, room);
    }
    int before = 0;
    double since = 0;
    for (Line.Window window : windows) {
      double t = window.t();
      int start = run.timelines.windowStart(node, room, t);
      checkFirstIsShown(window);
      if (start > before) checkSkip(before, start, since, t);
      checkWhole(between(start, entries.size()), t);
      before = start;
      since = t;
    }
  }

  private void checkFirstIsShown(Line.Window window) {
    String first = window.from();
    if (first == null) return;
    boolean known =
        run.finalViews.messages(room).contains(first) || !run.observed.hidden.of(first).isEmpty();
    if (!known || run.timelines.shownAt(node, first) > window.t()) {
      findings.broken(Promise.WINDOW_STARTS_SHOWN, node, room, first);
    }
  }

  private void checkSkip(int before, int start, double since, double t) {
    long skipped =
        run.world.lostDisk(node, since, t)
            ? start
            : between(before, start).stream()
                .filter(entry -> entry.sentAt <= t && t <= entry.shownAt)
                .count();
    if (skipped < GAP_MESSAGES_MIN) findings.broken(Promise.WINDOW_SKIPS_LONG, node, room, skipped);
  }

  /** A hole is a message that the node lacks, though an author whom it shows had seen it. */
  private void checkWhole(List<Entry> window, double t) {
    Map<String, Double> lastWrote = new HashMap<>();
    for (Entry entry : window) {
      if (entry.shownAt > t) continue;
      run.plan
          .message(entry.id)
          .ifPresent(message -> lastWrote.put(message.sender(), message.at()));
    }
    List<Entry> holes =
        window.stream()
            .filter(entry -> entry.sentAt <= t && t < entry.shownAt)
            .filter(entry -> wasSeenByAny(lastWrote, entry))
            .toList();
    if (holes.size() >= GAP_MESSAGES_MIN || holes.stream().anyMatch(hole -> hole.sentAt < 0)) {
      findings.broken(Promise.WINDOW_WHOLE, node, room, "lacks", holes.size());
    }
  }

  private boolean wasSeenByAny(Map<String, Double> lastWrote, Entry entry) {
    return lastWrote.entrySet().stream()
        .anyMatch(
            author ->
                Math.max(entry.sentAt, run.timelines.shownAt(author.getKey(), entry.id))
                    < author.getValue());
  }

  private List<Entry> between(int from, int to) {
    return entries.subList(Math.min(from, entries.size()), Math.min(to, entries.size()));
  }
}
