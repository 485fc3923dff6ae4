package harbor.node.link.bluetooth;

import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One connection, from the dial to its end. Its other end is a neighbour once it has greeted. */
final class Channel {
  /** To connect. Android itself would try for 30 s. */
  static final long DIAL_MILLIS = 10_000;

  /**
   * From when the connection opens. It covers a round trip of 5 s, and little more, since a caller
   * may be a stranger that stands in the door.
   */
  static final long FIRST_GREETING_MILLIS = 8_000;

  /** Only greetings count: a connection that has lost bytes yields frames, but none of those. */
  static final long SILENCE_MILLIS = 20_000;

  private static final long SIGN_OF_LIFE_MILLIS = 8_000;

  /** Ten of the rarest advertisements. */
  private static final long OUT_OF_SIGHT_MILLIS = 40_000;

  /** In free air the largest write takes 80 ms. */
  static final long JAM_MILLIS = 500;

  private static final long WRITE_MEMORY_MILLIS = 3_000;

  final Radio.Connection connection;
  final long peer;
  final long beganAtMillis;
  final Deframer deframer = new Deframer();

  /** Whom we dialled; null if the other end did. */
  final @Nullable Presence dialled;

  /** Whether talk takes this connection. */
  boolean inTree;

  /** Whether this phone is catching up over it, or is about to. */
  boolean leadsToHolder;

  private final Framer framer = new Framer();
  private @Nullable Greeting heard;
  private long heardAtMillis;
  private long missedSinceMillis;
  private long unsightedMillis;
  private @Nullable Greeting told;
  private long toldAtMillis;
  private boolean open;
  private long openedAtMillis;
  private boolean writing;
  private long wroteAtMillis;
  private long writtenAtMillis = Long.MIN_VALUE / 2;
  private long lastWriteMillis;

  Channel(Radio.Connection connection, long peer, @Nullable Presence dialled, long nowMillis) {
    this.connection = connection;
    this.peer = peer;
    this.dialled = dialled;
    this.beganAtMillis = nowMillis;
    this.missedSinceMillis = nowMillis;
  }

  void opened(long nowMillis) {
    openedAtMillis = nowMillis;
    open = true;
  }

  boolean isNeighbour() {
    return heard != null;
  }

  /** A neighbour's latest. */
  Greeting greeting() {
    return Objects.requireNonNull(heard);
  }

  /** Whether it has greeted, or was dialled. */
  boolean isKnown() {
    return heard != null || dialled != null;
  }

  int phone() {
    return heard == null && dialled != null ? dialled.phone() : greeting().presence().phone();
  }

  /** Whether neither talk nor anyone's catching up depends on this neighbour. */
  boolean isSpare() {
    return !inTree && !leadsToHolder && !greeting().fetches();
  }

  void greeted(Greeting greeting, long nowMillis) {
    heard = greeting;
    heardAtMillis = nowMillis;
  }

  void advertised(long nowMillis) {
    if (isInReserve()) heardAtMillis = nowMillis;
    missedSinceMillis = nowMillis;
  }

  /**
   * Whether its other end has gone out of sight. Such a connection is at the edge of its range,
   * where the radio repeats each frame many times.
   *
   * @param watching whether this phone would have heard its advertisements
   */
  boolean isOutOfSight(boolean watching, long nowMillis) {
    if (!watching) missedSinceMillis = nowMillis;
    return nowMillis - missedSinceMillis >= OUT_OF_SIGHT_MILLIS;
  }

  void scannedForATick() {
    unsightedMillis += Bluetooth.TICK_MILLIS;
  }

  /** As {@link #isOutOfSight}, for a phone that scans a tenth of the time. */
  boolean isLongUnsighted() {
    return unsightedMillis >= 10 * OUT_OF_SIGHT_MILLIS;
  }

  void sighted() {
    unsightedMillis = 0;
  }

  /** Greets if there is news, or if the other end needs a sign of life. */
  void greet(PresenceCodec codec, Greeting greeting, long nowMillis) {
    if (!open) return;
    if (isInReserve() && greeting.asksTheSameAs(Objects.requireNonNull(told))) return;
    if (!isNews(greeting) && nowMillis - toldAtMillis < SIGN_OF_LIFE_MILLIS) return;
    told = greeting;
    toldAtMillis = nowMillis;
    framer.greet(codec.encode(greeting));
    write(nowMillis);
  }

  /** A new beat is urgent only for a neighbour that hears it here first. */
  private boolean isNews(Greeting greeting) {
    if (told == null || heard == null || heard.leansOnYou()) return !greeting.equals(told);
    return !greeting.asksTheSameAs(told)
        || !greeting.presence().withoutBeat().equals(told.presence().withoutBeat());
  }

  void send(byte[] frame, long nowMillis) {
    framer.add(frame);
    write(nowMillis);
  }

  int queuedBytes() {
    return framer.queuedBytes();
  }

  void written(long nowMillis) {
    writing = false;
    lastWriteMillis = nowMillis - wroteAtMillis;
    writtenAtMillis = nowMillis;
    write(nowMillis);
  }

  /** How long the radio now needs to take a write, if there has lately been one to tell by. */
  OptionalLong writeMillis(long nowMillis) {
    long pending = writing ? nowMillis - wroteAtMillis : 0;
    if (nowMillis - writtenAtMillis < WRITE_MEMORY_MILLIS)
      return OptionalLong.of(Math.max(lastWriteMillis, pending));
    return pending >= JAM_MILLIS ? OptionalLong.of(pending) : OptionalLong.empty();
  }

  boolean isOpen() {
    return open;
  }

  boolean isDead(long nowMillis) {
    if (writing && nowMillis - wroteAtMillis >= SILENCE_MILLIS) return true;
    if (isNeighbour()) return nowMillis - heardAtMillis >= SILENCE_MILLIS;
    if (open) return nowMillis - openedAtMillis >= FIRST_GREETING_MILLIS;
    return nowMillis - beganAtMillis >= DIAL_MILLIS;
  }

  /** Two listeners learn all that they need from advertisements, so their connection is silent. */
  private boolean isInReserve() {
    return heard != null
        && heard.presence().isListener()
        && told != null
        && told.presence().isListener();
  }

  private void write(long nowMillis) {
    if (!open || writing || framer.isEmpty()) return;
    writing = true;
    wroteAtMillis = nowMillis;
    connection.write(framer.take(connection.writeMax()));
  }
}
