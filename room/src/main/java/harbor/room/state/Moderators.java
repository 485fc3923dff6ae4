package harbor.room.state;

import static java.util.Objects.requireNonNull;

import harbor.room.event.PowerLevels;
import harbor.room.event.Right;
import harbor.room.graph.OrderKey;
import harbor.room.identity.UserId;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Where in a room's order each user's levels began and ceased to give the right to redact. The last
 * entry for each is always what the levels in force say. No verdict depends on it.
 */
public final class Moderators {
  public enum Office {
    HELD,
    NOT_HELD,
    /** The user is not listed, as everyone is at first. */
    BY_DEFAULT
  }

  private final NavigableMap<OrderKey, Office> byDefault = new TreeMap<>();
  private final Map<UserId, NavigableMap<OrderKey, Office>> listed = new HashMap<>();

  Moderators(OrderKey creation, PowerLevels levels) {
    byDefault.put(creation, officeAt(levels.usersDefault(), levels));
    for (UserId user : levels.users().keySet()) note(user, creation, levels, false);
  }

  /**
   * @param meant the users whose entries its author changed, even if another had done so already
   */
  void add(OrderKey key, LevelChange inForce, Set<UserId> meant) {
    PowerLevels next = inForce.to();
    note(byDefault, key, officeAt(next.usersDefault(), next), false);
    Set<UserId> users = new HashSet<>(inForce.users());
    users.addAll(meant);
    if (inForce.changes(Right.REDACT)) users.addAll(next.users().keySet());
    for (UserId user : users) note(user, key, next, meant.contains(user));
  }

  private void note(UserId user, OrderKey key, PowerLevels levels, boolean isMeant) {
    Integer level = levels.users().get(user);
    Office office = level == null ? Office.BY_DEFAULT : officeAt(level, levels);
    note(listed.computeIfAbsent(user, same -> new TreeMap<>()), key, office, isMeant);
  }

  /**
   * The walk may take two concurrent changes against their order. Of equal ones the first counts.
   */
  private static void note(
      NavigableMap<OrderKey, Office> changes, OrderKey key, Office office, boolean isMeant) {
    Map.Entry<OrderKey, Office> last = changes.lastEntry();
    if (last != null && last.getValue() == office && !(isMeant && key.compareTo(last.getKey()) < 0))
      return;
    changes.tailMap(key, true).clear();
    changes.put(key, office);
  }

  private static Office officeAt(int level, PowerLevels levels) {
    return level >= levels.neededFor(Right.REDACT) ? Office.HELD : Office.NOT_HELD;
  }

  /** Whether the user held office at that place in the order. */
  public boolean included(UserId user, OrderKey key) {
    Map.Entry<OrderKey, Office> own = changesOf(user).floorEntry(key);
    Map.Entry<OrderKey, Office> entry =
        own == null || own.getValue() == Office.BY_DEFAULT ? byDefault.floorEntry(key) : own;
    return entry != null && entry.getValue() == Office.HELD;
  }

  /** Those who were once listed in office and are out of it now, with the change that did that. */
  public Map<UserId, OrderKey> former() {
    Map<UserId, OrderKey> former = new HashMap<>();
    listed.forEach(
        (user, changes) -> {
          for (Map.Entry<OrderKey, Office> each : changes.entrySet()) {
            OrderKey end = each.getValue() == Office.HELD ? changes.higherKey(each.getKey()) : null;
            if (end != null) former.put(user, end);
          }
          if (requireNonNull(changes.lastEntry()).getValue() == Office.HELD) former.remove(user);
        });
    return former;
  }

  /** Everyone who was ever listed. */
  public Set<UserId> users() {
    return Collections.unmodifiableSet(listed.keySet());
  }

  public NavigableMap<OrderKey, Office> changesOf(UserId user) {
    return Collections.unmodifiableNavigableMap(listed.getOrDefault(user, new TreeMap<>()));
  }

  public NavigableMap<OrderKey, Office> changesOfDefault() {
    return Collections.unmodifiableNavigableMap(byDefault);
  }
}
