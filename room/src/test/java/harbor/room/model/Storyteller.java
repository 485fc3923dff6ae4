package harbor.room.model;

import static harbor.room.event.Kind.BAN;
import static harbor.room.event.Kind.KEEP;
import static harbor.room.event.Kind.KICK;
import static harbor.room.event.Kind.MESSAGE;
import static harbor.room.event.Kind.RETIRE;
import static harbor.room.event.Kind.REVOCATION;
import static harbor.room.event.Kind.SET_POWER;
import static harbor.room.event.Kind.UNBAN;
import static java.util.Objects.requireNonNull;

import harbor.room.Action;
import harbor.room.Room;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;

/**
 * Makes a history from a seed. People act on a few islands, each with its own replica, and news
 * passes between them now and then, not always whole. A device that turns up on an island without
 * its own latest events is a phone restored from a backup: it forks its sequence.
 *
 * <p>Most stories begin in the old forms. An island goes over to the new ones when it is upgraded,
 * or hears of one. Hostile authors go on using both.
 */
final class Storyteller {
  private final Story story = new Story();
  private final Dice dice;
  private final Habits habits;
  private final HonestAuthor honest;
  private final HostileAuthor hostile;
  private final List<Replica> islands = new ArrayList<>();
  private final Map<Device, Replica> homes = new HashMap<>();

  private Storyteller(long seed) {
    dice = new Dice(seed);
    habits = new Habits(dice);
    honest = new HonestAuthor(story, dice, habits);
    hostile = new HostileAuthor(story, dice, habits);
  }

  static Story honest(long seed) {
    return new Storyteller(seed).tell(0);
  }

  static Story mixed(long seed) {
    Storyteller teller = new Storyteller(seed);
    return teller.tell(teller.dice.pick(List.of(10, 30, 60)));
  }

  /** Evenly spread, unlike jqwik's own longs. {@code -Dstories.salt=N} gives other stories. */
  static Arbitrary<Long> seeds() {
    long salt = Long.getLong("stories.salt", 0);
    return Arbitraries.randomValue(random -> random.nextLong() + salt);
  }

  private Story tell(int hostilePercent) {
    begin(hostilePercent > 0);
    int newsPercent = dice.pick(List.of(15, 35, 70));
    int upgradePercent = dice.pick(List.of(0, 3, 10, 10, 30, 30));
    for (int steps = 20 + dice.below(40); steps > 0; steps--) {
      List<EventId> rooms = story.ids(event -> event.kind() == Kind.CREATE);
      EventId room = dice.percent(85) ? rooms.get(0) : dice.pick(rooms);
      Device device = nextActor();
      Replica island = requireNonNull(homes.get(device));
      if (dice.percent(upgradePercent)) island.upgrade();
      if (dice.percent(hostilePercent)) {
        Kind kind = nextHostileKind();
        Device signer = kind == KEEP && dice.percent(50) ? Cast.GATEWAY : device;
        hostile.act(kind, signer, room, !island.isUpgraded() || dice.percent(15));
        dice.pick(islands).offer(story.events.get(story.events.size() - 1));
      } else {
        List<Device> here =
            Cast.DEVICES.stream().filter(other -> island.equals(homes.get(other))).toList();
        honest.act(habits.nextKind(), island, here, room);
      }
      if (dice.percent(2)) quarrel(room);
      if (dice.percent(2)) withdrawAndKeep(room);
      if (dice.percent(newsPercent)) carryNews(dice.pick(islands), dice.pick(islands));
      if (dice.percent(4)) homes.put(device, dice.pick(islands));
    }
    return story;
  }

