package harbor.matrix.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import harbor.matrix.http.MatrixError;
import harbor.matrix.poll.Poll;
import harbor.matrix.stage.Chairs;
import harbor.matrix.stage.Mark;
import harbor.matrix.stage.Stage;
import harbor.matrix.stage.StageItem;
import harbor.matrix.stage.Stages;
import harbor.node.Replica;
import harbor.room.Action;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Does for a chair's stock client what the app does by itself, in {@code marks.ts}. */
record ChairsActs(Exchange exchange, Stages stages) {
  /** Whether it would put something on the screen, if a chair did it. */
  static boolean mayInclude(Action action) {
    return action instanceof Action.React react
        ? Mark.isApproval(react.key())
        : action instanceof Action.Post post && post.text().startsWith(Poll.MARK);
  }

  /** The answer is the action's own, whatever comes of the marks that follow it. */
  CompletableFuture<RoomEvent> send(Action action, Supplier<CompletableFuture<RoomEvent>> submit) {
    return exchange
        .node()
        .ask(replica -> checked(action, replica))
        .thenCompose(same -> submit.get())
        .thenCompose(event -> markDisplaced(event.id()).handle((done, refusal) -> event));
  }

  /** A host that lacks the edit would take the mark for the first wording, which she never read. */
  private Action checked(Action action, Replica replica) {
    if (!(action instanceof Action.React react) || Mark.namesVersion(react.key())) return action;
    Chairs chairs = chairsOf(react.target(), replica);
    if (chairs != null && !chairs.room().editsOf(react.target()).isEmpty())
      throw MatrixError.forbidden("This was edited, so it can be approved only in Harbor's app.");
    return action;
  }

  private CompletableFuture<?> markDisplaced(EventId act) {
    if (exchange.session().keyInBrowser()) return completedFuture(null);
    return Stages.<List<EventId>>untilRead(
            () -> exchange.node().ask(replica -> displacedBy(act, replica)))
        .thenCompose(
            items -> {
              CompletableFuture<?> all = completedFuture(null);
              for (EventId each : items) {
                Action answered = new Action.React(each, Mark.ANSWERED);
                all = all.thenCompose(done -> exchange.submit(exchange.roomId(), answered));
              }
              return all;
            });
  }

  /** Null while more of the room is to be read. */
  private @Nullable List<EventId> displacedBy(EventId id, Replica replica) {
    Placed act = replica.history().placed(id);
    if (act == null) return List.of();
    EventId reactedTo = act.kind() == Kind.REACTION ? act.target() : null;
    Chairs chairs = chairsOf(reactedTo == null ? id : reactedTo, replica);
    if (chairs == null) return List.of();
    Stage stage = stages.of(chairs);
    return stage == null ? null : stage.displacedBy(act.key());
  }

  /** Null unless it is a question or a poll of this room, and the user is one of its chairs. */
  private @Nullable Chairs chairsOf(EventId item, Replica replica) {
    Placed placed = replica.history().placed(item);
    Room room = replica.room(exchange.roomId());
    if (placed == null || room == null || room.isSealed() || !placed.room().equals(room.id()))
      return null;
    String talk = StageItem.talkOf(placed);
    Chairs chairs = talk == null ? null : new Chairs(replica.history(), room, talk);
    return chairs != null && chairs.include(exchange.session().user()) ? chairs : null;
  }
}
