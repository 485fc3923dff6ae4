package harbor.node;

import harbor.room.Refused;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import java.util.concurrent.CompletableFuture;

/**
 * Composes an event for a device whose key is in a browser, and stores nothing. The event's
 * signature is a placeholder: the browser signs it, and it comes back as an {@link Upload}.
 *
 * @param notBefore the least time in the order that the event may have. It keeps the event after
 *     the browser's last one, even if this node has not got that yet
 */
record Drafting(
    Request request,
    long notBefore,
    CompletableFuture<Placed> draft,
    Archive archive,
    Readiness readiness,
    Clock clock)
    implements Write {
  @Override
  public Runnable apply(Group group) throws Refused {
    // The browser uploads its past before it asks for a draft, so there is none to wait for.
    readiness.born(request.author().id());
    readiness.check(request, archive.history());
    try {
      long time =
          Math.max(notBefore, archive.orderClock.timeToSign(request.room(), archive.history()));
      RoomEvent event =
          archive
              .history()
              .compose(
                  request.author(),
                  request.room(),
                  request.action(),
                  clock.wallMillis(),
                  time,
                  null);
      Placed placed = archive.history().placeOf(event);
      return () -> draft.complete(placed);
    } catch (Refused refusal) {
      throw readiness.qualify(refusal, request.action());
    }
  }

  @Override
  public void refuse(Refused refusal) {
    draft.completeExceptionally(refusal);
  }
}
