package harbor.matrix.api;

import harbor.matrix.http.Fields;
import harbor.matrix.http.MatrixError;
import harbor.matrix.json.PollJson;
import harbor.matrix.poll.Poll;
import harbor.matrix.stage.Chairs;
import harbor.matrix.stage.Tally;
import harbor.matrix.view.Ids;
import harbor.matrix.view.RoomView;
import harbor.node.Replica;
import harbor.room.Action;
import harbor.room.Entry;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;

/** The reactions that Element's response to a poll, and its end, stand for. */
final class PollAnswers {
  private PollAnswers() {}

  static boolean include(String type) {
    return type.equals(PollJson.RESPONSE) || type.equals(PollJson.END);
  }

  /** On the node's thread. */
  static Action actionOf(String type, Fields content, Exchange exchange, Replica replica) {
    EventId target = Ids.parseEvent(content.object("m.relates_to").text("event_id"));
    RoomView view = exchange.readable(replica);
    Placed placed = replica.history().placed(target);
    if (placed == null || !placed.room().equals(view.room().id()) || !view.mayRead(placed))
      throw Exchange.missing(replica, Refusals.unknownEvent());
    Entry entry = view.opened(view.entry(target));
    Poll poll = entry.redaction() == null ? Poll.in(entry) : null;
    if (poll == null) throw MatrixError.invalid("That is no poll.");
    if (type.equals(PollJson.RESPONSE))
      return new Action.React(target, PollJson.ballotIn(content, poll));

    Chairs chairs = new Chairs(replica.history(), view.room(), poll.tags().talk());
    UserId user = exchange.session().user();
    if (!user.equals(target.author()) && !chairs.include(user))
      throw MatrixError.forbidden("Only its author or a moderator can close a poll.");
    return new Action.React(target, Tally.of(poll, placed, chairs, view::opened).closingKey());
  }
}
