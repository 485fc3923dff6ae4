package harbor.node.link;

import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Revocation;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.util.Random;

/** A venue that hands out enrolled devices. */
public final class Organiser {
  private final Random random;
  private final SigningKey key;
  private int issued;

  public Organiser(long seed) {
    random = new Random(seed);
    key = SigningKey.generate(random);
  }

  public Device device(Role role) {
    return enrol(badge(role));
  }

  public PrintedBadge badge(Role role) {
    return PrintedBadge.issue(key, new UserId(issued++), role, "Someone", random);
  }

  public Device enrol(PrintedBadge badge) {
    return Device.enrol(badge, SigningKey.generate(random));
  }

  public Revocation revokeBadgeOf(Device device) {
    return Revocation.ofBadge(key, device.user(), Revocation.Reason.STOLEN, Cut.KEEPS_NOTHING, 0);
  }

  public Revocation giveUpAsLost(Device device, long clock) {
    return Revocation.ofBadge(key, device.user(), Revocation.Reason.LOST, Cut.KEEPS_NOTHING, clock);
  }

  public Revocation revoke(Device device) {
    return Revocation.ofDevice(key, device.id(), Revocation.Reason.STOLEN, Cut.KEEPS_NOTHING, 0);
  }
}
