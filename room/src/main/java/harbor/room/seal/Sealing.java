package harbor.room.seal;

import harbor.room.History;
import harbor.room.event.Kind;
import harbor.room.graph.EventStore;
import harbor.room.graph.Placed;

/**
 * The end-to-end encryption of sealed rooms, as docs/encryption.md defines it. No rule reads it.
 */
public final class Sealing {
  public final Sealer sealer;
  public final Opener opener;
  public final Grants grants;

  private final History history;
  private final Shares shares;

  public Sealing(History history, EventStore store) {
    this.history = history;
    shares = new Shares(history);
    sealer = new Sealer(history, store, shares);
    grants = new Grants(history, store, shares);
    opener = new Opener(history, shares, grants);
  }

  /** Must hear of every event that is placed. */
  public void placed(Placed placed) {
    boolean isShare = KeyShare.is(placed);
    if (isShare) shares.placed(placed);
    if (isShare || placed.kind() == Kind.JOIN) opener.reconsider(placed.room());
  }

  /** Whether the event may open posts that were shown without it. */
  public boolean isLateKey(Placed placed) {
    KeyShare share = KeyShare.in(placed);
    return share != null && (share.header().isGrant() || history.isOverdrawn(placed.id()));
  }
}
