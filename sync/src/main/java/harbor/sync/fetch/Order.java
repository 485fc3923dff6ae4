package harbor.sync.fetch;

import harbor.room.event.Event;
import harbor.room.graph.KeptLists;
import harbor.room.identity.DeviceId;
import harbor.sync.frame.Piece;
import harbor.sync.lane.Ledger;
import harbor.sync.time.Timers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/** One event that neighbours have asked for, and which pieces each of them lacks. */
final class Order {
  private static final int ASKERS_MAX = 16;

  final Event event;
  final boolean isKeptList;

  /** Its tables, and its event both as bytes and decoded. */
  final int memoryBytes;

  final SortedSet<Piece> pieces = new TreeSet<>();
  final Map<DeviceId, Integer> countByAsker = new LinkedHashMap<>(4);

  /** Mixing helps only those who hold the other pieces, as after a broadcast that most heard. */
  boolean mixable;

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

  private final long takenAt;

  Order(Event event, boolean mixable, long takenAt) {
    this.takenAt = takenAt;
    this.event = event;
    this.isKeptList = KeptLists.isList(event);
    this.memoryBytes = 600 + 3 * event.bytes().length;
    this.mixable = mixable;
  }

  void add(DeviceId asker, List<Piece> wanted) {
    pieces.addAll(wanted);
    if (countByAsker.size() < ASKERS_MAX) countByAsker.merge(asker, wanted.size(), Math::max);
  }

  DeviceId firstAsker() {
    return countByAsker.keySet().iterator().next();
  }

  boolean isForParcel() {
    return isWhole() && !mixable && !insisted;
  }

  boolean isWhole() {
    return pieces.size() == pieces.first().count();
  }

  /** What naming its pieces in a repair takes. */
  int nameBytes() {
    return isWhole() ? 5 : 6 * pieces.size();
  }

  /** A plain copy would not do: a tenth of the listeners missed that. */
  boolean wasParcelledSince(Ledger ledger, Timers timers) {
    return !regardless && ledger.wasParcelledWithin(timers.since(takenAt) - 1, event.id().hint());
  }
}
