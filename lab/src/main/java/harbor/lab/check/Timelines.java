package harbor.lab.check;

import harbor.lab.record.Line;
import harbor.lab.scenario.Deed;
import harbor.lab.scenario.Step;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What each node's timelines held when the set-up ended, and how far back they were whole since.
 */
final class Timelines {
  private final Evidence run;

  /** Those who owe order, and a timely catch-up, for the set-up's messages too. */
  private final Set<String> behind = new HashSet<>();

  Timelines(Evidence run) {
    this.run = run;
    for (String node : run.plan.nodes()) {
      if (run.plan.isArriving(node) || run.plan.node(node).offSince() != null) behind.add(node);
    }
    run.observed.windows.keySet().forEach(seat -> behind.add(seat.node()));
  }

  /** Whether the node must fetch this message of the set-up, and is held to account for that. */
  boolean mustFetch(String node, String id) {
    return behind.contains(node) && !held(node, id);
  }

  /** Whether the set-up left the message in the node's timeline. */
  boolean held(String node, String id) {
    if (sentAt(id) >= run.plan.node(node).holdsUntil()) return false;
    Acts room = run.acts(run.plan.confirmed(id).room());
    return room.isFounder(node)
        || room.on(node).stream().anyMatch(act -> act.is(Deed.Join.class) && act.step().at() < 0);
  }

  /** The time of the step that made the message; zero if none did. */
  double sentAt(String id) {
    return run.plan
        .message(id)
        .map(Message::at)
        .or(() -> run.plan.attackBehind(id).map(Step.Attack::at))
        .orElse(0.0);
  }

  /** Minus infinity if it was held from the start, and infinite if it never came. */
  double shownAt(String node, String id) {
    return held(node, id) ? Double.NEGATIVE_INFINITY : run.observed.shown.at(id, node);
  }

  /** When the node showed a lasting message within its window, and did not just quote it. */
  double readableAt(String node, String room, String id) {
    double shownAt = run.observed.shown.at(id, node);
    List<Line.Window> windows = windows(node, room);
    if (windows.isEmpty()) return shownAt;
    int place = run.finalViews.place(id);
    if (windowStart(node, room, shownAt) <= place) return shownAt;
    for (Line.Window window : windows) {
      if (window.t() > shownAt && windowStart(node, room, window.t()) <= place) return window.t();
    }
    return Double.POSITIVE_INFINITY;
  }

  /** The place in the final view from which the node had said, by then, that the room is whole. */
  int windowStart(String node, String room, double t) {
    String first = windowFrom(windows(node, room), t);
    if (first == null) return 0;
    if (run.finalViews.list(first)) return run.finalViews.place(first);
    // It was withdrawn.
    double firstAt = sentAt(first);
    return (int) run.finalViews.messages(room).stream().filter(id -> sentAt(id) < firstAt).count();
  }

  private static @Nullable String windowFrom(List<Line.Window> windows, double t) {
    for (int i = windows.size() - 1; i >= 0; i--) {
      if (windows.get(i).t() <= t) return windows.get(i).from();
    }
    return null;
  }

  private List<Line.Window> windows(String node, String room) {
    return run.observed.windows.getOrDefault(new Seat(node, room), List.of());
  }
}
