package harbor.room.model;

import static harbor.room.event.Kind.BAN;
import static harbor.room.event.Kind.CREATE;
import static harbor.room.event.Kind.EDIT;
import static harbor.room.event.Kind.HOME_RECEIPT;
import static harbor.room.event.Kind.INVITE;
import static harbor.room.event.Kind.JOIN;
import static harbor.room.event.Kind.KEEP;
import static harbor.room.event.Kind.MESSAGE;
import static harbor.room.event.Kind.PROFILE;
import static harbor.room.event.Kind.REACTION;
import static harbor.room.event.Kind.REDACTION;
import static harbor.room.event.Kind.RETIRE;
import static harbor.room.event.Kind.REVOCATION;
import static harbor.room.event.Kind.RULES;
import static harbor.room.event.Kind.SET_JOIN_RULE;
import static harbor.room.event.Kind.SET_POWER;
import static harbor.room.event.Kind.UNBAN;
import static java.util.Objects.requireNonNullElse;

import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.MessageOptions;
import harbor.room.event.OldIdentities;
import harbor.room.event.PowerLevels;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.event.Version2;
import harbor.room.identity.BadgeRange;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sees every event at once and signs raw drafts. Most citations are of the right sort, though often
 * stale, since nonsense alone would be rejected too early to test much; the rest are anything.
 */
final class HostileAuthor {
  private final Story story;
  private final Dice dice;
  private final Habits habits;
  private final int nonsensePercent;

  /** Whether the event that is being made has the old form. */
  private boolean isOld;

  HostileAuthor(Story story, Dice dice, Habits habits) {
    this.story = story;
    this.dice = dice;
    this.habits = habits;
    nonsensePercent = dice.pick(List.of(3, 3, 4, 15));
  }

  void act(Kind kind, Device device, EventId intendedRoom, boolean inOldForm) {
    isOld = inOldForm && !Set.of(KEEP, RETIRE, RULES).contains(kind);
    if (kind == REVOCATION) {
      revoke(device);
      return;
    }
    Device signer = dice.percent(5) ? forgerOf(device) : device;
    if (kind == MESSAGE && dice.percent(5)) kind = Kind.OPAQUE;
    EventId room = roomFor(kind, intendedRoom);
    Draft draft =
        kind == CREATE
            ? founding()
            : Needs.isTalk(kind) && !isOld ? talk(kind, signer, room) : inChain(kind, signer, room);
    if (kind != CREATE && dice.percent(5))
      draft = draft.advancedBy(dice.pick(List.of(1L, 60_000L, WireReader.VARLONG_MAX)));
    story.add(
        isOld ? Version2.sign(signer, draft) : signer.sign(draft), draft.room(), signer.key());
  }

  private void revoke(Device device) {
    SigningKey signer = dice.percent(80) ? Cast.ORGANISER : device.key();
    Cut cut = cut(story.events.stream().filter(event -> isBy(device.user(), event)).toList());
    Revocation.Reason reason =
        dice.pick(List.copyOf(EnumSet.range(Revocation.Reason.LOST, Revocation.Reason.ERASED)));
    BadgeRange range =
        new BadgeRange(device.user(), new UserId(device.user().number() + dice.below(2)));
    long clock = habits.nextClock();
    Event revocation =
        isOld
            ? OldIdentities.revocation(signer, device.user(), device.id(), cut, clock)
            : dice.percent(60)
                ? Revocation.ofDevice(signer, device.id(), reason, cut, clock)
                : Revocation.ofRange(signer, range, reason, cut, clock);
    story.add(revocation, EventId.VENUE, signer);
  }

  /** At some of these, now and then in the wrong list. */
  private Cut cut(List<Event> candidates) {
    Set<EventId> acts = new TreeSet<>();
    Set<EventId> talk = new TreeSet<>();
    for (Event tip : dice.some(candidates, 40))
      (Needs.isTalk(tip) != dice.percent(nonsensePercent) ? talk : acts).add(tip.id());
    return new Cut(List.copyOf(acts), isOld ? List.of() : List.copyOf(talk));
  }

  private Device forgerOf(Device victim) {
    if (dice.percent(40)) return Cast.IMPOSTOR;
    return new Device(Cast.VENUE, victim.enrolment(), Cast.IMPOSTOR.key());
  }

  private EventId roomFor(Kind kind, EventId intended) {
    if (dice.percent(nonsensePercent)) return dice.percent(50) ? EventId.VENUE : anything();
    boolean isVenues = Set.of(PROFILE, HOME_RECEIPT, RETIRE, RULES).contains(kind);
    return dice.percent(isVenues ? 70 : kind == BAN ? 3 : 0) ? EventId.VENUE : intended;
  }

  private Draft founding() {
    Body body =
        new Body.Create(
            dice.pick(List.of(JoinRule.values())), habits.firstLevels(dice.pick(Cast.USERS)));
    return new Draft(
        EventId.VENUE, 0, null, habits.nextClock(), null, Citations.INHERITED, List.of(), body);
  }

