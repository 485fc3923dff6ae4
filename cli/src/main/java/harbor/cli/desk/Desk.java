package harbor.cli.desk;

import static java.util.stream.Collectors.toSet;

import harbor.cli.venue.DeskFile;
import harbor.cli.venue.DeskFile.Person;
import harbor.cli.venue.Inheritance;
import harbor.cli.venue.plan.Holder;
import harbor.cli.venue.plan.Shortening;
import harbor.matrix.http.MatrixError;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.commit.Request;
import harbor.node.folder.DataFolder;
import harbor.node.signing.Answer;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Issuances;
import harbor.room.Lineages;
import harbor.room.Thefts;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.identity.Badge;
import harbor.room.identity.BadgeRange;
import harbor.room.identity.Issuance;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import harbor.room.state.Membership;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What volunteers can do: find people, and issue badges. It needs no other node. Not thread-safe.
 */
final class Desk {
  private static final Logger LOG = LoggerFactory.getLogger(Desk.class);
  private static final int EMAIL_BYTES_MAX = 254;

  /** Of a badge, as far as this node has heard. */
  enum Standing {
    UNUSED,
    IN_USE,
    REVOKED,
    BANNED;

    static Standing of(UserId user, History history) {
      if (history.isBanned(user)) return BANNED;
      if (history.isBadgeRevoked(user)) return REVOKED;
      return history.badgeOf(user) == null ? UNUSED : IN_USE;
    }
  }

  final Ledger ledger;
  final Node node;
  private final Path path;
  private final Venue venue;
  private final Random random = new SecureRandom();
  private final boolean isRestored;
  private final Issuances issuances;
  private final Announcer announcer = new Announcer(this);
  private Lineages lineages = Lineages.NONE;
  private FileTime readAt;
  private DeskFile file;
  private GuestList guests = new GuestList();
  private boolean hasTwin;

  Desk(Path path, Path data, Venue venue, Node node) throws IOException {
    this.path = path;
    this.venue = venue;
    this.node = node;
    issuances = new Issuances(venue);
    ledger = new Ledger(data.resolve(DataFolder.DESK_LEDGER));
    isRestored = Files.exists(data.resolve(DataFolder.DESK_RESTORED));
    readAt = Files.getLastModifiedTime(path);
    file = DeskFile.read(path);
    if (!file.certified().isIssuedBy(venue))
      throw new IOException(path + " belongs to another venue");
    list();
  }

  DeskFile file() {
    return file;
  }

  <T> T ask(Function<Replica, T> question) {
    return node.ask(question).join();
  }

  EventId sign(Device author, EventId room, Action action) {
    CompletableFuture<RoomEvent> made = new CompletableFuture<>();
    Request request = new Request(author, room, action, null);
    node.tell(replica -> replica.submit(request, Answer.completing(made)));
    return made.join().id();
  }

  /** As of the last {@link #refresh}, with all that has been issued here since. */
  Lineages lineages() {
    return lineages;
  }

  /** Takes in a new list of attendees, and the badges that others have issued. */
  void refresh() throws IOException {
    try {
      FileTime changedAt = Files.getLastModifiedTime(path);
      if (!changedAt.equals(readAt)) {
        readAt = changedAt;
        DeskFile next = DeskFile.read(path);
        if (!next.certificate().equals(file.certificate()))
          throw new IOException("it is another desk's");
        file = next;
        list();
      }
    } catch (IOException e) {
      LOG.warn("Going on with the last list, since {} cannot be used: {}", path, e.getMessage());
    }
    forgetTheErased();
    BadgeRange own = file.certified().range();
    for (Badge each : ask(replica -> strangersIn(replica.history()))) {
      hasTwin |= own.contains(each.user());
      guests.put(
          new Person(each.user().number(), each.name(), "", each.role() == Role.ORGANISER, 0));
    }
    Lineages announced = ask(replica -> issuances.in(replica.history()));
    Set<Integer> issuedHere = ledger.lines().stream().map(Ledger.Line::badge).collect(toSet());
    for (Issuance.Claims each : announced.issued())
      hasTwin |= own.contains(each.badge()) && !issuedHere.contains(each.badge().number());
    announcer.announceAllBut(announced);
    addLedgerTo(announced);
    lineages.all().forEach(this::listAlike);
  }

  private void addLedgerTo(Lineages known) {
    lineages = known.with(ledger.lines().stream().map(each -> each.claims(0)).toList());
  }

