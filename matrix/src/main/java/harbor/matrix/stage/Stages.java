package harbor.matrix.stage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import harbor.node.Listener;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.room.Change;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The stages of the rooms that someone has asked about. On the node's thread. */
public final class Stages {
  private static final int ROOMS_MAX = 512;

  /** The one that was asked about longest ago comes first. */
  private final Map<EventId, StageIndex> indexes = new LinkedHashMap<>();

  public Stages(Node node) {
    node.tell(replica -> replica.listen(new Follower(replica)));
  }

  /** Asks again for as long as the answer is null, so that the node does other work in between. */
  public static <T> CompletableFuture<T> untilRead(Supplier<CompletableFuture<@Nullable T>> ask) {
    return ask.get().thenCompose(found -> found == null ? untilRead(ask) : completedFuture(found));
  }

  /** Null while more of the room is to be read: see {@link #untilRead}. */
  public @Nullable Stage of(Chairs chairs) {
    StageIndex index = indexes.remove(chairs.room().id());
    if (index == null) index = new StageIndex();
    if (indexes.size() == ROOMS_MAX) indexes.remove(indexes.keySet().iterator().next());
    indexes.put(chairs.room().id(), index);
    return index.readOn(chairs.history(), chairs.room()) ? index.stageOf(chairs) : null;
  }

  private final class Follower implements Listener {
    private final Replica replica;

    Follower(Replica replica) {
      this.replica = replica;
    }

    @Override
    public void changed(Change change) {
      Placed placed = change.placed();
      StageIndex index = indexes.get(placed.room());
      Room room = index == null ? null : replica.room(placed.room());
      if (index != null && room != null) index.note(placed, replica.history(), room);
    }

    @Override
    public void reset(EventId room) {
      indexes.remove(room);
    }

    @Override
    public void filledIn(Placed whole) {
      indexes.remove(whole.room());
    }
  }
}
