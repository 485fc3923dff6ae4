package harbor.node.partial;

import harbor.node.commit.StoredHistory;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.room.History;
import harbor.room.identity.Badge;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.sync.Progress;
import org.jspecify.annotations.Nullable;

/**
 * Whether a node holds every room. Sync forgets at each start that a phone is partial, and a
 * restart must not make one pass for whole.
 */
public final class WholeVenueNote {
  private static final Note<Boolean> NOTE = new Note<>("holds.every.room", Codec.BOOLEAN);

  private final StoredHistory storage;
  private final Progress progress;
  private @Nullable Boolean noted;

  public WholeVenueNote(StoredHistory storage, Progress progress) {
    this.storage = storage;
    this.progress = progress;
    this.noted = NOTE.read(storage.store);
  }

  public boolean holdsEveryRoom() {
    if (storage.isHost) return true;
    Boolean known = known();
    // One that has never compared with anyone is all there is of a venue that has no server.
    return known == null ? !knowsOfServer(storage.history()) : known;
  }

  private @Nullable Boolean known() {
    if (progress.isPartial()) return false;
    if (progress.isLevel()) return true;
    return noted;
  }

  private static boolean knowsOfServer(History history) {
    for (UserId user : history.users()) {
      Badge badge = history.badgeOf(user);
      if (badge != null && (badge.role() == Role.GATEWAY || badge.role() == Role.HOME)) return true;
    }
    return false;
  }

  public void write() {
    Boolean known = storage.isHost ? null : known();
    if (known == null || known.equals(noted)) return;
    // A phone can turn partial and whole with each neighbour, which is not worth a commit.
    if (noted != null && known && storage.group().stored.isEmpty()) return;
    NOTE.write(storage.store, known);
    storage.group().answers.add(() -> noted = known);
  }
}
