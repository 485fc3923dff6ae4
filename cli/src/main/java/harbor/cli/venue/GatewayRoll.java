package harbor.cli.venue;

import harbor.room.event.Device;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import java.security.SecureRandom;

/**
 * Tells the home server which gateways to expect, so that it misses one that never starts. Each
 * gateway's badge enrols one device in the venue's events, whose key is not kept.
 */
final class GatewayRoll {
  private GatewayRoll() {}

  static void complete(VenueFolder venue, Iterable<Register.Entry> badges) {
    for (Register.Entry entry : badges) {
      if (entry.role() != Role.GATEWAY || venue.hasEnrolmentOf(entry.user())) continue;
      SigningKey key = SigningKey.generate(new SecureRandom());
      venue.add(Device.enrol(venue.mint().badge(entry), key).enrolment());
    }
  }
}
