package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.sync.frame.Fragments;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import harbor.sync.frame.Range;
import harbor.sync.held.HeldRooms;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stranger's items about single rooms, sleep, storage and time, sent to a whole {@link Sync}. */
class HostileItemsTest {
  private static final int FRAMING_BYTES = 27;

  private final List<Event> events = IntStream.range(0, 300).mapToObj(Samples::numbered).toList();
  private final Rig rig = new Rig(Samples.ANA, events);
  private final Random random = new Random(1);

  private static final class ConfirmedTime implements TimeExchange.Source {
    @Override
    public long nowMillis() {
      return Event.CLOCK_MAX;
    }

    @Override
    public boolean isConfirmed() {
      return true;
    }

    @Override
    public boolean differsFromWallClock() {
      return false;
    }

    @Override
    public void told(long millis, long roundTripMillis, boolean byHome) {}

    @Override
    public long voteMillis() {
      return Event.CLOCK_MAX;
    }

    @Override
    public boolean needsVotes() {
      return false;
    }

    @Override
    public boolean hasVoteOf(UserId user) {
      return false;
    }

    @Override
    public void voted(UserId user, long millis, long roundTripMillis, Weight weight) {}
  }

  /** The rig fails if sync throws, spins or overfills a frame. */
  @ParameterizedTest
  @ValueSource(ints = {Link.MTU_MIN, Fragments.FRAME_BYTES_MIN})
  void anyMixOfThemIsAnsweredInFramesThatFit(int mtu) {
    rig.sync.share(new ConfirmedTime());
    List<Tap> taps =
        List.of(
            rig.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, mtu),
            rig.attach(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, mtu),
            rig.attach(Link.Medium.WIFI, Link.Mode.BROADCAST, 1_200),
            rig.attach(Link.Medium.WIFI, Link.Mode.UNICAST, 1_200),
            rig.attach(Link.Medium.INTERNET, Link.Mode.UNICAST, Link.STREAM_MTU));
    RandomItems others = new RandomItems(random, events);
    for (int i = 0; i < 4_000; i++) {
      Device sender = random.nextBoolean() ? Samples.BEN : Samples.HOME;
      Tap tap = taps.get(random.nextInt(taps.size()));
      rig.hear(tap, sender, anyItem(), random.nextInt(3) == 0 ? others.next() : anyItem());
      rig.pass(random.nextInt(200));
    }

    assertThat(taps.get(0).sent(Item.Reply.class)).anyMatch(reply -> reply.parts() > 1);
    assertThat(taps.get(0).sent(Item.TimeAnswer.class)).isNotEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void aClaimToHoldNothingOfARoomSoonGetsNoMoreThanItPaysFor(Link.Mode mode) {
    assertRationed(
        mode,
        () ->
            query(
                Samples.ANA.id(),
                new Question.Compare(
                    HeldRooms.VENUE, Range.ALL, 0, hints(5), Question.Compare.LISTED_MAX)));
  }

  @ParameterizedTest
  @EnumSource
  void requestsForARoomsEventsSoonGetNoMoreThanTheyPayFor(Link.Mode mode) {
    assertRationed(mode, () -> new Item.Get(Samples.ANA.id(), random.nextBoolean(), hints(8)));
  }

  @Test
  void aForgedClaimThatAPeerCannotStoreLapses() {
    List<Boolean> verdicts = new ArrayList<>();
    Link link = wifiThatNotes(verdicts);
    hear(link, new Item.Storage(false));
    assertThat(verdicts).containsExactly(false);

    talkFor(link, 310);
    assertThat(verdicts).containsExactly(false, true);
  }

  @Test
  void aTrueClaimOutlastsTheLossOfThreeRepeats() {
    List<Boolean> verdicts = new ArrayList<>();
    Link link = wifiThatNotes(verdicts);
    for (int i = 0; i < 3; i++) {
      hear(link, new Item.Storage(false));
      talkFor(link, 240);
    }
    assertThat(verdicts).containsExactly(false);
  }

  @Test
  void aTrueClaimStandsThoughThePeerAsksForItsOwnEvents() {
    List<Boolean> verdicts = new ArrayList<>();
    Link link = wifiThatNotes(verdicts);
    hear(link, new Item.Storage(false));
    hear(link, new Item.Recall(0));
    assertThat(verdicts).containsExactly(false);
  }

