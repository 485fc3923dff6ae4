package harbor.node.story;

import harbor.node.time.Clock;
import harbor.room.Action;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** A venue in memory, on a virtual clock, with one public room that every node knows of. */
final class Conference implements Clock {
  private record Task(long atMillis, long serial, Runnable work) {}

  final Random random;
  final Air air = new Air(this);
  final Internet internet = new Internet(this);
  final Device organiser;
  final Event creation;

  final SigningKey venueKey;

  /**
   * What {@code venue make} writes for the home servers: for each gateway's badge, the enrolment of
   * a device that never runs.
   */
  final List<Event> roll = new ArrayList<>();

  final List<Peer> homes = new ArrayList<>();
  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::atMillis).thenComparingLong(Task::serial));
  private long nowMillis;
  private long serial;
  private int badges;

  Conference(long seed) {
    random = new Random(seed);
    venueKey = SigningKey.generate(random);
    organiser = enrol("organiser", Role.ORGANISER);
    Body body = new Body.Create(JoinRule.PUBLIC, PowerLevels.USUAL);
    creation =
        organiser.sign(
            new Draft(
                EventId.VENUE, 0, null, wallMillis(), null, Citations.INHERITED, List.of(), body));
  }

  Peer member(String name) {
    Peer peer = bystander(name);
    peer.act(new Action.Join());
    return peer;
  }

  /** A phone that has not joined the room. */
  Peer bystander(String name) {
    return new Peer(this, enrol(name, Role.ATTENDEE));
  }

  Peer gateway(String name) {
    return new Peer(this, enrol(name, Role.GATEWAY));
  }

  /** A gateway whose badge was issued after the venue was made, and so is not on the roll. */
  Peer spare() {
    return new Peer(this, Device.enrol(issue("spare", Role.GATEWAY), SigningKey.generate(random)));
  }

  Peer home() {
    Peer home = new Peer(this, enrol("home", Role.HOME));
    internet.serve(home);
    return home;
  }

  /** They are in range of one another until all hold the same, and a little longer. */
  void meet(Peer... peers) {
    Set<Peer> hall = air.hall(peers);
    pass(30_000);
    awaitAgreement(peers);
    pass(30_000);
    hall.clear();
  }

  void awaitAgreement(Peer... peers) {
    within(300_000, () -> Stream.of(peers).map(Peer::held).distinct().count() == 1);
  }

  void within(long millis, BooleanSupplier condition) {
    long end = nowMillis + millis;
    while (!condition.getAsBoolean()) {
      if (nowMillis >= end) throw new AssertionError("it did not happen within " + millis + " ms");
      pass(100);
    }
  }

  void pass(long millis) {
    long end = nowMillis + millis;
    while (!tasks.isEmpty() && tasks.element().atMillis() <= end) {
      Task task = tasks.remove();
      nowMillis = task.atMillis();
      task.work().run();
    }
    nowMillis = end;
  }

  void after(long millis, Runnable work) {
    tasks.add(new Task(nowMillis + millis, serial++, work));
  }

  @Override
  public long steadyMillis() {
    return nowMillis;
  }

  @Override
  public long wallMillis() {
    return 1_800_000_000_000L + nowMillis;
  }

  Event revoke(UserId user, Revocation.Reason reason, Cut cut) {
    return Revocation.ofBadge(venueKey, user, reason, cut, wallMillis());
  }

  /** By the room's creator, with this clock and in the order no earlier than this time. */
  RoomEvent organisersMessage(String text, long clock, long time) {
    return new RawEvents(creation.id())
        .sign(organiser, (RoomEvent) creation, clock, time, new Body.Message(text));
  }

  Event end() {
    return Revocation.ending(venueKey, wallMillis());
  }

  Device enrol(String name, Role role) {
    return Device.enrol(print(name, role), SigningKey.generate(random));
  }

  PrintedBadge print(String name, Role role) {
    PrintedBadge badge = issue(name, role);
    if (role == Role.GATEWAY) {
      Event enrolment = Device.enrol(badge, SigningKey.generate(new Random(badges))).enrolment();
      roll.add(enrolment);
      for (Peer home : homes) home.importAll(List.of(enrolment));
    }
    return badge;
  }

  private PrintedBadge issue(String name, Role role) {
    return PrintedBadge.issue(venueKey, new UserId(++badges), role, name, random);
  }
}
