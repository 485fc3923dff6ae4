package harbor.room.seal;

import harbor.room.History;
import harbor.room.KeyTracker;
import harbor.room.event.Kind;
import harbor.room.event.SignOut;
import harbor.room.graph.EventStore;
import harbor.room.graph.Placed;
import harbor.room.graph.SignOuts;

/**
 * The end-to-end encryption of sealed rooms, as docs/encryption.md defines it. No rule reads it.
 */
public final class Sealing implements KeyTracker {
  public final Sealer sealer;
  public final Opener opener;
  public final KeyGrants keyGrants;
  public final PostKeys postKeys;
  public final LoneKeys loneKeys;
  public final SignOuts signOuts;

  private final History history;
  private final Shares shares;

  private Sealing(History history, EventStore store) {
    this.history = history;
    shares = new Shares(history, store);
    signOuts = new SignOuts(store);
    postKeys = new PostKeys(history, shares);
    loneKeys = new LoneKeys(history, shares);
    keyGrants = new KeyGrants(history, store, shares);
    sealer = new Sealer(history, store, shares, keyGrants);
    opener = new Opener(history, shares, keyGrants, postKeys);
  }

  public static Sealing of(History history) {
    return (Sealing) history.keyTracker(Sealing::new);
  }

  @Override
  public void placed(Placed placed) {
    shares.placed(placed);
    if (SignOut.is(placed.event())) {
      signOuts.reconsider(placed.roomEvent().sender());
      keyGrants.reconsiderDevicesOf(placed.roomEvent().sender());
    }
    Kind kind = placed.kind();
    if (kind.isPost()) keyGrants.reconsiderPostsOf(placed.roomEvent().device(), placed.room());
    if (!KeyShare.is(placed) && !kind.isState() && !kind.revokes() && kind != Kind.ENROLMENT)
      return;
    opener.reconsider(placed.room());
    keyGrants.reconsider(placed);
  }

  @Override
  public boolean isLateKey(Placed placed) {
    KeyShare share = KeyShare.in(placed);
    return share != null
        && (share.header().isGrant()
            || share.isPostKeyIn(placed)
            || history.isOverdrawn(placed.id()));
  }
}
