package harbor.matrix.api;

import harbor.matrix.view.ReadCache;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.room.event.EventId;
import harbor.sync.link.Power;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Reads a server's names and public rooms just after its start, a few in each turn. The first to
 * look for one would otherwise hold everyone up for seconds.
 */
final class WarmUp {
  private static final int NAMES_PER_TURN = 256;
  private static final int ROOMS_PER_TURN = 4;

  private final Node node;
  private final ReadCache cache;
  private @Nullable Iterator<EventId> rooms;

  private WarmUp(Node node, ReadCache cache) {
    this.node = node;
    this.cache = cache;
  }

  static void begin(Node node, ReadCache cache) {
    new WarmUp(node, cache).goOn();
  }

  /** After a failure, the rest is read when it is needed. */
  private void goOn() {
    var unused =
        node.ask(this::readSome)
            .thenAccept(
                hasMore -> {
                  if (hasMore) goOn();
                });
  }

  private boolean readSome(Replica replica) {
    if (Replica.usualPower(replica.device()) != Power.MAINS) return false;
    if (cache.names().loadSome(NAMES_PER_TURN)) return true;
    if (rooms == null) rooms = replica.history().publicRooms().candidateIds().iterator();
    for (int i = 0; i < ROOMS_PER_TURN && rooms.hasNext(); i++)
      replica.history().publicRooms().prepare(rooms.next());
    return rooms.hasNext();
  }
}