  private Draft inChain(Kind kind, Device device, EventId room) {
    Event previous =
        dice.percent(15)
            ? null
            : cite(room, e -> isOf(device, e) && !Needs.isTalk(e) && Needs.isOld(e) == isOld);
    if (dice.percent(3)) previous = cite(room, e -> isOf(device, e));
    int sequence =
        previous instanceof RoomEvent link ? link.sequence() + 1 : previous == null ? 0 : 1;
    if (previous != null && dice.percent(2)) sequence++;
    boolean inherits = previous != null && dice.percent(30);
    Event power = cite(room, e -> e.kind() == SET_POWER || e.kind() == CREATE);
    Event membership =
        cite(
            room,
            e ->
                isAbout(device.user(), e)
                    && (kind == JOIN
                        || e.kind() == JOIN
                        || e.kind() == CREATE
                        || dice.percent(15)));
    if (dice.percent(kind != JOIN ? 1 : device.user().number() == 0 ? 60 : 5))
      membership = (dice.percent(85) ? device : dice.pick(Cast.DEVICES)).enrolment();
    return new Draft(
        room,
        sequence,
        id(previous),
        dice.percent(40) ? 0 : habits.nextClock(),
        id(target(kind, room)),
        new Citations(inherits ? null : id(power), inherits ? null : id(membership), after(room)),
        parents(),
        body(kind, room, power));
  }

  /** Its link may dangle, skip or lead forwards, and its time may be too early. */
  private Draft talk(Kind kind, Device device, EventId intended) {
    UserId user = device.user();
    Event basis =
        cite(
            intended,
            e -> isBy(user, e) && (e.kind() == JOIN || e.kind() == CREATE || dice.percent(2)));
    if (basis == null || !user.equals(basis.author())) basis = device.enrolment();
    boolean isServer = device.enrolment().badge().role().compareTo(Role.GATEWAY) >= 0;
    boolean isServers = kind == KEEP && dice.percent(isServer ? 85 : 10);
    Event link = dice.percent(15) ? null : cite(intended, e -> isOf(device, e) && Needs.isTalk(e));
    if (dice.percent(3)) link = cite(intended, e -> isBy(user, e));
    EventId linkId = id(link);
    if (dice.percent(12)) linkId = neverSigned();
    Event target = target(kind, intended);
    Event power = cite(intended, e -> e.kind() == SET_POWER || e.kind() == CREATE);
    long clock = habits.nextClock();
    List<Event> passed = Arrays.asList(basis, link, target);
    if (dice.percent(kind == KEEP ? 75 : 30)) passed = story.events;
    long time = 1L + (long) dice.below(3) * dice.below(3);
    time +=
        passed.stream()
            .filter(Objects::nonNull)
            .mapToLong(Needs::declared)
            .filter(each -> each < 1L << 50)
            .max()
            .orElse(0);
    if (dice.percent(20)) time = dice.percent(75) ? clock : time - 1;
    return new Draft(
        intended,
        linkId == null ? 0 : 1 + dice.below(255),
        linkId == null ? null : new EventId(linkId.high(), linkId.middle(), user.number()),
        clock,
        time - clock,
        id(target),
        new Citations(
            dice.percent(40) ? null : id(power), isServers ? null : basis.id(), after(intended)),
        parents(),
        body(kind, intended, power));
  }

  private List<EventId> after(EventId room) {
    Set<EventId> after = new TreeSet<>();
    while (dice.percent(35) && after.size() < 3)
      after.add(requireNonNullElse(id(cite(room, e -> e.kind().isState())), anything()));
    return List.copyOf(after);
  }

  private @Nullable Event target(Kind kind, EventId room) {
    if (!Set.of(EDIT, REACTION, REDACTION).contains(kind) && !(kind == MESSAGE && dice.percent(30)))
      return null;
    Predicate<Event> isFit = e -> !e.kind().isState() && !(isOld && Needs.isTalk(e));
    return requireNonNullElse(
        cite(room, e -> isFit.test(e) || dice.percent(10)), dice.pick(story.events));
  }

  private List<EventId> parents() {
    return List.of(
        dice.percent(70) ? anything() : EventId.hashOf(dice.pick(story.events).id().toBytes()));
  }

