package harbor.room.model;

import harbor.room.event.Device;
import harbor.room.event.OldIdentities;
import harbor.room.identity.Badge;
import harbor.room.identity.BadgeRange;
import harbor.room.identity.DeskCertificate;
import harbor.room.identity.DeviceId;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The few people and keys that all stories share. */
final class Cast {
  private static final Random KEYS = new Random(1);

  static final SigningKey ORGANISER = SigningKey.generate(KEYS);
  static final Venue VENUE = new Venue(ORGANISER.verifyingKey());
  static final SigningKey DESK = SigningKey.generate(KEYS);
  static final DeskCertificate CERTIFICATE =
      DeskCertificate.issue(
          ORGANISER, new BadgeRange(new UserId(4), new UserId(4)), DESK.verifyingKey());

  /** The people. The first is an organiser, and a desk issued the last one's badge. */
  static final List<UserId> USERS = IntStream.range(0, 5).mapToObj(UserId::new).toList();

  static final List<Device> DEVICES = devices();
  static final Device GATEWAY = gateway(5);

  /** Whoever may have signed anything. The last two are in no story: a test may enrol them. */
  static final List<UserId> BADGES = IntStream.range(0, 8).mapToObj(UserId::new).toList();

  /** The organiser's number, on a badge that the desk signed under a certificate of its own. */
  static final Device IMPOSTOR = impostor();

  private Cast() {}

  private static List<Device> devices() {
    List<Device> devices = new ArrayList<>();
    for (UserId user : USERS) {
      PrintedBadge badge = badgeOf(user);
      SigningKey key = SigningKey.generate(KEYS);
      devices.add(
          user.number() % 3 == 0 ? OldIdentities.enrol(badge, key) : Device.enrol(badge, key));
      switch (user.number()) {
        case 0, 3 -> devices.add(Device.enrol(badge, SigningKey.generate(KEYS)));
        case 1 -> {
          PrintedBadge reprint = PrintedBadge.issue(ORGANISER, user, Role.HOME, "reprint", KEYS);
          devices.add(Device.enrol(reprint, SigningKey.generate(KEYS)));
        }
        case 2 -> devices.addAll(twinsWithOneTag(badge));
        default -> {
          devices.add(Device.enrol(atDesk(user, "a desk's second"), SigningKey.generate(KEYS)));
        }
      }
    }
    return List.copyOf(devices);
  }

  private static PrintedBadge badgeOf(UserId user) {
    String name = "badge of " + user;
    return switch (user.number()) {
      case 0 ->
          OldIdentities.badge(ORGANISER, user, Role.ORGANISER, name, SigningKey.generate(KEYS));
      case 3 ->
          OldIdentities.badge(ORGANISER, user, Role.ATTENDEE, name, SigningKey.generate(KEYS));
      case 4 -> atDesk(user, name);
      default -> PrintedBadge.issue(ORGANISER, user, Role.ATTENDEE, name, KEYS);
    };
  }

  private static PrintedBadge atDesk(UserId user, String name) {
    SigningKey secret = SigningKey.generate(KEYS);
    return new PrintedBadge(
        VENUE, Badge.issueAtDesk(VENUE, CERTIFICATE, DESK, user, name, secret), secret);
  }

  static Device gateway(int number) {
    Random keys = new Random(number);
    return Device.enrol(
        PrintedBadge.issue(ORGANISER, new UserId(number), Role.GATEWAY, "gateway", keys),
        SigningKey.generate(keys));
  }

  static List<Device> devicesOf(UserId user) {
    return Stream.concat(DEVICES.stream(), Stream.of(GATEWAY))
        .filter(device -> device.user().equals(user))
        .toList();
  }

  private static List<Device> twinsWithOneTag(PrintedBadge badge) {
    Map<DeviceId, SigningKey> tried = new HashMap<>();
    while (true) {
      SigningKey key = SigningKey.generate(KEYS);
      SigningKey twin = tried.put(DeviceId.of(badge.badge().user(), key.verifyingKey()), key);
      if (twin != null) return List.of(Device.enrol(badge, key), Device.enrol(badge, twin));
    }
  }

  private static Device impostor() {
    UserId user = USERS.get(0);
    SigningKey secret = SigningKey.generate(KEYS);
    DeskCertificate own =
        DeskCertificate.issue(DESK, new BadgeRange(user, user), DESK.verifyingKey());
    Badge badge = Badge.issueAtDesk(VENUE, own, DESK, user, "fake", secret);
    return Device.enrol(new PrintedBadge(VENUE, badge, secret), SigningKey.generate(KEYS));
  }
}
