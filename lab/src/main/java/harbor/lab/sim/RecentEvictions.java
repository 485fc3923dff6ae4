package harbor.lab.sim;

import harbor.lab.time.Agenda;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The synced events that have only just left a disk. Their names may still be in a send queue. */
final class RecentEvictions {
  private static final double QUEUED_MAX_SECONDS = 10;

  private final SlowDisk disk;
  private final Agenda agenda;
  private final Map<Integer, Double> evictedAt = new HashMap<>();
  private Set<Integer> held = Set.of();
  private long heldBytes;

  RecentEvictions(SlowDisk disk, Agenda agenda) {
    this.disk = disk;
    this.agenda = agenda;
  }

  void review() {
    if (disk.isSyncing() || disk.heldBytes() == heldBytes) return;
    heldBytes = disk.heldBytes();
    Set<Integer> now = new HashSet<>();
    disk.durable().events().forEachHeld((clock, id) -> now.add(id.hint()));
    for (int hint : held) if (!now.contains(hint)) evictedAt.put(hint, agenda.nowSeconds());
    held = now;
  }

  boolean include(int hint) {
    Double at = evictedAt.get(hint);
    return at != null && agenda.nowSeconds() - at < QUEUED_MAX_SECONDS;
  }
}
