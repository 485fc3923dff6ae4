package harbor.room.seal;

import harbor.room.History;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys of single posts. A writer gives them to someone whose invitation it had not heard of,
 * who is to read that post and not the earlier ones of its epoch.
 *
 * <p>An author can make a ciphertext that opens under two keys. So each such share names a hash of
 * its key, and a post is damaged for any reader whose key does not give all those hashes.
 */
public final class PostKeys {
  /** A device signs no more in one room, or backdated invitations could use up its allowance. */
  static final int PER_DEVICE_MAX = 256;

  private static final int TRIED_MAX = 4;

  /**
   * What a browser needs to know of one post.
   *
   * @param keyId null if its post keys disagree
   * @param shares those that list the browser
   */
  public record Told(EventId post, @Nullable EventId keyId, List<Placed> shares) {}

  private final History history;
  private final Shares shares;

  PostKeys(History history, Shares shares) {
    this.history = history;
    this.shares = shares;
  }

  /** Of the posts that name one of these shares. */
  public List<Told> toldTo(DeviceId reader, EventId room, Collection<EventId> named) {
    List<Told> all = new ArrayList<>();
    for (EventId id : shares.postKeysIn(room).keySet()) {
      Placed placed = history.placed(id);
      if (placed == null || !(placed.event() instanceof RoomEvent post)) continue;
      EventId share = SealedBody.shareOf(post);
      List<ShareSummary> keys = share != null && named.contains(share) ? of(room, post) : List.of();
      if (keys.isEmpty()) continue;
      List<Placed> listing = new ArrayList<>();
      for (Shares.Found each : listing(reader, room, keys)) listing.add(each.placed());
      EventId keyId = keys.get(0).epoch;
      all.add(new Told(id, allName(keys, keyId) ? keyId : null, listing));
    }
    return all;
  }

  byte @Nullable [] keyFor(List<Device> reader, EventId room, RoomEvent post) {
    for (Device device : reader) {
      for (Shares.Found each : listing(device.id(), room, post)) {
        byte[] key = Epoch.postKeyIn(each.share(), device, room);
        if (key != null) return key;
      }
    }
    return null;
  }

  /** Whether its author has given nobody another key for it. */
  boolean isTheOnlyKey(byte[] key, EventId room, RoomEvent post) {
    List<ShareSummary> keys = of(room, post);
    return keys.isEmpty() || allName(keys, Epoch.idOfPostKey(room, key));
  }

  List<Shares.Found> listing(DeviceId reader, EventId room, RoomEvent post) {
    return listing(reader, room, of(room, post));
  }

  private List<Shares.Found> listing(DeviceId reader, EventId room, List<ShareSummary> keys) {
    List<Shares.Found> listing = new ArrayList<>();
    for (ShareSummary each : keys) {
      if (!each.lists(reader) || listing.size() == TRIED_MAX) continue;
      Shares.Found found = shares.find(room, each.id);
      if (found != null) listing.add(found);
    }
    return listing;
  }

  private static boolean allName(List<ShareSummary> keys, EventId keyId) {
    return keys.stream().allMatch(each -> each.epoch.equals(keyId));
  }

  /** Only the accepted ones, or whoever was removed could still damage her posts. */
  private List<ShareSummary> of(EventId room, RoomEvent post) {
    List<ShareSummary> keys = new ArrayList<>(0);
    for (ShareSummary each : shares.postKeysIn(room).getOrDefault(post.id(), List.of())) {
      Placed placed = history.placed(each.id);
      if (placed != null && history.verdict(placed).isAccepted()) keys.add(each);
    }
    return keys;
  }
}
