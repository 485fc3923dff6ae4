package harbor.cli.venue;

import harbor.matrix.view.Ids;
import harbor.node.folder.DataFolder;
import harbor.node.folder.GatewaysFile;
import harbor.node.folder.HeardFile;
import harbor.node.folder.LagFile;
import harbor.node.time.Clock;
import harbor.room.event.Cut;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Revocation;
import harbor.room.event.Revocation.Reason;
import harbor.room.graph.CutBuilder;
import harbor.room.graph.Placed;
import harbor.room.graph.WholeCut;
import harbor.room.identity.BadgeRange;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.io.Console;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "revoke",
    description = {
      "Revoke a badge, or one of its devices. This cannot be undone.",
      "What it wrote stays if the node named by --history holds it. All else is withdrawn,",
      "but the earlier messages of a lost badge stay, folded unless another server had them."
    })
final class Revoke extends Chore {
  private static final Pattern TARGET = Pattern.compile("u?(\\d{1,9})(?:\\.([0-9a-f]{1,6}))?");

  /** A minute in which to hear another node, and the time that a frame takes to settle. */
  private static final long WAIT_MILLIS_MAX = 95_000;

  private static final long POLL_MILLIS = 250;

  @Parameters(
      index = "1",
      paramLabel = "TARGET",
      description = "A badge, such as u17, or a device, such as u17.3fa2c1 (see 'list --history').")
  String target;

  @Option(
      names = "--history",
      paramLabel = "DATA",
      description =
          "The data folder of a server that is running, in touch with others and up to date.")
  @Nullable Path data;

  @Option(
      names = "--reason",
      paramLabel = "REASON",
      description =
          "lost (the default with --history), stolen (the default with --keep-nothing), or ended.")
  @Nullable Reason givenReason;

  @Option(
      names = "--erase",
      description =
          "Also withdraw the holder's messages and name, and erase them from every node a day later. It asks twice.")
  boolean erase;

  // Undoes all that a thief did with the badge, and needs no running node. It is off because it
  // also withdraws the owner's honest messages, for good. Turn it on for a badge that was never
  // used, or a stolen one with no history from before the theft. There is no figure for the gain.
  // See journal/bugs/n7-revoke-trusts-a-node-that-is-behind.md, on the other way to revoke.
  @Option(names = "--keep-nothing", description = "Withdraw all that it ever wrote instead.")
  boolean keepNothing;

  @Option(
      names = "--uphold",
      paramLabel = "WHICH",
      description =
          "With --keep-nothing, those of an organiser's revocations, erasures and bans from the venue that stay: all, none, or their numbers, such as 1,2. Without it a terminal is asked, and a script is refused.")
  @Nullable String upheld;

  // Allows a revocation by a node that is stopped, alone or behind. It is off because such a node
  // once withdrew 20 of 21 honest messages for good. Turn it on if the venue has only one server,
  // or the revocation cannot wait. There is no figure for the gain. See
  // journal/bugs/n7-revoke-trusts-a-node-that-is-behind.md.
  @Option(
      names = "--force",
      description =
          "Revoke even if messages would be withdrawn that the history lacks, or that cannot be kept.")
  boolean force;

