package harbor.node.accounts;

import harbor.node.Readers;
import harbor.node.media.Keepers;
import harbor.room.event.Enrolment;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import harbor.sync.SideChannel;
import harbor.sync.lane.Lane;
import harbor.sync.time.Timers;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Another node with which records are exchanged, for as long as one {@link Connection} lasts. */
final class Partner {
  /** What a partner needs of the {@link Replicator}. */
  interface Owner {
    /** The connection has opened, or the partner has begun to take all records. */
    void greet(Partner partner);

    void take(Message message, Partner from);

    /** The backlog's next, unless it is empty or the node has read enough records for now. */
    @Nullable Message nextFor(Partner partner);

    boolean takesAllFrom(Partner partner);

    /** Partners may have come, gone or fallen silent. */
    void reviewed();
  }

  private static final long SERVERS_KEEP_ALIVE_MILLIS = 10_000;
  private static final long PHONES_KEEP_ALIVE_MILLIS = 120_000;
  private static final long RETRY_MILLIS_MIN = 1_000;
  private static final long RETRY_MILLIS_MAX = 30_000;

  private static final int TRIES_BEFORE_DOUBT = 3;

  /** Between batches, so that changes share a frame. A broadcast lane waits between all parts. */
  private static final long GAP_MILLIS = 200;

  /** The same on the line while changes keep coming, since a frame costs as much as three. */
  private static final long GATHER_MILLIS = 1_000;

  private static final int GATHERS_FROM_BYTES = 500;

  /** So much more of them fits into a payload once it is deflated. */
  private static final int DEFLATED_FACTOR = 3;

  /** Talk waits behind each frame, also on a stream that would take larger ones. */
  private static final int PAYLOAD_BYTES_MAX = 4_000;

  final Enrolment key;
  final Connection connection;
  final Backlog choices;
  final Backlog marks;

  /** Whose changes it wants to be told. */
  final Set<UserId> subscriptions = new HashSet<>();

  /** Whose changes it has been asked to tell. */
  final Set<UserId> ownSubscriptions = new HashSet<>();

  private final Owner owner;
  private final Envelopes envelopes;
  private final Timers timers;
  private final Timers.Alarm alarm;
  private final long keepAliveMillis;
  private final boolean isOfServers;
  private boolean isGathering;

  /** Whether the last batch was full, and left more behind. There is then nothing to wait for. */
  private boolean isDraining;

  private Lane lane;
  private boolean isChosen;
  private boolean isClosed;
  private boolean takesAll;
  private boolean owesAnswer;
  private long keptOpenAt;
  private long sentAt = Timers.LONG_AGO;
  private long payloadSentAt = Timers.LONG_AGO;
  private int tries;

  /**
   * @param isOfServers whether both ends are servers
   */
  Partner(
      Enrolment key,
      Lane lane,
      Connection connection,
      boolean isOfServers,
      Owner owner,
      Envelopes envelopes,
      Timers timers,
      Readers guard) {
    this.key = key;
    this.lane = lane;
    this.connection = connection;
    this.owner = owner;
    this.envelopes = envelopes;
    this.timers = timers;
    this.alarm =
        timers.alarm(
            () -> {
              if (!guard.run(this::sendWhatIsDue)) close();
            });
    this.keepAliveMillis = isOfServers ? SERVERS_KEEP_ALIVE_MILLIS : PHONES_KEEP_ALIVE_MILLIS;
    this.isOfServers = isOfServers;
    this.choices = new Backlog(isOfServers);
    this.marks = new Backlog(isOfServers);
    this.keptOpenAt = timers.now();
  }

  Backlog backlog(Part part) {
    return part == Part.CHOICES ? choices : marks;
  }

  private boolean hasBacklog() {
    return !choices.isEmpty() || !marks.isEmpty();
  }

  boolean isServer() {
    return Keepers.isServer(key.badge().role());
  }

  boolean isHome() {
    return key.badge().role() == Role.HOME;
  }

  boolean takesAll() {
    return takesAll;
  }

  boolean isChosen() {
    return isChosen;
  }

  /** False while a greeting or a payload has been repeated in vain. */
  boolean answers() {
    return tries <= TRIES_BEFORE_DOUBT;
  }

  /** On a new lane it may be a new run of that node, which only its answer can show. */
  void choose(Lane best) {
    if (!isChosen || !best.equals(lane)) {
      owesAnswer = true;
      tries = 0;
      payloadSentAt = Timers.LONG_AGO;
      wake();
    }
    isChosen = true;
    lane = best;
    keptOpenAt = timers.now();
  }

  void release() {
    isChosen = false;
  }

