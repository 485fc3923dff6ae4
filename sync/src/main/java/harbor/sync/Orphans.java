package harbor.sync;

import harbor.room.event.Event;
import harbor.room.event.RoomEvent;
import harbor.room.identity.DeviceId;
import harbor.sync.frame.Item;
import harbor.sync.held.RosterState;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Arrival;
import harbor.sync.lane.FalseIdBackoff;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.lane.Rush;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Events whose device is unknown, so that they cannot be checked yet. Whoever sent one holds the
 * enrolment, and is asked for it. One that is pushed out is found again by reconciliation.
 */
final class Orphans {
  private static final int BYTES_MAX = 1 << 20;
  private static final int DEVICES_MAX = 1_024;
  private static final int DEVICES_PER_ITEM = 24;
  private static final int TRIES_MAX = 4;
  private static final long KEEP_MILLIS = 90_000;
  private static final long ROSTER_WAIT_MAX_MILLIS = 75_000;
  private static final int MANY = 16;

  private record Orphan(Arrival arrival, DeviceId device, long atMillis) {}

  /**
   * @param bulk no talk waits for it
   */
  private record Search(Neighbour source, boolean bulk, int tries, long dueAt) {}

  private record Question(Neighbour source, boolean bulk) {}

  private final Timers timers;
  private final RosterState roster;
  private final Timers.Alarm ask;
  private final Map<Integer, Orphan> byHint = new LinkedHashMap<>();
  private final Map<DeviceId, Search> searches = new BoundedMap<>(DEVICES_MAX);
  private int bytes;

  Orphans(SyncContext context) {
    this.timers = context.timers;
    this.roster = context.roster;
    this.ask = timers.alarm(this::ask);
  }

  void add(Arrival arrival) {
    Neighbour from = arrival.from();
    if (from == null || !(arrival.event() instanceof RoomEvent event)) return;
    if (byHint.putIfAbsent(event.id().hint(), new Orphan(arrival, event.device(), timers.now()))
        != null) return;
    bytes += event.bytes().length;
    dropOld();
    // One who has only just come could check none of a rush, and would ask as if all were quiet.
    if (roster.isAwaited() && from.lane.isBroadcast() && !arrival.bulk()) from.lane.rush.noteTalk();
    boolean bulk = arrival.bulk() && from.lane.isWindowed();
    Search known = searches.get(event.device());
    if (known == null || (known.bulk() && !bulk))
      searches.put(event.device(), new Search(from, bulk, 0, timers.now()));
    // It may be only a moment behind.
    if (!ask.isSet() || from.lane.isWindowed())
      ask.within(
          from.lane.roundTripMillis() / 4
              + from.lane.turnMillis() / 4
              + from.lane.falseIdBackoff.hesitationMillis());
  }

  @Nullable Event withHint(int hint) {
    if (byHint.isEmpty()) return null;
    dropOld();
    Orphan orphan = byHint.get(hint);
    return orphan == null ? null : orphan.arrival().event();
  }

  void drop(int hint) {
    Orphan orphan = byHint.remove(hint);
    if (orphan != null) bytes -= orphan.arrival().event().bytes().length;
  }

  void endSearch(DeviceId device) {
    searches.remove(device);
  }

  /** Removes and returns up to so many events of a device whose enrolment has come. */
  List<Arrival> adopt(DeviceId device, int countMax) {
    List<Arrival> adopted = new ArrayList<>();
    for (Iterator<Orphan> each = byHint.values().iterator();
        each.hasNext() && adopted.size() < countMax; ) {
      Orphan orphan = each.next();
      if (!orphan.device().equals(device)) continue;
      each.remove();
      bytes -= orphan.arrival().event().bytes().length;
      adopted.add(orphan.arrival());
    }
    return adopted;
  }

  /**
   * Another has asked for these. Devices can be made up, and then everyone in earshot must not ask
   * after each.
   */
  void overheard(List<DeviceId> asked, Lane lane) {
    if (!lane.falseIdBackoff.isGrave()) return;
    for (DeviceId device : asked) {
      Search search = searches.remove(device);
      if (search != null) search.source().lane.falseIdBackoff.noteFutile();
    }
  }

  private static boolean givesUp(Search search) {
    FalseIdBackoff falseIdBackoff = search.source().lane.falseIdBackoff;
    if (search.tries() < falseIdBackoff.tries(TRIES_MAX)) return false;
    falseIdBackoff.noteFutile();
    return true;
  }

  private static long retryMillis(Lane lane, boolean bulk) {
    return (bulk ? lane.bulkRoundTripMillis() : lane.roundTripMillis()) * 3L / 2 + 200;
  }

  private void dropOld() {
    for (Iterator<Orphan> each = byHint.values().iterator(); each.hasNext(); ) {
      Orphan oldest = each.next();
      if (bytes <= BYTES_MAX && timers.since(oldest.atMillis()) < KEEP_MILLIS) return;
      each.remove();
      bytes -= oldest.arrival().event().bytes().length;
    }
  }

  /**
   * A hub's parcels of a rush have the enrolments that its roster has not. Anyone can list a block
   * that never comes, so the wait has an end.
   */
  private boolean isOnItsWay(Lane lane) {
    boolean isInParcels =
        !lane.isSpeaker()
            && lane.isAmongStrangers()
            && (lane.rush.isSurging() || lane.rush.isBringingAll());
    if (!lane.isBroadcast() || byHint.isEmpty() || !(isInParcels || roster.isAwaited()))
      return false;
    long waited = timers.since(byHint.values().iterator().next().atMillis());
    return waited < (searches.size() < MANY ? Rush.WAKE_MILLIS : ROSTER_WAIT_MAX_MILLIS);
  }

  private void ask() {
    Map<Question, List<DeviceId>> bySource = new LinkedHashMap<>();
    searches.replaceAll(
        (device, search) -> {
          if (isOnItsWay(search.source().lane)) {
            ask.within(search.source().lane.roundTripMillis() / 2);
            return search;
          }
          if (search.dueAt() > timers.now()) {
            ask.within(
                Math.max(
                    search.dueAt() - timers.now(), search.source().lane.roundTripMillis() / 4));
            return search;
          }
          bySource
              .computeIfAbsent(
                  new Question(search.source(), search.bulk()), each -> new ArrayList<>())
              .add(device);
          Lane lane = search.source().lane;
          long patience = lane.isWindowed() ? retryMillis(lane, search.bulk()) : 0;
          return new Search(
              search.source(), search.bulk(), search.tries() + 1, timers.now() + patience);
        });
    bySource.forEach(
        (question, devices) -> {
          Neighbour source = question.source();
          for (int at = 0; at < devices.size(); at += DEVICES_PER_ITEM) {
            List<DeviceId> some =
                devices.subList(at, Math.min(devices.size(), at + DEVICES_PER_ITEM));
            source.lane.send(
                Priority.CONTROL, new Item.WhoIs(source.address(), some, question.bulk()));
          }
          ask.within(retryMillis(source.lane, question.bulk()));
        });
    searches.values().removeIf(Orphans::givesUp);
  }
}
