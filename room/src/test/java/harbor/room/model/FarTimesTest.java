package harbor.room.model;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.PowerLevels;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.limit.Allowance;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

/**
 * Two hostile badges take the latest times that they can, by every means. Honest talk must still
 * come after theirs, and need none of it.
 */
class FarTimesTest {
  private static final Allowance ALLOWANCE = new Allowance(2 << 20);
  private static final long STAGE = 1L << 50;
  private static final Map<Boolean, List<Device>> BY_HOSTILITY =
      Cast.DEVICES.stream().collect(Collectors.partitioningBy(each -> each.user().number() >= 3));
  private static final List<Device> HONEST = requireNonNull(BY_HOSTILITY.get(false));
  private static final List<Device> HOSTILE = requireNonNull(BY_HOSTILITY.get(true));

  @Provide
  Arbitrary<Long> seeds() {
    return Storyteller.seeds();
  }

  @Property(tries = 100, seed = "1")
  void honestTalkPassesEveryEventWithoutNeedingItAndAllNodesAgree(@ForAll("seeds") long seed)
      throws Refused {
    Dice dice = new Dice(seed);
    Race race = new Race(dice);
    for (int step = 0; step < 30; step++) {
      switch (dice.below(20)) {
        case 0 -> race.overdraw(dice.pick(HOSTILE));
        case 1, 2, 3, 4 -> race.claimCredit(dice.pick(HOSTILE));
        case 5, 6, 7, 8, 9, 10, 11 -> race.push(dice.pick(HOSTILE));
        default -> race.talk(dice.pick(HONEST));
      }
    }

    Story story = race.story;
    Replica late = new Replica(story.witness, ALLOWANCE);
    for (int round = 0; round < 3; round++)
      ConvergenceTest.deliver(ConvergenceTest.jumbled(story.events, dice), late, dice);
    for (Replica node : List.of(race.node, late)) {
      ConvergenceTest.assertShows(
          node, new Reference(List.copyOf(node.held()), story.witness, ALLOWANCE), story);
      assertThat(node.placed.keySet()).containsAll(race.honestTalk);
    }
  }

  private static final class Race {
    final Story story = new Story();
    final Replica node = new Replica(story.witness, ALLOWANCE);
    final Set<EventId> honestTalk = new TreeSet<>();
    private final Dice dice;
    private final EventId room;

    Race(Dice dice) throws Refused {
      this.dice = dice;
      for (Device each : Cast.DEVICES) add(each.enrolment(), EventId.VENUE, each);
      Action founding = new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL);
      room = act(HONEST.get(0), EventId.VENUE, founding).id();
      for (Device each : Cast.DEVICES) act(each, room, new Action.Join());
    }

    void talk(Device author) throws Refused {
      if (dice.percent(20)) node.restart();
      Event credit = node.history().composeTimeCredit(author, room, 0);
      if (credit != null) add(credit, EventId.VENUE, author);
      Placed last =
          requireNonNull(node.history().room(room)).acceptedPage(true, null, 1).get(0).placed();

      RoomEvent post = act(author, room, new Action.Post("Honest", null));

      honestTalk.add(post.id());
      assertThat(placed(post.id()).time()).isGreaterThan(last.time());
      assertThat(post.citations().after())
          .allMatch(
              id -> placed(id).event().needs().isEmpty() || id.author().equals(author.user()));
    }

    /** Some are for too much, or are no credits for another reason. */
    void claimCredit(Device author) {
      long amount = dice.pick(List.of(1L, STAGE / 3, STAGE, STAGE, STAGE + 1, -STAGE));
      Body body =
          new Body.Opaque(dice.percent(90) ? 20 : 21, ByteBuffer.allocate(8).putLong(0, amount));
      Citations citations = new Citations(null, null, dice.percent(90) ? List.of() : List.of(room));
      long time = dice.percent(90) ? 1 : 2;
      add(
          author.sign(new Draft(EventId.VENUE, 0, null, time, null, citations, List.of(), body)),
          EventId.VENUE,
          author);
    }

    /** It finds the latest time that can be placed, and signs for that and for one more. */
    void push(Device author) {
      List<EventId> names = story.ids(each -> each.kind() == Kind.OPAQUE);
      Set<EventId> after =
          new TreeSet<>(dice.some(names.subList(Math.max(0, names.size() - 15), names.size()), 90));
      boolean isTalk = dice.percent(60);
      List<Placed> others =
          node.placed.values().stream()
              .filter(each -> isTalk || !Needs.isTalk(each.event()))
              .toList();
      if (dice.percent(50)) after.add(dice.pick(others).id());
      Placed previous = latestActOf(author);
      EventId basis = isTalk ? previous.membershipHandedOn() : null;
      Draft draft =
          new Draft(
              room,
              isTalk ? 0 : previous.roomEvent().sequence() + 1,
              isTalk ? null : previous.id(),
              0,
              null,
              new Citations(null, basis, List.copyOf(after)),
              List.of(),
              isTalk ? new Body.Message("Hostile") : new Body.Join(null));
      long latest = node.latestTimeOf(draft);
      add(author.sign(draft.advancedBy(latest + 1)), room, author);
      add(author.sign(draft.advancedBy(latest)), room, author);
    }

    void overdraw(Device author) {
      Body heavy = new Body.Setting("", "x".repeat(8_000));
      for (int clock = 0; clock < 5; clock++) {
        Draft draft =
            new Draft(EventId.VENUE, 0, null, clock, null, Citations.INHERITED, List.of(), heavy);
        add(author.sign(draft), EventId.VENUE, author);
      }
    }

    private Placed latestActOf(Device author) {
      return node.history().lastOfSender(room, author.user(), 99).stream()
          .filter(each -> each.roomEvent().device().equals(author.id()))
          .filter(each -> !Needs.isTalk(each.event()))
          .findFirst()
          .orElseThrow();
    }

    private RoomEvent act(Device author, EventId where, Action action) throws Refused {
      RoomEvent event = node.history().compose(author, where, action, 0);
      add(event, where, author);
      return event;
    }

    private void add(Event event, EventId where, Device signer) {
      if (story.add(event, where, signer.key())) node.offer(event);
    }

    private Placed placed(EventId id) {
      return requireNonNull(node.placed.get(id));
    }
  }
}
