package harbor.room.seal;

import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The epochs that were made for invitees of whom their maker knew no device, and that no other
 * device was given. Until it grants them, their posts are lost with that one device.
 */
public final class LoneKeys {
  private final History history;
  private final Shares shares;

  LoneKeys(History history, Shares shares) {
    this.history = history;
    this.shares = shares;
  }

  /**
   * The grants by which a post's key has a second holder, which may be none yet. Null if it needs
   * none: its epoch is no lone one, or all whom it was for have gone.
   */
  public @Nullable List<EventId> grantsNeededBy(Placed post) {
    EventId named = post.event() instanceof RoomEvent event ? SealedBody.shareOf(event) : null;
    ShareSummary share = named == null ? null : shares.loneIn(post.room()).get(named);
    if (share == null || !isAwaited(share, post.room())) return null;
    List<EventId> grants = new ArrayList<>();
    for (ShareSummary each : shares.grantsOf(share.epoch, share.author.user(), post.room()))
      if (each.listsAnotherThan(each.author)) grants.add(each.id);
    return grants;
  }

  private boolean isAwaited(ShareSummary share, EventId id) {
    Room room = history.sealedRoom(id);
    return room != null
        && share.invited().stream()
            .map(room::membership)
            .anyMatch(each -> each == Membership.INVITED || each == Membership.JOINED);
  }

  /** The posts for which this event may have changed the answer of {@link #grantsNeededBy}. */
  public List<EventId> postsConcernedBy(Placed event) {
    KeyShare grant = KeyShare.in(event);
    List<EventId> posts = new ArrayList<>();
    if (grant == null ? !isSealedDeparture(event) : !grant.header().isGrant()) return posts;
    for (ShareSummary each : List.copyOf(shares.loneIn(event.room()).values())) {
      boolean isConcerned =
          grant == null
              ? each.invited().contains(event.subject())
              : each.epoch.equals(grant.header().epoch());
      if (!isConcerned) continue;
      for (OrderKey post : shares.postsUnder(each.author, event.room(), each.id))
        posts.add(post.id());
    }
    return posts;
  }

  private boolean isSealedDeparture(Placed event) {
    return Invitations.isDeparture(event)
        && !event.room().equals(EventId.VENUE)
        && history.sealedRoom(event.room()) != null;
  }
}
