package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.sync.frame.Answer;
import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import harbor.sync.frame.Range;
import harbor.sync.link.Link;
import harbor.sync.parcel.FecBlock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** How two nodes find and mend what differs between their whole stores. */
class StoreSweepTest {
  /** The oldest first. */
  private static final List<Event> EVENTS =
      IntStream.range(0, 12_000)
          .mapToObj(Samples::ofStrangers)
          .sorted(Comparator.comparingLong(each -> Range.positionOf(0, each.id().hint())))
          .toList();

  static IntStream seeds() {
    return IntStream.rangeClosed(1, 12);
  }

  /** Each lacks a few runs of any length, and a share of the rest. */
  @ParameterizedTest
  @MethodSource("seeds")
  void twoServersEndWithTheUnionAndNeitherIsLevelBefore(int seed) {
    Random random = new Random(seed);
    Link.Mode mode = Link.Mode.values()[seed % 2];
    List<Event> ofOne = someOf(random);
    List<Event> ofOther = someOf(random);
    long union = Stream.concat(ofOne.stream(), ofOther.stream()).distinct().count();
    Meeting.Side one = new Meeting.Side(Samples.GATEWAY, ofOne, mode);
    Meeting.Side other = new Meeting.Side(Samples.HOME, ofOther, mode);

    new Meeting(one, other)
        .last(
            600_000,
            () -> {
              for (Meeting.Side side : List.of(one, other))
                if (side.rig.sync.progress().isLevel() && !side.rig.sync.progress().knowsOfGaps())
                  assertThat(side.count()).isEqualTo(union);
              return one.count() + other.count() == 2 * union;
            });

    assertThat(List.of(one.count(), other.count())).containsOnly((int) union);
  }

  @Test
  void twoEventsWithOneHintAreFoundThoughCountsAndSumsAgree() {
    List<Meeting.Side> sides = new ArrayList<>();
    for (Event twin : Samples.twins(20)) {
      List<Event> held = new ArrayList<>(EVENTS.subList(0, 2_000));
      held.add(twin);
      sides.add(
          new Meeting.Side(sides.isEmpty() ? Samples.ANA : Samples.BEN, held, Link.Mode.UNICAST));
    }

    new Meeting(sides.get(0), sides.get(1)).last(60_000, () -> false);

    assertThat(sides).extracting(Meeting.Side::count).containsOnly(2_002);
  }

  @Test
  void eventsThatAreRefusedDoNotHoldUpThoseBehindThem() {
    Meeting.Side gateway = new Meeting.Side(Samples.GATEWAY, List.of(), Link.Mode.UNICAST);
    gateway.rig.forged.addAll(EVENTS.subList(0, 200));

    new Meeting(new Meeting.Side(Samples.ANA, EVENTS, Link.Mode.UNICAST), gateway)
        .last(600_000, () -> gateway.count() == EVENTS.size() - 200);

    assertThat(gateway.count()).isEqualTo(EVENTS.size() - 200);
  }

  @Test
  void aListingSurvivesTheLossOfAnyFifthOfItsFrames() {
    Rig hub = new Rig(Samples.ANA, EVENTS.subList(0, 2_000));
    Tap air = hub.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, Meeting.MTU);
    List<Item.Reply> parts = new ArrayList<>(askForAll(hub, air, Samples.BEN, 1));
    Collections.shuffle(parts, new Random(1));
    NavigableMap<Integer, byte[]> heard = new TreeMap<>();
    for (Item.Reply part : parts.subList(parts.size() / 5, parts.size()))
      heard.put(part.index(), part.bytes());

    byte[] answer = FecBlock.from(parts.get(0).parts(), heard).contents().get(0);

    assertThat(Answer.decode(answer).names()).hasSize(2_000);
  }

  @Test
  void ofTwoWhoAskAtOnceTheSecondIsSentAwayButOnlyOnce() {
    Rig hub = new Rig(Samples.ANA, EVENTS.subList(0, 1_000));
    Tap air = hub.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, Meeting.MTU);

    assertThat(askForAll(hub, air, Samples.BEN, 1)).hasSizeGreaterThan(15);
    assertThat(askForAll(hub, air, Samples.CY, 2))
        .singleElement()
        .matches(reply -> Answer.decode(reply.bytes()).form() == Answer.Form.BUSY);
    askForAll(hub, air, Samples.BEN, 3);
    assertThat(askForAll(hub, air, Samples.CY, 4)).hasSizeGreaterThan(15);
  }

  private static List<Item.Reply> askForAll(Rig hub, Tap air, Device asker, int tag) {
    Question all =
        new Question.Compare(Question.STORE, Range.ALL, 0, List.of(0), Question.Compare.LISTED_MAX);
    hub.hear(air, asker, new Item.Query(Samples.ANA.id(), tag, 0, false, 0, all));
    hub.pass(1_000);
    return air.sent(Item.Reply.class).stream().filter(reply -> reply.tag() == tag).toList();
  }

  private static List<Event> someOf(Random random) {
    List<Event> some = new ArrayList<>(EVENTS);
    for (int runs = random.nextInt(4); runs > 0; runs--) {
      int from = random.nextInt(some.size());
      some.subList(from, Math.min(some.size(), from + (1 << random.nextInt(13)))).clear();
    }
    double share = Math.pow(0.2, 1 + random.nextInt(6));
    some.removeIf(event -> random.nextDouble() < share);
    return some;
  }
}
