package harbor.lab.check;

import harbor.lab.record.Line;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Nothing is listed or shown before what it answers, or before its sender's earlier messages. */
record OrderCheck(Evidence run, Findings findings) {
  private static final int NODES_NAMED = 3;

  void check() {
    Map<Seat, Message> latest = new HashMap<>();
    for (Message message : run.plan.messages()) {
      Line.Sent sent = run.observed.sent.get(message.id());
      if (sent == null) continue;
      String answered = sent.replyTo();
      checkSentAsReply(message, sent);
      if (answered != null) {
        checkFollows(Promise.REPLIES_FOLLOW, run.plan.confirmed(answered), message, true);
      }
      Message previous = latest.put(new Seat(message.sender(), message.room()), message);
      if (previous == null) continue;
      boolean answers = previous.id().equals(answered);
      if (answers || !run.world.lostDisk(message.sender(), previous.at(), message.at())) {
        checkFollows(Promise.SENDER_ORDER, previous, message, answers);
      } else if (couldLearnOf(previous, message)) {
        checkListedAfter(Promise.SENDER_ORDER, previous, message);
      }
    }
  }

  private void checkSentAsReply(Message message, Line.Sent sent) {
    String meant = message.replyTo();
    if (meant == null || meant.equals(sent.replyTo())) return;
    if (run.observed.shown.at(meant, message.sender()) < message.at()
        && run.observed.hidden.of(meant).isEmpty()
        && !run.world.lostDisk(message.sender(), 0, message.at())) {
      findings.broken(Promise.SENT_AS_REPLIES, message.id());
    }
  }

  /** Whether a sender that lost its disk had a path to someone who showed its earlier message. */
  private boolean couldLearnOf(Message earlier, Message later) {
    return run.observed.shown.of(earlier.id()).entrySet().stream()
        .filter(shown -> !shown.getKey().equals(later.sender()) && shown.getValue() < later.at())
        .anyMatch(shown -> run.world.route(later.sender(), shown.getKey(), later.at()).isPresent());
  }

  private void checkFollows(Promise promise, Message earlier, Message later, boolean answers) {
    checkListedAfter(promise, earlier, later);
    // A removed sender's message may be hidden for a time.
    if (bothLast(earlier, later) && !run.acts(later.room()).mayHaveRemoved(earlier.sender())) {
      checkShownAfter(promise, earlier, later, answers);
    }
  }

  private void checkListedAfter(Promise promise, Message earlier, Message later) {
    if (bothLast(earlier, later)
        && run.finalViews.place(earlier.id()) >= run.finalViews.place(later.id())) {
      findings.broken(promise, earlier.id(), later.id());
    }
  }

  /** A sender's earlier message may wait in a gap, but not one that the later one answers. */
  private void checkShownAfter(Promise promise, Message earlier, Message later, boolean answers) {
    List<String> hasty =
        run.observed.shown.of(later.id()).entrySet().stream()
            .filter(shown -> run.observed.shown.at(earlier.id(), shown.getKey()) > shown.getValue())
            .filter(
                shown ->
                    !earlier.isSetUp() || run.timelines.mustFetch(shown.getKey(), earlier.id()))
            .filter(
                shown ->
                    answers || !isInGap(earlier, shown.getKey(), later.room(), shown.getValue()))
            .map(Map.Entry::getKey)
            .filter(run::survives)
            .limit(NODES_NAMED)
            .toList();
    if (!hasty.isEmpty()) {
      findings.broken(promise, earlier.id(), later.id(), "on", String.join(" ", hasty));
    }
  }

  private boolean isInGap(Message message, String node, String room, double t) {
    return run.finalViews.place(message.id()) < run.timelines.windowStart(node, room, t);
  }

  private boolean bothLast(Message earlier, Message later) {
    return run.finalViews.list(earlier.id()) && run.finalViews.list(later.id());
  }
}
