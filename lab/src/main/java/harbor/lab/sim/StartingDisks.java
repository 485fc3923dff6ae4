package harbor.lab.sim;

import harbor.lab.scenario.NodeSpec;
import harbor.lab.scenario.Scenario;
import harbor.lab.setup.Setup;
import harbor.node.HeldAtHome;
import harbor.node.store.MemoryStore;
import harbor.room.event.Enrolment;
import harbor.room.event.EventId;
import harbor.room.graph.EventStore;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.sync.held.NameTopics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * What each simulated node holds of the set-up when it first starts: a server all of it, and a
 * phone its own rooms.
 */
final class StartingDisks {
  private final boolean wholeSetUp;
  private final Setup setup;

  /** By {@link NodeSpec#holdsUntil}. */
  private final Map<Double, MemoryStore> wholeUntil = new HashMap<>();

  private final MemoryStore empty = new MemoryStore();

  /** The venue's own events that every node keeps. */
  private final List<Placed> common;

  /**
   * @param whole holds all of the set-up
   */
  StartingDisks(Scenario scenario, Setup setup, MemoryStore whole) {
    this.setup = setup;
    wholeSetUp = scenario.wholeSetUp();
    wholeUntil.put(0.0, whole);
    MemoryStore part = new MemoryStore();
    double from = Double.NEGATIVE_INFINITY;
    for (double until : scenario.offTimes()) {
      setup.replay(from, until, part);
      wholeUntil.put(until, part.copy());
      from = until;
    }
    wholeUntil.values().forEach(MemoryStore::freeze);
    empty.freeze();
    common =
        eventsOf(EventId.VENUE, whole.events()).stream()
            .filter(placed -> !NameTopics.isPersonal(placed.event()))
            .toList();
  }

  MemoryStore of(NodeSpec node) {
    MemoryStore whole = wholeUntil.get(node.holdsUntil());
    if (whole == null) return new MemoryStore();
    boolean isAttendee = NameTopics.isPersonal(setup.cast().device(node.id()).enrolment());
    return isAttendee && !wholeSetUp ? ownRoomsOf(node, whole.events()) : whole.copy();
  }

  private MemoryStore ownRoomsOf(NodeSpec node, EventStore whole) {
    List<Placed> talk = new ArrayList<>();
    for (EventId room : setup.roomsOf(node.id())) talk.addAll(eventsOf(room, whole));
    Set<UserId> authors = new LinkedHashSet<>(List.of(setup.cast().user(node.id())));
    for (Placed placed : talk) authors.add(placed.roomEvent().sender());

    MemoryStore disk = empty.copy();
    for (Placed placed : common) if (whole.holds(placed.id())) disk.events().putPlaced(placed);
    for (UserId author : authors) {
      for (Enrolment enrolment : whole.enrolmentsOf(author))
        disk.events().putPlaced(Objects.requireNonNull(whole.placed(enrolment.id())));
    }
    talk.forEach(disk.events()::putPlaced);
    HeldAtHome.noteAllOf(disk);
    disk.commit();
    return disk;
  }

  private static List<Placed> eventsOf(EventId room, EventStore store) {
    return store.pageAfter(room, null, Integer.MAX_VALUE);
  }
}
