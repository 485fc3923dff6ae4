package harbor.cli.venue;

import harbor.node.Replica;
import harbor.node.delivery.HeldAtHome;
import harbor.node.folder.DataFolder;
import harbor.node.folder.Scratch;
import harbor.node.folder.Snapshot;
import harbor.node.postgres.DatabaseUrl;
import harbor.node.postgres.Postgres;
import harbor.node.store.Sqlite;
import harbor.node.store.Store;
import harbor.room.History;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.Notary;
import harbor.room.event.RoomEvent;
import harbor.room.graph.ArrivalOrder;
import harbor.room.graph.EventStore;
import harbor.room.graph.Pages;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/**
 * What a node held a moment ago. It is read from a copy or a snapshot, so the node may go on
 * running.
 */
public final class NodeHistory implements Closeable {
  private static final int PAGE_EVENTS = 4_096;

  private final Venue venue;
  private final Scratch copy;
  private final Store store;

  public NodeHistory(Path data, Venue venue) throws IOException {
    this(data, venue, false);
  }

  /** One on which events can be tried out. A snapshot of PostgreSQL would take none. */
  static NodeHistory writable(Path data, Venue venue) throws IOException {
    return new NodeHistory(data, venue, true);
  }

  private NodeHistory(Path data, Venue venue, boolean isWritable) throws IOException {
    this.venue = venue;
    copy = Scratch.temporary();
    try (DataFolder folder = new DataFolder(copy.folder())) {
      DatabaseUrl url = DataFolder.databaseUrl(data);
      if (url == null) Snapshot.copyStore(data, copy.folder());
      else if (isWritable) copy(url, folder);
      store =
          url == null || isWritable ? folder.openStore(Sqlite.NO_QUOTA) : Postgres.snapshot(url);
    } catch (IOException | RuntimeException e) {
      copy.close();
      throw e;
    }
  }

  private static void copy(DatabaseUrl url, DataFolder folder) throws IOException {
    try (Store from = Postgres.snapshot(url);
        Store to = folder.openStore(Sqlite.NO_QUOTA)) {
      List<Placed> page = from.events().placedAfter(ArrivalOrder.START, PAGE_EVENTS);
      while (!page.isEmpty()) {
        page.forEach(to.events()::putPlaced);
        to.commit();
        long reached = from.events().arrivalOf(page.get(page.size() - 1).id());
        page = from.events().placedAfter(reached, PAGE_EVENTS);
      }
    }
  }

  public EventStore store() {
    return store.events();
  }

  public boolean wasRecovering() {
    return Replica.wasRecovering(store);
  }

  public int waitingCount() {
    AtomicInteger count = new AtomicInteger();
    store.events().forEachWaiting(event -> count.incrementAndGet());
    return count.get();
  }

  boolean hasWaitingEventOf(UserId user) {
    AtomicBoolean found = new AtomicBoolean();
    store.events().forEachWaiting(event -> found.compareAndSet(false, user.equals(event.author())));
    return found.get();
  }

  int messageCountOf(UserId user) {
    int count = 0;
    for (Placed room : store.events().creations()) {
      for (Placed each : Pages.ofSender(store.events(), room.id(), user)) {
        if (each.kind() == Kind.MESSAGE) count++;
      }
    }
    return count;
  }

  public History history() {
    return new History(venue, store.events(), Notary.PLAIN, new History.Observer() {});
  }

  /**
   * What another node needs in order to place these tips, less what the home server has signed for.
   * The enrolments come first.
   */
  List<Event> needsNotAtHome(List<EventId> tips) {
    History history = history();
    Predicate<Event> atHome = HeldAtHome.in(store, history);
    Set<Event> enrolments = new LinkedHashSet<>();
    List<Event> events = new ArrayList<>();
    Set<EventId> met = new HashSet<>(tips);
    for (Deque<EventId> open = new ArrayDeque<>(tips); !open.isEmpty(); ) {
      EventId id = open.remove();
      Event event = store.events().held(id);
      if (event == null || atHome.test(event)) continue;
      events.add(event);
      if (event instanceof RoomEvent signed) enrolments.addAll(history.enrolments(signed.device()));
      for (EventId need : event.needs()) if (met.add(need)) open.add(need);
      // Talk is placed, and kept, only by way of its links.
      Placed placed = store.events().placed(id);
      EventId link = placed == null ? null : placed.previous();
      if (link != null && met.add(link)) open.add(link);
    }
    events.addAll(0, enrolments);
    return events;
  }

  /** Only those of this venue, so another venue's history has none. */
  List<Enrolment> enrolmentsOf(UserId user) {
    List<Enrolment> found = new ArrayList<>();
    for (Placed placed : store.events().about(user)) {
      if (placed.event() instanceof Enrolment each && each.isGenuine(venue)) found.add(each);
    }
    return found;
  }

  @Override
  public void close() throws IOException {
    store.close();
    copy.close();
  }
}
