package harbor.room.event;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import harbor.room.identity.PrintedBadge;
import harbor.room.identity.UserId;
import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.bouncycastle.util.encoders.Hex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FlawTest {
  @ParameterizedTest
  @MethodSource("harbor.room.event.Misfit#events")
  void aBrokenEventIsRefusedByName(Misfit misfit) {
    assertFlaw(misfit.flaw(), () -> Event.decode(Hex.decode(misfit.input())));
  }

  @ParameterizedTest
  @MethodSource("harbor.room.event.Misfit#badges")
  void aBrokenBadgeIsRefusedByName(Misfit misfit) {
    assertFlaw(misfit.flaw(), () -> PrintedBadge.parse(misfit.input()));
  }

  @Test
  void everyFlawHasACase() {
    assertThat(Stream.concat(Misfit.events().stream(), Misfit.badges().stream()).map(Misfit::flaw))
        // Only frames have unknown kinds: an event of one is well formed.
        .containsAll(EnumSet.complementOf(EnumSet.of(Flaw.UNKNOWN_KIND)));
  }

  @Test
  void anEventMayFillItsLimitButNotPassIt() {
    int room = Event.BYTES_MAX - closingThatKeeps(200).bytes().length + 200;

    assertThat(closingThatKeeps(room).bytes()).hasSize(Event.BYTES_MAX);
    assertFlaw(Flaw.TOO_LARGE, () -> closingThatKeeps(room + 1));
  }

  @Test
  void textIsLimitedInBytesNotCharacters() {
    assertThat(new Body.Message("é".repeat(4_000)).text()).hasSize(4_000);
    assertFlaw(Flaw.TOO_LARGE, () -> new Body.Message("é".repeat(4_000) + "."));
  }

  @Test
  void halfASurrogatePairIsNotSentAsAQuestionMark() {
    assertFlaw(Flaw.BAD_TEXT, () -> new Body.Message("\ud83d"));
  }

  @Test
  void aRevocationsClockIsNotSilentlyCutToSize() {
    for (long clock : new long[] {-1, Event.CLOCK_MAX + 1}) {
      assertFlaw(
          Flaw.OUT_OF_RANGE,
          () ->
              Revocation.ofBadge(
                  Samples.ORGANISER,
                  new UserId(1),
                  Revocation.Reason.STOLEN,
                  Cut.KEEPS_NOTHING,
                  clock));
    }
  }

  @Test
  void aReaderNeverStepsBackwards() {
    assertFlaw(Flaw.TRUNCATED, () -> new WireReader(new byte[4]).bytes(-1));
    assertFlaw(Flaw.TRUNCATED, () -> new WireReader(new byte[4], -1, 2));
  }

  @Test
  void anIdHasOneSpelling() {
    assertThat(EventId.parse("ab".repeat(20))).hasToString("ab".repeat(20));
    assertFlaw(Flaw.NOT_CANONICAL, () -> EventId.parse("AB".repeat(20)));
    assertFlaw(Flaw.BAD_TEXT, () -> EventId.parse("abc"));
    assertFlaw(Flaw.BAD_TEXT, () -> EventId.parse("世界".repeat(20)));
    assertFlaw(Flaw.TRUNCATED, () -> EventId.parse("ab"));
  }

  @Test
  void everyPrefixOfAnEventWithoutAFinalTextIsTruncated() {
    byte[] whole = Samples.bytesOf("ban");
    for (int length = 0; length < whole.length; length++) {
      byte[] prefix = Arrays.copyOf(whole, length);
      assertFlaw(Flaw.TRUNCATED, () -> Event.decode(prefix));
    }
  }

  static RoomEvent closingThatKeeps(int count) {
    List<UserId> kept = IntStream.range(0, count).mapToObj(UserId::new).toList();
    Body body = new Body.SetJoinRule(JoinRule.INVITE, null, kept, Cut.KEEPS_NOTHING);
    return Samples.DEVICE.sign(
        new Draft(Samples.id(1), 0, null, 0, null, Citations.INHERITED, List.of(), body));
  }

  private static void assertFlaw(Flaw flaw, ThrowingCallable attempt) {
    assertThatExceptionOfType(Malformed.class)
        .isThrownBy(attempt)
        .extracting(Malformed::flaw)
        .isEqualTo(flaw);
  }
}
