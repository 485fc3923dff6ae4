package harbor.cli.role;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.node.folder.DataFolder;
import harbor.node.link.badge.BadgeLink;
import harbor.room.event.Device;
import harbor.room.identity.Badge;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.wire.Malformed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds out who a node is: from its folder, or on a first start from a badge. */
final class Enrolling {
  private Enrolling() {}

  static Device device(DataFolder folder, @Nullable BadgeLink link, Set<Role> roles)
      throws IOException {
    PrintedBadge printed = link == null ? null : link.printed();
    Device device = folder.device();
    if (device == null) {
      if (printed == null) throw new IOException("a first start needs a badge: give --badge FILE");
      check(printed.badge(), roles);
      device = Device.enrol(printed, SigningKey.generate(new SecureRandom()));
      folder.enrolNew(device);
    }
    Badge enrolled = device.enrolment().badge();
    if (printed != null && !printed.badge().key().equals(enrolled.key())) {
      throw new IOException("this data folder belongs to another badge, " + enrolled.user());
    }
    check(enrolled, roles);
    return device;
  }

  static BadgeLink read(Path file) throws IOException {
    // The code holds the badge's secret, and a complaint about a missing file would print it.
    if (file.toString().startsWith("harbor:")) {
      throw new IOException("--badge takes a file that holds the code, not the code itself");
    }
    try {
      BadgeLink link = BadgeLink.find(new String(Files.readAllBytes(file), UTF_8));
      if (link != null) return link;
    } catch (Malformed e) {
      // The same complaint as for a file with no code in it.
    }
    throw new IOException(file + " is not a badge, or is damaged");
  }

  private static void check(Badge badge, Set<Role> roles) throws IOException {
    if (roles.contains(badge.role())) return;
    String role = badge.role().name().toLowerCase(Locale.ROOT);
    throw new IOException("badge " + badge.user() + " is for another role: " + role);
  }
}