  /** No event has an email, and none has the name on a badge that is not in use. */
  private void listAlike(List<UserId> badgesOfOne) {
    Person holder =
        badgesOfOne.stream()
            .flatMap(each -> Stream.ofNullable(guests.get(each.number())))
            .max(Comparator.comparing(each -> !each.email().isEmpty()))
            .orElse(null);
    if (holder == null) return;
    for (UserId each : badgesOfOne) {
      Person listed = guests.get(each.number());
      if (listed == null)
        guests.put(new Person(each.number(), holder.name(), holder.email(), holder.organiser(), 0));
    }
  }

  /** Also strikes from the ledger's waiting lines what has been seen to, here or elsewhere. */
  List<Pending> pending() throws IOException {
    List<Pending> pending = ask(replica -> Pending.thatWork(lineages, replica.history()));
    List<Ledger.Line> done = new ArrayList<>();
    for (Ledger.Line line : ledger.lines()) {
      UserId earlier = new UserId(line.replaces());
      if (!line.pending() || !ask(replica -> replica.history().isBadgeRevoked(earlier))) continue;
      Optional<Pending> handover =
          ask(
              replica ->
                  Optional.ofNullable(Pending.handoverFrom(earlier, lineages, replica.history())));
      handover.ifPresentOrElse(pending::add, () -> done.add(line));
    }
    if (Supervisor.isCaughtUp(this)) ledger.settle(done);
    return pending.stream().distinct().toList();
  }

  /** The badge that its holder has in its place, if there is one. */
  @Nullable UserId replacementOf(UserId badge, History history) {
    UserId current = lineages.currentOf(badge, history);
    return current.equals(badge) ? null : current;
  }

  List<UserId> erasedWith(UserId badge, Thefts thefts, History history) {
    return thefts.erasedWith(badge, lineages.of(badge), each -> !history.isBadgeRevoked(each));
  }

  String nameOn(UserId badge) {
    Person person = guests.get(badge.number());
    return person == null ? "" : person.name();
  }

  /** A line stays while the badge that it replaces has yet to be ended. */
  void forgetTheErased() throws IOException {
    ledger.forget(
        ask(
            replica ->
                ledger.lines().stream()
                    .filter(
                        each ->
                            !(each.name() + each.email()).isEmpty()
                                && isErased(each.badge(), replica.history())
                                && !mayBeUndone(each.badge(), replica)
                                && (!each.pending()
                                    || isErased(each.replaces(), replica.history())))
                    .toList()));
  }

  /** The line is the only copy of an email, so it waits as long as the node's own texts do. */
  private static boolean mayBeUndone(int badge, Replica replica) {
    return replica.history().end() == null && replica.eraser().isWaitingToErase(new UserId(badge));
  }

  private static boolean isErased(int badge, History history) {
    return history.end() != null || history.erasures().isErased(new UserId(badge));
  }

  private List<Badge> strangersIn(History history) {
    return history.users().stream()
        .filter(user -> !user.isVenue() && guests.get(user.number()) == null)
        .flatMap(user -> Stream.ofNullable(history.badgeOf(user)))
        .filter(badge -> badge.role() == Role.ATTENDEE || badge.role() == Role.ORGANISER)
        .filter(badge -> !badge.isVisitors())
        .toList();
  }

  private void list() {
    guests = new GuestList();
    file.people().forEach(guests::put);
    for (Ledger.Line each : ledger.lines()) guests.put(personOn(each));
  }

  private static Person personOn(Ledger.Line line) {
    return new Person(line.badge(), line.name(), line.email(), false, 0);
  }

  List<Person> find(String term, int limit) {
    List<Person> found = guests.find(term, limit);
    return ask(
        replica ->
            found.stream().filter(each -> !isErased(each.badge(), replica.history())).toList());
  }

  /** The attendee with this badge. */
  Person attendee(int badge) {
    Person person = guests.get(badge);
    if (person == null) throw MatrixError.notFound("This desk knows no such badge.");
    if (person.organiser())
      throw MatrixError.forbidden(
          "An organiser's badge needs the venue's key: use harbor venue revoke.");
    return person;
  }

  int badgesLeft() {
    return file.certified().range().users().size() - ledger.lines().size();
  }

  /** Why no badge can be issued here, or null if one can. */
  @Nullable String obstacle() {
    if (ask(replica -> replica.history().end() != null)) return "The event is over.";
    String remedy = " Ask an organiser to add a desk with another name to the venue file.";
    if (isRestored)
      return "This desk comes from a backup, and cannot know which numbers it has issued since."
          + remedy;
    if (hasTwin)
      return "Another copy of this desk has issued badges, so two people could get one number."
          + remedy;
    if (badgesLeft() <= 0) return "This desk has issued all its badges." + remedy;
    UserId next = new UserId(nextNumber());
    return ask(replica -> replica.history().isBadgeRevoked(next))
        ? "This desk's badges have been revoked." + remedy
        : null;
  }

