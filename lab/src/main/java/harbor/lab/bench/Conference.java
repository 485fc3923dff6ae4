package harbor.lab.bench;

import harbor.lab.setup.CredulousNotary;
import harbor.node.store.Store;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.event.Right;
import harbor.room.event.RoomEvent;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Makes the events of honest people who all see each other, the same on every run. */
final class Conference {
  static final SigningKey ORGANISER = SigningKey.generate(new Random(1));
  static final Venue VENUE = new Venue(ORGANISER.verifyingKey());

  static final int SESSIONS = 40;
  static final long START_MILLIS = 1_800_000_000_000L;

  private static final double REPLY_SHARE = 0.25;
  private static final int DRAWS_MAX = 1_000;
  private static final int SPARE_WEIGHT = 100_000;
  private static final int RECENT_MESSAGES = 30;
  private static final int MILLIS_BETWEEN_EVENTS = 100;

  /** The members are listed from the busiest talker down. */
  record Session(EventId id, List<Device> members, List<EventId> recent) {}

  private final Random random = new Random(2);
  private Store store;
  private History history;
  private final List<byte[]> fresh = new ArrayList<>();
  private int badges;
  private long nowMillis = START_MILLIS;

  Conference(Store store) {
    this.store = store;
    this.history = historyOver(store);
  }

  /** Goes on in a store that holds all the events so far. */
  void moveTo(Store store) {
    this.store = store;
    this.history = historyOver(store);
  }

  private static History historyOver(Store store) {
    return new History(VENUE, store.events(), new CredulousNotary(), new History.Observer() {});
  }

  List<Device> enrol(int people) {
    List<Device> devices = new ArrayList<>();
    for (int i = 0; i < people; i++) {
      Device device = newDevice();
      add(device.enrolment());
      devices.add(device);
    }
    return devices;
  }

  /** Of a new badge. Nobody here learns of it. */
  Device newDevice() {
    return Device.enrol(issue(Role.ATTENDEE), SigningKey.generate(random));
  }

  PrintedBadge issue(Role role) {
    UserId user = new UserId(++badges);
    return PrintedBadge.issue(ORGANISER, user, role, "Guest " + badges, random);
  }

  /** Who attends each session: a thirtieth of the people, overlapping with the next. */
  static List<List<Device>> audiencesOf(List<Device> people) {
    int members = Math.max(2, people.size() / 30);
    List<List<Device>> audiences = new ArrayList<>();
    for (int room = 0; room < SESSIONS; room++) {
      int first = room * (people.size() - members) / (SESSIONS - 1);
      audiences.add(people.subList(first, first + members));
    }
    return audiences;
  }

  Session convene(List<Device> people) {
    List<Device> members = new ArrayList<>(people);
    Action create = new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL);
    EventId room = act(members.get(0), EventId.VENUE, create);
    for (Device member : members.subList(1, members.size())) act(member, room, new Action.Join());
    Collections.shuffle(members, random);
    return new Session(room, members, new ArrayList<>());
  }

  /** Only its organiser is in it. Everyone else follows it. */
  Session openAnnouncements() {
    Device organiser = Device.enrol(issue(Role.ORGANISER), SigningKey.generate(random));
    add(organiser.enrolment());
    PowerLevels levels = PowerLevels.USUAL.requiring(Right.POST, 100);
    EventId room = act(organiser, EventId.VENUE, new Action.Create(JoinRule.PUBLIC, levels));
    act(organiser, room, new Action.Configure(Body.Setting.NAME, "Announcements"));
    act(organiser, room, new Action.Configure(Body.Setting.ANNOUNCEMENTS, "true"));
    return new Session(room, List.of(organiser), new ArrayList<>());
  }

  /** A few rooms, and in each a few talkers, are far busier than the rest. */
  void chat(List<Session> sessions, int messages) {
    for (int i = 0; i < messages; i++) {
      Session session = favourite(sessions);
      List<EventId> recent = session.recent();
      boolean replies = !recent.isEmpty() && random.nextDouble() < REPLY_SHARE;
      EventId target = replies ? recent.get(random.nextInt(recent.size())) : null;
      Action post = new Action.Post(ChatText.next(random), target);
      recent.add(act(talkerIn(session), session.id(), post));
      if (recent.size() > RECENT_MESSAGES) recent.remove(0);
    }
  }

  /** In a large venue the busiest talkers spend their badges' allowances, and fall silent. */
  private Device talkerIn(Session session) {
    for (int draws = 0; draws < DRAWS_MAX; draws++) {
      Device talker = favourite(session.members());
      if (history.honestShareLeft(talker.user()) > SPARE_WEIGHT) return talker;
    }
    throw new IllegalArgumentException("so few people may not sign so many events");
  }

  /** Zipf's law: the nth is drawn about 1/n as often as the first. */
  private <T> T favourite(List<T> ranked) {
    return ranked.get((int) Math.pow(ranked.size() + 1, random.nextDouble()) - 1);
  }

  /** The next event is dated so. */
  void setClock(long millis) {
    nowMillis = millis - MILLIS_BETWEEN_EVENTS;
  }

  EventId act(Device author, EventId room, Action action) {
    RoomEvent event = composeUnseen(author, room, action);
    add(event);
    return event.id();
  }

  /** An event that nobody here learns of, so that all later ones are concurrent with it. */
  RoomEvent composeUnseen(Device author, EventId room, Action action) {
    nowMillis += MILLIS_BETWEEN_EVENTS;
    try {
      return history.compose(author, room, action, nowMillis);
    } catch (Refused e) {
      throw new IllegalStateException(e);
    }
  }

  /** Commits, and returns the events since the last call. */
  List<byte[]> drain() {
    store.commit();
    List<byte[]> events = List.copyOf(fresh);
    fresh.clear();
    return events;
  }

  private void add(Event event) {
    history.add(event);
    fresh.add(event.bytes());
  }
}
