package harbor.lab.bench;

import harbor.lab.bench.HostileGraph.Phase;
import harbor.lab.bench.HostileGraph.Step;
import harbor.lab.bench.HostileGraph.Trait;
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
import harbor.room.event.RoomEvent;
import harbor.room.identity.UserId;
import harbor.room.limit.Allowance;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Signs the events of a {@link HostileGraph}. */
final class HostileSigner {
  private static final long YEAR_MILLIS = 365 * 86_400_000L;
  private static final int TOP_LEVEL = 1_000;

  /** An honest room, its creator, and one of its messages. */
  record Victim(EventId room, UserId user, EventId message) {}

  private record Chain(UserId user, EventId room) {}

  private final List<Device> badges;
  private final Victim victim;
  private final Random random = new Random(1);
  private final List<Event> events = new ArrayList<>();
  private final Map<UserId, Long> spent = new HashMap<>();
  private final Map<Chain, List<RoomEvent>> signed = new HashMap<>();
  private final Map<Chain, EventId> memberships = new HashMap<>();
  private final Map<EventId, EventId> lastInRoom = new HashMap<>();
  private final PowerLevels levels;
  private final EventId ownRoom;
  private long nowMillis;
  private int turns;

  /** The first badge founds a room, in which each of the others is a little above the next. */
  private HostileSigner(List<Device> badges, Victim victim, long nowMillis) {
    this.badges = badges;
    this.victim = victim;
    this.nowMillis = nowMillis;
    PowerLevels ranked = PowerLevels.USUAL;
    for (int i = 1; i < badges.size(); i++)
      ranked = ranked.with(badges.get(i).user(), TOP_LEVEL - i);
    levels = ranked;
    for (Device badge : badges) charge(badge, badge.enrolment());
    RoomEvent creation = found(badges.get(0), levels);
    ownRoom = creation.id();
    chainOf(badges.get(0).user(), ownRoom).add(creation);
    lastInRoom.put(ownRoom, ownRoom);
    for (int i = 1; i < badges.size(); i++) sign(i, new Step(Kind.JOIN, Set.of()));
  }

  /** In the order of delivery. The enrolments come first, and then the attackers' room. */
  static List<Event> sign(HostileGraph graph, List<Device> badges, Victim victim, long nowMillis) {
    HostileSigner signer = new HostileSigner(badges, victim, nowMillis);
    double[] shares = new double[badges.size()];
    for (Phase phase : graph.phases()) {
      for (int i = 0; i < shares.length; i++)
        if (!phase.everyOther() || i % 2 == 1) shares[i] += phase.share();
      signer.repeat(phase.steps(), shares);
    }
    List<Event> events = signer.events;
    if (graph.backwards()) Collections.reverse(events.subList(badges.size() + 1, events.size()));
    return events;
  }

  private void repeat(List<Step> steps, double[] shares) {
    for (boolean any = true; any; turns++) {
      any = false;
      for (int badge = 0; badge < badges.size(); badge++) {
        long weightMax = (long) (shares[badge] * Allowance.USUAL.weightMax());
        for (Step step : steps) {
          if (spent.getOrDefault(badges.get(badge).user(), 0L) >= weightMax) break;
          sign(badge, step);
          any = true;
        }
      }
    }
  }

  private RoomEvent found(Device badge, PowerLevels first) {
    Body body = new Body.Create(JoinRule.PUBLIC, first);
    return charge(
        badge,
        badge.sign(
            new Draft(
                EventId.VENUE, 0, null, nowMillis++, null, Citations.INHERITED, List.of(), body)));
  }

  private void sign(int index, Step step) {
    Device badge = badges.get(index);
    UserId subject = badges.get((index + 1) % badges.size()).user();
    if (step.is(Trait.ABOUT_SELF)) subject = badge.user();
    if (step.is(Trait.ABOUT_VICTIM)) subject = victim.user();
    if (step.kind() == Kind.CREATE) {
      found(badge, levelsFor(step, subject));
      return;
    }
    EventId room = step.is(Trait.IN_HONEST_ROOM) ? victim.room() : ownRoom;
    if (step.is(Trait.IN_VENUE)) room = EventId.VENUE;
    List<RoomEvent> chain = chainOf(badge.user(), room);
    RoomEvent previous =
        step.is(Trait.FORK) || chain.isEmpty() ? null : chain.get(chain.size() - 1);
    long clock = nowMillis++ + (step.is(Trait.NEXT_YEAR) ? YEAR_MILLIS : 0);
    RoomEvent event =
        badge.sign(
            new Draft(
                room,
                previous == null ? 0 : previous.sequence() + 1,
                previous == null ? null : previous.id(),
                step.is(Trait.BACKDATED) ? turns : clock,
                targetFor(step, room),
                citations(step, badge.user(), subject, room),
                List.of(),
                body(step, subject, room)));
    chain.add(charge(badge, event));
    lastInRoom.put(room, event.id());
    if (step.kind() == Kind.JOIN || step.kind() == Kind.LEAVE) {
      memberships.put(new Chain(badge.user(), room), event.id());
    } else if (event.body() instanceof Body.SetMembership) {
      memberships.put(new Chain(subject, room), event.id());
    }
  }

