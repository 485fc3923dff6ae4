package harbor.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class NoteTest {
  private static final Note<Long> DECIMAL = new Note<>("count/", Codec.LONG);
  private static final Note<Long> HEXADECIMAL =
      DECIMAL.nextVersion(new Codec<>(text -> Long.parseLong(text, 16), Long::toHexString));

  private final Store store = new MemoryStore();

  @Test
  void theFirstVersionIsTheBareText() {
    DECIMAL.of("u7").write(store, 16L);

    assertThat(store.note("count/u7")).isEqualTo("16");
    assertThat(DECIMAL.of("u8").readOr(store, -1L)).isEqualTo(-1);
  }

  @Test
  void aLaterVersionReadsBothFormsAndWritesItsOwn() {
    DECIMAL.write(store, 16L);
    assertThat(HEXADECIMAL.read(store)).isEqualTo(16);

    HEXADECIMAL.write(store, 16L);

    assertThat(store.note("count/")).isEqualTo("#2 10");
    assertThat(HEXADECIMAL.read(store)).isEqualTo(16);
  }

  @Test
  void anUnknownVersionIsRefusedAndNotMisread() {
    HEXADECIMAL.write(store, 16L);

    assertThatThrownBy(() -> DECIMAL.read(store)).hasMessageContaining("a later Harbor");
  }

  @Test
  void aTextThatWouldPassForALaterVersionIsNotStored() {
    Note<String> note = new Note<>("text", Codec.TEXT);

    assertThatThrownBy(() -> note.write(store, "#2 10"))
        .isInstanceOf(IllegalArgumentException.class);
    assertThat(note.isIn(store)).isFalse();
  }
}
