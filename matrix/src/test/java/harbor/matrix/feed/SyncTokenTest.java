package harbor.matrix.feed;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.EventId;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SyncTokenTest {
  private final Random random = new Random(1);

  @Test
  void whatIsWrittenIsReadBack() {
    for (int i = 0; i < 1_000; i++) {
      SyncToken token = anyToken();

      assertThat(SyncToken.parse(token.text())).isEqualTo(token);
      assertThat(Feed.isToken(token.text())).isTrue();
      assertThat(token.text()).hasSizeLessThan(6_000);
    }
  }

  @Test
  void anyTextCanBeRead() {
    String letters = ".-0123456789abfgjnoqrtwxyz";
    for (int i = 0; i < 2_000; i++) {
      StringBuilder text = new StringBuilder(anyToken().text());
      for (int changes = 0; changes < 8; changes++)
        text.insert(
            random.nextInt(text.length()), letters.charAt(random.nextInt(letters.length())));

      assertThat(text).startsWith(SyncToken.parse(text.toString()).position());
    }
  }

  @Test
  void aTokenOfAnEarlierReleaseKeepsWhatItOwes() {
    SyncToken token = SyncToken.parse("s1f_7.a0a0b0c0d.n42.r40x0a0b0c0d.g40.q-0-0-9-.j");

    assertThat(token.position()).isEqualTo("s1f_7");
    assertThat(token.marked()).containsExactly("0a0b0c0d");
    assertThat(token.cursor()).isEqualTo(new SyncToken.Cursor(42, false));
    assertThat(token.behind().listed()).containsEntry("0a0b0c0d", 40L);
    assertThat(token.reloads().notBeforeMillis()).isEqualTo(9);
    assertThat(token.comesWithReading()).isTrue();
  }

  private SyncToken anyToken() {
    ReloadSchedule reloads = ReloadSchedule.NONE;
    for (EventId room : ids(100)) reloads = reloads.with(room, random.nextInt(1 << 30));
    return new SyncToken(
        "s1f_" + random.nextInt(1_000),
        reloads,
        ids(SyncToken.OWED_MARKS_MAX),
        ids(SyncToken.OWED_TEXTS_MAX),
        names(64),
        names(4),
        new SyncToken.Cursor(random.nextInt(1 << 30), random.nextBoolean()),
        positions(),
        positions(),
        new TreeSet<>(random.longs(random.nextInt(5), 0, 1_000).boxed().toList()),
        random.nextBoolean());
  }

  private RoomPositions positions() {
    SortedMap<String, Long> numbers = new TreeMap<>();
    for (String name : names(100)) numbers.put(name, (long) random.nextInt(20));
    return RoomPositions.from(numbers);
  }

  private Set<String> names(int countMax) {
    return new TreeSet<>(ids(countMax).stream().map(SyncToken::nameOf).toList());
  }

  private List<EventId> ids(int countMax) {
    return Stream.generate(this::anyId).limit(random.nextInt(countMax + 1)).toList();
  }

  private EventId anyId() {
    byte[] bytes = new byte[EventId.BYTES];
    random.nextBytes(bytes);
    return EventId.parse(HexFormat.of().formatHex(bytes));
  }
}
