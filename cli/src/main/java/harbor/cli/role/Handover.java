package harbor.cli.role;

import harbor.node.folder.Bundle;
import harbor.node.folder.DataFolder;
import harbor.node.store.Delivery;
import harbor.node.store.OwnEvent;
import harbor.node.store.Salvage;
import harbor.node.store.Store;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.Venue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The files by which a node is given what another store holds. Its {@link Restorer} takes them. */
public final class Handover {
  final Venue venue;
  final Path events;
  final Path unsent;
  final Path carried;
  final RestoredNotes devices;
  final RestoredNotes accounts;

  public Handover(Path folder, Venue venue) {
    this.venue = venue;
    events = folder.resolve(DataFolder.RESTORED);
    unsent = folder.resolve(DataFolder.RESTORED_UNSENT);
    carried = folder.resolve(DataFolder.RESTORED_CARRIED);
    devices = RestoredNotes.ofDevices(folder);
    accounts = RestoredNotes.ofAccounts(folder);
  }

  boolean isWaiting() {
    return devices.isWaiting() || accounts.isWaiting() || hasEvents();
  }

  boolean hasEvents() {
    return Files.exists(events) || Files.exists(unsent) || Files.exists(carried);
  }

  /**
   * @param isOwnStore whether the events and their records come from this very node
   */
  public void give(Store store, boolean isOwnStore) throws IOException {
    Bundle.Source all = store.events()::forEachEvent;
    give(all, store.ownUnderway(), RestoredNotes.notesIn(store, enrolmentsIn(all)), isOwnStore);
  }

  /**
   * The node checks every signature, so nothing of the damaged store is taken on trust.
   *
   * @return the records with which the events were given
   */
  public Map<EventId, OwnEvent> give(Salvage.Finds finds, SpilledNotes notes, boolean isOwnStore)
      throws IOException {
    Map<EventId, OwnEvent> records = new HashMap<>();
    // Any event whose record may have been lost may never have left.
    if (!finds.hasAllOwn())
      for (Event event : finds.events()) records.put(event.id(), OwnEvent.carried(event.id()));
    for (OwnEvent own : finds.own()) records.put(own.id(), own);
    give(finds.events()::forEach, records.values(), notes, isOwnStore);
    return records;
  }

  private void give(
      Bundle.Source all,
      Collection<OwnEvent> records,
      RestoredNotes.Source notes,
      boolean isOwnStore)
      throws IOException {
    if (isWaiting())
      throw new IOException("the node has not yet taken in the last restore, " + events);
    devices.handOver(notes);
    Set<EventId> unsentIds = new HashSet<>();
    Set<EventId> carriedIds = new HashSet<>();
    for (OwnEvent own : records) {
      if (own.delivery() != Delivery.ONLY_ON_THIS_DEVICE) continue;
      (isOwnStore && !own.isCarried() ? unsentIds : carriedIds).add(own.id());
    }
    // The node takes any other event to have a second holder, so these are handed over apart.
    if (!unsentIds.isEmpty()) write(all, unsentIds::contains, unsent);
    if (!carriedIds.isEmpty()) write(all, carriedIds::contains, carried);
    write(all, id -> !unsentIds.contains(id) && !carriedIds.contains(id), events);
    // In a damaged store of another venue, the same numbers mean other people.
    if (enrolmentsIn(all).stream().anyMatch(each -> ((Enrolment) each).isGenuine(venue)))
      accounts.handOver(notes);
  }

  /** All enrolments come first, since no signature can be checked before its device's. */
  private void write(Bundle.Source all, Predicate<EventId> isChosen, Path bundle)
      throws IOException {
    List<Event> enrolments = enrolmentsIn(all);
    Bundle.writeEach(
        bundle,
        venue,
        out -> {
          enrolments.forEach(out);
          all.forEach(
              each -> {
                if (!(each instanceof Enrolment) && isChosen.test(each.id())) out.accept(each);
              });
        });
  }

  private static List<Event> enrolmentsIn(Bundle.Source events) {
    List<Event> enrolments = new ArrayList<>();
    events.forEach(
        each -> {
          if (each instanceof Enrolment) enrolments.add(each);
        });
    return enrolments;
  }
}
