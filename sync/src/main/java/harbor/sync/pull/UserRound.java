package harbor.sync.pull;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.sync.frame.Answer;
import harbor.sync.frame.Question;
import harbor.sync.lane.Neighbour;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A comparison of what concerns this node's user: enrolments, name, memberships and invitations.
 */
final class UserRound extends Round {
  /**
   * @param lackedByServer is told of each room in which a server lacks one of those events
   */
  UserRound(
      Means means, Neighbour source, int reach, boolean urgent, Consumer<EventId> lackedByServer) {
    super(means, source, reach);
    List<Event> own = context.holdings.about(context.self().user());
    ask(
        new Question.Mine(context.self(), QueryEvaluator.sumOf(own)),
        urgent,
        answer -> {
          fetchJob.addLacking(answer, source, urgent);
          if (answer.whole() && answer.form() == Answer.Form.LISTING)
            giveBack(own, new HashSet<>(answer.names()), lackedByServer);
        });
  }

  private void giveBack(List<Event> own, Set<Integer> listed, Consumer<EventId> lackedByServer) {
    Queue<Integer> personal = new ArrayDeque<>();
    for (Event event : own) {
      int hint = event.id().hint();
      Placed placed = listed.contains(hint) ? null : context.holdings.placed(event.id());
      if (placed == null || !context.self().user().equals(placed.subject())) continue;
      if (placed.room().equals(EventId.VENUE)) personal.add(hint);
      else lackedByServer.accept(placed.room());
    }
    if (!personal.isEmpty()) offer(Question.PEOPLE, personal);
  }

  @Override
  boolean advance() {
    if (isAsking() || fetchJob.review() > 0) return false;
    if (fetchJob.missed() > 0) fail();
    return true;
  }
}
