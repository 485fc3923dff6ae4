package harbor.matrix.feed;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.session.Account;
import harbor.matrix.session.AccountData;
import harbor.matrix.view.Ids;
import harbor.node.Replica;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * When each item of account data last changed. No allowance limits such changes, so in the feed one
 * guest's would push out everyone's news. Here they are bounded by what the user may store.
 */
final class AccountChanges {
  private record Key(String room, String type) {}

  private static final int KEYS_UNCHECKED_MAX = 256;

  private final Feed feed;
  private final Map<UserId, Map<Key, Long>> byItem = new HashMap<>();
  private final Map<UserId, Long> byUser = new HashMap<>();

  AccountChanges(Feed feed) {
    this.feed = feed;
  }

  void note(Replica replica, UserId user, List<AccountData.Item> items) {
    long position = feed.mark();
    byUser.put(user, position);
    Map<Key, Long> positions = byItem.computeIfAbsent(user, same -> new LinkedHashMap<>());
    for (AccountData.Item item : items) positions.put(new Key(item.room(), item.type()), position);
    if (positions.size() <= KEYS_UNCHECKED_MAX) return;
    // The read markers of some rooms may have been dropped to make room.
    Set<Key> stored = new HashSet<>();
    for (AccountData.Item item : AccountData.of(replica, user).items())
      stored.add(new Key(item.room(), item.type()));
    positions.keySet().retainAll(stored);
  }

  /** What has changed, or all if there is no position; of rooms, only those that the user is in. */
  List<AccountData.Item> since(
      @Nullable Long position,
      Replica replica,
      UserId user,
      Map<EventId, MembershipTracker.Tracked> memberships) {
    // A client forgets a room's data when it leaves.
    Set<String> entered = new HashSet<>();
    memberships.forEach(
        (id, tracked) -> {
          if (position != null && tracked.position() >= position) entered.add(Ids.room(id));
        });
    if (position != null && entered.isEmpty() && byUser.getOrDefault(user, -1L) < position)
      return List.of();
    Set<String> scopes = new HashSet<>(Set.of(AccountData.GLOBAL));
    memberships.forEach(
        (id, tracked) -> {
          if (tracked.membership() == Membership.JOINED) scopes.add(Ids.room(id));
        });
    List<AccountData.Item> items = new ArrayList<>();
    Account account = AccountData.of(replica, user);
    for (String scope : scopes)
      if (position == null || entered.contains(scope)) items.addAll(account.itemsIn(scope));
    if (position == null) return items;
    for (Map.Entry<Key, Long> each : byItem.getOrDefault(user, Map.of()).entrySet()) {
      String room = each.getKey().room();
      if (each.getValue() < position || !scopes.contains(room) || entered.contains(room)) continue;
      JsonNode content = account.content(room, each.getKey().type());
      if (!content.isMissingNode())
        items.add(new AccountData.Item(room, each.getKey().type(), content));
    }
    return items;
  }
}
