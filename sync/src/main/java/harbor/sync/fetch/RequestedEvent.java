package harbor.sync.fetch;

import harbor.room.event.Event;
import harbor.room.graph.KeptLists;
import harbor.room.identity.DeviceId;
import harbor.sync.frame.Piece;
import harbor.sync.lane.HintLog;
import harbor.sync.time.Timers;
import java.util.SortedSet;
import java.util.TreeSet;

/** One event that neighbours have asked for, and the pieces that they lack. */
final class RequestedEvent {

  final Event event;
  final boolean isKeptList;

  /** Its tables, and its event both as bytes and decoded. */
  final int memoryBytes;

  final SortedSet<Piece> pieces = new TreeSet<>();

  /** Who asked first. */
  final DeviceId asker;

  /** Two answers have failed already. */
  boolean insisted;

  /** Not all of it could be afforded, so a request for the rest is not a repeat. */
  boolean cutShort;

  /** It is a kept list that was asked for as talk, on a stream. */
  boolean awaited;

  /** Nobody asked for it. */
  boolean volunteered;

  /** It was volunteered, and had come as catch-up. */
  boolean backlog;

  /** It is for listeners who may not hear whoever else sends it. */
  boolean regardless;

  /** It is part of a rush, all of which this hub passes on. */
  boolean ofRush;

  private final long takenAt;

  RequestedEvent(Event event, DeviceId asker, long takenAt) {
    this.takenAt = takenAt;
    this.event = event;
    this.isKeptList = KeptLists.isList(event);
    this.memoryBytes = 600 + 3 * event.bytes().length;
    this.asker = asker;
  }

  static RequestedEvent forAllOf(Event event, DeviceId asker, long takenAt) {
    RequestedEvent requestedEvent = new RequestedEvent(event, asker, takenAt);
    requestedEvent.pieces.addAll(Piece.allOf(event));
    return requestedEvent;
  }

  boolean isForParcel() {
    return isWhole() && !insisted;
  }

  boolean isWhole() {
    return pieces.size() == pieces.first().count();
  }

  /** A plain copy would not do: a tenth of the listeners missed that. */
  boolean wasParcelledSince(HintLog hintLog, Timers timers) {
    return !regardless && hintLog.wasParcelledWithin(timers.since(takenAt) - 1, event.id().hint());
  }
}
