package harbor.matrix.feed;

import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The long polls that wait for news. Any thread may call it. */
final class Waiters {
  private final Audience<Runnable> audience = new Audience<>();

  synchronized void add(Runnable wake, UserId user, List<EventId> rooms) {
    audience.add(wake, user, rooms);
  }

  synchronized void remove(Runnable wake) {
    audience.remove(wake);
  }

  synchronized boolean has(UserId user) {
    return !audience.of(user).isEmpty();
  }

  synchronized boolean isEmpty() {
    return audience.all().isEmpty();
  }

  synchronized List<Runnable> takeOf(UserId user) {
    return take(audience.of(user));
  }

  synchronized List<Runnable> takeIn(EventId room) {
    return take(audience.in(room));
  }

  synchronized List<Runnable> takeAll() {
    return take(audience.all());
  }

  private List<Runnable> take(Set<Runnable> some) {
    List<Runnable> taken = new ArrayList<>(some);
    taken.forEach(audience::remove);
    return taken;
  }
}
