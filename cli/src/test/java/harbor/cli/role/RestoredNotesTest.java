package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoredNotesTest {
  private static final int NOTES = 100;
  private static final String LONG = "x".repeat(100_000);

  @Test
  void aLargeStoresNotesAreHandedOverAFewAtATime(@TempDir Path data) throws IOException {
    RestoredNotes accounts = RestoredNotes.ofAccounts(data);
    try (SpilledNotes found = new SpilledNotes(data.resolve("spilled"))) {
      for (String version : new String[] {"older é=#\\", "newer", "newer"})
        for (int i = 0; i < NOTES; i++) found.add("account/u" + i, version + LONG);
      accounts.handOver(found);
    }
    Map<String, String> restored = new HashMap<>();
    CompletableFuture<Boolean> end = new CompletableFuture<>();

    // The node stops before its first commit, so this is all that was in memory at once.
    accounts.consume(
        (name, value) -> {
          restored.put(name, value);
          end.complete(true);
          return new CompletableFuture<>();
        },
        end);
    assertThat(restored).hasSizeBetween(1, NOTES / 10);
    assertThat(accounts.isWaiting()).isTrue();

    accounts.consume(
        (name, value) -> CompletableFuture.completedFuture(restored.put(name, value)),
        new CompletableFuture<>());
    assertThat(restored).hasSize(NOTES);
    assertThat(restored.values()).containsOnly("newer" + LONG + "\nolder é=#\\" + LONG);
    assertThat(accounts.isWaiting()).isFalse();
  }
}
