package harbor.matrix.api;

import harbor.room.History;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.sync.time.BoundedMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a browser's messages in order at a host that cannot place its last one yet. A draft links
 * to the last talk that is placed, so the next message would be shown first. Here it is linked to
 * the one that waits, and so waits behind it.
 *
 * <p>Only messages and edits stand in that line. A deletion, a vote or a key must count at once in
 * a hall that is cut off, so it goes on a branch of its own, which the next message passes over.
 */
final class WaitingTalk {
  private static final int CHAINS_MAX = 8_192;

  /** Beyond so many deletions and reactions, a draft is taken to follow the message that waits. */
  private static final int STEPS_BACK_MAX = 256;

  private record Chain(DeviceId device, int roomHint) {}

  private record Last(EventId id, long time) {}

  private final Map<Chain, Last> lastOfChain = new BoundedMap<>(CHAINS_MAX);

  /** For an upload that could not be placed. */
  synchronized void note(RoomEvent event) {
    if (!standsInLine(event)) return;
    lastOfChain.merge(
        new Chain(event.device(), event.roomHint()),
        new Last(event.id(), timeOf(event)),
        (known, other) -> known.time() > other.time() ? known : other);
  }

  /**
   * The message that a device's next one is to follow: the one that the browser has named, or else
   * its latest upload in the room that had to wait. It may have been placed since.
   */
  @Nullable Event lastOf(DeviceId device, EventId room, @Nullable EventId named, History history) {
    Event given = named == null ? null : history.held(named);
    if (named != null && (given == null || standsInLine(given))) return given;
    EventId noted = noted(new Chain(device, room.hint()));
    return noted == null ? null : history.held(noted);
  }

  private synchronized @Nullable EventId noted(Chain chain) {
    Last last = lastOfChain.get(chain);
    return last == null ? null : last.id();
  }

  /** The draft, linked to that event if it is a waiting message that belongs just before it. */
  static RoomEvent linked(Placed draft, @Nullable Event last, Device author, History history) {
    RoomEvent usual = draft.roomEvent();
    if (!(last instanceof RoomEvent waiting)
        || history.placed(waiting.id()) != null
        || !standsInLine(usual)
        || !waiting.sharesChainWith(usual)
        || waiting.roomHint() != usual.roomHint()) return usual;
    long time = timeOf(waiting);
    if (time >= draft.time() || followsMessageSince(draft, time, history)) return usual;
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

  /** If so, the browser has given up the one that waits. */
  private static boolean followsMessageSince(Placed draft, long time, History history) {
    Placed link = draft;
    for (int steps = 0; steps < STEPS_BACK_MAX; steps++) {
      link = link.previous() == null ? null : history.placed(link.previous());
      if (link == null || link.time() < time) return false;
      if (standsInLine(link.event())) return true;
    }
    return false;
  }

  private static boolean standsInLine(Event event) {
    return event.isTalk() && (event.kind() == Kind.MESSAGE || event.kind() == Kind.EDIT);
  }

  private static long timeOf(RoomEvent talk) {
    return talk.clock() + talk.advance();
  }
}