  private @Nullable EventId targetFor(Step step, EventId room) {
    if (!step.kind().isPost() && step.kind() != Kind.REDACTION) return null;
    if (step.is(Trait.ABOUT_VICTIM)) return victim.message();
    return step.kind() == Kind.MESSAGE ? null : lastInRoom.getOrDefault(room, victim.message());
  }

  private Citations citations(Step step, UserId sender, UserId subject, EventId room) {
    Set<EventId> after = new TreeSet<>();
    if (step.is(Trait.FOLLOWS)) {
      after.add(lastInRoom.getOrDefault(room, ownRoom));
      after.addAll(tipOf(subject, room));
    }
    return new Citations(
        step.is(Trait.CITES_FIRST_LEVELS) ? ownRoom : null,
        step.is(Trait.CITES_MEMBERSHIP) ? memberships.get(new Chain(sender, room)) : null,
        List.copyOf(after));
  }

  private Body body(Step step, UserId subject, EventId room) {
    String text = step.is(Trait.LARGE) ? "\u0100" + "x".repeat(Body.TEXT_BYTES_MAX - 2) : "";
    return switch (step.kind()) {
      case SET_POWER -> new Body.SetPower(levelsFor(step, subject), cut(step, subject, room));
      case SET_JOIN_RULE ->
          turns % 2 == 0
              ? new Body.SetJoinRule(JoinRule.INVITE, null, kept(step), cut(step, subject, room))
              : new Body.SetJoinRule(JoinRule.PUBLIC, null, List.of(), Cut.KEEPS_NOTHING);
      case BAN, KICK ->
          new Body.SetMembership(step.kind(), subject, null, cut(step, subject, room));
      case UNBAN, INVITE -> new Body.SetMembership(step.kind(), subject, null, Cut.KEEPS_NOTHING);
      case JOIN -> new Body.Join(null);
      case LEAVE -> new Body.Leave();
      case SETTING -> new Body.Setting("key " + events.size(), text);
      case EDIT -> new Body.Edit(text);
      case REACTION -> new Body.Reaction("");
      case REDACTION -> new Body.Redaction();
      case PROFILE -> new Body.Profile("Name " + turns);
      case HOME_RECEIPT -> new Body.HomeReceipt(List.of());
      case OPAQUE -> new Body.Opaque(Kind.OPAQUE.ordinal(), StandardCharsets.UTF_8.encode(text));
      default -> new Body.Message(text, options(step));
    };
  }

  private MessageOptions options(Step step) {
    EventId thread = step.is(Trait.IN_THREAD) ? victim.message() : null;
    return new MessageOptions(MessageOptions.Type.TEXT, thread, List.of(), false);
  }

  /** Lowers the subject a little. The large ones list as many users as may be. */
  private PowerLevels levelsFor(Step step, UserId subject) {
    Map<UserId, Integer> users = new HashMap<>(levels.users());
    users.computeIfPresent(subject, (user, level) -> level - 1 - turns % 2);
    for (int i = 0; step.is(Trait.LARGE) && users.size() < PowerLevels.USERS_MAX; i++) {
      UserId user = new UserId(i);
      if (!user.equals(badges.get(0).user())) users.putIfAbsent(user, turns % 2);
    }
    return new PowerLevels(levels.needed(), 0, users);
  }

  private List<UserId> kept(Step step) {
    Set<UserId> users = new TreeSet<>();
    if (step.is(Trait.KEEPS)) for (Device badge : badges) users.add(badge.user());
    for (int i = 0; step.is(Trait.LARGE) && i < 2_000; i++) users.add(new UserId(i));
    return List.copyOf(users);
  }

  private Cut cut(Step step, UserId subject, EventId room) {
    List<EventId> tips = new ArrayList<>();
    if (step.is(Trait.KEEPS)) tips.addAll(tipOf(subject, room));
    List<RoomEvent> chain = chainOf(subject, room);
    for (int i = 0; step.is(Trait.MANY_TIPS) && !chain.isEmpty() && i < 100; i++) {
      tips.add(chain.get(random.nextInt(chain.size())).id());
    }
    return Cut.at(tips);
  }

  private List<EventId> tipOf(UserId user, EventId room) {
    List<RoomEvent> chain = chainOf(user, room);
    return chain.isEmpty() ? List.of() : List.of(chain.get(chain.size() - 1).id());
  }

  private List<RoomEvent> chainOf(UserId user, EventId room) {
    return signed.computeIfAbsent(new Chain(user, room), unused -> new ArrayList<>());
  }

  private <E extends Event> E charge(Device badge, E event) {
    spent.merge(badge.user(), (long) event.weight(), Long::sum);
    events.add(event);
    return event;
  }
}
