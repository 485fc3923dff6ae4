package harbor.room.state;

import static java.util.Objects.requireNonNull;

import harbor.room.event.PowerLevels;
import harbor.room.identity.UserId;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Each user's level at each position of a walk. It keeps the changes and not the tables, since a
 * small event can make a large table.
 */
final class LevelHistory {
  private static final int UNLISTED = Integer.MIN_VALUE;

  private final NavigableMap<Integer, Integer> defaults = new TreeMap<>();
  private final Map<UserId, NavigableMap<Integer, Integer>> entries = new HashMap<>();
  private final PowerLevels first;

  LevelHistory(PowerLevels first) {
    this.first = first;
    defaults.put(0, first.usersDefault());
  }

  void add(Step step, LevelChange change) {
    if (change.changesDefault()) defaults.put(step.position(), change.to().usersDefault());
    for (UserId user : change.users()) {
      entries
          .computeIfAbsent(user, unused -> new TreeMap<>())
          .put(step.position(), change.to().users().getOrDefault(user, UNLISTED));
    }
  }

  boolean setsDefaultAfter(int position) {
    return defaults.lastKey() > position;
  }

  Set<UserId> entriesSetAfter(int position) {
    Set<UserId> users = new TreeSet<>();
    entries.forEach(
        (user, own) -> {
          if (own.lastKey() > position) users.add(user);
        });
    return users;
  }

  /** Of anyone but the creator. */
  int levelAfter(int position, UserId user) {
    NavigableMap<Integer, Integer> own = entries.get(user);
    Map.Entry<Integer, Integer> last = own == null ? null : own.floorEntry(position);
    int entry = last == null ? first.users().getOrDefault(user, UNLISTED) : last.getValue();
    return entry != UNLISTED ? entry : requireNonNull(defaults.floorEntry(position)).getValue();
  }
}
