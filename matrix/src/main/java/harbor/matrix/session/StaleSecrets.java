package harbor.matrix.session;

import harbor.node.Replica;
import harbor.room.identity.UserId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The sessions and passwords that an older copy of the store has, though they had ended since. Each
 * is a line of a note, and begins with its secret's hash. On the node's thread.
 */
final class StaleSecrets {
  private static final int DIGEST_LENGTH = 8;

  private final Map<UserId, List<String>> byUser = new HashMap<>();

  /** Enough to tell one user's apart. */
  static List<String> digestsOf(List<String> lines) {
    return lines.stream()
        .map(line -> line.substring(0, DIGEST_LENGTH))
        .collect(Collectors.toList());
  }

  /** At a start, before the store is brought up to date. */
  void find(Replica replica, UserId user, List<String> stored, DeviceLedger ledger) {
    if (ledger.revisionOf(user) <= Devices.revisionOf(replica, user)) return;
    List<String> live = ledger.secretsOf(user);
    byUser.put(
        user,
        stored.stream()
            .filter(line -> live.stream().noneMatch(line::startsWith))
            .collect(Collectors.toList()));
  }

  boolean includes(UserId user, String line) {
    return byUser.getOrDefault(user, List.of()).contains(line);
  }

  /** Goes with each write that raises the user's revision, since a full disk may have refused. */
  void erase(Replica replica, UserId user) {
    List<String> stale = byUser.get(user);
    if (stale == null) return;
    for (String name : Sessions.notesOfSecrets(replica, user)) {
      if (Sessions.lines(replica.note(name)).stream().noneMatch(stale::contains)) continue;
      replica.reviseNote(
          name,
          note -> {
            List<String> lines = Sessions.lines(note);
            lines.removeAll(stale);
            return String.join("\n", lines);
          },
          asTheNext -> {});
    }
  }
}
