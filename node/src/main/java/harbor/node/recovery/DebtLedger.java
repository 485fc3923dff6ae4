package harbor.node.recovery;

import harbor.node.commit.StoredHistory;
import harbor.node.recovery.Loss.Evidence;
import harbor.node.replication.Claim;
import harbor.node.replication.Continuity;
import harbor.node.replication.GatewayLogs;
import harbor.node.replication.NeighbourLogs;
import harbor.node.replication.Siblings;
import harbor.node.replication.StoredLog;
import harbor.node.time.OrderMarks;
import harbor.room.event.Enrolment;
import harbor.room.identity.UserId;
import harbor.sync.Sync;
import harbor.sync.reconcile.HomeLag;
import harbor.sync.time.Timers;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Keeps a node's {@link Debts}. A server incurs a {@link Loss} only on evidence, and it is paid
 * only by servers that could know: phones can end a {@link Recovery}, but hold only their own
 * rooms.
 *
 * <ul>
 *   <li>A gateway is paid by a home server that is unbroken, or by a neighbour that is level with
 *       one.
 *   <li>Any other server is paid by all the others together, or by one copy of its whole old log.
 * </ul>
 */
public final class DebtLedger {
  /** How long a server waits for the rest, in one run. They may have been packed away. */
  public static final long WAIT_MILLIS_MAX = 900_000;

  private final StoredHistory storage;
  private final OrderMarks marks;
  private final CatchUpState state;
  private final HomeLag homeLag;
  private final HomeStanding home;
  private final StoredLog log;
  private final GatewayLogs logs;
  private final KnownServers servers;

  /** What is being taken in. Its files are its record, so each start finds it again. */
  private final Set<Object> intakes = new HashSet<>();

  /** Where the marks say that the log ended, if the store does not reach that far. Or else 0. */
  private final long markedEnd;

  private final boolean beganNew;
  private Loss loss;
  private Loss noted;
  private long waitingSince = Timers.NEVER;

  /** The start's own evidence has been entered or paid. A store is lost only between runs. */
  private boolean isStartEntered;

  private boolean hasLine;

  /** Once the home server has given its count, anybody may fill that. */
  private boolean wasCounted;

  /** What the home server last said of itself. */
  private Continuity ofHome = Continuity.UNBROKEN;

  public DebtLedger(
      StoredHistory storage,
      OrderMarks marks,
      CatchUpState state,
      Sync sync,
      HomeStanding home,
      StoredLog log,
      GatewayLogs logs) {
    this.storage = storage;
    this.marks = marks;
    this.state = state;
    this.homeLag = sync.progress().homeLag();
    this.home = home;
    this.log = log;
    this.logs = logs;
    boolean beganEmpty = sync.heldCount() == 0 && !state.isRestored();
    this.servers = new KnownServers(storage, marks, sync.sideChannel(), logs, beganEmpty);
    long end = marks.get(OrderMarks.LOG_END);
    this.markedEnd = marks.isCopy() || log.arrivals().hasArrival(end) ? 0 : end;
    this.beganNew = state.storeAge() == StoreAge.NEW;
    this.noted = Loss.read(storage.store);
    this.loss = noted;
  }

  public void noteLineToHome() {
    hasLine = !storage.isHome;
  }

  /** Says whether some source, such as another store, holds events that are yet to be taken in. */
  public void setTakingIn(Object source, boolean isTakingIn) {
    if (isTakingIn) intakes.add(source);
    else intakes.remove(source);
  }

  /** All of a store has been taken in, whose log had this end. It may be the one that was lost. */
  public void noteTakenIn(long logEnd) {
    if (!hasLostEvents() || logEnd == 0 || logEnd != loss.logEnd()) return;
    state.provedWhole();
    settle(true);
  }

  public boolean hasLostEvents() {
    enterOwnEvidence();
    return loss.isCertain();
  }

  Debts debts(boolean hasSiblings) {
    enterOwnEvidence();
    boolean isOwed = loss.isOpen() && hasCreditors(hasSiblings);
    List<UserId> unheard = isOwed && !followsAHome() ? unheardGateways() : List.of();
    return new Debts(isOwed ? loss : Loss.NONE, unheard, !intakes.isEmpty());
  }

