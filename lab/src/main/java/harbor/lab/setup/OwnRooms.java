package harbor.lab.setup;

import harbor.lab.scenario.NodeSpec;
import harbor.node.delivery.HeldAtHome;
import harbor.node.store.Store;
import harbor.room.event.Enrolment;
import harbor.room.event.EventId;
import harbor.room.graph.EventStore;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.sync.held.NameTopics;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** The part of a set-up that an attendee's phone starts with. */
public final class OwnRooms {
  private final Setup setup;

  /** The venue's own events that every node keeps. */
  private final List<Placed> common;

  /**
   * @param all holds all of the set-up
   */
  public OwnRooms(Setup setup, EventStore all) {
    this.setup = setup;
    this.common =
        eventsOf(EventId.VENUE, all).stream()
            .filter(placed -> !NameTopics.isPersonal(placed.event()))
            .toList();
  }

  public boolean areAllFor(NodeSpec node) {
    return NameTopics.isPersonal(setup.cast().device(node.id()).enrolment());
  }

  /**
   * Fills an empty disk, and commits it.
   *
   * @param whole holds the set-up, as far as it had come when the node went off
   */
  public void copy(NodeSpec node, EventStore whole, Store disk) {
    List<Placed> talk = new ArrayList<>();
    for (EventId room : setup.roomsOf(node.id())) talk.addAll(eventsOf(room, whole));
    Set<UserId> authors = new LinkedHashSet<>(List.of(setup.cast().user(node.id())));
    for (Placed placed : talk) authors.add(placed.roomEvent().sender());

    for (Placed placed : common) if (whole.holds(placed.id())) disk.events().putPlaced(placed);
    for (UserId author : authors) {
      for (Enrolment enrolment : whole.enrolmentsOf(author))
        disk.events().putPlaced(Objects.requireNonNull(whole.placed(enrolment.id())));
    }
    talk.forEach(disk.events()::putPlaced);
    HeldAtHome.noteAllOf(disk);
    disk.commit();
  }

  private static List<Placed> eventsOf(EventId room, EventStore store) {
    return store.pageAfter(room, null, Integer.MAX_VALUE);
  }
}
