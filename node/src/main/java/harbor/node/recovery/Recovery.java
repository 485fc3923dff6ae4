package harbor.node.recovery;

import harbor.node.commit.Group;
import harbor.node.commit.StoredHistory;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.store.Store;
import harbor.node.time.Clock;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.sync.lane.Arrival;
import harbor.sync.time.BoundedMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Supplier;

/**
 * Remembers that the disk was lost, until the node has caught up with someone. What sync knows of
 * gaps fades, and ends with the process; being left alone or restarted must not make a partial
 * history look whole.
 */
public final class Recovery {
  private static final Note<Stage> NOTE = new Note<>("recovering", Stage.CODEC);
  private static final Note<Boolean> RESTORED_NOTE = Note.flag("restored", "yes");
  private static final Note<List<EventId>> SIGNED_NOTE = new Note<>("recovering.signed", Codec.IDS);
  private static final int SIGNED_ROOMS_NOTED_MAX = 256;

  /** The first neighbours to answer may lack something too. The others get this long to say so. */
  private static final long PROBATION_MILLIS = 20_000;

  /** Gaps that vanish when nothing has come for so long were forgotten, not filled. */
  private static final long QUIET_MILLIS = 60_000;

  /** A neighbour who stays so long and does not speak of them again shows that they were false. */
  private static final long COMPANY_MILLIS = 30_000;

  /** What an event waits for may not exist. */
  private static final long WAIT_MILLIS = 120_000;

  private enum Stage {
    /** It is noted by removing the note. */
    OVER,
    BEGUN,
    /** Others are known to hold what the node lacks, and some of that may be its own. */
    SAW_GAPS;

    static final Codec<Stage> CODEC =
        new Codec<>(
            word -> word.equals("gaps") ? SAW_GAPS : BEGUN,
            stage -> stage == SAW_GAPS ? "gaps" : "yes");
  }

  private record Waiting(UserId author, int roomHint, long sinceMillis) {}

  private final Clock clock;
  private final Supplier<BiPredicate<UserId, Integer>> provingAGap;

  /** An event that cannot be shown yet may prove a gap, whatever neighbours have said. */
  private final Map<EventId, Waiting> waiting = new BoundedMap<>(4_096);

  /** Where the device has signed in this run, or in an earlier run of the same recovery. */
  private final Set<EventId> signedRooms = new LinkedHashSet<>();

  private int signedRoomsNoted;
  private Stage stage;
  private Stage noted;
  private boolean restored;
  private boolean restoreNoted;
  private boolean unfilled;
  private long fedAt;
  private long doubtedAt;
  private long unprovedAt;

  /**
   * @param provingAGap tells the waiting events whose needs this node is to fetch
   */
  public Recovery(Store store, Clock clock, Supplier<BiPredicate<UserId, Integer>> provingAGap) {
    this.clock = clock;
    this.provingAGap = provingAGap;
    this.noted = NOTE.readOr(store, Stage.OVER);
    this.stage = noted;
    this.restoreNoted = RESTORED_NOTE.isIn(store);
    this.restored = restoreNoted;
    this.unprovedAt = clock.steadyMillis();
    this.fedAt = clock.steadyMillis();
    if (isUnderway()) signedRooms.addAll(SIGNED_NOTE.readOr(store, List.of()));
    this.signedRoomsNoted = signedRooms.size();
  }

  public static boolean isNoted(Store store) {
    return NOTE.isIn(store) || RESTORED_NOTE.isIn(store);
  }

  public static void noteRestore(Store store) {
    RESTORED_NOTE.write(store, true);
    SIGNED_NOTE.remove(store);
    store.commit();
  }

  /** Whether the whole device has come from a backup, and has yet to hear what it has missed. */
  public boolean isRestored() {
    return restored;
  }

  void forgetRestore() {
    restored = false;
  }

  void signedIn(EventId room) {
    signedRooms.add(room);
  }

  boolean hasSignedIn(EventId room) {
    return signedRooms.contains(room);
  }

  void begin() {
    if (stage == Stage.OVER) stage = Stage.BEGUN;
  }

  void end() {
    stage = Stage.OVER;
    restored = false;
    unfilled = false;
  }

  public boolean isUnderway() {
    return stage != Stage.OVER;
  }

  boolean sawGaps() {
    return stage == Stage.SAW_GAPS;
  }

  boolean hasUnfilledGaps() {
    return unfilled;
  }

  void note(Group group, boolean isLevel, boolean hasGaps, boolean isAlone) {
    long now = clock.steadyMillis();
    for (Arrival arrival : group.stored) {
      EventId id = arrival.event().id();
      int room =
          arrival.event() instanceof RoomEvent event ? event.roomHint() : EventId.VENUE.hint();
      waiting.put(id, new Waiting(id.author(), room, now));
      if (arrival.from() != null) fedAt = now;
    }
    for (Placed placed : group.placed) waiting.remove(placed.id());
    if (!isLevel) unprovedAt = now;
    if (!isUnderway()) return;
    waiting.values().removeIf(each -> now - each.sinceMillis() > WAIT_MILLIS);
    if (hasGaps || isAlone) doubtedAt = now;
    boolean unexplained = now - fedAt > QUIET_MILLIS && now - doubtedAt < COMPANY_MILLIS;
    unfilled = hasGaps || (unfilled && unexplained);
    if (unfilled || waitsForAnEvent()) stage = Stage.SAW_GAPS;
    else if (now - unprovedAt >= PROBATION_MILLIS) stage = Stage.OVER;
  }

  private boolean waitsForAnEvent() {
    if (waiting.isEmpty()) return false;
    BiPredicate<UserId, Integer> provesAGap = provingAGap.get();
    return waiting.values().stream().anyMatch(each -> provesAGap.test(each.author, each.roomHint));
  }

  public void write(StoredHistory storage, DeviceId self) {
    if (restoreNoted && !restored) {
      RESTORED_NOTE.remove(storage.store);
      storage.group().answers.add(() -> restoreNoted = false);
    }
    writeSignedRooms(storage, self);
    Stage written = stage;
    if (written == noted) return;
    NOTE.write(storage.store, written == Stage.OVER ? null : written);
    storage.group().answers.add(() -> noted = written);
  }

  /** A room is noted in the commit of its first new event, so that no crash comes between. */
  private void writeSignedRooms(StoredHistory storage, DeviceId self) {
    Set<EventId> signed = new LinkedHashSet<>();
    if (isUnderway()) {
      signed.addAll(signedRooms);
      for (Group.Signed each : storage.group().signed)
        if (each.device().equals(self)) signed.add(each.room());
    }
    int count = Math.min(signed.size(), SIGNED_ROOMS_NOTED_MAX);
    if (count == signedRoomsNoted) return;
    SIGNED_NOTE.write(storage.store, count == 0 ? null : new ArrayList<>(signed).subList(0, count));
    storage.group().answers.add(() -> signedRoomsNoted = count);
  }
}