  @Override
  void run(PrintWriter out) throws IOException {
    Matcher parts = TARGET.matcher(target);
    require(parts.matches(), "'" + target + "' is neither a badge nor a device");
    require(keepNothing == (data == null), "Give either --history or --keep-nothing");
    require(keepNothing || upheld == null, "--uphold goes with --keep-nothing");
    Reason usual = keepNothing ? Reason.STOLEN : Reason.LOST;
    require(
        givenReason == null || givenReason.compareTo(Reason.ENDED) <= 0,
        "The reason is lost, stolen or ended");
    require(
        !erase || (givenReason == null && parts.group(2) == null),
        "--erase takes a whole badge, and no reason");
    Reason reason = erase ? Reason.ERASED : Objects.requireNonNullElse(givenReason, usual);
    require(
        !keepNothing || reason != Reason.LOST, "A lost badge keeps its messages: give --history");
    UserId user = new UserId(Integer.parseInt(parts.group(1)));
    require(!user.equals(VenueFolder.FOUNDER), "Badge u0 is the venue itself");
    DeviceId device =
        parts.group(2) == null ? null : new DeviceId(user, Integer.parseInt(parts.group(2), 16));
    try (VenueFolder venue = new VenueFolder(path)) {
      venue.requireIssued(user);
      List<BadgeRange> ranges = device == null ? venue.desks().allOf(user) : List.of();
      require(
          ranges.isEmpty() || givenReason == Reason.STOLEN || givenReason == Reason.ENDED,
          target
              + (venue.desks().of(user) == null ? " admits by the poster" : " is a desk")
              + ". Give --reason stolen to revoke all the badges that it issued too, or --reason ended to keep them");

      KnownBadges known = KnownBadges.read(path, venue, data, out::println);
      List<UserId> badges = erase ? known.allOfHolder(user) : List.of(user);
      if (erase) confirmErasure(user, known.nameOf(user), badges, out);
      else if (device == null) nameOtherBadges(user, known, out);
      if (data != null) nameUnheardGateways(data, venue, reason, out);
      Map<UserId, Cut> cuts = new HashMap<>();
      if (data != null) cuts.putAll(cutsFrom(data, venue, badges, device, out));
      else for (UserId each : badges) cuts.put(each, weighFallout(venue, each, device, out));
      if (erase)
        venue.dropCarried(
            event -> badges.contains(event.id().author()) && event.isErasable() && !event.isStub());
      long now = System.currentTimeMillis();
      for (UserId each : badges) {
        Cut cut = cuts.getOrDefault(each, Cut.KEEPS_NOTHING);
        venue.add(
            device == null
                ? Revocation.ofBadge(venue.organiser(), each, reason, cut, now)
                : Revocation.ofDevice(venue.organiser(), device, reason, cut, now));
      }
      if (reason != Reason.ENDED)
        for (BadgeRange each : ranges) DeskRecall.revoke(venue, each, data, out);
      if (data != null) KnownNodes.remember(path, data);
      venue.save();
      out.printf(
          "Revoked %s as %s. It takes effect once a node imports %s.%n",
          target, Ids.word(reason), venue.eventsFile());
    }
  }

  private static void confirmErasure(UserId user, String name, List<UserId> badges, PrintWriter out)
      throws IOException {
    Confirmation.require(
        ("All messages of %s (%s) and that name will leave every node, and the badge will stop working."
                + " The name stays in this folder and your own lists, and the messages in backups and exports.")
            .formatted(name, listOf(badges)),
        user.toString(),
        out);
  }

  /** Whoever names a badge that a desk has replaced most likely means its holder. */
  private void nameOtherBadges(UserId user, KnownBadges known, PrintWriter out) throws IOException {
    List<UserId> others =
        known.lineageOf(user).stream()
            .filter(each -> !each.equals(user) && known.works(each))
            .toList();
    if (others.isEmpty()) return;
    if (!known.works(user) && !force && known.fromDesks().containsAll(others))
      throw new IOException(
          "%s has been retired already, and %s now has %s: revoke that, or give --force"
              .formatted(user, known.nameOf(user), listOf(others)));
    out.printf("%s also has %s, which goes on working.%n", known.nameOf(user), listOf(others));
  }

  private static String listOf(List<UserId> badges) {
    return String.join(", ", badges.stream().map(UserId::toString).toList());
  }

