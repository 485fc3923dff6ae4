package harbor.node.replication;

import harbor.node.commit.StoredHistory;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.room.History;
import harbor.room.event.EventId;
import harbor.room.graph.ArrivalOrder;
import harbor.room.graph.Placed;
import java.util.List;
import java.util.stream.Collectors;

/** A server's store as a {@link Log}, with the two notes that go with it. */
public final class StoredLog implements Log {
  private static final Note<Integer> GENERATION_NOTE = new Note<>("log.generation", Codec.INT);

  /** A store of an earlier release has none, and has been in service. */
  private static final Note<Boolean> UNTRIED_NOTE = Note.flag("log.untried", "yes");

  private static final int GENERATIONS_LOST_MAX = 1_000;

  private final StoredHistory storage;
  private int generation;
  private int notedGeneration;
  private boolean isUntried;
  private boolean notedUntried;
  private boolean hasFoundLoss;
  private boolean hasBelievedOne;

  public StoredLog(StoredHistory storage, boolean isEmpty) {
    this.storage = storage;
    generation = GENERATION_NOTE.readOr(storage.store, 0);
    notedGeneration = generation;
    notedUntried = UNTRIED_NOTE.isIn(storage.store);
    isUntried = notedUntried || (isEmpty && storage.isHost && !storage.isHome);
  }

  @Override
  public ArrivalOrder arrivals() {
    return storage.store.events();
  }

  @Override
  public List<EventId> idsAfter(long arrival, int limit) {
    return arrivals().placedAfter(arrival, limit).stream()
        .map(Placed::id)
        .collect(Collectors.toList());
  }

  @Override
  public boolean hasSettled(long shortId) {
    History history = storage.history();
    return history.end() != null
        || history.isOverdrawn(ShortId.asEventId(shortId))
        || storage.store.events().placedWithHint(ShortId.hint(shortId)).stream()
            .anyMatch(each -> ShortId.of(each.id()) == shortId);
  }

  @Override
  public int generation() {
    return generation;
  }

  /**
   * A gateway has only its home server to wait for, and compares with that on every stream. A store
   * is lost only between runs, so a stolen gateway is believed once in each.
   */
  @Override
  public void foundLoss(int shown) {
    if (!storage.isHome || hasBelievedOne) return;
    hasBelievedOne = true;
    generation = Math.min(shown, generation + GENERATIONS_LOST_MAX) + 1;
    hasFoundLoss = true;
  }

  /** Whether a peer's mark has shown a loss since the last call. */
  public boolean takeLoss() {
    boolean found = hasFoundLoss;
    hasFoundLoss = false;
    return found;
  }

  @Override
  public boolean isUntried() {
    return isUntried;
  }

  public void noteFilled() {
    isUntried = false;
  }

  void write() {
    int dueGeneration = generation;
    boolean dueUntried = isUntried;
    if (dueGeneration == notedGeneration && dueUntried == notedUntried) return;
    GENERATION_NOTE.write(storage.store, dueGeneration);
    UNTRIED_NOTE.write(storage.store, dueUntried ? true : null);
    storage
        .group()
        .answers
        .add(
            () -> {
              notedGeneration = dueGeneration;
              notedUntried = dueUntried;
            });
  }
}
