package harbor.node.replication;

import harbor.room.identity.UserId;
import harbor.sync.custody.OwnEventQuery;
import harbor.sync.time.Timers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What a home server knows of the other active ones, and whether it may serve clients. It serves
 * once it has proved that it holds all that they do, so an old or empty disk is never taken for the
 * history. On the node's thread, but where noted.
 */
public final class Siblings {
  /**
   * How long a server that has met no other waits for one, before it serves alone. One that has
   * lost its disk never does.
   */
  static final long SEARCH_MILLIS = OwnEventQuery.HOLD_MAX_MILLIS;

  /** A sibling may name an event that it never gives, and must not close this server for good. */
  static final long STALL_MILLIS = 60_000;

  /** It has a turn with every report. One that has had none for so long was frozen. */
  private static final long FROZEN_MILLIS = 5_000;

  private static final long REPORT_GAP_MILLIS = 500;
  private static final long SAVE_GAP_MILLIS = 10_000;

  /** What this needs of its node. */
  public interface Host {
    Log log();

    Set<UserId> gateways();

    /** The last that was saved. It must be lost with the events that it stands for. */
    Mark markOf(UserId sibling);

    void saveMark(UserId sibling, Mark mark);

    /** Whether it has no reason to think that it has lost events. */
    boolean isWhole();

    /** Whether its disk is known to be empty or old, and it has yet to catch up with anyone. */
    boolean knowsOfLoss();

    boolean canStore();

    /** Whether other servers may hold what it has yet to take. */
    boolean isGathering();

    Continuity continuity();

    /** Those all of whose events of that time it holds. */
    Set<UserId> gatewaysMet(long sinceMillis);

    /** The node holds all that a home server does which is whole. */
    void provedWhole();

    /** The node holds all that this one has had since that time. */
    default void noteLevelWith(UserId sibling, long sinceMillis) {}

    /** It is told every ten seconds which others take clients. */
    default void noteServing(Set<UserId> siblings) {}
  }

  /** Whether clients are served. */
  public enum State {
    JOINING,
    SERVING,
    /** It is about to stop, and sends its clients to the others. */
    LEAVING,
    /** It confirms nothing more, so that the others can copy all that it has. */
    CLOSED;

    public boolean isStopping() {
      return this == LEAVING || this == CLOSED;
    }
  }

  private final Host host;
  private final LongSupplier clock;
  private final Map<Long, Sibling> byPeer = new LinkedHashMap<>();

  /** Those whose streams closed while they held more. A reset makes no node level. */
  private final Map<UserId, Sibling> lost = new LinkedHashMap<>();

  private volatile State state = State.SERVING;
  private volatile long turnAt = Timers.NEVER;
  private int expected;
  private long joiningSince;
  private long reportAt = Timers.LONG_AGO;
  private long saveAt = Timers.LONG_AGO;

  public Siblings(Host host, LongSupplier clock) {
    this.host = host;
    this.clock = clock;
  }

  /** Says, before the node starts, how many others the venue has. */
  public void expect(int count) {
    expected = count;
    rejoin();
  }

  /** The node has heard nothing for a while, as when it was frozen. */
  void rejoin() {
    if (expected == 0 || state.isStopping()) return;
    state = State.JOINING;
    joiningSince = clock.getAsLong();
    byPeer.values().forEach(each -> each.doubt(joiningSince));
  }

  /**
   * @param out sends a message on the sibling's stream
   */
  public void opened(long peer, UserId user, Consumer<byte[]> out) {
    byPeer.put(peer, new Sibling(user, host, out, clock.getAsLong()));
    reportAt = Timers.LONG_AGO;
  }

  public void closed(long peer) {
    Sibling gone = byPeer.remove(peer);
    if (gone == null) return;
    save(gone);
    if (gone.isOwed()) lost.put(gone.user, gone);
    if (state == State.JOINING && gone.isOwed()) joiningSince = clock.getAsLong();
  }

  /**
   * @throws harbor.room.wire.Malformed if the stream is to be closed
   */
  public void heard(long peer, byte[] bytes) {
    Sibling sibling = byPeer.get(peer);
    if (sibling != null) sibling.heard(bytes, clock.getAsLong());
  }

  /** Call it after each commit. Returns when it must be called again. */
  public long advance() {
    if (byPeer.isEmpty() && lost.isEmpty() && expected == 0) return Timers.NEVER;
    long now = clock.getAsLong();
    if (wasFrozen(now)) rejoin();
    if (expected > 0) turnAt = now;
    if (now >= reportAt) report(now);

    long dueAt = reportAt;
    for (Sibling each : byPeer.values()) {
      boolean wasLevel = each.wasLevel();
      dueAt = Math.min(dueAt, each.advance(now));
      if (!wasLevel && each.wasLevel()) host.noteLevelWith(each.user, each.openedAt);
    }
    reviewLost(now);
    if (state == State.JOINING) tryToJoin(now);
    if (now >= saveAt) {
      saveAt = now + SAVE_GAP_MILLIS;
      byPeer.values().forEach(this::save);
      Set<UserId> serving = new TreeSet<>();
      for (Sibling each : byPeer.values()) if (each.serves(now)) serving.add(each.user);
      host.noteServing(serving);
    }
    return dueAt;
  }

  private void reviewLost(long now) {
    for (Sibling each : byPeer.values()) if (each.wasLevel()) lost.remove(each.user);
    lost.values().forEach(each -> each.review(now));
    lost.values().removeIf(each -> !each.isOwed() || !(each.isAlive(now) || each.isAhead(now)));
  }

