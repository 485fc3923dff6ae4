package harbor.matrix.feed.stock;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import harbor.matrix.feed.RoomBatch;
import harbor.matrix.feed.SyncToken;
import harbor.matrix.feed.SyntheticEvent;
import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.RoomView;
import harbor.room.Entry;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.graph.Relation;
import harbor.room.state.Membership;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Brings a stock client to the text that an edited message has now.
 *
 * <p>Matrix ranks a message's edits by their times, and one user's two devices need not agree on
 * the time, so an edit may be given another. And matrix-js-sdk applies a further edit, or the
 * deletion of one, to the first copy of the message that it had, which may have left the screen. It
 * does take a bundled edit for the copy that it shows, so the next sync gives it that.
 */
final class Edits {
  private final StockSync sync;

  Edits(StockSync sync) {
    this.sync = sync;
  }

  /**
   * Returns the messages whose text the next sync is to give. In this one, the SDK would apply it
   * before the timeline, which can undo it.
   */
  List<EventId> follow() {
    Set<EventId> changed = new LinkedHashSet<>();
    for (RoomBatch news : sync.given) {
      if (news.membership() != Membership.JOINED) continue;
      for (ClientEvent line : news.timeline()) {
        if (line.placed().kind() == Kind.EDIT) rank(line.placed());
        EventId message = messageOf(line.placed(), sync);
        if (message != null && sync.query.since() != null) changed.add(message);
      }
    }
    for (SyntheticEvent synthetic : sync.synthetics) {
      if (synthetic instanceof SyntheticEvent.Withdrawn && synthetic.about().kind() == Kind.EDIT)
        changed.add(requireNonNull(synthetic.about().target()));
    }
    List<EventId> owed = changed.stream().limit(SyncToken.OWED_TEXTS_MAX).collect(toList());
    changed.addAll(sync.token.owedTexts());
    changed.stream().filter(id -> !owed.contains(id)).forEach(this::giveText);
    return owed;
  }

  /** The message whose text an event changes, unless that is only its first edit. */
  static @Nullable EventId messageOf(Placed event, StockSync sync) {
    EventId target = event.target();
    if (target == null) return null;
    if (event.kind() == Kind.EDIT) {
      for (Placed other : sync.history.related(Relation.AMENDMENT, target))
        if (!other.id().equals(event.id())) return target;
      return null;
    }
    Placed deleted = event.kind() == Kind.REDACTION ? sync.history.placed(target) : null;
    return deleted != null && deleted.kind() == Kind.EDIT ? deleted.target() : null;
  }

  private void rank(Placed edit) {
    long millis = sync.room(edit.room()).rankedClockOf(edit);
    if (millis != edit.event().clock())
      sync.synthetics.add(new SyntheticEvent.Retimed(edit, millis));
  }

  /** The token comes from the client, so it may name anything. */
  private void giveText(EventId id) {
    Placed message = sync.history.placed(id);
    if (message == null || message.kind() != Kind.MESSAGE) return;
    Room room = sync.replica.room(message.room());
    if (room == null || !sync.isJoined(room)) return;
    RoomView view = sync.view(room);
    Entry entry = view.entry(id);
    if (entry.isShown() && entry.redaction() == null && view.shows(message))
      sync.synthetics.add(new SyntheticEvent.CurrentText(view.line(entry)));
  }
}
