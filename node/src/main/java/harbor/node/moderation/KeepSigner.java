package harbor.node.moderation;

import static java.util.Objects.requireNonNull;

import harbor.node.commit.Request;
import harbor.node.commit.StoredHistory;
import harbor.node.signing.RulesVersion;
import harbor.node.signing.Signing;
import harbor.node.store.Codec;
import harbor.node.store.Note;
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
import harbor.room.limit.Allowance;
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
 * <p>It signs all that is asked for, until only a reserve of that allowance is left. That is shared
 * out by accounts. A person has five, so that what can be spent at will takes nothing from the
 * rest. Whoever makes a room can withdraw its members' talk again and again, and a moderator who is
 * about to overdraw can have her own talk kept first.
 */
public final class KeepSigner {
  static final int LISTED_MAX = 256;
  static final int KEEPS_MAX = 16;

  private static final Logger LOG = LoggerFactory.getLogger(KeepSigner.class);
  private static final Note<Account> IN_STAFF_ROOMS = new Note<>("kept.", Account.CODEC);
  private static final Note<Account> IN_OTHER_ROOMS = new Note<>("kept.elsewhere.", Account.CODEC);
  private static final int SANCTIONS_LISTED_MAX = 128;
  private static final String SPENT = "this server has kept as much for one person as it may";

  /** For what the members of an attendee's rooms have no account left for, and for repeats. */
  private static final Note<Account> IN_OWN_ROOMS = new Note<>("kept.members.", Account.CODEC);

  /** For talk that a second act has withdrawn after all. */
  private static final Note<Account> AGAIN = new Note<>("kept.again.", Account.CODEC);

  private static final Note<Account> MODERATION = new Note<>("kept.moderation.", Account.CODEC);

  /** For each {@code KEEP} so far, so that a backlog which trickles in takes only a few. */
  private static final long REST_MILLIS = 2_000;

  private static final int RESTING_MAX = 1_024;

  /**
   * @param keepsBefore how many the account had paid for until then
   */
  private record Paid(int keepsBefore, int events) {}

  private record Resting(EventId room, UserId author) {}

  /** What has been signed for one person: so many {@code KEEP}s, which list so much talk. */
  private record Account(int keeps, int listed) {
    static final Codec<Account> CODEC =
        Codec.fields(
            " ",
            fields -> new Account(Integer.parseInt(fields[0]), Integer.parseInt(fields[1])),
            account -> List.of(account.keeps, account.listed));
  }

  private final StoredHistory storage;
  private final Signing signing;
  private final Device device;
  private final RulesVersion rules;
  private final Clock clock;
  private final Set<UserId> warnedOf = new HashSet<>();
  private final Map<Resting, Long> restsUntil = new BoundedMap<>(RESTING_MAX);

  public KeepSigner(
      StoredHistory storage, Signing signing, Device device, RulesVersion rules, Clock clock) {
    this.rules = rules;
    this.storage = storage;
    this.signing = signing;
    this.device = device;
    this.clock = clock;
  }

  /**
   * Lists as much of the talk, from the start, as is left for its author.
   *
   * @param sanctions all against the author that this server holds
   */
  void restore(EventId room, UserId author, List<EventId> talk, List<EventId> sanctions) {
    rules.announce();
    List<EventId> listed = sanctions.subList(0, Math.min(sanctions.size(), SANCTIONS_LISTED_MAX));
    Function<List<EventId>, List<Action.Keep>> listing =
        ids -> listing(ids, listed, Body.Keep.MARK);
    Set<EventId> listedBefore = listedBefore(room, author);
    Map<Boolean, List<EventId>> byIsRepeat =
        talk.stream().collect(Collectors.partitioningBy(listedBefore::contains));
    List<EventId> repeats = requireNonNull(byIsRepeat.get(true));
    List<EventId> news = requireNonNull(byIsRepeat.get(false));
    Note<Account> account = accountFor(room);
    Paid paid = sign(room, account, author, news, listing);
    Paid more;
    if (account.equals(IN_STAFF_ROOMS)) {
      more = sign(room, AGAIN, author, repeats, listing);
    } else {
      int due = Math.max(paid.events(), Math.min(news.size(), LISTED_MAX - listedBefore.size()));
      List<EventId> rest = new ArrayList<>(repeats);
      rest.addAll(news.subList(paid.events(), due));
      more = sign(room, IN_OWN_ROOMS, room.author(), rest, listing);
    }
    if (paid.events() + more.events() < talk.size()) warn(author, SPENT);
    restsUntil.put(
        new Resting(room, author),
        clock.steadyMillis() + Math.min(paid.keepsBefore(), KEEPS_MAX) * REST_MILLIS);
  }