  /**
   * Too rare by chance: a ban withdraws a message, while a senior elsewhere throws its author out.
   */
  private void quarrel(EventId roomId) {
    List<Replica> sides = dice.shuffled(islands);
    Room room = sides.get(0).history().room(roomId);
    if (room == null) return;
    List<Device> three = new ArrayList<>(dice.shuffled(Cast.DEVICES).subList(0, 3));
    three.sort(Comparator.comparing(device -> room.levels().of(device.user())));
    honest.perform(sides.get(0), three.get(0), roomId, new Action.Post("Quarrel", null));
    honest.perform(sides.get(1), three.get(1), roomId, new Action.Ban(three.get(0).user()));
    carryNews(sides.get(0), sides.get(1));
    honest.perform(sides.get(0), three.get(2), roomId, new Action.Kick(three.get(1).user()));
  }

  /** Also too rare: someone loses a right while she talks elsewhere, and others keep the talk. */
  private void withdrawAndKeep(EventId room) {
    List<Replica> sides = dice.shuffled(islands);
    for (int i = 1 + dice.below(3); i > 0; i--)
      honest.act(MESSAGE, sides.get(0), Cast.DEVICES, room);
    Kind sanction = dice.pick(List.of(BAN, BAN, KICK, SET_POWER, REVOCATION, RETIRE));
    honest.act(sanction, sides.get(1), Cast.DEVICES, room);
    carryNews(sides.get(1), sides.get(0));
    if (dice.percent(30)) honest.act(UNBAN, sides.get(0), Cast.DEVICES, room);
    honest.act(KEEP, sides.get(0), Cast.DEVICES, room);
  }

  /** Invitations of the banned, and KEEPs that end a wait, would be too rare by chance. */
  private Kind nextHostileKind() {
    if (dice.percent(6) && !story.subjects(BAN).isEmpty()) return Kind.INVITE;
    return dice.percent(4) ? KEEP : habits.nextKind();
  }

  /** Often one who was just thrown out, and is unaware of it or looking for a way back. */
  private Device nextActor() {
    UserId thrownOut =
        dice.percent(25) ? dice.pickRecent(story.subjects(Kind.BAN, Kind.KICK)) : null;
    return dice.pick(
        Cast.DEVICES.stream()
            .filter(device -> thrownOut == null || device.user().equals(thrownOut))
            .toList());
  }

  /** Everyone is together: a room is founded, and most join it. */
  private void begin(boolean withImpostor) {
    Replica hall = new Replica(story.witness);
    for (Device device : Cast.DEVICES) story.add(device.enrolment(), EventId.VENUE, device.key());
    story.add(Cast.GATEWAY.enrolment(), EventId.VENUE, Cast.GATEWAY.key());
    if (withImpostor) story.add(Cast.IMPOSTOR.enrolment(), EventId.VENUE, Cast.IMPOSTOR.key());
    story.events.forEach(hall::offer);
    if (dice.percent(50)) hall.upgrade();
    Device founder = dice.pick(Cast.DEVICES);
    honest.perform(hall, founder, EventId.VENUE, honest.founding(founder.user()));
    Room room =
        requireNonNull(hall.history().room(story.ids(event -> event.kind() == Kind.CREATE).get(0)));
    for (Device device : dice.some(dice.shuffled(Cast.DEVICES), 80)) {
      if (room.membership(device.user()) == Membership.JOINED) continue;
      if (room.joinRule() == JoinRule.INVITE)
        honest.perform(hall, founder, room.id(), new Action.Invite(device.user()));
      honest.perform(hall, device, room.id(), new Action.Join());
    }
    islands.add(hall);
    for (int more = 1 + dice.below(2); more > 0; more--) {
      Replica island = new Replica(story.witness);
      story.events.forEach(island::offer);
      islands.add(island);
    }
    for (Device device : Cast.DEVICES) homes.put(device, dice.pick(islands));
  }

  private void carryNews(Replica from, Replica to) {
    List<Event> news = new ArrayList<>(from.held());
    news.removeAll(to.held());
    dice.shuffled(dice.some(news, dice.percent(70) ? 100 : 70)).forEach(to::offer);
  }
}
