package harbor.node;

import harbor.room.Refused;
import harbor.room.event.RoomEvent;

/**
 * Composes an event for a device whose key is in a browser, and stores nothing. The event's
 * signature is a placeholder: the browser signs it, and it comes back as an {@link Upload}.
 *
 * @param notBefore the least time in the order that the event may have. It keeps the event after
 *     the browser's last one, even if this node has not got that yet
 */
record Drafting(
    Request request, long notBefore, Answer answer, Archive archive, Readiness readiness)
    implements Write {
  @Override
  public Runnable apply(Group group) throws Refused {
    // The browser uploads its past before it asks for a draft, so there is none to wait for.
    readiness.born(request.author().id());
    readiness.check(request);
    try {
      long time = Math.max(notBefore, readiness.wallMillis());
      RoomEvent draft =
          archive.history().compose(request.author(), request.room(), request.action(), time);
      return () -> answer.confirmed(draft);
    } catch (Refused refusal) {
      throw readiness.qualify(refusal, request.action());
    }
  }

  @Override
  public void refuse(Refused refusal) {
    answer.refused(refusal);
  }
}
