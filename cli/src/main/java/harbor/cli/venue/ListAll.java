package harbor.cli.venue;

import harbor.room.Room;
import harbor.room.event.Body.Setting;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.Kind;
import harbor.room.event.Revocation;
import harbor.room.graph.WholeCut;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "list",
    description = "List the badges, those of desks too, and the rooms and revocations made here.")
final class ListAll extends Chore {
  @Option(
      names = "--history",
      paramLabel = "DATA",
      description = "A node's data folder: also list the devices that it has heard of.")
  @Nullable Path data;

  @Override
  void run(PrintWriter out) throws IOException {
    try (VenueFolder venue = new VenueFolder(path)) {
      KnownBadges known = KnownBadges.read(path, venue, data, spec.commandLine().getErr()::println);
      for (Register.Entry each : venue.register().entries())
        listBadge(each.user(), each.role(), known, out);
      for (UserId each : known.fromDesks()) listBadge(each, Role.ATTENDEE, known, out);
      if (data != null) listDevices(venue, data, out);
      for (Event event : venue.events()) {
        if (event instanceof Revocation each && each.endsTheEvent()) {
          out.println("ended");
        } else if (event instanceof Revocation each && !WholeCut.isPart(each)) {
          Revocation.Reason reason = each.reason();
          out.printf(
              "revoked  %s%s%n",
              Objects.requireNonNullElse(each.device(), each.user()),
              reason == null ? "" : " (" + lower(reason) + ")");
        } else if (event.kind() == Kind.CREATE) {
          Room room = Objects.requireNonNull(venue.history().room(event.id()));
          out.printf(
              "room     %s %-7s %s%n",
              room.id(), lower(room.joinRule()), room.setting(Setting.NAME));
        }
      }
    }
  }

  private static void listBadge(UserId badge, Role role, KnownBadges known, PrintWriter out) {
    String state = known.works(badge) ? "" : known.isBanned(badge) ? " (banned)" : " (retired)";
    out.printf("badge    %-7s %-10s %s%s%n", badge, lower(role), known.nameOf(badge), state);
  }

  private static void listDevices(VenueFolder venue, Path data, PrintWriter out)
      throws IOException {
    try (NodeHistory node = new NodeHistory(data, venue.venue())) {
      for (Register.Entry badge : venue.register().entries()) {
        for (Enrolment each : node.enrolmentsOf(badge.user())) {
          out.printf("device   %s%n", each.device());
        }
      }
    }
  }

  private static String lower(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
