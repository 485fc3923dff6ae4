package harbor.node.recovery;

import harbor.node.commit.StoredHistory;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.time.OrderMarks;
import harbor.room.event.Enrolment;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Which of a gateway's devices can make a loss good. A badge has a device for each disk that it was
 * set up on, and enrolments have no date. So a server records which devices it knew of when it last
 * saw one of them serve. The rest of those had been set aside, and any other may have come later.
 */
final class GatewayDevices {
  /** Their tags. They are in the marks too, since a backup has no marks and a store may be lost. */
  private static final Note<List<Integer>> NOTE = new Note<>("gateway.known/", Codec.INT.list(" "));

  private final StoredHistory storage;
  private final OrderMarks marks;

  /** Those whose logs have been read to the end for a loss, and whether each was untried. */
  private final Map<DeviceId, Boolean> read = new HashMap<>();

  GatewayDevices(StoredHistory storage, OrderMarks marks) {
    this.storage = storage;
    this.marks = marks;
  }

  /** One of them serves now. Returns whether the marks have changed. */
  boolean noteKnown(UserId badge) {
    List<Integer> tags = NOTE.of(badge).readOr(storage.store, List.of());
    List<DeviceId> devices = devicesOf(badge);
    List<Integer> due = devices.stream().map(DeviceId::tag).sorted().collect(Collectors.toList());
    if (!tags.equals(due)) NOTE.of(badge).write(storage.store, due);
    boolean hasChanged = false;
    for (DeviceId each : devices) {
      if (marks.has(OrderMarks.deviceKey(each))) continue;
      marks.put(OrderMarks.deviceKey(each), 1);
      hasChanged = true;
    }
    return hasChanged;
  }

  void noteRead(DeviceId device, boolean isUntried) {
    read.put(device, isUntried);
  }

  void forgetRead() {
    read.clear();
  }

  /** Those of that badge, as {@link #noteRead} was told. */
  Map<DeviceId, Boolean> readOf(UserId badge) {
    Map<DeviceId, Boolean> own = new HashMap<>(read);
    own.keySet().removeIf(each -> !each.user().equals(badge));
    return own;
  }

  /**
   * Whether no other device of its badge can hold more of what this server has lost.
   *
   * @param isUntried it began empty, and so may be a stand-in
   * @param serving the device that was last seen to serve for the badge
   */
  boolean speaksForItsBadge(DeviceId device, boolean isUntried, @Nullable DeviceId serving) {
    List<DeviceId> others = devicesOf(device.user());
    others.removeIf(each -> each.equals(device) || storage.history().isRevoked(each));
    boolean hasRecord = serving != null && wasKnown(serving);
    if (!device.equals(serving)) {
      if (isUntried && !others.isEmpty()) return false;
      if (serving != null && wasKnown(device) && !storage.history().isRevoked(serving))
        return false;
    }
    return !hasRecord || others.stream().allMatch(each -> wasKnown(each) || read.containsKey(each));
  }

  /** Whether it may have served since that one was last seen to. */
  boolean mayFollow(DeviceId device, @Nullable DeviceId serving) {
    return serving != null && wasKnown(serving) && !wasKnown(device);
  }

  private boolean wasKnown(DeviceId device) {
    return marks.has(OrderMarks.deviceKey(device))
        || NOTE.of(device.user()).readOr(storage.store, List.of()).contains(device.tag());
  }

  private List<DeviceId> devicesOf(UserId badge) {
    return storage.store.events().enrolmentsOf(badge).stream()
        .map(Enrolment::device)
        .distinct()
        .collect(Collectors.toList());
  }
}
