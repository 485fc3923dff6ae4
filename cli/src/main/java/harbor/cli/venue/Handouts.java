package harbor.cli.venue;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.cli.venue.plan.CertificateFolder;
import harbor.cli.venue.plan.DnsmasqFile;
import harbor.cli.venue.plan.Holder;
import harbor.cli.venue.plan.HostNames;
import harbor.cli.venue.plan.Plan;
import harbor.cli.venue.print.BadgeSheet;
import harbor.cli.venue.print.OutageSign;
import harbor.cli.venue.print.Poster;
import harbor.cli.venue.print.StartScript;
import harbor.matrix.view.Ids;
import harbor.node.folder.PrivateFiles;
import harbor.node.link.badge.BadgeLink;
import harbor.node.partial.AttendeeList;
import harbor.node.poster.Lot;
import harbor.node.poster.PosterRules;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The files that leave a venue's folder. Each run brings them all up to date.
 *
 * @param poster as it is in force, which may be by a change in the app
 */
record Handouts(
    Path folder, Plan plan, VenueFolder venue, Allotment allotment, PosterRules poster) {
  void write(PrintWriter out) throws IOException {
    Map<Integer, List<BadgeSheet.Card>> sheets = new TreeMap<>();
    for (int sheet = 1; sheet <= venue.register().sheets(); sheet++) {
      sheets.put(sheet, new ArrayList<>());
    }
    Map<Register.Entry, PrintedBadge> minted =
        allotment.badges().values().parallelStream()
            .filter(each -> !allotment.withoutCode().contains(each.user()))
            .collect(Collectors.toMap(each -> each, venue.mint()::badge));
    // Without the byte order mark, Excel does not read the names as UTF-8.
    StringBuilder table = new StringBuilder("\uFEFFbadge,name,email,role,code\n");
    for (Map.Entry<Holder, Register.Entry> each : allotment.badges().entrySet()) {
      Holder holder = each.getKey();
      PrintedBadge badge = minted.get(each.getValue());
      if (badge == null) {
        table.append(row(holder, each.getValue(), ""));
      } else if (holder.isPerson()) {
        sheets
            .computeIfAbsent(each.getValue().sheet(), unused -> new ArrayList<>())
            .add(new BadgeSheet.Card(holder, badge));
        table.append(row(holder, each.getValue(), plan.link(badge)));
      } else {
        for (Path setup : setupsOf(holder)) {
          setUp(setup, holder, badge);
          mention(out, setup + "/", "for " + holder.name() + ": 'harbor install' it, or ./start");
          if (plan.desks().contains(holder.key())) equipDesk(setup, badge.badge().user(), out);
        }
      }
    }
    BadgeSheet layout = new BadgeSheet(plan);
    for (Map.Entry<Integer, List<BadgeSheet.Card>> sheet : sheets.entrySet()) {
      print(layout, sheet.getKey(), sheet.getValue(), out);
    }
    mention(out, write(folder.resolve("badges.csv"), table.toString()), "the same codes, to send");
    mention(
        out, write(folder.resolve("sign.html"), OutageSign.html(plan)), "to print, for the walls");
    List<String> page =
        plan.poster() == null ? List.of() : List.of(Poster.html(plan, poster.word()));
    list("poster.html", page, "to print: the word '" + poster.word() + "' admits anyone", out);
    HostNames names = new HostNames(plan);
    list("dnsmasq.conf", DnsmasqFile.lines(names), "for the venue's DNS server", out);
    list("dns-hosts", names.hostsFile(), "the same, if that is no dnsmasq", out);
    list("certificate-names", names.certificateNames(), "what the certificate must cover", out);
    if (names.hidesHome()) {
      out.printf(
          "Note: At the venue %1$s leads to gateways. Give the home server a name of its own, as in"
              + " home = home.%1$s%n",
          names.sharedName());
    }
  }

  private void list(String name, List<String> lines, String purpose, PrintWriter out)
      throws IOException {
    Path file = folder.resolve(name);
    if (lines.isEmpty()) Files.deleteIfExists(file);
    else mention(out, write(file, String.join("\n", lines) + "\n"), purpose);
  }

  /** A run that adds people adds sheets, so that only those need printing. */
  private void print(BadgeSheet layout, int sheet, List<BadgeSheet.Card> badges, PrintWriter out)
      throws IOException {
    Path file = folder.resolve("badges-" + sheet + ".html");
    if (badges.isEmpty()) {
      Files.deleteIfExists(file);
      return;
    }
    boolean isNew = allotment.fresh().stream().anyMatch(each -> each.sheet() == sheet);
    badges.sort(Comparator.comparing(BadgeSheet.Card::holder, BadgeSheet.bySurname()));
    layout.write(file, badges);
    mention(
        out,
        file,
        "%d %s: %s to %s (sheet %d of %d)"
            .formatted(
                badges.size(),
                isNew ? "new, to print" : "from an earlier run",
                badges.get(0).holder().surname(),
                badges.get(badges.size() - 1).holder().surname(),
                sheet,
                venue.register().sheets()));
  }

  private void setUp(Path setup, Holder server, PrintedBadge badge) throws IOException {
    write(setup.resolve(StartScript.BADGE), plan.codeWithGateways(badge) + "\n");
    if (!VenueFolder.exists(setup))
      PrivateFiles.write(setup.resolve(StartScript.EVENTS), Files.readAllBytes(venue.eventsFile()));
    Path attendees = setup.resolve(StartScript.ATTENDEES);
    if (plan.listsAttendees()) write(attendees, AttendeeList.textOf(namesOfPeople()));
    else Files.deleteIfExists(attendees);
    Path lots = setup.resolve(StartScript.POSTER);
    if (plan.poster() == null) Files.deleteIfExists(lots);
    else Lot.writeAll(lots, PosterLots.of(badge.badge().user(), venue));
    CertificateFolder certificate = plan.certificate();
    if (certificate != null) {
      copyIfChanged(certificate.key(), setup.resolve(StartScript.KEY));
      copyIfChanged(certificate.chain(), setup.resolve(StartScript.CHAIN));
    }
    Path script = write(setup.resolve("start"), StartScript.of(plan, server));
    Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwx------"));
  }

  private static void copyIfChanged(Path from, Path to) throws IOException {
    if (!Files.exists(to) || Files.mismatch(from, to) >= 0)
      PrivateFiles.write(to, Files.readAllBytes(from));
  }

  private Map<UserId, String> namesOfPeople() {
    return allotment.badges().entrySet().stream()
        .filter(each -> each.getKey().isPerson() && !each.getValue().name().isEmpty())
        .collect(Collectors.toMap(each -> each.getValue().user(), each -> each.getValue().name()));
  }

  private void equipDesk(Path setup, UserId desk, PrintWriter out) throws IOException {
    DeskFile file = DeskFile.of(desk, plan, venue, allotment);
    file.write(setup.resolve(StartScript.DESK));
    mention(
        out,
        write(setup.resolve("desk-password"), file.password() + "\n"),
        "for its volunteers, at /desk");
  }

  /**
   * Earlier builds put letters beyond ASCII into a folder's name, and a server may be running from
   * that one. Not every locale can spell such a name, so it is known by the badge in it.
   */
  private List<Path> setupsOf(Holder server) throws IOException {
    Path usual = folder.resolve("setup").resolve(server.folderName());
    List<Path> setups = new ArrayList<>();
    for (Path each : KnownNodes.entriesOf(folder.resolve("setup"))) {
      boolean isAscii = String.valueOf(each.getFileName()).matches("[ -~&&[^?]]*");
      if (!isAscii && server.key().equals(holderOf(each))) setups.add(each);
    }
    if (setups.isEmpty() || Files.isDirectory(usual)) setups.add(usual);
    return setups;
  }

  private @Nullable String holderOf(Path setup) throws IOException {
    Path file = setup.resolve(StartScript.BADGE);
    BadgeLink link = Files.exists(file) ? BadgeLink.find(Files.readString(file)) : null;
    if (link == null) return null;
    UserId user = link.printed().badge().user();
    venue.requireIssued(user);
    return venue.register().entries().get(user.number()).holder();
  }

  private static String row(Holder holder, Register.Entry badge, String code) {
    return "%s,%s,%s,%s,%s\n"
        .formatted(
            badge.user(), cell(badge.name()), cell(holder.email()), Ids.word(badge.role()), code);
  }

  /** Attendees choose their names, and a spreadsheet would run one that looks like a formula. */
  private static String cell(String text) {
    // In some countries a semicolon or a tab begins a new cell, too.
    String harmless = text.replaceAll("(^|[;\t] *)(?=[-=+@])", "$1'");
    return harmless.matches("[^,\"\n]*") ? harmless : '"' + harmless.replace("\"", "\"\"") + '"';
  }

  private static Path write(Path file, String text) throws IOException {
    PrivateFiles.write(file, text.getBytes(UTF_8));
    return file;
  }

  private static void mention(PrintWriter out, Object file, String purpose) {
    out.printf("  %-32s %s%n", file, purpose);
    out.flush();
  }
}
