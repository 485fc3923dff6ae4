package harbor.matrix;

import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Revocation;
import harbor.room.identity.DeviceId;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.util.Random;

/** One venue's devices. The same number always gives the same device. */
final class Badges {
  static final SigningKey ORGANISER = SigningKey.generate(new Random(-1));

  private Badges() {}

  static Revocation revocation(UserId user, Cut cut) {
    return Revocation.ofBadge(ORGANISER, user, Revocation.Reason.STOLEN, cut, 0);
  }

  static Revocation revocation(DeviceId device, Cut cut) {
    return Revocation.ofDevice(ORGANISER, device, Revocation.Reason.STOLEN, cut, 0);
  }

  static PrintedBadge printed(int number, Role role, String name) {
    return PrintedBadge.issue(ORGANISER, new UserId(number), role, name, new Random(number));
  }

  static Device device(int number, String name) {
    return device(number, Role.ATTENDEE, name);
  }

  static Device device(int number, Role role, String name) {
    Random random = new Random(number);
    PrintedBadge badge = PrintedBadge.issue(ORGANISER, new UserId(number), role, name, random);
    return Device.enrol(badge, SigningKey.generate(random));
  }
}
