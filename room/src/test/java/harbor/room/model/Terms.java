package harbor.room.model;

import static harbor.room.event.Kind.BAN;
import static harbor.room.event.Kind.CREATE;
import static harbor.room.event.Kind.INVITE;
import static harbor.room.event.Kind.JOIN;
import static harbor.room.event.Kind.KICK;
import static harbor.room.event.Kind.LEAVE;
import static harbor.room.event.Kind.SETTING;
import static harbor.room.event.Kind.SET_JOIN_RULE;
import static harbor.room.event.Kind.SET_POWER;
import static harbor.room.event.Kind.UNBAN;
import static java.util.Objects.requireNonNull;

import harbor.room.event.Body;
import harbor.room.event.Cut;
import harbor.room.event.Enrolment;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.PowerLevels;
import harbor.room.event.Right;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The terms of section 5, for one room: all that can be said of an event before any verdict. */
final class Terms {
  static final Set<Kind> POWER_KINDS =
      EnumSet.of(CREATE, SET_POWER, SET_JOIN_RULE, BAN, KICK, UNBAN);
  static final Set<Kind> MEMBERSHIP_KINDS =
      EnumSet.of(CREATE, JOIN, LEAVE, BAN, KICK, UNBAN, INVITE);
  static final int NOTHING_REQUIRED = Integer.MIN_VALUE;
  private static final int CREATOR_LEVEL = 1_000_000_000;

  final Placement placement;
  final Sanctions sanctions;
  final Placed create;
  final List<Placed> events;
  private final Map<Placed, PowerLevels> grants = new HashMap<>();

  Terms(Placement placement, Sanctions sanctions, Placed create) {
    this.sanctions = sanctions;
    this.placement = placement;
    this.create = create;
    this.events = placement.inOrder().stream().filter(e -> e.room().equals(create.id())).toList();
  }

  static boolean is(@Nullable Placed event, Kind... kinds) {
    return event != null && Arrays.asList(kinds).contains(event.kind());
  }

  static boolean isState(Placed event) {
    return isState(event.kind());
  }

  static boolean isState(Kind kind) {
    return POWER_KINDS.contains(kind) || MEMBERSHIP_KINDS.contains(kind) || kind == SETTING;
  }

  static Body body(Placed event) {
    return event.roomEvent().body();
  }

  static UserId sender(Placed event) {
    return event.roomEvent().sender();
  }

  static UserId subject(Placed event) {
    if (body(event) instanceof Body.Retire retire) return retire.subject();
    return body(event) instanceof Body.SetMembership change ? change.subject() : sender(event);
  }

  static PowerLevels levels(Placed event) {
    return body(event) instanceof Body.SetPower set
        ? set.levels()
        : ((Body.Create) body(event)).levels();
  }

  /** The levels that the author of a {@code SET_POWER} says that it saw. */
  PowerLevels replaced(Placed event) {
    PowerLevels replaced = ((Body.SetPower) body(event)).replaced();
    return replaced != null ? replaced : levels(power(event));
  }

  static boolean isOfOlderForm(Placed event) {
    return ((Body.SetPower) body(event)).replaced() == null;
  }

  /** What a {@code CREATE} or {@code SET_POWER} grants to the events that cite it. */
  PowerLevels granted(Placed event) {
    if (event.kind() == CREATE) return levels(event);
    if (!grants.containsKey(event)) grants.put(event, grantedAnew(event));
    return requireNonNull(grants.get(event));
  }

  private PowerLevels grantedAnew(Placed event) {
    PowerLevels earlier = granted(power(event));
    PowerLevels old = replaced(event);
    PowerLevels next = levels(event);
    PowerLevels granted = next;
    for (Right right : Right.values()) {
      if (old.neededFor(right) != next.neededFor(right)) continue;
      granted = granted.requiring(right, earlier.neededFor(right));
    }
    for (UserId user : next.users().keySet()) {
      if (!next.users().get(user).equals(old.users().get(user))) continue;
      granted = granted.with(user, earlier.of(user));
    }
    if (old.usersDefault() != next.usersDefault()) return granted;
    return new PowerLevels(granted.needed(), earlier.usersDefault(), granted.users());
  }