  /** Whether neither end wants the connection any more, or its lane has become too small. */
  boolean isSpent() {
    return isClosed
        || timers.since(keptOpenAt) > 3 * keepAliveMillis
        || !connection.fits(payloadBytesMax());
  }

  void close() {
    isClosed = true;
    alarm.cancel();
  }

  void wake() {
    alarm.within(0);
  }

  /**
   * @throws harbor.room.wire.Malformed if a batch cannot be read. The connection is then of no use
   */
  void heard(Segment segment, Lane on) {
    if (!isChosen) lane = on;
    if (!connection.isAddressedBy(segment)) {
      send(connection.answer(segment.from(), isChosen, owner.takesAllFrom(this)));
      return;
    }
    if (segment.isKeptOpen()) keptOpenAt = timers.now();
    boolean wasOpen = connection.isOpen();
    boolean tookAll = takesAll;
    takesAll = segment.takesAll();
    byte[] batch = connection.take(segment);
    if (!connection.awaitsAcknowledgement()) tries = 0;
    owesAnswer |= !wasOpen || segment.payload().length > 0;
    if (!wasOpen || (takesAll && !tookAll)) owner.greet(this);
    if (batch != null)
      for (WireReader in = new WireReader(batch); in.remaining() > 0; )
        owner.take(Message.read(in), this);
    wake();
  }

  private void sendWhatIsDue() {
    if (isSpent()) return;
    boolean ownTakesAll = owner.takesAllFrom(this);
    boolean isCalling = isChosen && !connection.isOpen();
    if (timers.since(payloadSentAt) >= payloadGapMillis() && hasPayload()) {
      send(connection.withPayload(isChosen, ownTakesAll, payloadBytesMax()));
      payloadSentAt = timers.now();
      tries++;
    } else if (owesAnswer || (isCalling && timers.since(sentAt) >= retryMillis())) {
      send(connection.bare(isChosen, ownTakesAll));
      if (isCalling) tries++;
    }
    if (isCalling) alarm.within(retryMillis() - timers.since(sentAt));
    else if (connection.isWithinABatch() || hasBacklog()) wakeForPayload(payloadGapMillis());
    else if (isChosen) wakeForPayload(keepAliveMillis);
  }

  private void wakeForPayload(long gapMillis) {
    long left = gapMillis - timers.since(payloadSentAt);
    alarm.within(left > 0 ? left : GAP_MILLIS);
  }

  private boolean hasPayload() {
    if (!connection.isOpen()) return false;
    if (connection.isWithinABatch()) return true;
    WireWriter batch = new WireWriter();
    int fullBytes = (isOnTheLine() ? DEFLATED_FACTOR : 1) * payloadBytesMax() - 1;
    while (batch.size() < fullBytes) {
      Message next = owner.nextFor(this);
      if (next == null) break;
      next.write(batch);
    }
    if (batch.size() == 0 && isChosen && timers.since(payloadSentAt) >= keepAliveMillis)
      new Message.Ping(key.author()).write(batch);
    if (batch.size() > 0) connection.begin(batch.toBytes(), isOnTheLine());
    isGathering = isOnTheLine() && batch.size() > GATHERS_FROM_BYTES && !hasBacklog();
    isDraining = batch.size() >= fullBytes && hasBacklog();
    return connection.isWithinABatch();
  }

  private long payloadGapMillis() {
    if (connection.awaitsAcknowledgement()) return retryMillis();
    if ((connection.isWithinABatch() || isDraining) && !lane.isBroadcast()) return 0;
    return isGathering ? GATHER_MILLIS : GAP_MILLIS;
  }

  /** Between two servers, over the internet. Many people's changes share it there. */
  private boolean isOnTheLine() {
    return isOfServers && lane.isStream();
  }

  private long retryMillis() {
    // A stream loses nothing, and on a full line a payload waits long for its turn.
    long least =
        isOnTheLine() && connection.isOpen() ? SERVERS_KEEP_ALIVE_MILLIS : RETRY_MILLIS_MIN;
    long first = Math.max(least, 2L * lane.bulkRoundTripMillis());
    return Math.min(RETRY_MILLIS_MAX, first << Math.min(Math.max(0, tries - 1), 5));
  }

  private int payloadBytesMax() {
    return Math.min(
        PAYLOAD_BYTES_MAX, SideChannel.datagramBytesMax(lane) - Envelopes.OVERHEAD_BYTES);
  }

  private void send(Segment segment) {
    SideChannel.send(SideChannel.Topic.ACCOUNTS, lane, envelopes.seal(segment, key));
    sentAt = timers.now();
    owesAnswer = false;
  }
}