  private void report(long now) {
    reportAt = now + REPORT_GAP_MILLIS;
    for (Sibling each : byPeer.values())
      each.send(
          new SiblingMessage.Report(
              host.log().arrivals().latestArrival(),
              state == State.SERVING && host.canStore(),
              host.isWhole(),
              listOf(host.gateways()),
              host.isGathering(),
              host.continuity(),
              listOf(host.gatewaysMet(each.openedAt))));
  }

  private static List<UserId> listOf(Set<UserId> gateways) {
    return gateways.stream().limit(SiblingMessage.Report.GATEWAYS_MAX).collect(Collectors.toList());
  }

  /** The first that it meets proves nothing while another may come, which may hold more. */
  private void tryToJoin(long now) {
    if (!lost.isEmpty() || isSearching()) return;
    if (any(each -> !each.wasLevel() && each.stalledMillis(now) < STALL_MILLIS)) return;

    boolean isLevel = !any(each -> !each.wasLevel());
    boolean isProved = isLevel && any(each -> each.isWhole(now));
    if (isProved) host.provedWhole();
    boolean hasMetAll = isLevel && byPeer.size() >= expected;
    boolean mayServeAlone = now - joiningSince >= SEARCH_MILLIS && !host.knowsOfLoss();
    if (isProved || hasMetAll || mayServeAlone) state = State.SERVING;
  }

  private void save(Sibling sibling) {
    if (!sibling.mark().equals(host.markOf(sibling.user)))
      host.saveMark(sibling.user, sibling.mark());
  }

  /** Begins to send clients away. Returns false, and does not, if no other would take them. */
  public boolean leave() {
    if (state == State.SERVING && areServing()) state = State.LEAVING;
    return state == State.LEAVING;
  }

  /** After {@link #leave}. Returns the arrival number that covers all that it has confirmed. */
  public long close() {
    state = State.CLOSED;
    return host.log().arrivals().latestArrival();
  }

  /** Any thread may ask, and may wake from a freeze before the node's does. */
  public State state() {
    boolean wasFrozen = wasFrozen(clock.getAsLong());
    State last = state;
    return wasFrozen && last == State.SERVING ? State.JOINING : last;
  }

  private boolean wasFrozen(long now) {
    return now - FROZEN_MILLIS > turnAt;
  }

  /** Whether this node may lack events that another home server has long had. */
  public boolean isBehind() {
    long now = clock.getAsLong();
    return state() == State.JOINING
        || any(each -> each.isAhead(now))
        || lost.values().stream().anyMatch(each -> each.isAhead(now));
  }

  /** Whether it has only just begun to join, and has yet to meet some of the others. */
  public boolean isSearching() {
    return state == State.JOINING
        && missingCount() > 0
        && clock.getAsLong() - joiningSince < SEARCH_MILLIS;
  }

  /** Those to which it has a stream. */
  public Set<UserId> connected() {
    Set<UserId> users = new TreeSet<>();
    for (Sibling each : byPeer.values()) users.add(each.user);
    return users;
  }

  public int missingCount() {
    return Math.max(0, expected - connected().size());
  }

  public boolean areExpected() {
    return expected > 0;
  }

  /** Whether another takes clients, and has room for what they send. */
  public boolean areServing() {
    return any(each -> each.serves(clock.getAsLong()));
  }

  /** Whether another has yet to take all that its gateways hold. */
  public boolean areGathering() {
    return any(each -> each.isGathering(clock.getAsLong()));
  }

  /** Of the others that it has been level with. One that takes no clients is left out. */
  public List<Continuity> continuities() {
    return reached()
        .filter(SiblingMessage.Report::serves)
        .map(SiblingMessage.Report::continuity)
        .collect(Collectors.toList());
  }

  /** Whether it has been level with all the others, and they all take clients. */
  public boolean hasReadAll() {
    return continuities().size() >= expected;
  }

  /** Whether it holds all that another does, which had read a lost log up to that end. */
  public boolean haveGivenBack(long logEnd) {
    return any(each -> each.reached() != null && each.heldLogUpTo(logEnd));
  }

  /** The gateways whose events it has had by way of the others. */
  public Set<UserId> gatewaysMet() {
    return reached().flatMap(each -> each.gatewaysMet().stream()).collect(Collectors.toSet());
  }

  private Stream<SiblingMessage.Report> reached() {
    return byPeer.values().stream().map(Sibling::reached).filter(Objects::nonNull);
  }

  /** Whether another holds all the events up to this node's arrival number. */
  public boolean haveCopied(long arrival) {
    return any(each -> each.acknowledged() >= arrival);
  }

  /**
   * Arrival numbers of the others, each of which stands only for events that are placed here.
   *
   * @param arrival of this node. A sibling that has not come so far is left out
   */
  public LongStream marksOfThoseWhoHold(long arrival) {
    return byPeer.values().stream()
        .filter(each -> each.acknowledged() >= arrival)
        .mapToLong(each -> each.mark().arrival());
  }

  /** Those that have a stream to another home server. */
  public Set<UserId> gateways() {
    Set<UserId> all = new TreeSet<>();
    for (Sibling each : byPeer.values()) all.addAll(each.gateways());
    return all;
  }

  public boolean haveGateway() {
    return any(each -> !each.gateways().isEmpty());
  }

  private boolean any(Predicate<Sibling> test) {
    for (Sibling each : byPeer.values()) if (test.test(each)) return true;
    return false;
  }
}
