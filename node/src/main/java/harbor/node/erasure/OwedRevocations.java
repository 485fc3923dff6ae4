package harbor.node.erasure;

import harbor.node.commit.StoredHistory;
import harbor.room.event.Event;
import harbor.room.event.Revocation;
import harbor.room.identity.Venue;
import harbor.sync.lane.Arrival;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The venue's revocations that were heard and are not stored yet. A full store drops them with the
 * rest of their group, though they decide what it erases.
 */
final class OwedRevocations {
  private final StoredHistory storage;
  private final Venue venue;
  private final Set<Revocation> owed = new LinkedHashSet<>(0);

  OwedRevocations(StoredHistory storage, Venue venue) {
    this.storage = storage;
    this.venue = venue;
  }

  void hear(@Nullable Event event) {
    if (event instanceof Revocation revocation
        && !owed.contains(revocation)
        && !storage.store.events().holds(revocation.id())
        && revocation.isSignedBy(venue, venue.key())) owed.add(revocation);
  }

  void write() {
    if (owed.isEmpty()) return;
    for (Revocation each : owed)
      if (!storage.store.events().holds(each.id()))
        storage.add(new Arrival(each, null, false, false, 0));
    storage.group().answers.add(owed::clear);
  }
}