  void requireNoObstacle() {
    String obstacle = obstacle();
    if (obstacle != null) throw MatrixError.forbidden(obstacle);
  }

  /**
   * Refuses a newcomer who may have a badge already.
   *
   * @param isNamesake the volunteer's word that it is someone else, which no shared email allows
   */
  void requireUnknown(String name, String email, boolean isNamesake) {
    String address = Holder.tidy(email);
    for (Person each : guests.alike(Holder.tidy(name), address)) {
      if (lineages.isImpostors(new UserId(each.badge()))
          || ask(replica -> isErased(each.badge(), replica.history()))) continue;
      UserId held = ask(replica -> lineages.currentOf(new UserId(each.badge()), replica.history()));
      String fact =
          "%s has the badge %s already. If it is lost, replace it.".formatted(each.name(), held);
      if (!address.isEmpty() && !each.email().isEmpty()) throw MatrixError.forbidden(fact);
      if (!isNamesake) throw new MatrixError(409, "CHAT.HARBOR_NAMESAKE", fact);
    }
  }

  PrintedBadge admit(String name, String email) throws IOException {
    String tidy = Holder.tidy(name);
    if (tidy.codePoints().noneMatch(Character::isLetterOrDigit))
      throw MatrixError.invalid("A badge needs a name.");
    String fitted = Shortening.to(Badge.NAME_BYTES_MAX, tidy);
    if (!fitted.equals(tidy))
      throw MatrixError.invalid("Shorten the name: a badge has room only for “" + fitted + "”.");
    return issue(tidy, Shortening.to(EMAIL_BYTES_MAX, Holder.tidy(email)), Ledger.NONE);
  }

  /**
   * A new badge is a new user, so only an organiser, who can hand them on, replaces one that has
   * sanctions.
   */
  PrintedBadge replace(int lost, boolean byOrganiser) throws IOException {
    Person holder = attendee(lost);
    UserId user = new UserId(lost);
    requireEntitled(user);
    if (!byOrganiser) {
      requireCurrent(user);
      if (ask(
          replica ->
              replica.history().isBadgeRevoked(user) || isSanctioned(user, replica.history())))
        throw MatrixError.forbidden("Only an organiser can replace this badge.");
    }
    return issue(holder.name(), holder.email(), lost);
  }

  /** Refuses a badge whose holder is to have no other. */
  void requireEntitled(UserId user) {
    if (ask(replica -> replica.history().erasures().isErased(user)))
      throw MatrixError.forbidden("This person has been erased.");
    if (lineages.isImpostors(user))
      throw MatrixError.forbidden("That badge went to the wrong person, who gets no other.");
    if (ask(replica -> replica.history().isBanned(user)))
      throw MatrixError.forbidden("This person is banned from the venue.");
  }

  void requireCurrent(UserId user) {
    UserId current = ask(replica -> lineages.currentOf(user, replica.history()));
    if (!current.equals(user))
      throw MatrixError.forbidden(
          ("That badge has been replaced already. If %s is lost too, replace that."
                  + " If the wrong person got it, an organiser can take it back.")
              .formatted(current));
  }

  private static boolean isSanctioned(UserId user, History history) {
    return history.roomsConcerning(user).stream()
        .flatMap(id -> Stream.ofNullable(history.room(id)))
        .filter(Inheritance::isOrWasPublic)
        .anyMatch(room -> room.membership(user) == Membership.BANNED || room.levels().of(user) < 0);
  }

  private PrintedBadge issue(String name, String email, int replaces) throws IOException {
    requireNoObstacle();
    Ledger.Line line =
        new Ledger.Line(nextNumber(), name, email, replaces, replaces != Ledger.NONE);
    SigningKey secret = SigningKey.generate(random);
    Badge badge =
        Badge.issueAtDesk(
            venue, file.certified(), file.key(), new UserId(line.badge()), name, secret);
    ledger.add(line);
    guests.put(personOn(line));
    announcer.announceAllBut(lineages);
    addLedgerTo(lineages);
    return new PrintedBadge(venue, badge, secret, ask(Replica::device).frameKey());
  }

  /**
   * It begins anywhere in the range, so a copy of this desk that it has not heard of is most likely
   * elsewhere.
   */
  private int nextNumber() {
    List<UserId> range = file.certified().range().users();
    List<Ledger.Line> lines = ledger.lines();
    int start =
        lines.isEmpty()
            ? random.nextInt(range.size())
            : lines.get(0).badge() - range.get(0).number();
    return range.get(Math.floorMod(start + lines.size(), range.size())).number();
  }
}
