package harbor.matrix.feed;

import harbor.matrix.session.Session;
import harbor.node.time.Clock;
import harbor.room.event.EventId;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The streams of one event loop. The node's thread hands it each edition once, and it finds the
 * readers. They are written to in turn and a few at a time, so that requests pass an announcement.
 */
final class Fanout {

  private static final int WRITES_PER_MILLISECOND = 64;
  private static final long WRITE_GAP_MILLIS_MAX = 50;
  private static final long HOST_GAP_MILLIS = 500;

  /** So many are told of a count or a status at once. More are told with their next write. */
  private static final int FEW = 64;

  private final ScheduledExecutorService loop;
  private final SyncJson json;
  private final Streams.Host host;
  private final SubscriberIndex<Subscriber> subscriberIndex = new SubscriberIndex<>();
  private final SlicedQueue writes;
  private EncodedCommit.@Nullable Cursor cursor;

  private byte[] hostLine = new byte[0];
  private long hostDueAt = Long.MIN_VALUE;

  Fanout(ScheduledExecutorService loop, SyncJson json, Streams.Host host) {
    this.loop = loop;
    this.writes = new SlicedQueue(loop);
    this.json = json;
    this.host = host;
  }

  // The node's thread calls these four, and the loop keeps their order.

  void admit(
      Subscriber subscriber,
      Batch batch,
      EncodedCommit.Cursor at,
      List<EventId> rooms,
      byte[] removals) {
    loop.execute(
        () -> {
          subscriber.tellOfRemovals(removals);
          try {
            Batch answer = batch.withSynthetics(at.token(), List.of());
            subscriber.addLine(EncodedCommit.line(json.write(answer, subscriber.session())));
          } catch (RuntimeException fault) {
            subscriber.end();
            throw fault;
          }
          subscriber.writeSoon();
          subscriber.setAdmittedAt(at);
          subscriberIndex.add(subscriber, subscriber.session().user(), rooms);
        });
  }

  void dismiss(Subscriber subscriber) {
    loop.execute(
        () -> {
          subscriber.setAdmittedAt(null);
          subscriberIndex.remove(subscriber);
        });
  }

  void tellOfRemovals(byte[] line) {
    loop.execute(
        () -> {
          for (Subscriber each : subscriberIndex.all()) {
            each.tellOfRemovals(line);
            each.writeSoon();
          }
        });
  }

  void distribute(EncodedCommit encodedCommit) {
    loop.execute(
        () -> {
          try {
            hand(encodedCommit);
          } catch (RuntimeException fault) {
            // No later cursor may pass over what they have missed.
            subscriberIndex.all().forEach(Subscriber::end);
            throw fault;
          }
        });
  }

  private void hand(EncodedCommit encodedCommit) {
    Consumer<Subscriber> write =
        encodedCommit.cursor() != null || subscriberIndex.all().size() <= FEW
            ? Subscriber::writeSoon
            : Subscriber::writeInTime;
    if (encodedCommit.cursor() != null) cursor = encodedCommit.cursor();
    for (EncodedCommit.Part part : encodedCommit.parts()) {
      byte[] bytes = null;
      for (Subscriber each : subscriberIndex.in(part.room())) {
        if (bytes == null) bytes = part.bytes(json, each.session());
        each.addPart(encodedCommit, bytes);
        write.accept(each);
      }
    }
    byte[] notice = encodedCommit.notice();
    if (notice == null) return;
    for (Subscriber each : subscriberIndex.all()) {
      each.addLine(notice);
      write.accept(each);
    }
  }

  /** How long the next stream to be written to has waited for its turn. Any thread may ask. */
  long delayMillis() {
    return writes.delayMillis();
  }

  ScheduledExecutorService loop() {
    return loop;
  }

  long nowMillis() {
    return Clock.SYSTEM.steadyMillis();
  }

  /**
   * What comes this soon after a stream's last write is gathered, since a write costs as much as
   * ten kilobytes do. It is about the time that one write to every stream takes.
   */
  long writeGapMillis() {
    return Math.min(WRITE_GAP_MILLIS_MAX, subscriberIndex.all().size() / WRITES_PER_MILLISECOND);
  }

  /** Of the last edition. */
  EncodedCommit.@Nullable Cursor cursor() {
    return cursor;
  }

  byte[] hostLine() {
    if (nowMillis() >= hostDueAt) {
      hostDueAt = nowMillis() + HOST_GAP_MILLIS;
      hostLine = EncodedCommit.line("chat.harbor.host", host.description().get());
    }
    return hostLine;
  }

  void notePresence(Session session) {
    host.sessions().notePresence(session);
  }

  void enqueue(Subscriber subscriber) {
    writes.execute(subscriber::write);
  }
}