  /** Some levels, with each entry set as in {@code next} where that differs from {@code old}. */
  static PowerLevels merged(PowerLevels levels, PowerLevels old, PowerLevels next) {
    int usersDefault = (old.usersDefault() == next.usersDefault() ? levels : next).usersDefault();
    return new PowerLevels(
        merged(levels.needed(), old.needed(), next.needed()),
        usersDefault,
        merged(levels.users(), old.users(), next.users()));
  }

  /** The same, but only where it lowers a right, or raises a listed user or the default. */
  static PowerLevels withGrants(PowerLevels levels, PowerLevels old, PowerLevels next) {
    PowerLevels result = levels;
    for (Right right : Right.values()) {
      int level = next.neededFor(right);
      if (level < old.neededFor(right) && level < levels.neededFor(right))
        result = result.requiring(right, level);
    }
    for (UserId user : next.users().keySet()) {
      int level = next.of(user);
      if (level > old.of(user) && level > levels.of(user)) result = result.with(user, level);
    }
    boolean raises =
        next.usersDefault() > old.usersDefault() && next.usersDefault() > levels.usersDefault();
    int usersDefault = (raises ? next : levels).usersDefault();
    return new PowerLevels(result.needed(), usersDefault, result.users());
  }

  private static <K> Map<K, Integer> merged(
      Map<K, Integer> entries, Map<K, Integer> old, Map<K, Integer> next) {
    Map<K, Integer> merged = new HashMap<>(entries);
    merged.keySet().removeIf(key -> old.containsKey(key) && !next.containsKey(key));
    next.forEach(
        (key, level) -> {
          if (!level.equals(old.get(key))) merged.put(key, level);
        });
    return merged;
  }

  /** The levels that an event names in {@code after}. */
  Stream<Placed> namedPowers(Placed event) {
    return event.roomEvent().citations().after().stream()
        .map(this::inRoom)
        .filter(named -> is(named, SET_POWER, CREATE));
  }

  static JoinRule rule(Placed event) {
    return body(event) instanceof Body.SetJoinRule set
        ? set.rule()
        : ((Body.Create) body(event)).rule();
  }

  static Cut cut(Placed event) {
    return Needs.cut(event.event());
  }

  @Nullable Placed inRoom(@Nullable EventId id) {
    if (placement.isVoid(id)) return null;
    return id != null && placement.get(id).room().equals(create.id()) ? placement.get(id) : null;
  }

  /** The {@code prior} or {@code rule} in the body, of whatever sort. */
  @Nullable Placed named(Placed event) {
    if (body(event) instanceof Body.SetMembership change) return inRoom(change.prior());
    if (body(event) instanceof Body.SetJoinRule set) return inRoom(set.prior());
    return body(event) instanceof Body.Join join ? inRoom(join.rule()) : null;
  }

  @Nullable Placed membership(Placed event) {
    return about(sender(event), inRoom(event.membership()));
  }

  @Nullable Placed priorMembership(Placed event) {
    return about(subject(event), named(event));
  }

  private static @Nullable Placed about(UserId user, @Nullable Placed event) {
    return event != null && MEMBERSHIP_KINDS.contains(event.kind()) && subject(event).equals(user)
        ? event
        : null;
  }

  Placed power(Placed event) {
    Placed power = inRoom(event.power());
    return power != null && power.kind() == SET_POWER ? power : create;
  }

  /** A join's rule, or a join rule's prior. */
  Placed namedRule(Placed event) {
    Placed rule = named(event);
    return rule != null && rule.kind() == SET_JOIN_RULE ? rule : create;
  }

