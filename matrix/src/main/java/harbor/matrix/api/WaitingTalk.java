package harbor.matrix.api;

import harbor.room.History;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.sync.time.BoundedMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a browser's talk in order at a host that cannot place its last message yet. A draft links
 * to the last talk that is placed, so the next message would be shown first. Here it is linked to
 * the one that waits, and so waits behind it.
 */
final class WaitingTalk {
  private static final int CHAINS_MAX = 8_192;

  /** These must count at once in a hall that is cut off, and show no words to be out of order. */
  private static final Set<Kind> MODERATION = EnumSet.of(Kind.REDACTION, Kind.KEEP);

  private record Chain(DeviceId device, int roomHint) {}

  private record Last(EventId id, long time) {}

  private final Map<Chain, Last> lastOfChain = new BoundedMap<>(CHAINS_MAX);

  /** For an upload that could not be placed. */
  synchronized void note(RoomEvent event) {
    if (!event.isTalk()) return;
    lastOfChain.merge(
        new Chain(event.device(), event.roomHint()),
        new Last(event.id(), timeOf(event)),
        (known, other) -> known.time() > other.time() ? known : other);
  }

  /** The device's latest upload in the room that had to wait. It may have been placed since. */
  synchronized @Nullable EventId lastOf(DeviceId device, EventId room) {
    Last last = lastOfChain.get(new Chain(device, room.hint()));
    return last == null ? null : last.id();
  }

  /** The draft, linked to that event if it is waiting talk that belongs just before it. */
  static RoomEvent linked(Placed draft, @Nullable EventId last, Device author, History history) {
    RoomEvent usual = draft.roomEvent();
    if (last == null
        || history.placed(last) != null
        || !(history.held(last) instanceof RoomEvent waiting)
        || !usual.isTalk()
        || MODERATION.contains(usual.kind())
        || !waiting.sharesChainWith(usual)
        || waiting.roomHint() != usual.roomHint()) return usual;
    Placed link = draft.previous() == null ? null : history.placed(draft.previous());
    long time = timeOf(waiting);
    if (time >= draft.time() || (link != null && link.time() >= time)) return usual;
    return author.sign(
        new Draft(
            draft.room(),
            waiting.sequence() + 1,
            waiting.id(),
            usual.clock(),
            usual.advance(),
            usual.target(),
            usual.citations(),
            List.of(),
            usual.body(),
            draft.time() - time));
  }

  private static long timeOf(RoomEvent talk) {
    return talk.clock() + talk.advance();
  }
}
