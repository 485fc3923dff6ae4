package harbor.matrix.feed;

import static java.util.Objects.requireNonNull;

import harbor.matrix.view.ReadCache;
import harbor.matrix.view.RoomView;
import harbor.node.Replica;
import harbor.node.store.Delivery;
import harbor.room.event.EventId;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Works out the answer to one sync, from the news since its token and the rooms as they are now.
 */
final class BatchReader {
  private final Replica replica;
  private final ReadCache cache;
  private final Resumption resumption;
  private final SyncQuery query;
  private final Map<EventId, List<FeedItem.Touched>> touched = new HashMap<>();
  private final Set<EventId> reset = new HashSet<>();
  private final Set<EventId> gapsChanged = new HashSet<>();
  private final Set<FeedItem.Personal> personal = new LinkedHashSet<>();
  private final Map<EventId, Delivery> deliveries = new LinkedHashMap<>();

  BatchReader(
      Replica replica,
      ReadCache cache,
      Resumption resumption,
      SyncQuery query,
      List<FeedItem> news) {
    this.replica = replica;
    this.cache = cache;
    this.resumption = resumption;
    this.query = query;
    for (FeedItem item : news) {
      if (item instanceof FeedItem.Touched each) {
        touched.computeIfAbsent(each.room(), room -> new ArrayList<>()).add(each);
      } else if (item instanceof FeedItem.Reset each) {
        reset.add(each.room());
        touched.computeIfAbsent(each.room(), room -> new ArrayList<>());
      } else if (item instanceof FeedItem.GapChanged each && !query.isStock()) {
        gapsChanged.add(each.room());
        touched.computeIfAbsent(each.room(), room -> new ArrayList<>());
      } else if (item instanceof FeedItem.Personal each) {
        personal.add(each);
      } else if (item instanceof FeedItem.Delivered each && each.sender().equals(query.user())) {
        deliveries.put(each.id(), each.delivery());
      }
    }
  }

  Map<EventId, Delivery> deliveries() {
    return deliveries;
  }

  /**
   * @param position where the client stands in the feed; null if nowhere
   */
  List<RoomBatch> rooms(
      Map<EventId, MembershipTracker.Tracked> memberships, @Nullable Long position) {
    Map<EventId, Boolean> isNews = new LinkedHashMap<>();
    memberships.forEach(
        (id, tracked) -> {
          boolean changed = position == null || tracked.position() >= position;
          if (query.filter().rooms().passesRoom(id) && isListed(id, tracked.membership(), changed))
            isNews.put(id, changed);
        });
    List<RoomBatch> rooms = new ArrayList<>();
    TimelineBudget budget = new TimelineBudget(isNews.size());
    isNews.forEach(
        (id, changed) -> {
          RoomBatch room = read(id, changed, position == null, budget);
          if (changed || !room.isEmpty() || room.summary() != null) rooms.add(room);
        });
    return rooms;
  }

  private boolean isListed(EventId id, Membership membership, boolean changed) {
    return switch (membership) {
      case JOINED -> changed || query.fullState() || touched.containsKey(id) || !personal.isEmpty();
      case INVITED -> (changed || query.fullState()) && !isInvitedByIgnored(id);
      case LEFT, BANNED, NONE ->
          changed && (query.since() != null || query.filter().includeLeave());
    };
  }

  private boolean isInvitedByIgnored(EventId id) {
    RoomView view = view(id);
    return view.ignoresSenderOf(requireNonNull(view.room().member(query.user())).since());
  }

  private RoomBatch read(
      EventId id, boolean membershipChanged, boolean afresh, TimelineBudget budget) {
    RoomView view = view(id);
    Membership membership = view.membership();
    boolean departed = membership != Membership.JOINED && membership != Membership.INVITED;
    RoomReader reader = new RoomReader(departed ? view.asDeparted() : view, query, budget);
    if (gapsChanged.contains(id)) reader.noteChangeOfGap();
    for (FeedItem.Touched news : touched.getOrDefault(id, List.of())) reader.note(news);
    for (FeedItem.Personal news : personal) reader.note(news);
    if (departed && !afresh) return reader.departure();
    List<EventId> missed = afresh ? resumption.missed(view, query) : null;
    if (missed != null) return reader.resume(missed);
    return membershipChanged || reset.contains(id) ? reader.afresh() : reader.changes();
  }

  private RoomView view(EventId id) {
    return cache.view(replica, requireNonNull(replica.room(id)), query.reader());
  }
}