  /** Returns the cut, which keeps only the sanctions that are upheld. */
  private Cut weighFallout(
      VenueFolder venue, UserId user, @Nullable DeviceId device, PrintWriter out)
      throws IOException {
    if (venue.register().entries().stream()
        .noneMatch(each -> each.user().equals(user) && each.role() != Role.ATTENDEE))
      return Cut.KEEPS_NOTHING;
    try (LiveVenue live = LiveVenue.open(path, venue, null, out::println)) {
      if (live.data() == null)
        out.printf(
            "No server's history is at hand. Any ban, revocation, erasure or restoring of messages by %s is undone.%n",
            target);
      Fallout fallout = Fallout.of(devicesOf(user, device), live.history(), live.store());
      boolean isServer = venue.servers().stream().anyMatch(each -> each.user().equals(user));
      if (fallout.restored() > 0 && isServer && !force) {
        throw new IOException(
            ("%d messages of other people show only because %s has restored them, and would be withdrawn:"
                    + " give --history and --reason stolen to keep them, or --force")
                .formatted(fallout.restored(), target));
      }
      if (fallout.restored() > 0)
        out.printf(
            "%d messages that %s had restored are withdrawn. A moderator can restore them again.%n",
            fallout.restored(), target);
      Sanctions sanctions = fallout.sanctions();
      // Only a history that is up to date shows that an organiser has signed none.
      if (sanctions.all().isEmpty() && (isServer || live.isCaughtUp())) return Cut.KEEPS_NOTHING;
      String choice = choiceAmong(sanctions, live, out);
      Path known = live.data();
      if (known == null && !choice.equals("none"))
        throw new IOException("nothing can be upheld without a history, so nothing was revoked");
      Cut cut = sanctions.upholding(choice);
      if (known == null || cut.isEmpty()) {
        out.println("They are undone. Repeat each that was not a thief's.");
        return cut;
      }
      try (NodeHistory node = new NodeHistory(known, venue.venue())) {
        venue.carry(node.needsNotAtHome(cut.tips()));
      }
      return cut;
    }
  }

  @SuppressWarnings("SystemConsoleNull") // Where a script has a console, no answer revokes nothing.
  private String choiceAmong(Sanctions sanctions, LiveVenue live, PrintWriter out)
      throws IOException {
    if (!sanctions.all().isEmpty())
      out.printf("These acts of %s fall with it, unless they are upheld:%n", target);
    for (Placed each : sanctions.all()) out.println("  " + sanctions.describe(each));
    if (live.data() != null && !live.isCaughtUp())
      out.printf(
          "The node in %s is stopped, alone or catching up. Any sanction by %s that it lacks is undone.%n",
          live.data(), target);
    out.flush();
    if (upheld != null) return upheld;
    Console terminal = System.console();
    if (terminal == null)
      throw new IOException(
          ("that could undo revocations, erasures and bans by %s, so nothing was revoked."
                  + " Say which stay with --uphold: all, none, or their numbers")
              .formatted(target));
    String answer =
        terminal.readLine(
            "Which were not a thief's, and stay? [all, none, or numbers such as 1,2] ");
    return Objects.toString(answer, "").strip();
  }

  private static Predicate<DeviceId> devicesOf(UserId user, @Nullable DeviceId device) {
    return each -> device == null ? each.user().equals(user) : each.equals(device);
  }

  /** Its parts go into the folder. */
  static WholeCut wholeCut(
      NodeHistory node, VenueFolder venue, UserId user, @Nullable DeviceId device) {
    Predicate<EventId> isOfAnother =
        id ->
            !devicesOf(user, device)
                .test(Objects.requireNonNull(node.store().placed(id)).roomEvent().device());
    CutBuilder chains =
        new CutBuilder(
            node.store(), List.of(user), CutBuilder.everyRoom(node.store()), isOfAnother);
    WholeCut whole = WholeCut.of(chains, venue.organiser(), System.currentTimeMillis());
    whole.parts().forEach(venue::add);
    return whole;
  }

  /** A node that hears only its own side of a split cannot tell what it lacks. */
  private void nameUnheardGateways(Path data, VenueFolder venue, Reason reason, PrintWriter out)
      throws IOException {
    if (LagFile.read(data) == LagFile.Lag.STOPPED) return;
    Set<UserId> heard = new HashSet<>(GatewaysFile.read(data));
    heard.add(DataFolder.deviceOf(data).user());
    List<String> unheard =
        venue.servers().stream()
            .filter(each -> each.role() == Role.GATEWAY && !heard.contains(each.user()))
            .map(each -> each.name() + " (" + each.user() + ")")
            .toList();
    if (unheard.isEmpty()) return;
    out.printf(
        "That node hears these gateways only through others, or not at all: %s. %s%n",
        String.join(", ", unheard),
        reason == Reason.LOST
            ? "One that is cut off brings back the messages that it has, but no ban or other change."
            : "All that only a gateway which is cut off has of " + target + " is withdrawn.");
  }

