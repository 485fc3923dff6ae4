package harbor.node.signing;

import harbor.node.commit.Request;
import harbor.room.Refused;
import harbor.room.event.RoomEvent;
import java.util.concurrent.CompletableFuture;

/** Called exactly once for each {@link Request}, unless the node stops first. */
public interface Answer {
  /** The event is durable on this device. */
  void confirmed(RoomEvent event);

  void refused(Refused refusal);

  static Answer completing(CompletableFuture<RoomEvent> future) {
    return new Answer() {
      @Override
      public void confirmed(RoomEvent event) {
        future.complete(event);
      }

      @Override
      public void refused(Refused refusal) {
        future.completeExceptionally(refusal);
      }
    };
  }
}
