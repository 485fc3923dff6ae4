package harbor.node.recovery;

import harbor.node.commit.StoredHistory;
import harbor.node.replication.GatewayLogs;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.store.StorageException;
import harbor.node.time.OrderMarks;
import harbor.room.History;
import harbor.room.event.Enrolment;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.sync.SideChannel;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The venue's other servers that are not revoked. They are kept beside the keys, since a store that
 * is lost takes their enrolments with it. They are counted by badge, since a badge also has devices
 * that never ran or were replaced.
 */
final class KnownServers {
  /** The tag of the device that last served for a gateway's badge. A backup has no marks. */
  private static final Note<String> NOTE = new Note<>("gateway/", Codec.TEXT);

  private static final long REVIEW_MILLIS = 2_000;

  /** A device that is silent for so long gives way to another of its badge. */
  private static final long SUCCESSION_MILLIS = 30_000;

  // A mark's lower half is one of these, or 0 once revoked. Its upper half is that tag.
  private static final int GATEWAY = 1;
  private static final int HOME = 2;

  // What the mark says of the list itself.
  private static final int LISTED = 1;
  private static final int LIST_LOST = 2;

  private final StoredHistory storage;
  private final OrderMarks marks;
  private final SideChannel side;
  private final GatewayLogs logs;
  private final Map<UserId, Integer> kinds = new TreeMap<>();
  private final GatewayDevices devices;
  private boolean beganWithNoList;
  private boolean hasReadStore;
  private boolean mayBeRevoked;
  private long reviewedAt = Timers.LONG_AGO;

  KnownServers(
      StoredHistory storage,
      OrderMarks marks,
      SideChannel side,
      GatewayLogs logs,
      boolean beganEmpty) {
    this.storage = storage;
    this.marks = marks;
    this.side = side;
    this.logs = logs;
    this.devices = new GatewayDevices(storage, marks);
    this.beganWithNoList = beganEmpty && !marks.has(OrderMarks.SERVERS_LISTED);
    for (int badge : marks.serverBadges()) {
      int kind = (int) marks.get(OrderMarks.serverKey(badge));
      if (kind != 0) kinds.put(new UserId(badge), kind);
    }
  }

  /**
   * For every group.
   *
   * @param isWhole whether whoever serves now has been given all that this server had
   */
  void review(boolean isWhole, long now) {
    // Marks that are new, or of an earlier release, must have the list before the store is lost.
    if (!marks.has(OrderMarks.SERVERS_LISTED)) {
      enterStored();
      marks.put(OrderMarks.SERVERS_LISTED, LISTED);
    }
    for (Placed each : storage.group().placed) {
      if (each.event() instanceof Enrolment enrolment) enter(enrolment);
      mayBeRevoked |= each.kind() == Kind.REVOCATION || each.kind() == Kind.RETIRE;
    }
    if (now - reviewedAt < REVIEW_MILLIS) return;
    reviewedAt = now;
    if (mayBeRevoked) dropRevoked();
    if (isWhole) noteServing();
  }

  List<UserId> gateways() {
    readStore();
    List<UserId> gateways = new ArrayList<>(kinds.keySet());
    gateways.removeIf(each -> kinds.getOrDefault(each, 0) != GATEWAY);
    return gateways;
  }

  boolean hasHome() {
    readStore();
    return kinds.containsValue(HOME);
  }

  /** Whether there may be servers that it knows nothing of, since the list itself was lost. */
  boolean isListLost() {
    return marks.get(OrderMarks.SERVERS_LISTED) == LIST_LOST;
  }

  /** A loss has been entered. Whoever was read before may have given what is now lost again. */
  void noteLoss(boolean isCertain) {
    devices.forgetRead();
    if (isCertain && beganWithNoList) mark(OrderMarks.SERVERS_LISTED, LIST_LOST);
  }

  void noteLossEnded() {
    beganWithNoList = false;
    devices.forgetRead();
    if (isListLost()) mark(OrderMarks.SERVERS_LISTED, LISTED);
  }

  /** See {@link GatewayDevices#speaksForItsBadge}. */
  boolean speaksForItsBadge(DeviceId gateway, boolean isUntried) {
    return devices.speaksForItsBadge(gateway, isUntried, lastServing(gateway.user()));
  }