  /** A history that does not know the target would keep nothing, which is rarely what was meant. */
  private Map<UserId, Cut> cutsFrom(
      Path data, VenueFolder venue, List<UserId> badges, @Nullable DeviceId device, PrintWriter out)
      throws IOException {
    boolean isSilent = !force && HistoryDoubt.about(data) == null && !hearsOthers(data, out);
    HistoryDoubt ofNode = HistoryDoubt.about(data);
    try (NodeHistory node = new NodeHistory(data, venue.venue())) {
      List<DeviceId> known =
          badges.stream()
              .flatMap(each -> node.enrolmentsOf(each).stream())
              .map(Enrolment::device)
              .toList();
      if (device == null ? known.isEmpty() : !known.contains(device)) {
        throw new IOException(
            "the node in "
                + data
                + " has never heard of "
                + target
                + ": try another, or --keep-nothing");
      }
      String doubt = ofNode == null ? null : ofNode.words;
      if (doubt == null && badges.stream().anyMatch(node::hasWaitingEventOf))
        doubt = "waits for some of that badge's events";
      if (doubt == null && isSilent) {
        doubt =
            "has heard no other server for a minute (if the venue is just quiet, post something while this waits)";
      }
      if (doubt != null && !force) {
        throw new IOException(
            ("the node in %s %s. Whatever it lacks of %s would be withdrawn for good:"
                    + " try again when it is up to date, name another, or give --force")
                .formatted(data, doubt, target));
      }
      Map<UserId, Cut> cuts = new HashMap<>();
      for (UserId each : known.stream().map(DeviceId::user).distinct().toList())
        cuts.put(each, cutAndCarry(node, venue, each, device, out));
      return cuts;
    }
  }

  private Cut cutAndCarry(
      NodeHistory node, VenueFolder venue, UserId user, @Nullable DeviceId device, PrintWriter out)
      throws IOException {
    out.printf(
        "The node holds %d messages of %s (%s).%n",
        node.messageCountOf(user), user, node.history().displayName(user));
    WholeCut whole = wholeCut(node, venue, user, device);
    List<EventId> tips = new ArrayList<>();
    for (Cut piece : whole.pieces()) tips.addAll(erase ? piece.tips() : piece.all());
    // The revocation withdraws nothing on a node that lacks these, and this one may be cut off.
    List<Event> needs = node.needsNotAtHome(tips);
    if (erase)
      needs.replaceAll(
          each -> user.equals(each.author()) && each.isErasable() ? each.stub() : each);
    venue.carry(needs);
    return whole.cut();
  }

  /**
   * Waits until the node has heard another since now, and is still level. One that has lost its
   * network takes itself for level until it forgets its neighbours.
   */
  private static boolean hearsOthers(Path data, PrintWriter out) throws IOException {
    long beganAt = Clock.SYSTEM.wallMillis();
    long deadline = Clock.SYSTEM.steadyMillis() + WAIT_MILLIS_MAX;
    out.println("Waiting for that node to hear from another. That takes half a minute or more.");
    out.flush();
    while (true) {
      boolean hasHeard = HeardFile.hasHeardSince(data, beganAt);
      LagFile.Lag lag = LagFile.read(data);
      if (hasHeard && lag == LagFile.Lag.LEVEL) return true;
      if (lag == LagFile.Lag.STOPPED || Clock.SYSTEM.steadyMillis() >= deadline) return hasHeard;
      try {
        Thread.sleep(POLL_MILLIS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("nothing was revoked");
      }
    }
  }
}
