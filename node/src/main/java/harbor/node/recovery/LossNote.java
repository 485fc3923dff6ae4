package harbor.node.recovery;

import harbor.node.commit.StoredHistory;
import harbor.node.replication.Continuity;
import harbor.node.replication.GatewayLogs;
import harbor.node.replication.Siblings;
import harbor.node.replication.StoredLog;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.room.identity.UserId;
import harbor.sync.SideChannel;
import harbor.sync.reconcile.HomeLag;
import harbor.sync.time.Timers;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Remembers that a server has lost events, until it has been level with all who may hold them: a
 * server whose {@link Continuity} is unbroken or, for a home server, every gateway. Phones can end
 * a {@link Recovery}, but they hold only their own rooms.
 */
public final class LossNote {
  private enum Loss {
    LOST("yes"),

    /**
     * One of several home servers cannot tell its first start from the loss of its whole folder.
     */
    NEW("new"),

    /** A home server has been level with some of the other servers. */
    REFILLED("refilled");

    final String word;

    Loss(String word) {
      this.word = word;
    }

    static Loss of(String word) {
      return word.equals(NEW.word) ? NEW : word.equals(REFILLED.word) ? REFILLED : LOST;
    }
  }

  private static final Note<Loss> NOTE =
      new Note<>("recovering.until.home", new Codec<>(Loss::of, loss -> loss.word));

  /** How long a home server waits for gateways, in one run. They may have been packed away. */
  private static final long GATEWAY_WAIT_MILLIS = 900_000;

  private static final long SERVING_GAP_MILLIS = 2_000;

  private final StoredHistory storage;
  private final CatchUpState state;
  private final HomeLag homeLag;
  private final HomeStanding home;
  private final StoredLog log;
  private final GatewayLogs logs;
  private AwaitedGateways gateways;
  private @Nullable Loss noted;
  private boolean isNew;
  private boolean wasCounted;
  private boolean isRefilled;
  private boolean isMadeGood;

  /** A peer had read further in its log than that now goes. */
  private boolean isShown;

  private long servingNotedAt = Timers.LONG_AGO;

  /** What the home server last said of itself. */
  private Continuity ofHome = Continuity.UNBROKEN;

  /** See {@link Continuity#RESTARTED}. */
  private boolean wasAway;

  /** A venue needs only one server, and that one waits for none. */
  private boolean expectsAnother;

  public LossNote(
      StoredHistory storage,
      CatchUpState state,
      HomeLag homeLag,
      HomeStanding home,
      StoredLog log,
      GatewayLogs logs) {
    this.storage = storage;
    this.state = state;
    this.homeLag = homeLag;
    this.home = home;
    this.log = log;
    this.logs = logs;
    this.gateways = new AwaitedGateways(storage);
    this.noted = NOTE.read(storage.store);
    this.isRefilled = noted == Loss.REFILLED && !state.knowsOfLoss();
  }

  static boolean isCertain(StoredHistory storage) {
    return NOTE.read(storage.store) == Loss.LOST;
  }

  public void noteLineToHome() {
    expectsAnother |= storage.isHost && !storage.isHome;
  }

  boolean awaitsAServer() {
    return expectsAnother && isOpen();
  }

  /** Whether a gateway has lost events, and has not even had what its home server holds. */
  boolean lacksWhatItLost() {
    return awaitsAServer() && (!homeLag.hearsHome() || state.awaitsHome());
  }

  /** Whether it has not been level with any. */
  boolean awaitsItsFirstServer() {
    return awaitsAServer() && !isRefilled;
  }

  /** Whether it has been level with some gateways, which would take that for the whole. */
  boolean awaitsMoreGateways() {
    return awaitsAServer() && isRefilled;
  }

  private boolean isOpen() {
    return !isMadeGood && (noted != null || isNew || isShown || state.knowsOfLoss());
  }

  Continuity continuity() {
    if (!awaitsAServer()) return wasAway ? Continuity.RESTARTED : Continuity.UNBROKEN;
    return isCertain() ? Continuity.LOST : Continuity.NEW;
  }

  private boolean isCertain() {
    return isShown || state.knowsOfLoss() || (noted != null && noted != Loss.NEW);
  }

