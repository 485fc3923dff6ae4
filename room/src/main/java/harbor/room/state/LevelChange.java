package harbor.room.state;

import harbor.room.event.PowerLevels;
import harbor.room.event.Right;
import harbor.room.identity.UserId;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The entries in which two tables of levels differ. A {@code SET_POWER} changes only those, so that
 * it does not undo what others changed while its author was cut off from them.
 */
record LevelChange(PowerLevels from, PowerLevels to) {
  /** Null if the result would list too many users. */
  @SuppressWarnings("ReferenceEquality") // Only a shortcut, which saves reading the tables.
  @Nullable PowerLevels applyTo(PowerLevels levels) {
    if (levels == from || levels == to) return to;
    Map<Right, Integer> needed = new EnumMap<>(levels.needed());
    for (Right right : Right.values()) if (changes(right)) needed.put(right, to.neededFor(right));
    Map<UserId, Integer> users = new TreeMap<>(levels.users());
    for (UserId user : users()) {
      Integer level = to.users().get(user);
      if (level == null) users.remove(user);
      else users.put(user, level);
    }
    if (users.size() > PowerLevels.USERS_MAX) return null;
    return new PowerLevels(needed, (changesDefault() ? to : levels).usersDefault(), users);
  }

  /**
   * As {@link #applyTo}, but only for a right that it lowers, or a user or default that it raises,
   * and only where these levels grant less.
   */
  @Nullable PowerLevels applyGrantsTo(PowerLevels levels) {
    Map<Right, Integer> needed = new EnumMap<>(levels.needed());
    for (Right right : Right.values()) {
      int level = to.neededFor(right);
      if (level < from.neededFor(right)) needed.merge(right, level, Math::min);
    }
    Map<UserId, Integer> users = new TreeMap<>(levels.users());
    to.users()
        .forEach(
            (user, level) -> {
              if (level > Math.max(from.of(user), levels.of(user))) users.put(user, level);
            });
    if (users.size() > PowerLevels.USERS_MAX) return null;
    boolean raisesDefault =
        to.usersDefault() > Math.max(from.usersDefault(), levels.usersDefault());
    return new PowerLevels(needed, (raisesDefault ? to : levels).usersDefault(), users);
  }

  /**
   * What other events may rely on when they cite this change. Only the changed entries are held to
   * the level rule, and an author can make up the others. So those are as in {@code earlier}, which
   * is what the author could rely on.
   */
  @SuppressWarnings("ReferenceEquality") // As above.
  PowerLevels grantedAfter(PowerLevels earlier) {
    if (earlier == from) return to;
    Map<Right, Integer> needed = new EnumMap<>(to.needed());
    for (Right right : Right.values()) {
      if (!changes(right)) needed.put(right, earlier.neededFor(right));
    }
    Map<UserId, Integer> users = new TreeMap<>(to.users());
    users.replaceAll((user, level) -> changes(user) ? level : earlier.of(user));
    return new PowerLevels(needed, (changesDefault() ? to : earlier).usersDefault(), users);
  }

  /** Those whose entry is added, changed or removed. */
  Set<UserId> users() {
    Set<UserId> users = new TreeSet<>();
    for (UserId user : from.users().keySet()) if (changes(user)) users.add(user);
    for (UserId user : to.users().keySet()) if (!from.users().containsKey(user)) users.add(user);
    return users;
  }

  private boolean changes(UserId user) {
    return !Objects.equals(from.users().get(user), to.users().get(user));
  }

  boolean changes(Right right) {
    return from.neededFor(right) != to.neededFor(right);
  }

  boolean changesDefault() {
    return from.usersDefault() != to.usersDefault();
  }
}
