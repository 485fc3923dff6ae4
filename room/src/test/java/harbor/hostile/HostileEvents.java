package harbor.hostile;

import harbor.room.Action;
import harbor.room.Admission;
import harbor.room.History;
import harbor.room.Refused;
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
import harbor.room.event.Notary;
import harbor.room.event.PowerLevels;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.graph.MemoryEventStore;
import harbor.room.graph.Placed;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.wire.Malformed;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Events for fuzzing whatever reads a history. They are of every kind and well signed, and where
 * one needs a room, a target or a citation it may name any event at all. On the way one badge is
 * banned from the venue, one overdraws and one is revoked, so that much of what is named is void.
 */
public final class HostileEvents {
  private static final int ROUNDS = 6;
  private static final int STEPS_PER_ROUND = 60;
  private static final List<Kind> KINDS = List.of(Kind.values()).subList(3, Kind.values().length);

  private final Random random;
  private final SigningKey organiser;
  private final Device victim;
  private final Device staff;
  private final List<Device> authors = new ArrayList<>();
  private final MemoryEventStore store = new MemoryEventStore();
  private final History history;
  private final List<Event> events = new ArrayList<>();
  private final List<EventId> rooms = new ArrayList<>();
  private long nowMillis = 1_700_000_000_000L;

  /**
   * @param victim a badge whose user joins every room, from a device that is no node's own
   */
  public HostileEvents(SigningKey organiser, PrintedBadge victim, long seed) {
    this.random = new Random(seed);
    this.organiser = organiser;
    history = new History(victim.venue(), store, Notary.PLAIN, new History.Observer() {});
    this.victim = enrol(victim);
    staff = enrol(100, Role.ORGANISER);
    for (int user = 101; user <= 105; user++) authors.add(enrol(user, Role.ATTENDEE));
    authors.add(staff);
    for (Device creator : List.of(staff, authors.get(0), authors.get(1), authors.get(3))) {
      act(creator, EventId.VENUE, new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL));
      EventId room = events.get(events.size() - 1).id();
      rooms.add(room);
      act(creator, room, new Action.Configure("announcements", "true"));
      act(this.victim, room, new Action.Join());
      for (Device author : authors) act(author, room, new Action.Join());
    }
  }

  public List<EventId> rooms() {
    return rooms;
  }

  /** Batches, to be given to a node one after another. Call it once. */
  public List<List<Event>> batches() {
    List<List<Event>> batches = new ArrayList<>(List.of(List.copyOf(events)));
    for (int round = 0; round < ROUNDS; round++) {
      int from = events.size();
      if (round == 1) act(staff, EventId.VENUE, new Action.Ban(authors.get(0).user()));
      if (round == 3) overdraw(authors.get(1));
      if (round == 4)
        add(
            Revocation.ofBadge(
                organiser, authors.get(2).user(), Revocation.Reason.STOLEN, Cut.KEEPS_NOTHING, 0));
      for (int step = 0; step < STEPS_PER_ROUND; step++) {
        if (random.nextBoolean()) act(any(authors), any(rooms), action());
        else forge(any(authors));
      }
      batches.add(List.copyOf(events.subList(from, events.size())));
    }
    int from = events.size();
    aimAtThoseShutOut();
    batches.add(List.copyOf(events.subList(from, events.size())));
    return batches;
  }

  /** Chance seldom aims at a given kind of void event, so this aims at one of each. */
  private void aimAtThoseShutOut() {
    for (Device author : authors.subList(0, 3)) {
      Map<Kind, EventId> targets = new EnumMap<>(Kind.class);
      for (Event event : events)
        if (author.user().equals(event.author())) targets.put(event.kind(), event.id());
      for (EventId target : targets.values()) {
        MessageOptions thread =
            new MessageOptions(MessageOptions.Type.TEXT, target, List.of(), false);
        for (EventId room : rooms.subList(0, 2)) {
          forge(staff, room, target, new Body.Message("hello"));
          forge(staff, room, null, new Body.Message("hello", thread));
          forge(staff, room, target, new Body.Reaction("+"));
          forge(staff, room, target, new Body.Redaction());
        }
      }
    }
  }

  /** In place of the author's next message, if the rules allow one. */
  private void forge(Device author, EventId room, @Nullable EventId target, Body body) {
    try {
      RoomEvent next = history.compose(author, room, new Action.Post("", null), nowMillis++);
      Draft draft =
          new Draft(
              room,
              next.sequence(),
              next.link(),
              next.clock(),
              target,
              next.citations(),
              List.of(),
              body);
      add(author.sign(draft.advancedBy(next.advance())));
    } catch (Refused byTheRules) {
      // It has been thrown out of that room.
    }
  }

  private void overdraw(Device author) {
    Body heavy = new Body.Setting("", "x".repeat(Body.TEXT_BYTES_MAX));
    for (int clock = 0; clock < 40; clock++)
      add(
          author.sign(
              new Draft(
                  EventId.VENUE, 0, null, clock, null, Citations.INHERITED, List.of(), heavy)));
  }

  private Action action() {
    return switch (random.nextInt(13)) {
      case 0, 1, 2, 3 -> new Action.Post(text(), maybeId(), options());
      case 4 -> new Action.Edit(id(), text());
      case 5 -> new Action.React(id(), "+");
      case 6 -> new Action.Redact(id(), "spam");
      case 7 -> new Action.Configure("pin." + id(), "urgent");
      case 8 -> new Action.Configure(key(), text());
      case 9 -> new Action.Invite(user());
      case 10 -> new Action.Kick(any(authors).user());
      case 11 -> new Action.Keep(List.of(id()));
      default -> new Action.Join();
    };
  }

  /** What no honest node would sign. It continues the author's chain in a room, or begins one. */
  private void forge(Device author) {
    EventId room = random.nextInt(3) == 0 ? id() : any(rooms);
    Kind kind = random.nextInt(4) == 0 ? Kind.INVITE : any(KINDS);
    Placed previous = null;
    for (Placed end : history.chainEndsOf(room, author.id()))
      if (end.event().isTalk() == kind.isTalk() && random.nextInt(8) > 0) previous = end;
    Placed last = store.latestOf(room, author.id());
    EventId basis = kind.isTalk() && last != null ? last.membershipHandedOn() : null;
    boolean hasTarget = kind.isPost() || kind == Kind.REDACTION || kind == Kind.OPAQUE;
    try {
      add(
          author.sign(
              new Draft(
                  room,
                  previous == null ? 0 : previous.roomEvent().sequence() + 1,
                  previous == null ? null : previous.id(),
                  nowMillis++,
                  hasTarget ? id() : null,
                  random.nextInt(6) == 0
                      ? new Citations(maybeId(), maybeId(), List.of(id()))
                      : new Citations(null, basis, List.of()),
                  List.of(),
                  body(kind))));
    } catch (Malformed cannotBeWritten) {
      // No node would take it either.
    }
  }

  private Body body(Kind kind) {
    Cut cut = random.nextBoolean() ? Cut.KEEPS_NOTHING : new Cut(List.of(id()), List.of(id()));
    return switch (kind) {
      case SET_POWER ->
          new Body.SetPower(PowerLevels.USUAL.with(user(), 50), cut, PowerLevels.USUAL);
      case SET_JOIN_RULE ->
          new Body.SetJoinRule(JoinRule.PUBLIC, maybeId(), List.of(), Cut.KEEPS_NOTHING);
      case BAN, KICK -> new Body.SetMembership(kind, any(authors).user(), maybeId(), cut);
      case UNBAN, INVITE -> new Body.SetMembership(kind, user(), maybeId(), Cut.KEEPS_NOTHING);
      case JOIN -> new Body.Join(maybeId());
      case LEAVE -> new Body.Leave();
      case SETTING -> new Body.Setting(key(), text());
      case MESSAGE -> new Body.Message(text(), options());
      case EDIT -> new Body.Edit(text());
      case REACTION -> new Body.Reaction("+");
      case REDACTION -> new Body.Redaction();
      case PROFILE -> new Body.Profile(text());
      case HOME_RECEIPT -> new Body.HomeReceipt(List.of(random.nextLong()));
      case KEEP -> new Body.Keep(List.of(id()));
      case RETIRE -> new Body.Retire(user(), Revocation.Reason.LOST, cut);
      case RULES -> new Body.Rules(random.nextInt(5));
      default -> new Body.Opaque(Kind.OPAQUE.ordinal(), ByteBuffer.allocate(1));
    };
  }

  private MessageOptions options() {
    EventId thread = random.nextInt(3) == 0 ? id() : null;
    return new MessageOptions(
        MessageOptions.Type.TEXT, thread, List.of(user()), random.nextBoolean());
  }

  private String key() {
    return any(List.of("name", "topic", "direct", "slow_mode", "home", "gateways", "pin.", ""));
  }

  private String text() {
    return any(List.of("", "hello", "hello @Ana", "-1", "\u0000\\E(", "true"));
  }

  private UserId user() {
    return random.nextBoolean() ? victim.user() : any(authors).user();
  }

  /** Often an enrolment or a creation, which come first, and often one of the latest. */
  private EventId id() {
    return switch (random.nextInt(3)) {
      case 0 -> any(events.subList(0, 10)).id();
      case 1 -> any(events.subList(events.size() - 10, events.size())).id();
      default -> any(events).id();
    };
  }

  private @Nullable EventId maybeId() {
    return random.nextBoolean() ? id() : null;
  }

  private <T> T any(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }

  private Device enrol(int user, Role role) {
    return enrol(PrintedBadge.issue(organiser, new UserId(user), role, "Guest", random));
  }

  private Device enrol(PrintedBadge badge) {
    Device device = Device.enrol(badge, SigningKey.generate(random));
    add(device.enrolment());
    return device;
  }

  private void act(Device author, EventId room, Action action) {
    try {
      add(history.compose(author, room, action, nowMillis++));
    } catch (Refused byTheRules) {
      // Forged events stand in for these.
    }
  }

  private void add(Event event) {
    if (history.add(event) == Admission.STORED) events.add(event);
  }
}
