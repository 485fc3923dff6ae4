package harbor.matrix.feed;

import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The long polls that wait for news. Any thread may call it. */
final class LongPolls {
  private final SubscriberIndex<Runnable> subscriberIndex = new SubscriberIndex<>();

  synchronized void add(Runnable wake, UserId user, List<EventId> rooms) {
    subscriberIndex.add(wake, user, rooms);
  }

  synchronized void remove(Runnable wake) {
    subscriberIndex.remove(wake);
  }

  synchronized boolean has(UserId user) {
    return !subscriberIndex.of(user).isEmpty();
  }

  synchronized boolean isEmpty() {
    return subscriberIndex.all().isEmpty();
  }

  synchronized List<Runnable> takeOf(UserId user) {
    return take(subscriberIndex.of(user));
  }

  synchronized List<Runnable> takeIn(EventId room) {
    return take(subscriberIndex.in(room));
  }

  synchronized List<Runnable> takeAll() {
    return take(subscriberIndex.all());
  }

  private List<Runnable> take(Set<Runnable> some) {
    List<Runnable> taken = new ArrayList<>(some);
    taken.forEach(subscriberIndex::remove);
    return taken;
  }
}
