package harbor.room.state;

import harbor.room.event.PowerLevels;
import harbor.room.event.Right;
import harbor.room.identity.UserId;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The entries of the levels that a walk's changes have set so far. A {@code SET_POWER} of the older
 * form replaces the whole table, as it did when it was signed, but for these.
 */
final class ChangedEntries {
  private final Set<Right> rights = EnumSet.noneOf(Right.class);
  private final Set<UserId> users = new HashSet<>();
  private boolean hasDefault;

  void add(LevelChange change) {
    for (Right right : Right.values()) if (change.changes(right)) rights.add(right);
    users.addAll(change.users());
    hasDefault |= change.changesDefault();
  }

  boolean contains(UserId user) {
    return users.contains(user);
  }

  /** A table, with these entries as they are now. Null if it would list too many users. */
  @Nullable PowerLevels keptIn(PowerLevels table, PowerLevels now) {
    if (rights.isEmpty() && users.isEmpty() && !hasDefault) return table;
    Map<Right, Integer> needed = new EnumMap<>(table.needed());
    for (Right right : rights) needed.put(right, now.neededFor(right));
    Map<UserId, Integer> listed = new TreeMap<>(table.users());
    listed.keySet().removeIf(users::contains);
    now.users()
        .forEach(
            (user, level) -> {
              if (users.contains(user)) listed.put(user, level);
            });
    if (listed.size() > PowerLevels.USERS_MAX) return null;
    return new PowerLevels(needed, (hasDefault ? now : table).usersDefault(), listed);
  }
}
