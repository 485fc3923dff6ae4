package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A stranger sends a gateway the items by which hosts agree on the time, in real nodes' names. */
class HostileTimeItemsTest {
  private static final DeviceId VICTIM = Samples.GATEWAY.id();
  private static final int FRAMING_BYTES = 27;

  private final Event room = Samples.numbered(0);
  private final Rig rig = new Rig(Samples.GATEWAY, List.of(room));
  private final Random random = new Random(1);
  private final Clocks clocks = new Clocks();

  @BeforeEach
  void shareTheTime() {
    rig.sync.share(clocks);
    rig.sync.shareRoomTimes(clocks);
  }

  @ParameterizedTest
  @EnumSource
  void falseAnswersToItsOwnQuestionsAndFalseRoomTimesMoveNoClock(Link.Mode mode) {
    Tap tap = rig.attach(Link.Medium.BLUETOOTH, mode, Link.MTU_MIN);
    for (int i = 0; i < 2_000; i++) {
      List<Item.VoteQuery> asked = tap.sent(Item.VoteQuery.class);
      long nonce = asked.isEmpty() ? 0 : asked.get(asked.size() - 1).nonce();
      Device name = random.nextBoolean() ? Samples.BEN : Samples.HOME;
      rig.hear(
          tap,
          name,
          new Item.Vote(VICTIM, nonce, sixBytes(), Item.Vote.Standing.CONFIRMED, sixBytes()),
          new Item.RoomTime(VICTIM, room.id(), random.nextLong(), sixBytes()));
      rig.pass(100);
    }

    assertThat(tap.sent(Item.VoteQuery.class)).hasSizeBetween(1, 30);
    assertThat(clocks.moves).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void questionsInAHostsNameSoonGetNoMoreThanTheyPayFor(Link.Mode mode) {
    Tap tap = answersTo(() -> new Item.VoteQuery(VICTIM, sixBytes()), mode);

    assertThat(tap.sent(Item.Vote.class)).isNotEmpty();
    assertThat(tap.sent(Item.RoomTime.class)).isNotEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void falseAnswersAboutARoomsClockNeitherMoveItNorProlongTheWait(Link.Mode mode) {
    Tap tap = rig.attach(Link.Medium.BLUETOOTH, mode, Link.MTU_MIN);
    RoomTimePoll poll = rig.sync.pollRoomTimes(clocks);
    poll.ask(room.id(), room.id(), null, true);
    for (int i = 0; i < 300; i++) {
      rig.hear(
          tap, Samples.HOME, new Item.RoomTimeAnswer(VICTIM, room.id(), sixBytes(), 0, sixBytes()));
      rig.pass(100);
    }

    assertThat(tap.sent(Item.RoomTimeQuery.class)).hasSize(4);
    assertThat(poll.isAsking(room.id())).isFalse();
    assertThat(clocks.moves).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void questionsAboutARoomsClockSoonGetNoMoreThanTheyPayFor(Link.Mode mode) {
    rig.sync.pollRoomTimes(clocks);

    assertThat(
            answersTo(() -> new Item.RoomTimeQuery(VICTIM, room.id()), mode)
                .sent(Item.RoomTimeAnswer.class))
        .isNotEmpty();
  }

  private Tap answersTo(Supplier<Item> questions, Link.Mode mode) {
    Tap tap = rig.attach(Link.Medium.BLUETOOTH, mode, 244);
    long paid = 0;
    for (int i = 0; i < 2_000; i++) {
      Item question = questions.get();
      paid += 10 * Frame.encode(question).length + FRAMING_BYTES;
      rig.hear(tap, Samples.HOME, Collections.nCopies(10, question).toArray(Item[]::new));
      rig.pass(250);
    }
    assertThat(tap.sent().stream().mapToLong(item -> Frame.encode(item).length).sum())
        .isLessThan(2 * paid);
    return tap;
  }

  private long sixBytes() {
    return random.nextLong() >>> 16;
  }

  /** Those of a gateway that has rebooted, and has a room that is ahead. */
  private final class Clocks
      implements TimeExchange.Source, RoomTimeExchange.Source, RoomTimePoll.Source {
    private static final long NOW = 1_000_000;

    int moves;

    @Override
    public long nowMillis() {
      return NOW;
    }

    @Override
    public long nowMillis(EventId anyRoom) {
      return 2 * NOW;
    }

    @Override
    public long voteMillis() {
      return NOW;
    }

    @Override
    public boolean isConfirmed() {
      return false;
    }

    @Override
    public boolean differsFromWallClock() {
      return false;
    }

    @Override
    public boolean hasRebooted() {
      return true;
    }

    @Override
    public boolean needsVotes() {
      return true;
    }

    @Override
    public boolean hasVoteOf(UserId user) {
      return false;
    }

    @Override
    public int leaps() {
      return 1;
    }

    @Override
    public List<EventId> roomsAhead() {
      return List.of(room.id());
    }

    @Override
    public void told(long millis, long roundTripMillis, boolean byHome) {
      moves++;
    }

    @Override
    public void voted(UserId user, long millis, long roundTripMillis, Weight weight) {
      moves++;
    }

    @Override
    public RoomTimePoll.Reading read(EventId event) {
      return new RoomTimePoll.Reading(2 * NOW, 0);
    }

    @Override
    public boolean told(EventId event, RoomTimePoll.Reading reading) {
      moves++;
      return true;
    }

    @Override
    public boolean isMember(UserId user, EventId anyRoom) {
      return true;
    }

    @Override
    public void reached(EventId anyRoom, long millis) {
      moves++;
    }
  }
}
