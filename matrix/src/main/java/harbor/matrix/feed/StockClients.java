package harbor.matrix.feed;

import harbor.node.Replica;
import harbor.room.event.EventId;

/**
 * What is done for clients that know nothing of Harbor. Any thread may call it, but where noted.
 */
public interface StockClients {
  /** Turns what Harbor's app would be told into plain Matrix. On the node's thread. */
  Batch adapt(Replica replica, SyncQuery query, Batch batch);

  /** The longest that the sync should wait: the client may be due to read a room again. */
  long maxWaitMillis(SyncQuery query);

  /** The sync is answered with plain talk, which needs no adapting. */
  void notePlainSync(SyncQuery query);

  /** The client has asked for the page of a room's history before a page token. */
  void notePage(String client, EventId room, String from);
}