  /** Whether it is an official join, or rests on one. */
  boolean isOfficial(Placed event) {
    Placed join = is(event, JOIN) ? event : membership(event);
    return join != null
        && is(join, JOIN)
        && !Needs.isOld(join.event())
        && placement.isPlaced(join.membership())
        && placement.get(join.membership()).event() instanceof Enrolment enrolment
        && enrolment.device().equals(join.roomEvent().device())
        && enrolment.badge().role() == Role.ORGANISER;
  }

  /** The level with which its sender acts in it. */
  int ownLevel(Placed event, PowerLevels levels) {
    return isOfficial(event) ? CREATOR_LEVEL + 1 : level(sender(event), levels);
  }

  int level(UserId user, PowerLevels levels) {
    return user.equals(sender(create)) ? CREATOR_LEVEL : levels.of(user);
  }

  boolean lists(UserId user, PowerLevels levels) {
    return user.equals(sender(create)) || levels.users().containsKey(user);
  }

  /** The levels that an event names in {@code after} and that do not list its sender. */
  Stream<Placed> unlistings(Placed event) {
    return namedPowers(event).filter(named -> !lists(sender(event), granted(named)));
  }

  int required(Placed event, PowerLevels levels) {
    return required(event, levels, Stream.of());
  }

  /** Under some levels, and what the named events grant. */
  int required(Placed event, PowerLevels levels, Stream<Placed> named) {
    List<PowerLevels> all = Stream.concat(Stream.of(levels), named.map(this::granted)).toList();
    int right = all.stream().mapToInt(each -> right(event, each)).min().orElseThrow();
    int subject = all.stream().mapToInt(each -> level(subject(event), each)).min().orElseThrow();
    if (all.stream().anyMatch(each -> !lists(subject(event), each))) {
      subject = all.stream().mapToInt(PowerLevels::usersDefault).reduce(subject, Math::min);
    }
    return is(event, BAN, KICK, UNBAN) ? Math.max(right, subject + 1) : right;
  }

  int right(Placed event, PowerLevels levels) {
    int ban = levels.neededFor(Right.BAN);
    int kick = levels.neededFor(Right.KICK);
    return switch (event.kind()) {
      case BAN -> ban;
      case KICK -> kick;
      case UNBAN -> Math.max(ban, kick);
      case SET_POWER, SET_JOIN_RULE -> levels.neededFor(Right.GOVERN);
      case MESSAGE, EDIT, REACTION -> levels.neededFor(Right.POST);
      case KEEP -> Math.max(ban, levels.neededFor(Right.POST));
      case SETTING -> levels.neededFor(Right.SETTINGS);
      case INVITE -> levels.neededFor(Right.INVITE);
      case REDACTION -> targetsOwn(event) ? NOTHING_REQUIRED : levels.neededFor(Right.REDACT);
      default -> NOTHING_REQUIRED;
    };
  }

  Placed target(Placed event) {
    return placement.get(requireNonNull(event.target()));
  }

  boolean targetsOwn(Placed event) {
    return sender(target(event)).equals(sender(event));
  }

  /** The rest of the level rule for a {@code SET_POWER} whose sender has this level. */
  boolean mayChange(Placed event, int own, PowerLevels old, PowerLevels next) {
    if (next.users().containsKey(sender(create))) return false;
    for (Right right : Right.values()) {
      if (!mayChange(own, old.neededFor(right), next.neededFor(right))) return false;
    }
    for (var entry : old.users().entrySet()) {
      boolean changes = !entry.getValue().equals(next.users().get(entry.getKey()));
      if (changes && !entry.getKey().equals(sender(event)) && own <= entry.getValue()) return false;
    }
    for (var entry : next.users().entrySet()) {
      boolean changes = !entry.getValue().equals(old.users().get(entry.getKey()));
      if (changes && own < entry.getValue()) return false;
    }
    return mayChange(own, old.usersDefault(), next.usersDefault());
  }

  private static boolean mayChange(int own, int from, int to) {
    return from == to || (own >= from && own >= to);
  }
}
