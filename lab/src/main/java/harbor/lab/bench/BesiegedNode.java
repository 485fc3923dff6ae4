package harbor.lab.bench;

import static java.util.Objects.requireNonNull;

import harbor.node.Node;
import harbor.node.commit.Request;
import harbor.node.signing.Answer;
import harbor.node.store.MemoryStore;
import harbor.node.store.Sqlite;
import harbor.node.store.Store;
import harbor.node.time.Clock;
import harbor.room.Action;
import harbor.room.Entry;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Notary;
import harbor.room.event.RoomEvent;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The process that {@link HostileBenchmark} measures: a node on SQLite that takes in a file of
 * events as fast as it can, which is faster than any link would bring them. Meanwhile an honest
 * user posts ten times a second, and each second reads the directory and the end of the attacked
 * room. The node opens every room, as a gateway would whose guests were the attackers.
 */
public final class BesiegedNode {
  private static final int BATCH_EVENTS = 256;
  private static final int POST_MILLIS = 100;
  private static final int POSTS_PER_READ = 10;
  private static final int POSTS_MIN = 100;

  private final Node node;
  private final Device author;
  private final EventId room;
  private final List<CompletableFuture<Long>> waits =
      Collections.synchronizedList(new ArrayList<>());

  private BesiegedNode(Store store, EventId room) {
    this.room = room;
    // The first device of any such conference is the creator of its rooms.
    author = new Conference(new MemoryStore()).newDevice();
    var replica = new harbor.node.Replica(author, store, Notary.PLAIN, Clock.SYSTEM, new Random(1));
    replica.takesOver();
    node = new Node(replica);
    var unused = node.stopped().whenComplete((nothing, failure) -> exitOn(failure));
    node.start();
  }

  private static void exitOn(@Nullable Throwable failure) {
    if (failure == null) return;
    System.out.println(failure);
    System.exit(1);
  }

  /** The arguments are the store, the file of events, and the honest user's room. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    try (Store store = Sqlite.open(Path.of(arguments[0]), Sqlite.NO_QUOTA)) {
      new BesiegedNode(store, EventId.parse(arguments[2])).measure(Path.of(arguments[1]));
    }
  }

  private void measure(Path events) throws IOException, InterruptedException {
    node.ask(replica -> replica.room(room)).join();
    double startSeconds = uptimeSeconds();
    while (post().join() < 0) Thread.sleep(POST_MILLIS);
    read().join();
    double readySeconds = uptimeSeconds();

    ScheduledExecutorService user = Executors.newSingleThreadScheduledExecutor();
    var talk = user.scheduleAtFixedRate(this::act, 0, POST_MILLIS, TimeUnit.MILLISECONDS);
    int count = takeIn(events);
    double attackSeconds = uptimeSeconds() - readySeconds;
    while (waits.size() < POSTS_MIN || node.ask(replica -> replica.history().hasBacklog()).join()) {
      Thread.sleep(POST_MILLIS);
    }
    talk.cancel(false);
    user.shutdown();
    long[] millis =
        List.copyOf(waits).stream().mapToLong(CompletableFuture::join).sorted().toArray();
    System.gc();
    System.out.printf(
        "up in %.1f s, first post and read by %.1f s; %,d events in %.0f s;"
            + " %,d posts, %d refused, p50 %d ms, p99 %d ms, worst %d ms; %d MiB live%n",
        startSeconds,
        readySeconds,
        count,
        attackSeconds,
        millis.length,
        Arrays.stream(millis).filter(each -> each < 0).count(),
        millis[millis.length / 2],
        millis[millis.length * 99 / 100],
        millis[millis.length - 1],
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
    node.close();
  }

  private static double uptimeSeconds() {
    return ManagementFactory.getRuntimeMXBean().getUptime() / 1e3;
  }

  private void act() {
    waits.add(post());
    if (waits.size() % POSTS_PER_READ != 0) return;
    var unused = read().whenComplete((page, failure) -> exitOn(failure));
  }

  /** Completes with the milliseconds until it was confirmed, or with -1 if it was refused. */
  private CompletableFuture<Long> post() {
    long startNanos = System.nanoTime();
    CompletableFuture<Long> wait = new CompletableFuture<>();
    Answer answer =
        new Answer() {
          @Override
          public void confirmed(RoomEvent event) {
            wait.complete(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
          }

          @Override
          public void refused(Refused refusal) {
            wait.complete(-1L);
          }
        };
    Request request = new Request(author, room, new Action.Post("Hello", null), null);
    node.tell(replica -> replica.submit(request, answer));
    return wait;
  }

  private CompletableFuture<List<Entry>> read() {
    return node.ask(
        replica -> {
          replica.history().directory();
          for (EventId id : replica.history().roomsConcerning(author.user())) replica.room(id);
          return requireNonNull(replica.room(room)).acceptedPage(true, null, 50);
        });
  }

  private int takeIn(Path file) throws IOException {
    try (var data = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      int count = data.readInt();
      for (int from = 0; from < count; from += BATCH_EVENTS) {
        List<Event> batch = new ArrayList<>();
        while (batch.size() < Math.min(BATCH_EVENTS, count - from)) {
          batch.add(Event.decode(data.readNBytes(data.readInt())));
        }
        CompletableFuture<Boolean> durable = new CompletableFuture<>();
        node.tell(
            replica ->
                batch.forEach(each -> replica.publish(each, refusal -> durable.complete(true))));
        durable.join();
      }
      return count;
    }
  }
}
