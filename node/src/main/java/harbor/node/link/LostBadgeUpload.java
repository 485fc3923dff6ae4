package harbor.node.link;

import harbor.node.Replica;
import harbor.node.time.Clock;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Revocation;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.sync.time.Timers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Brings home what a device had signed before its badge was revoked as lost. That talk still
 * counts, so a home server takes the events that such a device sends for a short while. It answers
 * nothing, and sync never hears of the stream. On the node's thread only.
 */
final class LostBadgeUpload {
  /** The server hangs up after so long with no event that it lacked. */
  private static final long QUIET_MILLIS = 10_000;

  /** The server sends no keep-alive, so this must cross a thin line before the sender gives up. */
  private static final int BYTES_PER_STREAM = 64 << 10;

  /** No receipt ends the duty, so all is sent again, after a pause that doubles. */
  private static final long FIRST_PAUSE_MILLIS = 60_000;

  private static final int FRAME_OVERHEAD_BYTES = 64;
  private static final int SLICE_OVERHEAD_BYTES = 4;

  private final Map<PeerStream, Long> hangUpAt = new HashMap<>();
  private final Deque<EventId> unsent = new ArrayDeque<>();
  private long nextRoundAt = Timers.LONG_AGO;
  private long pauseMillis = FIRST_PAUSE_MILLIS;

  /** At a server. Returns whether the revoked device's stream stays open for its events. */
  boolean await(Replica replica, PeerStream stream, Revocation revocation) {
    boolean isHome = replica.device().enrolment().badge().role() == Role.HOME;
    if (!isHome || revocation.reason() != Revocation.Reason.LOST) return false;
    hangUpAt.put(stream, Clock.SYSTEM.steadyMillis() + QUIET_MILLIS);
    return true;
  }

  /** Stores the frame's events, if the stream is awaited. The rules then judge them. */
  void take(Replica replica, PeerStream stream, byte[] frame, Runnable whenTaken) {
    List<Event> events = hangUpAt.containsKey(stream) ? WholeEvents.in(frame) : new ArrayList<>();
    events.removeIf(each -> replica.history().placed(each.id()) != null);
    if (events.isEmpty()) whenTaken.run();
    for (int i = 0; i < events.size(); i++) {
      boolean isLast = i == events.size() - 1;
      Event event = events.get(i);
      replica.publish(
          event,
          refusal -> {
            taken(stream, refusal, replica.history().placed(event.id()) != null);
            if (isLast) whenTaken.run();
          });
    }
  }

  private void taken(PeerStream stream, @Nullable Refused refusal, boolean isPlaced) {
    long now = Clock.SYSTEM.steadyMillis();
    if (refusal != null && hangUpAt.remove(stream) != null) stream.hangUp();
    else if (isPlaced) hangUpAt.replace(stream, now + QUIET_MILLIS);
  }

  void closed(PeerStream stream) {
    hangUpAt.remove(stream);
  }

  /** Returns when it must be called again. */
  long hangUpOnTheQuiet() {
    long next = Timers.NEVER;
    for (Map.Entry<PeerStream, Long> each : new HashMap<>(hangUpAt).entrySet()) {
      if (each.getValue() > Clock.SYSTEM.steadyMillis()) {
        next = Math.min(next, each.getValue());
      } else {
        hangUpAt.remove(each.getKey());
        each.getKey().hangUp();
      }
    }
    return next;
  }

  /** At a device that holds its own revocation. Each stream carries the next part. */
  void sendIfLost(Replica replica, PeerStream stream) {
    Device self = replica.device();
    Revocation own = replica.history().revocationOf(self.id());
    if (own == null || own.reason() != Revocation.Reason.LOST) return;
    if (unsent.isEmpty() && nextRoundAt <= Clock.SYSTEM.steadyMillis()) {
      for (Placed each : underway(replica)) unsent.add(each.id());
      nextRoundAt = Clock.SYSTEM.steadyMillis() + pauseMillis;
      pauseMillis *= 2;
    }
    if (unsent.isEmpty()) return;
    List<Event> part = new ArrayList<>(List.of(self.enrolment()));
    for (int bytes = 0; bytes < BYTES_PER_STREAM && !unsent.isEmpty(); ) {
      Placed next = replica.history().placed(unsent.remove());
      if (next == null) continue;
      part.add(next.event());
      bytes += next.event().bytes().length;
    }
    send(self, stream, part);
  }

  private static List<Placed> underway(Replica replica) {
    UserId user = replica.device().user();
    Set<EventId> rooms = new TreeSet<>(replica.history().roomsConcerning(user));
    rooms.add(EventId.VENUE);
    List<Placed> events = new ArrayList<>();
    for (EventId room : rooms)
      events.addAll(replica.history().lastOfSender(room, user, Integer.MAX_VALUE));
    events.removeIf(each -> !replica.isUnderway(each.id()));
    events.sort(Comparator.comparing(Placed::key));
    return events;
  }

  private static void send(Device self, PeerStream stream, List<Event> events) {
    int room = stream.link().mtu() - FRAME_OVERHEAD_BYTES;
    List<Event> frame = new ArrayList<>();
    int bytes = 0;
    for (Event each : events) {
      int size = each.bytes().length + SLICE_OVERHEAD_BYTES;
      if (size > room) continue;
      if (bytes + size > room) {
        stream.send(self, frame);
        frame.clear();
        bytes = 0;
      }
      frame.add(each);
      bytes += size;
    }
    stream.send(self, frame);
  }
}
