package harbor.cli.venue;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.node.folder.PrivateFiles;
import harbor.room.Refused;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "badge",
    description = {
      "Issue a badge for each name, and print the paths of their files.",
      "A name whose badge is revoked gets that badge's bans and levels.",
      "Whoever has a file can speak as its badge: hand it over, then delete it."
    })
final class IssueBadges extends Chore {
  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "NAME",
      converter = BadgeName.class,
      description = "The name that others see.")
  List<String> names;

  @Option(
      names = "--role",
      paramLabel = "ROLE",
      description = "attendee (the default), organiser, gateway or home.")
  Role role = Role.ATTENDEE;

  @Mixin HandoverOptions handover = new HandoverOptions();

  @Override
  void run(PrintWriter out) throws IOException, Refused {
    try (VenueFolder venue = new VenueFolder(path)) {
      venue.requireNotEnded();
      List<Register.Entry> entries = new ArrayList<>();
      for (String name : names) {
        entries.add(
            Register.Entry.byHand(venue.register().numberAfter(entries.size()), role, name));
      }
      List<Replacement> replacements = replacementsAmong(entries, venue);
      List<String> notes = new ArrayList<>();
      venue.enter(entries);
      if (!replacements.isEmpty()) handOver(replacements, venue, notes::add);
      venue.save();
      // Scripts read the paths from the standard output.
      notes.forEach(note -> spec.commandLine().getErr().println("Note: " + note));
      for (Register.Entry each : entries) {
        Path file = path.resolve("badges").resolve(each.user() + ".badge");
        PrivateFiles.write(file, (venue.mint().badge(each).code() + "\n").getBytes(UTF_8));
        out.println(file);
      }
    }
  }

  /** As in a list without emails, a person is known by name. A namesake's valid badge ends that. */
  private static List<Replacement> replacementsAmong(
      List<Register.Entry> fresh, VenueFolder venue) {
    Set<UserId> revoked = venue.revokedBadges();
    Map<String, List<Register.Entry>> latestFirst = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (Register.Entry each : venue.register().entries())
      if (isPerson(each))
        latestFirst.computeIfAbsent(each.name(), none -> new ArrayList<>()).add(0, each);
    List<Replacement> replacements = new ArrayList<>();
    for (Register.Entry badge : fresh) {
      List<Register.Entry> earlier = isPerson(badge) ? latestFirst.remove(badge.name()) : null;
      if (earlier != null && earlier.stream().allMatch(each -> revoked.contains(each.user())))
        replacements.add(new Replacement(badge, earlier, true));
    }
    return replacements;
  }

  private static boolean isPerson(Register.Entry badge) {
    return badge.role() == Role.ATTENDEE || badge.role() == Role.ORGANISER;
  }

  private void handOver(List<Replacement> replacements, VenueFolder venue, Consumer<String> notes)
      throws IOException, Refused {
    try (LiveVenue live = LiveVenue.open(path, venue, handover.data, notes)) {
      new Handover(venue, live, new Confirmation(spec.commandLine().getErr()), notes)
          .toAll(replacements, handover.force);
    }
  }
}