  /** The gateways that may hold what a home server has lost. */
  List<UserId> unheardGateways() {
    return awaitsAServer() ? gateways.unheard() : List.of();
  }

  /** Those with which a home server has been level since its last break. */
  Set<UserId> gatewaysMet() {
    return gateways.met();
  }

  public void write(Siblings siblings, SideChannel side, long now) {
    if (storage.history().end() != null) isMadeGood = true;
    else if (storage.isHome) reviewAtHome(siblings, side, now);
    else reviewAtGateway();
    Loss due = dueNote();
    if (due == noted || !expectsAnother) return;
    NOTE.write(storage.store, due);
    storage.group().answers.add(() -> noted = due);
  }

  private void reviewAtGateway() {
    if (homeLag.hearsHome()) ofHome = home.continuity();
    // It has only what that server has, and may stand in for one that had more.
    isNew |= ofHome == Continuity.LOST && state.storeAge() == StoreAge.NEW;
    // Once the home server has given its count, anybody may fill that.
    wasCounted |= homeLag.isBehind();
    boolean vouches = ofHome == Continuity.UNBROKEN || (!isOpen() && ofHome != Continuity.LOST);
    if (homeLag.hearsHome() && ofHome != Continuity.LOST && logs.isLevelWithHome())
      log.noteFilled();
    isMadeGood |= vouches && (wasCounted || homeLag.hearsHome()) && !state.awaitsHome();
  }

  private void reviewAtHome(Siblings siblings, SideChannel side, long now) {
    isNew |= siblings.areExpected() && state.storeAge() == StoreAge.NEW;
    if (log.takeLoss() && !(isOpen() && isCertain())) {
      isShown = true;
      isMadeGood = false;
      gateways = new AwaitedGateways(storage);
    }
    if (siblings.state() == Siblings.State.JOINING && !wasAway) {
      wasAway = true;
      gateways = new AwaitedGateways(storage);
    }
    if (!isOpen() && now - servingNotedAt >= SERVING_GAP_MILLIS) {
      servingNotedAt = now;
      AwaitedGateways.noteServing(storage, side.neighbours(), logs);
    }
    if (!isOpen() && !wasAway) return;

    gateways.review(logs, isOpen() && isCertain(), now);
    gateways.addMet(siblings.gatewaysMet());
    expectsAnother = siblings.areExpected() || gateways.areAnyValid();
    List<Continuity> others = siblings.continuities();
    boolean hasMetAllHomes = siblings.areExpected() && siblings.hasReadAll();
    isRefilled |=
        isOpen()
            && !state.knowsOfLoss()
            && (logs.peers().stream().anyMatch(each -> each.reader().isLevel())
                || !gateways.met().isEmpty()
                || hasMetAllHomes
                || others.contains(Continuity.RESTARTED));
    // Servers that all start together, with what they had, have missed nothing of one another.
    Continuity own = continuity();
    boolean areAlike =
        hasMetAllHomes && own != Continuity.LOST && others.stream().allMatch(own::equals);
    boolean isVouchedFor =
        (areAlike || others.contains(Continuity.UNBROKEN)) && !siblings.isBehind();
    boolean hasHeardAll = (hasMetAllHomes || !gateways.met().isEmpty()) && gateways.hasMetAll();
    // On a gateway's word alone, that gateway must not be able to renew the wait.
    long since = isShown ? gateways.beganAt() : gateways.awaitedSince();
    boolean givesUp =
        (isRefilled || !isOpen() || !siblings.areExpected()) && now - since >= GATEWAY_WAIT_MILLIS;
    if (!givesUp && (state.knowsOfLoss() || !(isVouchedFor || hasHeardAll))) return;
    // Or a restart in the next minutes would pass for another loss.
    if (isOpen() && isCertain() && !givesUp) state.provedWhole();
    isMadeGood |= isOpen();
    wasAway &= siblings.state() == Siblings.State.JOINING;
  }

  private @Nullable Loss dueNote() {
    if (!isOpen()) return null;
    if (!isCertain()) return Loss.NEW;
    return isRefilled ? Loss.REFILLED : Loss.LOST;
  }
}