  /** Says that this server had the joins before the closings were made. */
  void readmit(EventId room, List<EventId> joins, List<EventId> closings) {
    rules.announce();
    UserId creator = room.author();
    Paid paid =
        sign(
            room,
            IN_OWN_ROOMS,
            creator,
            joins,
            ids -> listing(ids, closings, Body.Keep.JOINS_MARK));
    if (paid.events() < joins.size()) warn(creator, SPENT);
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

  /** As many as it takes, each with all the grounds. */
  private static List<Action.Keep> listing(
      List<EventId> talk, List<EventId> grounds, EventId mark) {
    List<Action.Keep> keeps = new ArrayList<>();
    int fitting = Body.Keep.COUNT_MAX - grounds.size() - 1;
    for (int from = 0; from < talk.size(); from += fitting) {
      List<EventId> listed = new ArrayList<>(grounds);
      listed.add(mark);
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
    Paid paid =
        sign(
            room,
            accountFor(room),
            waiter,
            listed,
            ids -> List.of(new Action.Keep(ids, List.of())));
    if (paid.events() < listed.size()) warn(waiter, SPENT);
  }

  /** A badge overdraws only once, so its account is not charged until half the share is spent. */
  void retain(EventId room, UserId moderator, List<EventId> acts) {
    if (storage.history().affords(device.user(), share() / 2))
      MODERATION.of(moderator).remove(storage.store);
    sign(room, MODERATION, moderator, List.of(), none -> List.of(new Action.Keep(none, acts)));
  }

  private long share() {
    return storage.isHome ? Allowance.USUAL.honestStaffShare() : Allowance.USUAL.honestShare();
  }

  /** Anyone can make a room and withdraw talk there, so those rooms reach the reserve sooner. */
  private boolean isDownToReserve(EventId room) {
    long reserve = accountFor(room).equals(IN_STAFF_ROOMS) ? share() / 2 : share() / 4 * 3;
    return !storage.history().affords(device.user(), reserve);
  }

  private Note<Account> accountFor(EventId room) {
    Badge creator =
        storage
            .history()
            .badgeOf(requireNonNull(storage.history().placed(room)).roomEvent().sender());
    return creator == null || creator.role() == Role.ATTENDEE ? IN_OTHER_ROOMS : IN_STAFF_ROOMS;
  }

  /**
   * @param listing makes the {@code KEEP}s for as much of the talk as the account allows
   */
  private Paid sign(
      EventId room,
      Note<Account> account,
      UserId charged,
      List<EventId> talk,
      Function<List<EventId>, List<Action.Keep>> listing) {
    Account spent = account.of(charged).readOr(storage.store, new Account(0, 0));
    int keeps = spent.keeps;
    int listed = spent.listed;
    boolean isRationed = isDownToReserve(room);
    int count = isRationed ? Math.min(talk.size(), Math.max(0, LISTED_MAX - listed)) : talk.size();
    if ((isRationed && keeps >= KEEPS_MAX) || (count == 0 && !talk.isEmpty()))
      return new Paid(keeps, 0);
    int signed = keeps;
    try {
      for (Action.Keep keep : listing.apply(talk.subList(0, count))) {
        signing.sign(new Request(device, room, keep, null));
        account.of(charged).write(storage.store, new Account(++signed, listed + count));
      }
    } catch (Refused refusal) {
      warn(charged, String.valueOf(refusal.getMessage()));
    }
    return new Paid(keeps, count);
  }

  private void warn(UserId charged, String reason) {
    if (warnedOf.add(charged))
      LOG.warn(
          "Some talk of {} stays folded or withdrawn until a moderator restores it: {}",
          charged,
          reason);
  }
}
