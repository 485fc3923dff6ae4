package harbor.cli.venue;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.BadgeRange;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.limit.Allowance;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/**
 * Chooses which of the venue's own badges signs an event of its folder. One badge's allowance pays
 * for some hundreds of rooms, so badge 0 is followed by the reserved ones, as they are needed.
 *
 * @param first the device of badge 0
 * @param keep takes the enrolments and joins that a further badge needs
 */
record Founders(Device first, Mint mint, History history, Consumer<Event> keep) {
  /** A badge with less makes no more rooms, and keeps the rest for changes to those it has made. */
  private static final long LEFT_TO_CREATE = Allowance.USUAL.honestStaffShare() / 3;

  /** A badge with less signs nothing here. Badge 0 needs the rest for a {@link Handover}. */
  private static final long LEFT_TO_SIGN = 4 << 20;

  private static final long SETTING_WEIGHT_PER_BYTE = 64;
  private static final int SETTING_OVERHEAD_BYTES = 256;

  /** For a new room, give {@link EventId#VENUE}. */
  Device signerIn(EventId id) throws Refused {
    Room room = id.equals(EventId.VENUE) ? null : history.room(id);
    if (room == null) return freshest();
    for (UserId each : all()) {
      if (room.membership(each) == Membership.JOINED && has(each, LEFT_TO_SIGN))
        return device(each);
    }
    Device successor = freshest();
    keep.accept(history.compose(successor, id, new Action.Join(), System.currentTimeMillis()));
    return successor;
  }

  /** About what share of all the founders' allowances would be left after these settings. */
  static double shareLeftAfter(Collection<String> settings, History history) {
    long whole = Allowance.USUAL.honestStaffShare();
    List<UserId> reserved = reserved();
    long left =
        reserved.stream().mapToLong(each -> Math.min(whole, history.honestShareLeft(each))).sum();
    for (String each : settings)
      left -= SETTING_WEIGHT_PER_BYTE * (each.getBytes(UTF_8).length + SETTING_OVERHEAD_BYTES);
    return left / (double) (whole * reserved.size());
  }

  private Device freshest() {
    for (UserId each : all()) if (has(each, LEFT_TO_CREATE)) return device(each);
    return device(new UserId(BadgeRange.NUMBER_MAX));
  }

  private boolean has(UserId founder, long weight) {
    return history.honestShareLeft(founder) >= weight;
  }

  private Device device(UserId founder) {
    if (founder.equals(first.user())) return first;
    String name = first.enrolment().badge().name();
    PrintedBadge badge = mint.badge(Register.Entry.byHand(founder, Role.ORGANISER, name));
    Device device =
        Device.enrol(badge, new SigningKey(badge.secret().derive("founder", new byte[0])));
    if (history.enrolments(device.id()).isEmpty()) keep.accept(device.enrolment());
    return device;
  }

  private List<UserId> all() {
    List<UserId> all = new ArrayList<>(List.of(first.user()));
    all.addAll(reserved());
    return all;
  }

  private static List<UserId> reserved() {
    return new BadgeRange(new UserId(UserId.RESERVED_FROM), new UserId(BadgeRange.NUMBER_MAX))
        .users();
  }
}
