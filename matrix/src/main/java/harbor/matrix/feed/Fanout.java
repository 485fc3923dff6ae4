package harbor.matrix.feed;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import harbor.matrix.session.Session;
import harbor.node.time.Clock;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The streams of one event loop. The node's thread hands it each edition once, and it finds the
 * readers. They are written to in turn and a few at a time, so that requests pass an announcement.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A slice of writes has no result.
final class Fanout {

  private static final long HOST_GAP_MILLIS = 500;

  /** So many are told of a count or a status at once. More are told with their next write. */
  private static final int FEW = 64;

  private final ScheduledExecutorService loop;
  private final SyncJson json;
  private final Streams.Host host;
  private final SubscriberIndex<Subscriber> subscriberIndex = new SubscriberIndex<>();
  private final WriteQueue writes;
  private EncodedCommit.@Nullable Cursor cursor;

  private byte[] hostLine = new byte[0];
  private long hostDueAt = Long.MIN_VALUE;

  Fanout(ScheduledExecutorService loop, SyncJson json, Streams.Host host) {
    this.loop = loop;
    this.writes =
        new WriteQueue((nanos, task) -> loop.schedule(task, nanos, NANOSECONDS), System::nanoTime);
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
            subscriber.addSync(
                EncodedCommit.line(json.write(answer, subscriber.session())), batch.afresh());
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
    EncodedCommit.Cursor reached = encodedCommit.cursor();
    if (reached != null) cursor = reached;
    for (EncodedCommit.Part part : encodedCommit.parts()) {
      for (Subscriber each : subscriberIndex.in(part.room())) {
        each.addPart(encodedCommit, part, json);
        write.accept(each);
      }
    }
    for (Map.Entry<UserId, byte[]> item : encodedCommit.deliveries().entrySet()) {
      for (Subscriber each : subscriberIndex.of(item.getKey())) {
        each.addItem(item.getValue(), requireNonNull(reached));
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

  /** How long a write is held back at present. */
  long holdMillis() {
    return NANOSECONDS.toMillis(writes.holdNanos());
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
    writes.add(subscriber::write);
  }
}
