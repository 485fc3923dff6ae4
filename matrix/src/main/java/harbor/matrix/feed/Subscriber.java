package harbor.matrix.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import harbor.matrix.http.ResponseStream;
import harbor.matrix.session.ActiveUsers;
import harbor.matrix.session.Session;
import harbor.room.identity.UserId;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One stream: what it has yet to write, and when. On its connection's loop, but where noted. */
@SuppressWarnings("FutureReturnValueIgnored") // A timer that outlasts the stream does nothing.
final class Subscriber {

  /** Beyond what the system holds for a reader who is slow. It can resume from its cursor. */
  static final int UNWRITTEN_BYTES_MAX = 64 << 10;

  private static final byte[] BARE_HEARTBEAT = {'{', '}', '\n'};
  private static final byte[] NO_REMOVALS = EncodedCommit.line(List.of());

  private final Session session;
  private final UserId user;
  private final boolean isCompact;
  private final Fanout fanout;
  private final ResponseStream responseStream;
  private final long heartbeatMillis;
  private final BiConsumer<Subscriber, String> catchUp;
  private final StreamBuffer unwritten = new StreamBuffer();

  /** Its heartbeats are early by up to a tenth, or an announcement would put all in step. */
  private final long silenceMillis;

  private boolean hasFirstSyncUnwritten;
  private long writtenAt;
  private boolean isDue;
  private volatile boolean hasEnded;
  private byte[] hostTold = new byte[0];
  private byte[] removalsTold = NO_REMOVALS;

  /** Null while it is not up to date. */
  private EncodedCommit.@Nullable Cursor admittedAt;

  Subscriber(
      Session session,
      boolean isCompact,
      Fanout fanout,
      ResponseStream responseStream,
      long heartbeatMillis,
      BiConsumer<Subscriber, String> catchUp) {
    this.session = session;
    this.user = session.user();
    this.isCompact = isCompact;
    this.silenceMillis =
        heartbeatMillis - ThreadLocalRandom.current().nextLong(heartbeatMillis / 10);
    this.fanout = fanout;
    this.responseStream = responseStream;
    this.heartbeatMillis = heartbeatMillis;
    this.catchUp = catchUp;
  }

  void start() {
    writtenAt = fanout.nowMillis();
    responseStream.onReady(this::writeSoon);
    beatWithin(silenceMillis);
  }

  // Any thread may call these five.

  boolean isCompact() {
    return isCompact;
  }

  Session session() {
    return session;
  }

  Fanout fanout() {
    return fanout;
  }

  boolean hasEnded() {
    return hasEnded;
  }

  /** Asks for a sync of its own. */
  void catchUp(String since) {
    catchUp.accept(this, since);
  }

  void setAdmittedAt(EncodedCommit.@Nullable Cursor cursor) {
    admittedAt = cursor;
  }

  void addLine(byte[] line) {
    if (hasRoom()) unwritten.addLine(line);
  }

  /** A sync of its own. */
  void addSync(byte[] line, boolean isFirst) {
    addLine(line);
    hasFirstSyncUnwritten |= isFirst;
  }

  void tellOfRemovals(byte[] line) {
    if (!Arrays.equals(line, removalsTold)) addLine(line);
    removalsTold = line;
  }

  void addPart(EncodedCommit edition, EncodedCommit.Part part, SyncJson json) {
    if (!hasRoom()) return;
    EncodedCommit.Cursor cursor = edition.cursor();
    TalkRows rows = part.rows;
    if (!isCompact || cursor == null) unwritten.addPart(edition, part.bytes(json, session));
    else if (rows == null) unwritten.addItems(part.item(json, session), cursor);
    else unwritten.addRows(rows.heading, rows.bytesFor(user, session), cursor);
  }

  /** For a compact stream. */
  void addItem(byte[] item, EncodedCommit.Cursor cursor) {
    if (hasRoom()) unwritten.addItems(item, cursor);
  }

  private boolean hasRoom() {
    if (unwritten.sizeBytes() > UNWRITTEN_BYTES_MAX && !responseStream.isReady()) end();
    return !hasEnded;
  }

  void writeSoon() {
    if (isDue || unwritten.isEmpty()) return;
    isDue = true;
    fanout.enqueue(this);
  }

  /** For what can wait a second. */
  void writeInTime() {
    if (heartbeatMillis > Streams.HEARTBEAT_MILLIS_MIN) writeSoon();
  }

  /** Its turn has come. */
  void write() {
    isDue = false;
    if (hasEnded || !responseStream.isReady()) return;
    byte[] host = fanout.hostLine();
    if (!Arrays.equals(host, hostTold)) unwritten.addLine(host);
    hostTold = host;
    responseStream.write(unwritten.pieces(), hasFirstSyncUnwritten);
    writtenAt = fanout.nowMillis();
    hasFirstSyncUnwritten = false;
    unwritten.clear();
  }

  private void beat() {
    if (hasEnded) return;
    long waitMillis = writtenAt + silenceMillis - fanout.holdMillis() - fanout.nowMillis();
    if (waitMillis <= 0) {
      waitMillis = silenceMillis;
      if (unwritten.isEmpty() && responseStream.isReady()) addHeartbeat();
      writeSoon();
    }
    fanout.notePresence(session);
    beatWithin(waitMillis);
  }

  private void addHeartbeat() {
    if (admittedAt == null) unwritten.addLine(BARE_HEARTBEAT);
    else if (isCompact) unwritten.addCursor(admittedAt.orLater(fanout.cursor()));
    else unwritten.addLine(admittedAt.orLater(fanout.cursor()).line());
  }

  private void beatWithin(long millis) {
    fanout
        .loop()
        .schedule(this::beat, Math.min(millis, ActiveUsers.STREAM_GAP_MILLIS), MILLISECONDS);
  }

  /** What is unwritten is dropped. The client asks again, and is then told why, or goes on. */
  void end() {
    if (hasEnded) return;
    noteHangUp();
    responseStream.end();
  }

  void noteHangUp() {
    hasEnded = true;
    unwritten.clear();
  }
}
