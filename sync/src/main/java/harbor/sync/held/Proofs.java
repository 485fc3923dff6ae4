package harbor.sync.held;

import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import harbor.room.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;

/**
 * The held events of overdrawn badges. No two nodes need hold the same ones, so comparisons leave
 * them out, and list one <em>marker</em> for each badge instead. Nodes that know of the overdraft
 * then agree. One that does not asks for the marker, and is told of events until it knows too.
 */
public final class Proofs {
  private static final int PART_HINTS = 2_048;

  private final Holdings holdings;
  private final HeldSet held;
  private final Spurned spurned;
  private final Map<Integer, Queue<Integer>> hintsByMarker = new LinkedHashMap<>();

  Proofs(Holdings holdings, HeldSet held, Spurned spurned) {
    this.holdings = holdings;
    this.held = held;
    this.spurned = spurned;
    load();
  }

  /** After another badge is overdrawn. */
  public void reload() {
    held.reload(holdings);
    hintsByMarker.clear();
    load();
  }

  private void load() {
    holdings.forEachOverdrawn(this::add);
  }

  public void add(EventId id) {
    int hint = id.hint();
    EventId marker = markerOf(id.author());
    if (!hintsByMarker.containsKey(marker.hint())) held.addMarker(marker);
    hintsByMarker.computeIfAbsent(marker.hint(), unused -> new ArrayDeque<>()).add(hint);
    held.addUnlisted(hint);
    spurned.add(id);
  }

  /** Their hints. */
  public Set<Integer> markers() {
    return hintsByMarker.keySet();
  }

  /** The hints of some events of a proof. Successive calls go round it. */
  public List<Integer> nextPart(int marker) {
    Queue<Integer> hints = Objects.requireNonNull(hintsByMarker.get(marker));
    List<Integer> part = new ArrayList<>();
    while (!hints.isEmpty() && part.size() < PART_HINTS) part.add(hints.remove());
    hints.addAll(part);
    return part;
  }

  private static EventId markerOf(UserId user) {
    WireWriter out = new WireWriter().text("harbor/1/overdrawn");
    user.write(out);
    return EventId.hashOf(out.toBytes());
  }
}
