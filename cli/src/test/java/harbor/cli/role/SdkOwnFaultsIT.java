package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;

/**
 * What matrix-js-sdk gets wrong after a gap with any server, and no node at all. When a newer SDK
 * fails one of these, it has mended that fault.
 */
@Timeout(value = 60, threadMode = ThreadMode.SEPARATE_THREAD)
class SdkOwnFaultsIT {
  private StockClient sdk;

  @BeforeEach
  void start() throws Exception {
    sdk = new StockClient("node", "js-sdk-faults.js");
  }

  @AfterEach
  void stop() throws Exception {
    sdk.stop();
  }

  @Test
  void itGoesOnCountingARedactedReaction() throws Exception {
    assertThat(sdk.does("reactionsLeft", "control")).isEmpty();
    assertThat(sdk.does("reactionsLeft")).containsExactly("$vote");
  }

  @Test
  void withTimelinesItIgnoresTheOrderOfAPage() throws Exception {
    assertThat(sdk.does("orderAfterAGap", "control"))
        .containsExactly("first", "late", "known", "after");
    assertThat(sdk.does("orderAfterAGap")).containsExactly("first", "known", "late", "after");
  }

  @Test
  void itAddsAnOvertakenPageToTheWrongTimeline() throws Exception {
    assertThat(sdk.does("shownAfterARace", "control"))
        .containsExactly("old", "known", "missed", "after");
    assertThat(sdk.does("shownAfterARace")).containsExactly("old", "after");
  }
}