  /** A venue needs only one server, and that one waits for none. */
  private boolean hasCreditors(boolean hasSiblings) {
    return hasSiblings || followsAHome() || servers.isListLost() || !servers.gateways().isEmpty();
  }

  private boolean followsAHome() {
    return !storage.isHome && (hasLine || servers.hasHome());
  }

  private List<UserId> unheardGateways() {
    List<UserId> gateways = servers.gateways();
    gateways.removeAll(loss.heard());
    return gateways;
  }

  /** At a home server, the gateways all of whose events of that time it holds. */
  Set<UserId> gatewaysReadSince(long millis) {
    Set<UserId> read = new TreeSet<>();
    for (GatewayLogs.Peer each : logs.peers())
      if (logs.isLevelAsOf(each, millis)
          && servers.speaksForItsBadge(each.device(), each.logs().source.isAskerUntried()))
        read.add(each.device().user());
    return read;
  }

  /** For every group that can be stored. */
  void write(Siblings siblings, long now) {
    if (!storage.isHost) return;
    enterOwnEvidence();
    if (storage.isHome) enterOthersEvidence(siblings);
    servers.review(!loss.isOpen() && ofHome != Continuity.LOST, now);
    if (storage.history().end() != null) settle(false);
    else if (!storage.isHome) followHome(now);
    if (loss.isOpen()) collect(siblings, now);
    if (!storage.isHome) tellNeighbours();

    Loss due = loss;
    if (due.equals(noted)) return;
    due.write(storage.store);
    storage.group().answers.add(() -> noted = due);
  }

  /** After each commit, and before the marks are flushed. */
  void markLogEnd() {
    if (!storage.isHost) return;
    long end = hasLostEvents() ? 0 : log.arrivals().latestArrival();
    if (end != marks.get(OrderMarks.LOG_END)) marks.put(OrderMarks.LOG_END, end);
  }

  /** Whoever was heard before may have given what has now been lost again. */
  private void enterOwnEvidence() {
    if (isStartEntered || !storage.isHost || !state.knowsOfLoss()) return;
    isStartEntered = true;
    enter(Loss.by(Evidence.OWN, markedEnd != 0 ? markedEnd : loss.logEnd()));
  }

  private void enterOthersEvidence(Siblings siblings) {
    if ((log.takeLoss() || learnsOfAPredecessor()) && !loss.isCertain())
      enter(Loss.by(Evidence.SHOWN, 0));
    if (siblings.areExpected()) enterIfNew();
  }

  private boolean learnsOfAPredecessor() {
    return beganNew
        && !isStartEntered
        && storage.group().placed.stream()
            .anyMatch(
                each ->
                    each.event() instanceof Enrolment
                        && each.id().author().equals(storage.owner())
                        && storage.store.events().enrolmentsOf(storage.owner()).size() > 1);
  }

  private void enterIfNew() {
    if (!loss.isOpen() && !isStartEntered && state.storeAge() == StoreAge.NEW)
      enter(Loss.by(Evidence.NEW, 0));
  }

  private void enter(Loss found) {
    loss = found;
    servers.noteLoss(found.isCertain());
    waitingSince = Timers.NEVER;
  }

  /**
   * @param isProved whether it holds all that it had, and does not just wait no longer
   */
  private void settle(boolean isProved) {
    // Otherwise the marks would still call the store old at a restart in the next minutes.
    if (isProved && state.storeAge() == StoreAge.OLD && !state.knowsOfLoss()) state.provedWhole();
    if (loss.isOpen()) servers.noteLossEnded();
    loss = Loss.NONE;
    isStartEntered = true;
  }

  private void followHome(long now) {
    if (homeLag.hearsHome()) ofHome = home.continuity();
    // It has only what that server has, and may stand in for one that had more.
    if (ofHome == Continuity.LOST) enterIfNew();
    else if (homeLag.hearsHome() && logs.isLevelWithHome()) log.noteFilled();
    wasCounted |= homeLag.isBehind();
    if (homeLag.hearsHome() && ofHome == Continuity.LOST) waitingSince = now;
    if ((!wasCounted && !homeLag.hearsHome()) || state.awaitsHome()) return;
    boolean vouches =
        ofHome == Continuity.UNBROKEN || (!loss.isOpen() && ofHome != Continuity.LOST);
    if (vouches && intakes.isEmpty()) settle(ofHome == Continuity.UNBROKEN);
    else if (loss.isOpen()) loss = loss.refilled();
  }

