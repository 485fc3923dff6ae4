package harbor.room.model;

import static harbor.room.event.Kind.BAN;
import static harbor.room.event.Kind.CREATE;
import static harbor.room.event.Kind.EDIT;
import static harbor.room.event.Kind.HOME_RECEIPT;
import static harbor.room.event.Kind.INVITE;
import static harbor.room.event.Kind.JOIN;
import static harbor.room.event.Kind.MESSAGE;
import static harbor.room.event.Kind.PROFILE;
import static harbor.room.event.Kind.REACTION;
import static harbor.room.event.Kind.REDACTION;
import static harbor.room.event.Kind.REVOCATION;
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
import harbor.room.event.PowerLevels;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sees every event at once and signs raw drafts. Most citations are of the right sort, though often
 * stale, since nonsense alone would be rejected too early to test much; the rest are anything.
 */
final class HostileAuthor {
  private static final int NONSENSE_PERCENT = 4;

  private final Story story;
  private final Dice dice;
  private final Habits habits;

  /**
   * For lies about threads, settings and levels. They have dice of their own, and so change no
   * plot.
   */
  private final Dice lies;

  private final Habits liarsHabits;

  HostileAuthor(Story story, Dice dice, Habits habits, Dice lies) {
    this.lies = lies;
    this.liarsHabits = new Habits(lies);
    this.story = story;
    this.dice = dice;
    this.habits = habits;
  }

  void act(Kind kind, Device device, EventId intendedRoom) {
    if (kind == REVOCATION) {
      SigningKey signer = dice.percent(80) ? Cast.ORGANISER : device.key();
      Cut cut = Cut.at(dice.some(story.ids(event -> isBy(device.user(), event)), 40));
      story.add(
          Revocation.ofDevice(
              signer, device.id(), Revocation.Reason.STOLEN, cut, habits.nextClock()),
          EventId.VENUE,
          signer);
      return;
    }
    Device signer = dice.percent(5) ? forgerOf(device) : device;
    if (kind == MESSAGE && dice.percent(5)) kind = Kind.OPAQUE;
    Draft draft = kind == CREATE ? founding() : draft(kind, signer, roomFor(kind, intendedRoom));
    if (kind != CREATE && dice.percent(5))
      draft = draft.advancedBy(dice.pick(List.of(1L, 60_000L, WireReader.VARLONG_MAX)));
    story.add(signer.sign(draft), draft.room(), signer.key());
  }

  private Device forgerOf(Device victim) {
    if (dice.percent(40)) return Cast.IMPOSTOR;
    return new Device(Cast.VENUE, victim.enrolment(), Cast.IMPOSTOR.key());
  }

  private EventId roomFor(Kind kind, EventId intended) {
    if (dice.percent(NONSENSE_PERCENT)) return dice.percent(50) ? EventId.VENUE : anything();
    return (kind == PROFILE || kind == HOME_RECEIPT) && dice.percent(60) ? EventId.VENUE : intended;
  }

  private Draft founding() {
    Body body =
        new Body.Create(
            dice.pick(List.of(JoinRule.values())), habits.firstLevels(dice.pick(Cast.USERS)));
    return new Draft(
        EventId.VENUE, 0, null, habits.nextClock(), null, Citations.INHERITED, List.of(), body);
  }

  private Draft draft(Kind kind, Device device, EventId room) {
    Event previous =
        dice.percent(15)
            ? null
            : cite(room, e -> e instanceof RoomEvent own && own.device().equals(device.id()));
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
    Set<EventId> after = new TreeSet<>();
    while (dice.percent(35) && after.size() < 3)
      after.add(requireNonNullElse(id(cite(room, e -> e.kind().isState())), anything()));
    EventId target = null;
    if (kind == EDIT
        || kind == REACTION
        || kind == REDACTION
        || (kind == MESSAGE && dice.percent(30))) {
      target =
          requireNonNullElse(
              id(cite(room, e -> !e.kind().isState() || dice.percent(10))), anything());
    }
    return new Draft(
        room,
        sequence,
        id(previous),
        dice.percent(40) ? 0 : habits.nextClock(),
        target,
        new Citations(
            inherits ? null : id(power), inherits ? null : id(membership), List.copyOf(after)),
        List.of(
            dice.percent(70) ? anything() : EventId.hashOf(dice.pick(story.events).id().toBytes())),
        body(kind, room, power));
  }

  private Body body(Kind kind, EventId room, @Nullable Event power) {
    String text = "hostile " + story.events.size();
    UserId banned = kind == INVITE || kind == UNBAN ? dice.pickRecent(story.subjects(BAN)) : null;
    UserId subject = banned != null && dice.percent(70) ? banned : dice.pick(Cast.USERS);
    Cut cut =
        Cut.at(
            dice.some(story.ids(e -> isIn(room, e) && (isBy(subject, e) || dice.percent(10))), 40));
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
      case SETTING -> new Body.Setting(lies.percent(25) ? "address" : "name", text);
      case MESSAGE -> new Body.Message(text, options(room));
      case EDIT -> new Body.Edit(text);
      case REACTION -> new Body.Reaction("-1");
      case REDACTION -> new Body.Redaction();
      case PROFILE -> new Body.Profile(text);
      case HOME_RECEIPT -> new Body.HomeReceipt(List.of(anything().high()));
      case OPAQUE -> new Body.Opaque(31, ByteBuffer.allocate(3));
      case KEEP, RETIRE, RULES, ENROLMENT, REVOCATION, CREATE ->
          throw new IllegalArgumentException(kind.name());
    };
  }

  /** Now and then it claims to have seen levels that nobody set, or signs the older form. */
  private Body levelChange(@Nullable Event power, UserId subject, Cut cut) {
    PowerLevels cited = levelsOf(power);
    PowerLevels claimed =
        lies.percent(25) ? liarsHabits.changed(cited, lies.pick(Cast.USERS)) : null;
    PowerLevels replaced = claimed == null && lies.percent(50) ? cited : claimed;
    return new Body.SetPower(
        habits.changed(requireNonNullElse(claimed, cited), subject), cut, replaced);
  }

  private MessageOptions options(EventId room) {
    if (!lies.percent(15)) return MessageOptions.PLAIN;
    EventId root = lies.pickRecent(story.ids(e -> isIn(room, e) || lies.percent(5)));
    return new MessageOptions(MessageOptions.Type.TEXT, root, List.of(), false);
  }

  private static PowerLevels levelsOf(@Nullable Event power) {
    Body body = power instanceof RoomEvent event ? event.body() : null;
    if (body instanceof Body.SetPower set) return set.levels();
    return body instanceof Body.Create create ? create.levels() : PowerLevels.USUAL;
  }

  private @Nullable Event cite(EventId room, Predicate<Event> rightSort) {
    if (dice.percent(NONSENSE_PERCENT)) return dice.pickRecent(dice.shuffled(story.events));
    boolean anyRoom = dice.percent(NONSENSE_PERCENT);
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

  private static boolean isAbout(UserId user, Event event) {
    if (event instanceof RoomEvent signed && signed.body() instanceof Body.SetMembership change) {
      return change.subject().equals(user);
    }
    return Terms.MEMBERSHIP_KINDS.contains(event.kind()) && isBy(user, event);
  }

  private static @Nullable EventId id(@Nullable Event event) {
    return event == null ? null : event.id();
  }
}
