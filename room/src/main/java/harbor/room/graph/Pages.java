package harbor.room.graph;

import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Goes through events a page at a time, since a history need not fit in memory. */
public final class Pages implements Iterator<Placed> {
  private static final int PAGE_EVENTS = 64;

  private final Function<@Nullable OrderKey, List<Placed>> pageFrom;
  private @Nullable OrderKey last;
  private Iterator<Placed> page = Collections.emptyIterator();
  private boolean ended;

  private Pages(Function<@Nullable OrderKey, List<Placed>> pageFrom) {
    this.pageFrom = pageFrom;
  }

  public static Iterable<Placed> ofRoom(EventStore store, EventId room) {
    return () -> new Pages(key -> store.pageAfter(room, key, PAGE_EVENTS));
  }

  public static Iterable<Placed> ofSender(EventStore store, EventId room, UserId sender) {
    return () -> new Pages(key -> store.pageOfSender(room, sender, key, PAGE_EVENTS));
  }

  public static void forEachOfDevice(
      EventStore store, EventId room, DeviceId device, Consumer<Placed> action) {
    for (Placed each : ofSender(store, room, device.user()))
      if (each.roomEvent().device().equals(device)) action.accept(each);
  }

  public static Iterable<Placed> related(EventStore store, Relation relation, EventId parent) {
    return () -> new Pages(key -> store.pageOfRelated(relation, parent, key, PAGE_EVENTS));
  }

  @Override
  public boolean hasNext() {
    if (!page.hasNext() && !ended) {
      List<Placed> events = pageFrom.apply(last);
      ended = events.size() < PAGE_EVENTS;
      if (!ended) last = events.get(PAGE_EVENTS - 1).key();
      page = events.iterator();
    }
    return page.hasNext();
  }

  @Override
  public Placed next() {
    if (!hasNext()) throw new NoSuchElementException();
    return page.next();
  }
}
