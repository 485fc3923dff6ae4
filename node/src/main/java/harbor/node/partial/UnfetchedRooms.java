package harbor.node.partial;

import harbor.node.commit.BackgroundWriter;
import harbor.node.commit.Group;
import harbor.node.commit.NotedIds;
import harbor.node.commit.StoredHistory;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.sync.Progress;
import harbor.sync.time.Timers;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The rooms that a partial phone has begun to keep, and has yet to compare with a keeper. Until
 * then such a room must not pass for an empty one, even offline and after a restart.
 */
public final class UnfetchedRooms implements BackgroundWriter {
  private static final Note<List<EventId>> UNFETCHED = new Note<>("unfetched", Codec.IDS);
  private static final Note<Boolean> PARTIAL = Note.flag("partial", "true");

  private final StoredHistory storage;
  private final Followers followers;
  private final Progress progress;
  private final NotedIds note;
  private Set<EventId> kept = Set.of();

  /** Begun before the phone could tell whether it is partial. */
  private final Set<EventId> early = new HashSet<>();

  /** It stays so: sync forgets it at a start, and beside any phone that holds as little. */
  private boolean wasPartial;

  public UnfetchedRooms(StoredHistory storage, Followers followers, Progress progress) {
    this.storage = storage;
    this.followers = followers;
    this.progress = progress;
    this.note = new NotedIds(storage.store, UNFETCHED);
    reload();
  }

  @Override
  public void reload() {
    followers.unfetched = note.reload();
    kept = followers.keptHere();
    wasPartial = PARTIAL.isIn(storage.store);
  }

  @Override
  public void write(boolean maySign) {
    Group group = storage.group();
    Set<EventId> unfetched = followers.unfetched;
    kept.removeAll(followers.departed.get());
    if (!group.placed.isEmpty() || !group.followers.isEmpty() || !early.isEmpty()) {
      notePartial();
      early.addAll(takeNewRooms(group));
      if (wasPartial) unfetched.addAll(early);
      if (wasPartial || progress.isLevel()) early.clear();
    }
    unfetched.removeIf(progress::hasProved);
    note.write(unfetched);
  }

  private void notePartial() {
    if (wasPartial || !progress.hasBeenPartial()) return;
    PARTIAL.write(storage.store, true);
    wasPartial = true;
  }

  private Set<EventId> takeNewRooms(Group group) {
    Set<EventId> rooms = new HashSet<>();
    for (Placed each : group.placed)
      if (storage.owner().equals(each.subject())) rooms.add(each.room());
    if (rooms.isEmpty() && group.followers.isEmpty()) return rooms;
    Set<EventId> before = kept;
    kept = followers.keptHere();
    rooms.addAll(kept);
    rooms.removeAll(before);
    rooms.remove(EventId.VENUE);
    for (Placed each : group.placed)
      if (each.kind() == Kind.CREATE && storage.own(each.id()) != null) rooms.remove(each.id());
    return rooms;
  }

  @Override
  public long dueAt() {
    return Timers.NEVER;
  }
}
