package harbor.lab.bench;

import static java.util.Objects.requireNonNull;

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
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.identity.UserId;
import harbor.room.limit.Allowance;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Signs the events of a {@link HostileGraph}. */
final class HostileSigner {
  private static final long YEAR_MILLIS = 365 * 86_400_000L;
  private static final int OPAQUE_CODE = 31;
  private static final int TOP_LEVEL = 1_000;

  /** An honest room, its creator, and one of its messages. */
  record Victim(EventId room, UserId user, EventId message) {}

  /** How the events are written. A test can sign the older form, whose talk is in the chain. */
  record Form(BiFunction<Device, Draft, RoomEvent> signing, boolean linksTalk) {
    static final Form PRESENT = new Form(Device::sign, true);
  }

  private record Chain(UserId user, EventId room) {}

  private final List<Device> badges;
  private final Victim victim;
  private final Form form;
  private final Random random = new Random(1);
  private final List<Event> events = new ArrayList<>();
  private final Map<UserId, Long> spent = new HashMap<>();
  private final Map<Chain, List<RoomEvent>> signed = new HashMap<>();
  private final Map<Chain, List<RoomEvent>> said = new HashMap<>();
  private final Map<Chain, RoomEvent> joins = new HashMap<>();
  private final Map<List<UserId>, Integer> listedByKeeperAndSubject = new HashMap<>();
  private final Map<Chain, EventId> memberships = new HashMap<>();
  private final Map<EventId, EventId> lastInRoom = new HashMap<>();
  private final Map<EventId, EventId> lastActInRoom = new HashMap<>();
  private final PowerLevels levels;
  private final EventId ownRoom;
  private long nowMillis;
  private int turns;

  /** The first badge founds a room, in which each of the others is a little above the next. */
  private HostileSigner(List<Device> badges, Victim victim, Form form, long nowMillis) {
    this.form = form;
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
    joins.put(new Chain(badges.get(0).user(), ownRoom), creation);
    lastInRoom.put(ownRoom, ownRoom);
    for (int i = 1; i < badges.size(); i++) sign(i, new Step(Kind.JOIN, Set.of()));
  }

