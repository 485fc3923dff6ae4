package harbor.sync.held;

import harbor.room.event.EventId;
import harbor.room.graph.PagedInts;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.room.wire.WireWriter;
import harbor.sync.time.BoundedMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The held events of overdrawn badges. No two nodes need hold the same ones, so comparisons leave
 * them out, and list one <em>marker</em> for each badge instead. Nodes that know of the overdraft
 * then agree. One that does not asks for the marker, and is told of events until it knows too. A
 * badge that is over its budget for retention has a marker and a proof in the same way.
 */
public final class OverdraftProofs {
  private static final int PART_HINTS = 2_048;
  private static final String OVERDRAWN = "harbor/1/overdrawn";
  private static final String OVER_BUDGET = "harbor/1/over-budget";

  private static final int ASKERS_KEPT = 1_024;

  private record Asking(int marker, DeviceId asker) {}

  private final Map<Asking, Integer> partsOffered = new BoundedMap<>(ASKERS_KEPT);
  private final Holdings holdings;
  private final HeldSet held;
  private final RefusedIds refusedIds;
  private final Map<Integer, Proof> byMarker = new LinkedHashMap<>();

  /** The hints of a proof's events, and how far round them the parts have got. */
  private static final class Proof {
    /** A badge that is over its budget. Many may share one flood, so its hints are not kept. */
    @Nullable UserId retainer;

    PagedInts hints = new PagedInts();
    int size;
    int next;

    void add(EventId id) {
      hints.set(size++, id.hint());
    }
  }

  OverdraftProofs(Holdings holdings, HeldSet held, RefusedIds refusedIds) {
    this.holdings = holdings;
    this.held = held;
    this.refusedIds = refusedIds;
    load();
  }

  /** After another badge is overdrawn, or over its budget. */
  public void reload() {
    held.reload(holdings);
    byMarker.clear();
    load();
  }

  private void load() {
    holdings.forEachOverdrawn(this::add);
    for (UserId user : holdings.overBudget()) proofOf(markerOf(OVER_BUDGET, user)).retainer = user;
  }

  /** What is retained is listed like any other event, but the proof needs its weight too. */
  public void add(EventId id) {
    proofOf(markerOf(OVERDRAWN, id.author())).add(id);
    if (!holdings.isVoid(id)) return;
    held.addUnlisted(id.hint());
    refusedIds.add(id);
  }

  private Proof proofOf(EventId marker) {
    if (!byMarker.containsKey(marker.hint())) held.addMarker(marker);
    return byMarker.computeIfAbsent(marker.hint(), unused -> new Proof());
  }

  /** Their hints. */
  public Set<Integer> markers() {
    return byMarker.keySet();
  }

  /** As of the last {@link #nextPart}. */
  public int partsOf(int marker) {
    return (Objects.requireNonNull(byMarker.get(marker)).size - 1) / PART_HINTS + 1;
  }

  /** Counts one more part for an asker. Returns how many it has had before, at least so many. */
  public int countOffer(int marker, DeviceId asker, int known) {
    Asking asking = new Asking(marker, asker);
    int before = Math.max(known, partsOffered.getOrDefault(asking, 0));
    partsOffered.put(asking, before + 1);
    return before;
  }

  /** The hints of some events of a proof. Successive calls go round it. */
  public List<Integer> nextPart(int marker) {
    Proof proof = Objects.requireNonNull(byMarker.get(marker));
    if (proof.retainer != null) {
      proof.size = 0;
      holdings.forEachProving(proof.retainer, proof::add);
    }
    List<Integer> part = new ArrayList<>();
    while (part.size() < Math.min(proof.size, PART_HINTS)) {
      if (proof.next >= proof.size) proof.next = 0;
      part.add(proof.hints.get(proof.next++));
    }
    if (proof.retainer != null) proof.hints = new PagedInts();
    return part;
  }

  private static EventId markerOf(String purpose, UserId user) {
    WireWriter out = new WireWriter().text(purpose);
    user.write(out);
    return EventId.hashOf(out.toBytes());
  }
}