  private void assertRationed(Link.Mode mode, Supplier<Item> lie) {
    Tap tap = rig.attach(Link.Medium.BLUETOOTH, mode, 244);
    if (mode == Link.Mode.BROADCAST) rig.attach(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, 244);
    long paid = 0;
    for (int i = 0; i < 6_000; i++) {
      if (i == 4_000) {
        assertThat(tap.sent())
            .anyMatch(
                each ->
                    each instanceof Item.Slice
                        || each instanceof Item.Have
                        || (each instanceof Item.Reply reply && reply.parts() > 1));
        tap.sent().clear();
        paid = 0;
      }
      Item item = lie.get();
      paid += Frame.encode(item).length + FRAMING_BYTES;
      int before = tap.sent().size();
      rig.hear(tap, Samples.BEN, item);
      rig.pass(250);
      // A connection would otherwise stop for its window, and the ration would go untested.
      if (mode == Link.Mode.UNICAST)
        for (Item each : List.copyOf(tap.sent().subList(before, tap.sent().size())))
          if (each instanceof Item.Ping ping)
            rig.hear(tap, Samples.BEN, new Item.Pong(null, ping.serial()));
    }
    assertThat(tap.sent().stream().mapToLong(item -> Frame.encode(item).length).sum())
        .isLessThan(6 * paid);
  }

  private Link wifiThatNotes(List<Boolean> verdicts) {
    Link link =
        new Link() {
          @Override
          public Medium medium() {
            return Medium.WIFI;
          }

          @Override
          public Mode mode() {
            return Mode.UNICAST;
          }

          @Override
          public int mtu() {
            return 1_200;
          }

          @Override
          public void send(long peer, byte[] frame) {}

          @Override
          public void setWorking(long peer, boolean working) {
            verdicts.add(working);
          }
        };
    rig.sync.attach(link);
    rig.sync.peerCame(link, Rig.PEER);
    return link;
  }

  private void talkFor(Link link, int seconds) {
    for (int second = 0; second < seconds; second += 10) {
      rig.pass(10_000);
      hear(link, new Item.Ping(null, 1));
    }
  }

  private void hear(Link link, Item item) {
    Frame frame =
        new Frame(Frame.tagOf(Samples.BEN.venue()), Samples.BEN.id(), false, List.of(item));
    rig.sync.heard(link, Rig.PEER, frame.encode());
  }

  private Item anyItem() {
    boolean flag = random.nextBoolean();
    return switch (random.nextInt(9)) {
      case 0 ->
          flag
              ? new Item.Offer(to(), true, hints(random.nextInt(45)))
              : new Item.Manifest(
                  to(), true, random.nextBoolean(), Range.ALL, hints(1 + random.nextInt(40)));
      case 1 -> new Item.Asleep();
      case 2 -> new Item.Storage(flag);
      case 3 -> new Item.TimeQuery(to(), random.nextInt(1 << 24));
      case 4 -> new Item.TimeAnswer(to(), random.nextInt(1 << 24), random.nextLong() >>> 16);
      case 5 -> new Item.Get(to(), flag, hints(random.nextInt(45)));
      default -> {
        int bits = random.nextBoolean() ? 0 : random.nextInt(16);
        int[] counts = {0, Integer.MAX_VALUE, (events.size() >> bits) + random.nextInt(60)};
        yield query(
            to(),
            new Question.Compare(
                random.nextInt(4) == 0 ? HeldRooms.PEOPLE : HeldRooms.VENUE,
                bits == 0 ? Range.ALL : new Range(0, (1 << 15) >> bits),
                counts[random.nextInt(3)],
                hints(1 + random.nextInt(Question.Compare.SUMS_MAX)),
                flag ? 0 : random.nextInt(Question.Compare.LISTED_MAX)));
      }
    };
  }

  private Item query(@Nullable DeviceId to, Question question) {
    return new Item.Query(
        to, random.nextInt(1 << 16), 0, random.nextBoolean(), random.nextInt(3), question);
  }

  private List<Integer> hints(int count) {
    return random.ints(count, 0, events.size()).mapToObj(i -> events.get(i).id().hint()).toList();
  }

  private @Nullable DeviceId to() {
    return random.nextInt(4) == 0 ? null : Samples.ANA.id();
  }
}
