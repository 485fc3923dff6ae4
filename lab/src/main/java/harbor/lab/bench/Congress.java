package harbor.lab.bench;

import harbor.lab.setup.CredulousNotary;
import harbor.node.commit.Request;
import harbor.node.store.Store;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.event.RoomEvent;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A large venue, the same on every run. Everyone is in one room, and in three public ones of very
 * uneven sizes. For every three people there is also a room of 2 to 14.
 */
final class Congress {
  private static final int PEOPLE_PER_PUBLIC_ROOM = 30;
  private static final int PUBLIC_ROOMS_JOINED = 3;
  private static final int PEOPLE_PER_SMALL_ROOM = 3;
  private static final double SMALL_ROOMS_SHARE = 0.3;
  private static final double REPLY_SHARE = 0.25;
  private static final int GROUP_EVENTS = 20_000;
  private static final long LENGTH_MILLIS = Duration.ofDays(3).toMillis();

  /** Zipf's law from this rank on, or the busiest talker would spend a badge's allowance. */
  private static final int FIRST_RANK = 5;

  private final List<Device> people;
  private final List<List<Device>> members = new ArrayList<>();
  private final int publicRooms;
  private final List<EventId> rooms = new ArrayList<>();
  private final Map<EventId, EventId> lastSaid = new HashMap<>();

  Congress(int peopleCount) {
    people = IntStream.rangeClosed(1, peopleCount).parallel().mapToObj(Congress::attendee).toList();
    publicRooms = peopleCount / PEOPLE_PER_PUBLIC_ROOM;
    Random random = new Random(1);
    List<Set<Device>> audiences = new ArrayList<>();
    for (int i = 0; i < publicRooms + peopleCount / PEOPLE_PER_SMALL_ROOM; i++) {
      Set<Device> audience = new LinkedHashSet<>();
      for (int size = 2 + random.nextInt(13); audience.size() < size; )
        audience.add(people.get(random.nextInt(peopleCount)));
      audiences.add(audience);
    }
    for (Device person : people) {
      for (int i = 0; i < PUBLIC_ROOMS_JOINED; i++)
        audiences.get(favourite(publicRooms, random)).add(person);
    }
    audiences.forEach(each -> members.add(new ArrayList<>(each)));
    members.forEach(each -> Collections.shuffle(each, random));
    members.add(people);
  }

  private static Device attendee(int number) {
    return Device.enrol(badge(number, Role.ATTENDEE), SigningKey.generate(new Random(-number)));
  }

  static PrintedBadge badge(int number, Role role) {
    return PrintedBadge.issue(
        Conference.ORGANISER, new UserId(number), role, "Guest " + number, new Random(1L + number));
  }

  /** Writes three days that have just ended. They have this many events, or more if joins do. */
  void writeTo(Store store, int events) throws Refused {
    History history = historyOf(store);
    int joins = members.stream().mapToInt(List::size).sum();
    int messages = Math.max(0, events - people.size() - joins);
    long stepMillis = LENGTH_MILLIS / (joins + messages);
    long nowMillis = System.currentTimeMillis() - LENGTH_MILLIS;
    for (Device person : people) history.add(person.enrolment());
    for (List<Device> audience : members) {
      EventId room = EventId.VENUE;
      for (Device member : audience) {
        boolean creates = room.equals(EventId.VENUE);
        Action action =
            creates ? new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL) : new Action.Join();
        nowMillis += stepMillis;
        RoomEvent event = add(history, new Request(member, room, action, null), nowMillis);
        if (creates) room = event.id();
      }
    }
    findRooms(store);
    Random random = new Random(2);
    for (int i = 0; i < messages; i++) {
      if (i % GROUP_EVENTS == 0) store.commit();
      nowMillis += stepMillis;
      add(history, nextMessage(random), nowMillis);
    }
    store.commit();
  }

  /** Signs what people say next, and leaves the store as it was. */
  List<RoomEvent> signMore(Store store, int messages, Random random) throws Refused {
    findRooms(store);
    History history = historyOf(store);
    List<RoomEvent> signed = new ArrayList<>();
    for (int i = 0; i < messages; i++)
      signed.add(add(history, nextMessage(random), System.currentTimeMillis()));
    store.rollback();
    return signed;
  }

  Request nextMessage(Random random) {
    int number =
        random.nextDouble() < SMALL_ROOMS_SHARE
            ? publicRooms + favourite(members.size() - 1 - publicRooms, random)
            : favourite(publicRooms, random);
    Device author = members.get(number).get(favourite(members.get(number).size(), random));
    EventId room = rooms.get(number);
    EventId target = random.nextDouble() < REPLY_SHARE ? lastSaid.get(room) : null;
    Action post = new Action.Post(ChatText.next(random), target);
    return new Request(author, room, post, author.id() + " " + random.nextLong());
  }

  private RoomEvent add(History history, Request request, long nowMillis) throws Refused {
    RoomEvent event =
        history.compose(request.author(), request.room(), request.action(), nowMillis);
    history.add(event);
    if (event.isTalk()) lastSaid.put(request.room(), event.id());
    return event;
  }

  private void findRooms(Store store) {
    rooms.clear();
    lastSaid.clear();
    store.events().creations().stream()
        .sorted(Comparator.comparingLong(each -> each.event().clock()))
        .forEach(each -> rooms.add(each.id()));
  }

  private static History historyOf(Store store) {
    return new History(
        Conference.VENUE, store.events(), new CredulousNotary(), new History.Observer() {});
  }

  private static int favourite(int count, Random random) {
    double spread = (double) (count + FIRST_RANK) / FIRST_RANK;
    return (int) (FIRST_RANK * Math.pow(spread, random.nextDouble())) - FIRST_RANK;
  }
}