  /** That device's log has been read to its end. Returns whether its badge is heard now. */
  boolean noteRead(DeviceId gateway, boolean isUntried) {
    devices.noteRead(gateway, isUntried);
    return devices.readOf(gateway.user()).entrySet().stream()
        .anyMatch(each -> speaksForItsBadge(each.getKey(), each.getValue()));
  }

  /** The gateways of which this group shows a device that may have served more lately. */
  Set<UserId> withNewDevices() {
    Set<UserId> badges = new HashSet<>();
    for (Placed each : storage.group().placed)
      if (each.event() instanceof Enrolment enrolment
          && kinds.containsKey(enrolment.author())
          && devices.mayFollow(enrolment.device(), lastServing(enrolment.author())))
        badges.add(enrolment.author());
    return badges;
  }

  /** The marks come first, since they stay when a store is put back. */
  private @Nullable DeviceId lastServing(UserId badge) {
    int marked = (int) (marks.get(keyOf(badge)) >>> Integer.SIZE);
    if (marked != 0) return new DeviceId(badge, marked);
    String noted = NOTE.of(badge).read(storage.store);
    return noted == null ? null : new DeviceId(badge, Integer.parseInt(noted));
  }

  /** The marks may be lost or old too. It reads every enrolment, so it waits until it is needed. */
  private void readStore() {
    if (hasReadStore) return;
    hasReadStore = true;
    enterStored();
  }

  private void enterStored() {
    for (UserId user : storage.history().users())
      storage.store.events().enrolmentsOf(user).forEach(this::enter);
    dropRevoked();
  }

  private void enter(Enrolment enrolment) {
    Role role = enrolment.badge().role();
    UserId badge = enrolment.author();
    if (role != Role.GATEWAY && role != Role.HOME) return;
    if (badge.equals(storage.owner()) || kinds.containsKey(badge)) return;
    if (storage.history().isRevoked(enrolment.device())) return;
    int kind = role == Role.HOME ? HOME : GATEWAY;
    kinds.put(badge, kind);
    mark(keyOf(badge), kind);
  }

  private void dropRevoked() {
    mayBeRevoked = false;
    History history = storage.history();
    for (UserId badge : new ArrayList<>(kinds.keySet())) {
      List<Enrolment> enrolments = storage.store.events().enrolmentsOf(badge);
      boolean hasNoDevice =
          !enrolments.isEmpty()
              && enrolments.stream().allMatch(each -> history.isRevoked(each.device()));
      if (!hasNoDevice && !history.isBadgeRevoked(badge)) continue;
      kinds.remove(badge);
      mark(keyOf(badge), 0);
    }
  }

  private void noteServing() {
    Map<UserId, Set<Integer>> tags = new HashMap<>();
    for (Neighbour each : side.neighbours()) {
      if (!each.saysServer() && !logs.isLevelWith(each.device)) continue;
      List<Enrolment> enrolments = storage.history().enrolments(each.device);
      enrolments.forEach(this::enter);
      if (!enrolments.isEmpty()
          && kinds.getOrDefault(each.device.user(), 0) == GATEWAY
          && each.silentMillis() < SUCCESSION_MILLIS)
        tags.computeIfAbsent(each.device.user(), same -> new HashSet<>()).add(each.device.tag());
    }
    tags.forEach(this::noteServing);
  }

  private void noteServing(UserId badge, Set<Integer> tags) {
    Note<String> note = NOTE.of(badge);
    String noted = note.read(storage.store);
    boolean servesOn = noted != null && tags.contains(Integer.valueOf(noted));
    int tag = servesOn ? Integer.parseInt(noted) : tags.iterator().next();
    if (!servesOn) note.write(storage.store, Integer.toString(tag));
    boolean hasNewDevice = devices.noteKnown(badge);
    mark(keyOf(badge), markOf(tag, GATEWAY));
    if (hasNewDevice) sync();
  }

  private void mark(EventId key, long value) {
    if (marks.get(key) == value) return;
    marks.put(key, value);
    sync();
  }

  private void sync() {
    try {
      marks.sync();
    } catch (StorageException full) {
      // The next write of the marks tries again.
    }
  }

  private static long markOf(int tag, int kind) {
    return (long) tag << Integer.SIZE | kind;
  }

  private static EventId keyOf(UserId badge) {
    return OrderMarks.serverKey(badge.number());
  }
}
