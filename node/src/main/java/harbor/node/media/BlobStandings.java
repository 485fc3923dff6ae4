package harbor.node.media;

import harbor.node.Replica;
import harbor.node.media.Media.Standing;
import harbor.node.store.Note;
import harbor.room.History;
import harbor.room.event.BlobId;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.wire.WireWriter;
import harbor.sync.time.Timers;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Judges a blob by the messages that name it, wherever it comes in or goes out. A stub names none,
 * so an erasure leaves a tombstone among the store's notes. It counts while no message names the
 * blob.
 */
final class BlobStandings {
  private static final Note<Boolean> TOMBSTONE = Note.flag("erased-file/", "yes");
  private static final long RETRY_MILLIS = 60_000;

  private final Replica replica;
  private final FileMessages messages;
  private final BlobSweeper sweeper;
  private final Set<BlobId> unsaved = new HashSet<>();
  private final Timers.Alarm retry;

  BlobStandings(Replica replica, FileMessages messages, BlobSweeper sweeper) {
    this.replica = replica;
    this.messages = messages;
    this.sweeper = sweeper;
    this.retry = replica.sideChannel().timers.alarm(() -> unsaved.forEach(this::save));
  }

  /** For a message that has had a file. */
  static boolean isErased(History history, EventId message) {
    Placed placed = history.placed(message);
    return history.end() != null || (placed != null && BlobId.in(placed.event()) == null);
  }

  /**
   * The tombstone is left a day early. At the erasure a phone may no longer know the message's
   * blob, and a kill may come before the note.
   */
  void noteIfDeleted(EventId message) {
    Placed placed = replica.history().placed(message);
    BlobId blob = placed == null ? null : BlobId.in(placed.event());
    if (blob == null || !replica.history().erasures().isDeleted(message)) return;
    messages.add(message, blob);
    leaveTombstone(blob);
  }

  void leaveTombstone(BlobId blob) {
    if (replica.history().end() == null && unsaved.add(blob)) save(blob);
  }

  private void save(BlobId blob) {
    replica.putNote(
        tombstoneOf(blob),
        true,
        refusal -> {
          if (refusal == null) unsaved.remove(blob);
          else retry.within(RETRY_MILLIS);
        });
  }

  private boolean hasTombstone(BlobId blob) {
    return unsaved.contains(blob) || tombstoneOf(blob).isIn(replica);
  }

  /** It is hashed, so as not to tell even the size. */
  private static Note<Boolean> tombstoneOf(BlobId blob) {
    return TOMBSTONE.of(EventId.hashOf(blob.write(new WireWriter()).toBytes()));
  }

  /** Such a blob is neither sought nor stored. */
  boolean isErased(BlobId blob) {
    return replica.history().end() != null
        || (messages.naming(blob).isEmpty() && of(blob).mayBeRemoved());
  }

  /** One message that stands is proof enough. That none does takes the whole history. */
  Standing of(BlobId blob) {
    if (replica.history().end() != null) return Standing.REMOVED;
    List<EventId> naming = messages.naming(blob);
    if (!naming.stream().allMatch(this::isRemoved)) return Standing.IN_USE;
    if (naming.isEmpty() && !hasTombstone(blob))
      return sweeper.isReadingHistory() ? Standing.UNKNOWN : Standing.IN_USE;
    sweeper.readHistoryOnce();
    return sweeper.isReadingHistory() ? Standing.IN_DOUBT : Standing.REMOVED;
  }

  private boolean isRemoved(EventId message) {
    History history = replica.history();
    Placed placed = history.placed(message);
    return isErased(history, message)
        || (placed != null
            && (!history.verdict(placed).shows(placed.kind())
                || history.erasures().isDeleted(message)));
  }
}
