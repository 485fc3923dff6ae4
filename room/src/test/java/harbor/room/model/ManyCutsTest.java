package harbor.room.model;

import static harbor.room.event.Kind.BAN;
import static harbor.room.event.Kind.CREATE;
import static harbor.room.event.Kind.SET_POWER;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.event.Right;
import harbor.room.event.RoomEvent;
import harbor.room.identity.UserId;
import java.util.List;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

/** No story is long enough to reach the limit of 32 removals or demotions of one user. These do. */
class ManyCutsTest {
  private static final Device CREATOR = Cast.devicesOf(Cast.USERS.get(3)).get(0);
  private static final List<Device> SUBJECT = Cast.devicesOf(Cast.USERS.get(4));

  @Provide
  Arbitrary<Long> seeds() {
    return Storyteller.seeds();
  }

  @Property(tries = 40, seed = "11")
  void theEngineAgreesWithTheReferenceBeyondTheLimit(@ForAll("seeds") long seed) {
    Dice dice = new Dice(seed);
    Story story = new Story();
    HonestAuthor honest = new HonestAuthor(story, dice, new Habits(dice));
    for (Device device : Cast.DEVICES) story.add(device.enrolment(), EventId.VENUE, device.key());
    Replica hall = Replica.of(story);
    UserId user = SUBJECT.get(0).user();
    PowerLevels low = PowerLevels.USUAL.requiring(Right.POST, 50);
    PowerLevels high = low.with(user, 50);
    honest.perform(hall, CREATOR, EventId.VENUE, new Action.Create(JoinRule.PUBLIC, high));
    EventId room = story.ids(event -> event.kind() == CREATE).get(0);
    honest.perform(hall, SUBJECT.get(0), room, new Action.Join());
    Replica away = Replica.of(story);
    boolean demotes = dice.percent(50);
    int upgradeAt = dice.below(6);
    int rounds = 32 + dice.below(4);

    for (int round = 0; round < rounds; round++) {
      if (round == upgradeAt) List.of(hall, away).forEach(Replica::upgrade);
      // The subject goes on from its first join, unaware. The hall hears of that now and then.
      if (round < 3 || round > 29) {
        honest.perform(away, dice.pick(SUBJECT), room, new Action.Post("Hello " + round, null));
        if (dice.percent(50))
          honest.perform(away, dice.pick(SUBJECT), room, new Action.Configure("topic", "" + round));
      }
      if (round == 0 || dice.percent(50)) List.copyOf(away.held()).forEach(hall::offer);
      if (round > 30 && dice.percent(40))
        forgetfulCut(
            hall, story, room, demotes ? new Action.SetPower(low) : new Action.Ban(user), dice);
      else
        honest.perform(
            hall, CREATOR, room, demotes ? new Action.SetPower(low) : new Action.Ban(user));
      honest.perform(
          hall, CREATOR, room, demotes ? new Action.SetPower(high) : new Action.Unban(user));
    }

    Reference whole = new Reference(story.events, story.witness);
    assertThat(new Outcome(story, whole).accepted(BAN, SET_POWER)).hasSizeGreaterThanOrEqualTo(32);
    Replica node = new Replica(story.witness);
    ConvergenceTest.deliver(ConvergenceTest.jumbled(story.events, dice), node, dice);
    ConvergenceTest.assertShows(node, whole, story);
  }

  /** As composed, but with only some of its tips, so that the cuts are not nested. */
  private static void forgetfulCut(
      Replica hall, Story story, EventId room, Action action, Dice dice) {
    RoomEvent whole;
    try {
      whole = hall.history().compose(CREATOR, room, action, 0);
    } catch (Refused refused) {
      throw new AssertionError(refused);
    }
    Cut all = Needs.cut(whole);
    Cut cut = new Cut(dice.some(all.tips(), 50), dice.some(all.talkTips(), 50));
    Body body =
        whole.body() instanceof Body.SetPower set
            ? new Body.SetPower(set.levels(), cut, set.replaced())
            : new Body.SetMembership(
                BAN, SUBJECT.get(0).user(), ((Body.SetMembership) whole.body()).prior(), cut);
    Event event =
        CREATOR.sign(
            new Draft(
                room,
                whole.sequence(),
                whole.previous(),
                whole.clock(),
                whole.advance(),
                null,
                whole.citations(),
                List.of(),
                body));
    story.add(event, room, CREATOR.key());
    hall.offer(event);
  }
}
