package harbor.node;

import static java.util.Objects.requireNonNull;

import harbor.node.time.Clock;
import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.graph.Relation;
import harbor.room.identity.Badge;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Signs a server's {@code KEEP}s, and sees that no one person uses up its allowance.
 *
 * <p>A person has four accounts, so that what can be spent at will takes nothing from the rest.
 * Whoever makes a room can withdraw its members' talk again and again, and a moderator who is about
 * to overdraw can have her own talk kept first.
 */
final class KeepSigner {
  static final int LISTED_MAX = 256;
  static final int KEEPS_MAX = 16;

  private static final Logger LOG = LoggerFactory.getLogger(KeepSigner.class);
  private static final String IN_STAFF_ROOMS = "kept.";
  private static final String IN_OTHER_ROOMS = "kept.elsewhere.";
  private static final int BANS_LISTED_MAX = 64;

  /** For talk that a second act has withdrawn after all. */
  private static final String AGAIN = "kept.again.";

  private static final String MODERATION = "kept.moderation.";

  /** For each {@code KEEP} so far, so that a backlog which trickles in takes only a few. */
  private static final long REST_MILLIS = 2_000;

  private static final int RESTING_MAX = 1_024;

  /**
   * Talk that is restored only because its author may post again.
   *
   * @param knownActs the last acts against that author which this server holds
   */
  record Pardon(Set<EventId> talk, List<EventId> knownActs) {}

  private record Resting(EventId room, UserId author) {}

  private final StoredHistory storage;
  private final Device device;
  private final Readiness readiness;
  private final RulesVersion rules;
  private final Clock clock;
  private final Set<UserId> warnedOf = new HashSet<>();
  private final Map<Resting, Long> restsUntil = new BoundedMap<>(RESTING_MAX);

  KeepSigner(
      StoredHistory storage, Device device, Readiness readiness, RulesVersion rules, Clock clock) {
    this.rules = rules;
    this.storage = storage;
    this.device = device;
    this.readiness = readiness;
    this.clock = clock;
  }

  /**
   * Lists as much of the talk, from the start, as is left for its author.
   *
   * @param bans the author's, if one is in force
   */
  void restore(EventId room, UserId author, List<EventId> talk, Pardon pardon, List<EventId> bans) {
    // Under earlier rules, a server's word yields to every ban.
    if (!bans.isEmpty()) rules.announce();
    List<EventId> listed = bans.subList(0, Math.min(bans.size(), BANS_LISTED_MAX));
    Function<List<EventId>, List<Action.Keep>> listing =
        ids -> restoring(room, ids, pardon, listed);
    Map<Boolean, List<EventId>> byIsRepeat =
        talk.stream().collect(Collectors.partitioningBy(listedBefore(room, author)::contains));
    sign(room, AGAIN, author, requireNonNull(byIsRepeat.get(true)), listing);
    int keeps =
        sign(room, accountFor(room), author, requireNonNull(byIsRepeat.get(false)), listing);
    restsUntil.put(new Resting(room, author), clock.steadyMillis() + keeps * REST_MILLIS);
  }

  private Set<EventId> listedBefore(EventId room, UserId author) {
    Set<EventId> ids = new HashSet<>();
    for (Placed keep : storage.history().related(Relation.KEEP, room)) {
      if (!keep.roomEvent().device().equals(device.id())) continue;
      for (EventId id : ((Body.Keep) keep.roomEvent().body()).talk())
        if (id.author().equals(author)) ids.add(id);
    }
    return ids;
  }

  private static List<Action.Keep> restoring(
      EventId room, List<EventId> talk, Pardon pardon, List<EventId> bans) {
    List<EventId> inTime = new ArrayList<>();
    List<EventId> pardoned = new ArrayList<>();
    for (EventId id : talk) (pardon.talk().contains(id) ? pardoned : inTime).add(id);
    List<EventId> grounds = new ArrayList<>(pardon.knownActs());
    grounds.add(room);
    List<Action.Keep> keeps = listing(inTime, bans);
    keeps.addAll(listing(pardoned, grounds));
    return keeps;
  }

  /** As many as it takes, each with all the grounds. */
  private static List<Action.Keep> listing(List<EventId> talk, List<EventId> grounds) {
    List<Action.Keep> keeps = new ArrayList<>();
    int fitting = Body.Keep.COUNT_MAX - grounds.size();
    for (int from = 0; from < talk.size(); from += fitting) {
      List<EventId> listed = new ArrayList<>(grounds);
      listed.addAll(talk.subList(from, Math.min(talk.size(), from + fitting)));
      keeps.add(new Action.Keep(listed, List.of()));
    }
    return keeps;
  }

  /** Whether more of the author's talk should gather before the next is restored. */
  boolean isResting(EventId room, UserId author) {
    long until = restsUntil.getOrDefault(new Resting(room, author), Timers.LONG_AGO);
    return clock.steadyMillis() < until;
  }

  /** Restores nothing, since this server may not have heard that the talk's author was demoted. */
  void release(EventId room, UserId waiter, List<EventId> talk) {
    List<EventId> listed = new ArrayList<>(talk);
    listed.add(0, EventId.VENUE);
    sign(room, accountFor(room), waiter, listed, ids -> List.of(new Action.Keep(ids, List.of())));
  }

  void retain(EventId room, UserId moderator, List<EventId> acts) {
    sign(room, MODERATION, moderator, List.of(), none -> List.of(new Action.Keep(none, acts)));
  }

  private String accountFor(EventId room) {
    Badge creator =
        storage
            .history()
            .badgeOf(requireNonNull(storage.history().placed(room)).roomEvent().sender());
    return creator == null || creator.role() == Role.ATTENDEE ? IN_OTHER_ROOMS : IN_STAFF_ROOMS;
  }

  /**
   * Returns how many the account had paid for before.
   *
   * @param listing makes the {@code KEEP}s for as much of the talk as the account allows
   */
  private int sign(
      EventId room,
      String account,
      UserId charged,
      List<EventId> talk,
      Function<List<EventId>, List<Action.Keep>> listing) {
    String note = storage.store.note(account + charged);
    String[] spent = (note == null ? "0 0" : note).split(" ", -1);
    int keeps = Integer.parseInt(spent[0]);
    int listed = Integer.parseInt(spent[1]);
    int count = keeps < KEEPS_MAX ? Math.min(talk.size(), LISTED_MAX - listed) : 0;
    if (count < talk.size()) warn(charged, "this server has kept as much for one person as it may");
    if (keeps >= KEEPS_MAX || (count == 0 && !talk.isEmpty())) return keeps;
    int signed = keeps;
    try {
      for (Action.Keep keep : listing.apply(talk.subList(0, count))) {
        new Signing(storage, readiness, clock).sign(new Request(device, room, keep, null));
        storage.store.putNote(account + charged, ++signed + " " + (listed + count));
      }
    } catch (Refused refusal) {
      warn(charged, String.valueOf(refusal.getMessage()));
    }
    return keeps;
  }

  private void warn(UserId charged, String reason) {
    if (warnedOf.add(charged))
      LOG.warn(
          "Some talk of {} stays withdrawn until a moderator restores it: {}", charged, reason);
  }
}