  /** Gateways read one another's logs only for a loss, and once sync has done the filling. */
  private void tellNeighbours() {
    boolean relays = homeLag.hearsHome() && ofHome == Continuity.LOST;
    boolean mayRead = relays || !homeLag.hearsHome();
    Claim claim = Claim.WHOLE;
    if (loss.isOpen()) claim = Claim.OWES;
    else if (relays) claim = Claim.RELAYS;
    else if (ofHome == Continuity.UNBROKEN && !state.awaitsHome()) claim = Claim.LEVEL_WITH_HOME;
    logs.neighbours.setClaim(claim, mayRead && (state.hasBeenLevel() || !state.isUnproved()));
    if (relays) logs.relay(neighboursRead());
  }

  private Set<UserId> neighboursRead() {
    Set<UserId> read = new TreeSet<>();
    for (NeighbourLogs.Read each : logs.neighbours.read())
      if (servers.speaksForItsBadge(each.device(), each.isUntried()))
        read.add(each.device().user());
    return read;
  }

  private void collect(Siblings siblings, long now) {
    waitingSince = Math.min(waitingSince, now);
    loss = loss.without(servers.withNewDevices());
    boolean isVouchedFor = storage.isHome ? hearAtHome(siblings, now) : hearNeighbours();
    if (!intakes.isEmpty()) return;
    // With nothing but phones to go by, it must not serve beside servers that hold everything.
    boolean mayGiveUp = loss.isRefilled() || !(hasLine || siblings.areExpected());
    if (!state.knowsOfLoss() && isVouchedFor) settle(true);
    else if (!state.knowsOfLoss() && !hasCreditors(siblings.areExpected())) settle(false);
    else if (mayGiveUp
        && hasCreditors(siblings.areExpected())
        && now - waitingSince >= WAIT_MILLIS_MAX) settle(false);
  }

  private boolean hearAtHome(Siblings siblings, long now) {
    for (GatewayLogs.Peer each : logs.peers()) {
      UserId badge = each.device().user();
      loss = loss.having(each.logs().source.relayed());
      if (loss.heard().contains(badge)) continue;
      boolean isUntried = loss.isCertain() && each.logs().source.isAskerUntried();
      if (each.reader().isLevel()) {
        if (servers.noteRead(each.device(), isUntried)) loss = loss.having(Set.of(badge));
      } else if (logs.isAhead(each, now) && servers.speaksForItsBadge(each.device(), isUntried)) {
        // On a gateway's word alone, that gateway must not be able to renew the wait.
        if (loss.evidence() != Evidence.SHOWN) waitingSince = now;
      }
    }
    loss = loss.having(siblings.gatewaysMet());
    List<Continuity> others = siblings.continuities();
    boolean hasAllHomes = siblings.hasReadAll();
    boolean isLevelWithOne =
        logs.peers().stream().anyMatch(each -> each.reader().isLevel())
            || !loss.heard().isEmpty()
            || others.contains(Continuity.UNBROKEN)
            || (siblings.areExpected() && hasAllHomes);
    if (isLevelWithOne && !state.knowsOfLoss()) loss = loss.refilled();
    if (!isLevelWithOne || siblings.isBehind()) return false;

    boolean hasAllGateways = unheardGateways().isEmpty();
    // Only a mark that no power cut can have set back says where the lost log ended.
    if (loss.isCertain())
      return (hasAllHomes && hasAllGateways)
          || (markedEnd != 0 && storage.time.ranOn() && siblings.haveGivenBack(markedEnd));
    return hasAllGateways
        || others.contains(Continuity.UNBROKEN)
        || (hasAllHomes && !others.contains(Continuity.LOST));
  }

  private boolean hearNeighbours() {
    boolean isVouchedFor = false;
    for (NeighbourLogs.Read each : logs.neighbours.read()) {
      isVouchedFor |= each.claim() == Claim.LEVEL_WITH_HOME;
      if (!servers.noteRead(each.device(), each.isUntried())) continue;
      loss = loss.having(Set.of(each.device().user()));
      if (each.claim() != Claim.OWES || !followsAHome()) loss = loss.refilled();
    }
    return isVouchedFor || (!followsAHome() && loss.isRefilled() && unheardGateways().isEmpty());
  }
}