  private Body body(Kind kind, EventId room, @Nullable Event power) {
    String text = "hostile " + story.events.size();
    UserId banned = kind == INVITE || kind == UNBAN ? dice.pickRecent(story.subjects(BAN)) : null;
    UserId subject = banned != null && dice.percent(70) ? banned : dice.pick(Cast.USERS);
    Predicate<Event> isHere = e -> isIn(room, e) || room.equals(EventId.VENUE);
    Cut cut =
        cut(
            story.events.stream()
                .filter(isHere.and(e -> isBy(subject, e) || dice.percent(10)))
                .toList());
    EventId rule = id(cite(room, e -> e.kind() == SET_JOIN_RULE || e.kind() == CREATE));
    EventId prior = id(cite(room, e -> isAbout(subject, e)));
    return switch (kind) {
      case SET_POWER -> levelChange(power, subject, cut);
      case SET_JOIN_RULE ->
          dice.percent(50)
              ? new Body.SetJoinRule(JoinRule.PUBLIC, rule, List.of(), Cut.KEEPS_NOTHING)
              : new Body.SetJoinRule(JoinRule.INVITE, rule, dice.some(Cast.USERS, 80), cut);
      case BAN, KICK -> new Body.SetMembership(kind, subject, prior, cut);
      case UNBAN, INVITE -> new Body.SetMembership(kind, subject, prior, Cut.KEEPS_NOTHING);
      case JOIN -> new Body.Join(rule);
      case LEAVE -> new Body.Leave();
      case SETTING -> new Body.Setting(dice.percent(25) ? "address" : "name", text);
      case MESSAGE -> new Body.Message(text, options(room));
      case EDIT -> new Body.Edit(text);
      case REACTION -> new Body.Reaction("-1");
      case REDACTION -> new Body.Redaction();
      case PROFILE -> new Body.Profile(text);
      case HOME_RECEIPT -> new Body.HomeReceipt(List.of(anything().high()));
      case KEEP -> new Body.Keep(listedIn(room));
      case RETIRE ->
          new Body.Retire(
              subject, dice.percent(60) ? Revocation.Reason.LOST : Revocation.Reason.STOLEN, cut);
      case RULES -> new Body.Rules(dice.below(5));
      case OPAQUE -> new Body.Opaque(31, ByteBuffer.allocate(3));
      case ENROLMENT, REVOCATION, CREATE -> throw new IllegalArgumentException(kind.name());
    };
  }

  /** Now and then it claims to have seen levels that nobody set, or signs the older form. */
  private Body levelChange(@Nullable Event power, UserId subject, Cut cut) {
    PowerLevels cited = levelsOf(power);
    PowerLevels claimed = dice.percent(25) ? habits.changed(cited, dice.pick(Cast.USERS)) : null;
    PowerLevels replaced = claimed == null && (!isOld || dice.percent(50)) ? cited : claimed;
    return new Body.SetPower(
        habits.changed(requireNonNullElse(claimed, cited), subject), cut, replaced);
  }

  private MessageOptions options(EventId room) {
    if (!dice.percent(15)) return MessageOptions.PLAIN;
    EventId root = dice.pickRecent(story.ids(e -> isIn(room, e) || dice.percent(5)));
    return new MessageOptions(MessageOptions.Type.TEXT, root, List.of(), false);
  }

  private static PowerLevels levelsOf(@Nullable Event power) {
    Body body = power instanceof RoomEvent event ? event.body() : null;
    if (body instanceof Body.SetPower set) return set.levels();
    return body instanceof Body.Create create ? create.levels() : PowerLevels.USUAL;
  }

  private @Nullable Event cite(EventId room, Predicate<Event> rightSort) {
    if (dice.percent(nonsensePercent)) return dice.pickRecent(dice.shuffled(story.events));
    boolean anyRoom = dice.percent(nonsensePercent);
    return dice.pickRecent(
        story.events.stream()
            .filter(e -> (anyRoom || isIn(room, e)) && rightSort.test(e))
            .toList());
  }

  private EventId anything() {
    return dice.percent(10) ? neverSigned() : dice.pick(story.events).id();
  }

  /** An id that nothing has, though its hint matches a real event's. */
  private EventId neverSigned() {
    return new EventId(dice.pick(story.events).id().high(), 0, 0);
  }

  private boolean isIn(EventId room, Event event) {
    return room.equals(story.rooms.get(event));
  }

  private static boolean isBy(UserId user, Event event) {
    return event instanceof RoomEvent signed && signed.sender().equals(user);
  }

  private static boolean isOf(Device device, Event event) {
    return event instanceof RoomEvent signed && signed.device().equals(device.id());
  }

  private static boolean isAbout(UserId user, Event event) {
    if (event instanceof RoomEvent signed && signed.body() instanceof Body.SetMembership change) {
      return change.subject().equals(user);
    }
    return Terms.MEMBERSHIP_KINDS.contains(event.kind()) && isBy(user, event);
  }

  private static @Nullable EventId id(@Nullable Event event) {
    return event == null ? null : event.id();
  }

  private List<EventId> listedIn(EventId room) {
    List<EventId> ids =
        new ArrayList<>(
            story.ids(e -> dice.percent(isIn(room, e) && !e.kind().isState() ? 60 : 10)));
    if (ids.size() % 8 == 7) ids.add(EventId.VENUE);
    else if (ids.size() % 4 == 2 && !ids.contains(room)) ids.add(room);
    if (ids.size() % 3 == 0) ids.add(Body.Keep.MARK);
    return ids.stream().sorted().toList();
  }
}
