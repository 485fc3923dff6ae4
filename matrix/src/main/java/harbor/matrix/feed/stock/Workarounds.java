package harbor.matrix.feed.stock;

import harbor.matrix.feed.Batch;
import harbor.matrix.feed.StockClients;
import harbor.matrix.feed.SyncQuery;
import harbor.matrix.view.ReadCache;
import harbor.node.Replica;
import harbor.node.time.Clock;
import harbor.room.event.EventId;

/** Runs each stock client's sync through a {@link StockClientAdapter}, and times its readings. */
public final class Workarounds implements StockClients {
  private final ReadCache cache;
  private final ScrollRaces races = new ScrollRaces();
  private final long startMillis = Clock.SYSTEM.steadyMillis();

  public Workarounds(ReadCache cache) {
    this.cache = cache;
  }

  @Override
  public Batch adapt(Replica replica, SyncQuery query, Batch batch) {
    StockSync sync = new StockSync(replica, cache, query, batch.afresh());
    return new StockClientAdapter(sync, races, nowMillis()).adapt(batch);
  }

  @Override
  public long maxWaitMillis(SyncQuery query) {
    if (!query.token().searching().isEmpty()) return 0;
    return Math.min(
        query.token().reloads().waitMillis(nowMillis()),
        races.waitMillis(query.client(), nowMillis()));
  }

  @Override
  public void notePlainSync(SyncQuery query) {
    races.noteSync(query.client(), query.token().reloads(), nowMillis());
  }

  @Override
  public void notePage(String client, EventId room, String from) {
    races.notePage(client, room, from, nowMillis());
  }

  private long nowMillis() {
    return Clock.SYSTEM.steadyMillis() - startMillis;
  }
}
