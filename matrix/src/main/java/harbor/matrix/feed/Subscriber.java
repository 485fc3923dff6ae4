package harbor.matrix.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import harbor.matrix.http.ResponseStream;
import harbor.matrix.session.ActiveUsers;
import harbor.matrix.session.Session;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
  private final Fanout fanout;
  private final ResponseStream responseStream;
  private final long heartbeatMillis;
  private final BiConsumer<Subscriber, String> catchUp;
  private final List<byte[]> unwritten = new ArrayList<>();
  private int unwrittenBytes;
  private long writtenAt;
  private boolean isDue;
  private volatile boolean hasEnded;
  private byte[] hostTold = new byte[0];
  private byte[] removalsTold = NO_REMOVALS;

  /** Null while it is not up to date. */
  private EncodedCommit.@Nullable Cursor admittedAt;

  /** The edition whose line is the last of what is unwritten. */
  private @Nullable EncodedCommit open;

  Subscriber(
      Session session,
      Fanout fanout,
      ResponseStream responseStream,
      long heartbeatMillis,
      BiConsumer<Subscriber, String> catchUp) {
    this.session = session;
    this.fanout = fanout;
    this.responseStream = responseStream;
    this.heartbeatMillis = heartbeatMillis;
    this.catchUp = catchUp;
  }

  void start() {
    writtenAt = fanout.nowMillis() - fanout.writeGapMillis();
    responseStream.onReady(this::writeSoon);
    beatWithin(heartbeatMillis);
  }

  // Any thread may call these four.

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
    if (hasRoom()) add(line);
    open = null;
  }

  void tellOfRemovals(byte[] line) {
    if (!Arrays.equals(line, removalsTold)) addLine(line);
    removalsTold = line;
  }

  /** An edition's parts are one line, so that its cursor never comes without one of them. */
  @SuppressWarnings("ReferenceEquality")
  void addPart(EncodedCommit encodedCommit, byte[] part) {
    if (!hasRoom()) return;
    if (open == encodedCommit) unwritten.set(unwritten.size() - 1, EncodedCommit.COMMA);
    else add(encodedCommit.head());
    add(part);
    add(EncodedCommit.TAIL);
    open = encodedCommit;
  }

  private boolean hasRoom() {
    if (unwrittenBytes > UNWRITTEN_BYTES_MAX && !responseStream.isReady()) end();
    return !hasEnded;
  }

  private void add(byte[] piece) {
    unwritten.add(piece);
    unwrittenBytes += piece.length;
  }

  void writeSoon() {
    if (isDue || unwritten.isEmpty()) return;
    isDue = true;
    long waitMillis = writtenAt + fanout.writeGapMillis() - fanout.nowMillis();
    if (waitMillis <= 0) fanout.enqueue(this);
    else fanout.loop().schedule(() -> fanout.enqueue(this), waitMillis, MILLISECONDS);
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
    if (!Arrays.equals(host, hostTold)) add(host);
    hostTold = host;
    responseStream.write(unwritten);
    writtenAt = fanout.nowMillis();
    drop();
  }

  private void beat() {
    if (hasEnded) return;
    long waitMillis = writtenAt + heartbeatMillis - fanout.nowMillis();
    if (waitMillis <= 0) {
      waitMillis = heartbeatMillis;
      if (unwritten.isEmpty() && responseStream.isReady())
        addLine(admittedAt == null ? BARE_HEARTBEAT : admittedAt.orLater(fanout.cursor()).line());
      writeSoon();
    }
    fanout.notePresence(session);
    beatWithin(waitMillis);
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
    drop();
  }

  private void drop() {
    unwritten.clear();
    unwrittenBytes = 0;
    open = null;
  }
}
