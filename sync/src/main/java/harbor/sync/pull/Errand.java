package harbor.sync.pull;

import harbor.room.graph.Placed;
import harbor.room.window.PageEnd;
import harbor.room.window.PageQuery;
import harbor.sync.frame.Answer;
import harbor.sync.frame.Question;
import harbor.sync.lane.Neighbour;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A round of one question, such as for a page: all that its answer names is fetched. */
final class Errand extends Round {
  private final Question question;
  private @Nullable PageEnd end;
  private List<Integer> names = List.of();

  Errand(Means means, Neighbour source, int reach, Question question, boolean urgent) {
    super(means, source, reach);
    this.question = question;
    ask(
        question,
        urgent,
        answer -> {
          if (answer.form() == Answer.Form.UNKNOWN) fail();
          end = answer.end();
          names = answer.names();
          if (end != null) noteCount(answer.count());
          fetch.addLacking(answer.needs(), source, urgent, false);
          fetch.addLacking(answer.names(), source, urgent, false);
        });
  }

  @Override
  boolean advance() {
    if (isAsking() || fetch.review() > 0) return false;
    if (fetch.missed() > 0) fail();
    if (!hasFailed()
        && end != null
        && question instanceof Question.PageOf page
        && !stopsShortOfWindow(page.page(), end)) local.holdings.paging().fetched(page.page(), end);
    return true;
  }

  /** The newest page of a holder that is behind says nothing of the talk that follows it. */
  private boolean stopsShortOfWindow(PageQuery query, PageEnd pageEnd) {
    if (!(query instanceof PageQuery.Newest)
        || !(local.holdings.paging().next(query.room(), 1) instanceof PageQuery.Before edge))
      return false;
    Placed first = local.holdings.placed(edge.event());
    return first != null
        && pageEnd.start().compareTo(first.key()) < 0
        && !names.contains(edge.event().hint());
  }
}
