package harbor.node;

import harbor.node.siblings.Siblings;
import harbor.room.History;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.identity.Badge;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.sync.reconcile.HomeLag;
import harbor.sync.time.Timers;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Remembers that a server has lost events, until it has been level with another: a gateway with the
 * home server, and a home server with any. Phones can end a {@link Recovery}, but they hold only
 * their own rooms.
 */
final class LossNote {
  private static final String NOTE = "recovering.until.home";
  private static final String LOST = "yes";

  /** One of several home servers cannot tell its first start from the loss of its whole folder. */
  private static final String NEW = "new";

  /** How long the only home server waits, in one run. Its gateways may have been packed away. */
  private static final long GATEWAY_WAIT_MILLIS = 900_000;

  private final StoredHistory storage;
  private final CatchUpState state;
  private final HomeLag homeLag;
  private boolean isNoted;
  private long openSince = Timers.NEVER;
  private boolean isNew;
  private boolean wasCounted;
  private boolean isMadeGood;

  /** A venue needs only one server, and that one waits for none. */
  private boolean expectsAnother;

  /** Those that a home server knows of. Null until it has had reason to look. */
  private @Nullable Set<UserId> gateways;

  LossNote(StoredHistory storage, CatchUpState state, HomeLag homeLag) {
    this.storage = storage;
    this.state = state;
    this.homeLag = homeLag;
    this.isNoted = storage.store.note(NOTE) != null;
  }

  static boolean isCertain(StoredHistory storage) {
    return LOST.equals(storage.store.note(NOTE));
  }

  void noteLineToHome() {
    expectsAnother |= storage.isHost && !storage.isHome;
  }

  boolean awaitsAServer() {
    return expectsAnother && isOpen();
  }

  private boolean isOpen() {
    return !isMadeGood && (isNoted || isNew || state.knowsOfLoss());
  }

  /**
   * @param hasMetAGateway one has been in reach for long enough to show what it holds
   */
  void write(Siblings siblings, boolean hasMetAGateway, long now) {
    isNew |= siblings.areExpected() && state.storeAge() == StoreAge.NEW;
    if (storage.history().end() != null) {
      isMadeGood = true;
    } else if (!storage.isHome) {
      // Once the home server has given its count, anybody may fill that.
      wasCounted |= homeLag.isBehind();
      isMadeGood |= (wasCounted || homeLag.hearsHome()) && !state.awaitsHome();
    } else if (isOpen()) {
      expectsAnother = siblings.areExpected() || knowsOfAGateway();
      boolean hasJoined = siblings.areServing() && !siblings.isBehind();
      boolean isLevel = hasMetAGateway && state.serversAhead().isEmpty();
      openSince = Math.min(openSince, now);
      boolean givesUp = !siblings.areExpected() && now - openSince >= GATEWAY_WAIT_MILLIS;
      isMadeGood = givesUp || (!state.knowsOfLoss() && (hasJoined || isLevel));
    }
    boolean isDue = isOpen();
    if (isDue == isNoted || !expectsAnother) return;
    storage.store.putNote(NOTE, !isDue ? null : state.knowsOfLoss() ? LOST : NEW);
    storage.group().answers.add(() -> isNoted = isDue);
  }

  private boolean knowsOfAGateway() {
    History history = storage.history();
    Set<UserId> news = gateways == null ? new HashSet<>(history.users()) : new HashSet<>();
    if (gateways == null) gateways = new HashSet<>();
    for (Placed each : storage.group().placed)
      if (each.kind() == Kind.ENROLMENT) news.add(each.id().author());
    for (UserId user : news) {
      Badge badge = history.badgeOf(user);
      if (badge != null && badge.role() == Role.GATEWAY) gateways.add(user);
    }
    return !gateways.stream().allMatch(history::isBadgeRevoked);
  }
}
