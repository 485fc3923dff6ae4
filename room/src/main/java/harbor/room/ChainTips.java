package harbor.room;

import static java.util.Objects.requireNonNull;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.EventStore;
import harbor.room.graph.Pages;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Where each device's chains end in a room: that of its acts, that of its talk, and the one that it
 * signed in version 2. They are read from the store once, and then kept up to date.
 */
final class ChainTips {
  private static final int CACHED_MAX = 4_096;

  /** An honest device has one for each time that it lost its disk. */
  private static final int LOOSE_ENDS_MAX = 64;

  private record Key(DeviceId device, EventId room) {}

  /** The last of each chain, in the room's order. */
  static final class Ends {
    @Nullable Placed act;
    @Nullable Placed talk;
    @Nullable Placed ofVersion2;

    /**
     * What the device has said that none of its later talk leads to or names. A device that forked
     * after losing its disk goes on from one branch, and unless it names the other, its talk can be
     * shown without that.
     */
    final Set<EventId> loose = new LinkedHashSet<>();

    private @Nullable EventId lastSaidInVersion2;
    private boolean lacksLink;

    private void add(Placed placed) {
      RoomEvent event = placed.roomEvent();
      if (event.isTalk()) {
        talk = later(talk, placed);
        lacksLink |= event.link() != null && placed.previous() == null;
        loose.removeIf(id -> id.asLink().equals(event.link()));
        event.citations().after().forEach(loose::remove);
        addLoose(placed.id());
      } else if (event.version() == Event.VERSION) {
        act = later(act, placed);
      } else {
        ofVersion2 = later(ofVersion2, placed);
        if (!event.kind().isTalk()) return;
        loose.remove(lastSaidInVersion2);
        lastSaidInVersion2 = placed.id();
        addLoose(placed.id());
      }
    }

    private void addLoose(EventId id) {
      loose.add(id);
      if (loose.size() > LOOSE_ENDS_MAX) loose.remove(loose.iterator().next());
    }

    private static Placed later(@Nullable Placed known, Placed other) {
      return known != null && known.key().compareTo(other.key()) > 0 ? known : other;
    }

    List<Placed> all() {
      List<Placed> all = new ArrayList<>(3);
      if (ofVersion2 != null) all.add(ofVersion2);
      if (act != null) all.add(act);
      if (talk != null) all.add(talk);
      return all;
    }
  }

  private final EventStore store;

  /** The least recently used first. */
  private final Map<Key, Ends> cached = new LinkedHashMap<>(16, 0.75f, true);

  ChainTips(EventStore store) {
    this.store = store;
  }

  void placed(Placed placed) {
    if (cached.isEmpty() || !(placed.event() instanceof RoomEvent event)) return;
    Key key = new Key(event.device(), placed.room());
    Ends ends = cached.get(key);
    if (ends == null) return;
    // Talk that fills a gap comes after the talk that links to it, and is no loose end.
    if (ends.lacksLink && event.isTalk() && placed.time() < requireNonNull(ends.talk).time())
      cached.remove(key);
    else ends.add(placed);
  }

  Ends of(EventId room, DeviceId device) {
    Ends ends = cached.computeIfAbsent(new Key(device, room), this::read);
    if (cached.size() > CACHED_MAX) cached.remove(cached.keySet().iterator().next());
    return ends;
  }

  private Ends read(Key key) {
    Ends ends = new Ends();
    store.forEachUnfollowed(key.room, key.device, ends::add);
    if (ends.talk == null || (ends.lastSaidInVersion2 == null && !ends.lacksLink)) return ends;
    // Only talk that was left out can tell whether those are loose ends.
    Ends whole = new Ends();
    Pages.forEachOfDevice(store, key.room, key.device, whole::add);
    return whole;
  }
}