  /** In the order of delivery. The enrolments come first, and then the attackers' room. */
  static List<Event> sign(
      HostileGraph graph, List<Device> badges, Victim victim, Form form, long nowMillis) {
    HostileSigner signer = new HostileSigner(badges, victim, form, nowMillis);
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
        form.signing.apply(
            badge,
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
    Chain own = new Chain(badge.user(), room);
    boolean isTalk = form.linksTalk && step.kind().isTalk();
    if (isTalk && !joins.containsKey(own)) sign(index, joining(step));
    List<RoomEvent> chain = isTalk ? talkOf(badge.user(), room) : chainOf(badge.user(), room);
    RoomEvent previous =
        step.is(Trait.FORK) || chain.isEmpty()
            ? null
            : chain.get(isTalk && step.is(Trait.LINKS_FAR_BACK) ? 0 : chain.size() - 1);
    EventId before = previous == null ? null : previous.id();
    if (isTalk && before != null && step.is(Trait.DANGLES))
      before = new EventId(random.nextLong(), 0, badge.user().number());
    long clock = nowMillis++ + (step.is(Trait.NEXT_YEAR) ? YEAR_MILLIS : 0);
    if (step.is(Trait.BACKDATED)) clock = turns + (isTalk ? basisOf(own).clock() + 1 : 0);
    Draft draft =
        new Draft(
            room,
            previous == null ? 0 : previous.sequence() + 1,
            before,
            clock,
            targetFor(step, room),
            citations(step, own, subject, isTalk),
            List.of(),
            body(step, badge.user(), subject, room));
    RoomEvent event = charge(badge, form.signing.apply(badge, draft));
    chain.add(event);
    lastInRoom.put(room, event.id());
    if (!isTalk) lastActInRoom.put(room, event.id());
    if (step.kind() == Kind.JOIN) joins.put(own, event);
    if (step.kind() == Kind.JOIN || step.kind() == Kind.LEAVE) {
      memberships.put(own, event.id());
    } else if (event.body() instanceof Body.SetMembership) {
      memberships.put(new Chain(subject, room), event.id());
    }
  }

  /** Talk needs a join as its basis. */
  private static Step joining(Step talk) {
    Set<Trait> where = new HashSet<>(talk.traits());
    where.retainAll(Set.of(Trait.IN_HONEST_ROOM, Trait.IN_VENUE));
    return new Step(Kind.JOIN, where);
  }

  private RoomEvent basisOf(Chain chain) {
    return requireNonNull(joins.get(chain));
  }

  private @Nullable EventId targetFor(Step step, EventId room) {
    if (!step.kind().isPost() && step.kind() != Kind.REDACTION) return null;
    if (step.is(Trait.ABOUT_VICTIM)) return victim.message();
    if (step.is(Trait.MISAIMED)) return room.equals(ownRoom) ? victim.room() : ownRoom;
    return step.kind() == Kind.MESSAGE ? null : lastInRoom.getOrDefault(room, victim.message());
  }

  private Citations citations(Step step, Chain own, UserId subject, boolean isTalk) {
    Set<EventId> after = new TreeSet<>();
    if (step.is(Trait.FOLLOWS)) {
      after.add((isTalk ? lastInRoom : lastActInRoom).getOrDefault(own.room, ownRoom));
      after.addAll(tipOf(chainOf(subject, own.room)));
      if (isTalk) after.addAll(tipOf(talkOf(subject, own.room)));
    }
    EventId membership = step.is(Trait.CITES_MEMBERSHIP) ? memberships.get(own) : null;
    if (isTalk)
      membership = step.kind() == Kind.KEEP && step.is(Trait.AS_SERVER) ? null : basisOf(own).id();
    return new Citations(
        step.is(Trait.CITES_FIRST_LEVELS) ? ownRoom : null, membership, List.copyOf(after));
  }

  private Body body(Step step, UserId sender, UserId subject, EventId room) {
    String text = step.is(Trait.LARGE) ? "\u0100" + "x".repeat(Body.TEXT_BYTES_MAX - 2) : "";
    return switch (step.kind()) {
      case SET_POWER ->
          new Body.SetPower(
              levelsFor(step, subject), cut(step, subject, room), form.linksTalk ? levels : null);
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
      case KEEP -> new Body.Keep(listed(step, sender, subject, room));
      case RETIRE -> new Body.Retire(subject, Revocation.Reason.LOST, cut(step, subject, room));
      case RULES -> new Body.Rules(turns);
      case OPAQUE -> new Body.Opaque(OPAQUE_CODE, StandardCharsets.UTF_8.encode(text));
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
    return new Cut(tips(step, chainOf(subject, room)), tips(step, talkOf(subject, room)));
  }

  private List<EventId> tips(Step step, List<RoomEvent> chain) {
    Set<EventId> tips = new TreeSet<>(step.is(Trait.MANY_TIPS) ? sample(chain, 100) : List.of());
    if (step.is(Trait.KEEPS)) tips.addAll(tipOf(chain));
    return List.copyOf(tips);
  }

  private List<EventId> listed(Step step, UserId sender, UserId subject, EventId room) {
    List<RoomEvent> talk = talkOf(subject, room);
    if (step.is(Trait.MANY_TIPS))
      return List.copyOf(new TreeSet<>(sample(talk, Body.Keep.COUNT_MAX)));
    Set<EventId> ids = new TreeSet<>();
    for (int i = 0; step.is(Trait.KEEPS) && i < Math.min(talk.size(), Body.Keep.COUNT_MAX); i++) {
      int next = listedByKeeperAndSubject.merge(List.of(sender, subject), 1, Integer::sum) - 1;
      ids.add(talk.get(next % talk.size()).id());
    }
    return List.copyOf(ids);
  }

  private List<EventId> sample(List<RoomEvent> chain, int count) {
    if (chain.isEmpty()) return List.of();
    return random.ints(count, 0, chain.size()).mapToObj(i -> chain.get(i).id()).toList();
  }

  private static List<EventId> tipOf(List<RoomEvent> chain) {
    return chain.isEmpty() ? List.of() : List.of(chain.get(chain.size() - 1).id());
  }

  private List<RoomEvent> talkOf(UserId user, EventId room) {
    return said.computeIfAbsent(new Chain(user, room), unused -> new ArrayList<>());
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
