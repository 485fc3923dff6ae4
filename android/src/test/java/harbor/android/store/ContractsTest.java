package harbor.android.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import harbor.node.store.DamagedFileContract;
import harbor.node.store.DamagedIndexContract;
import harbor.node.store.DamagedLogContract;
import harbor.node.store.OldHistoryContract;
import harbor.node.store.PurgeContract;
import harbor.node.store.Sqlite;
import harbor.node.store.SqliteDriver;
import harbor.node.store.Store;
import harbor.node.store.StoreContract;
import harbor.node.store.WitnessContract;
import java.nio.file.Path;
import java.util.List;
import org.junit.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.annotation.Config;

/**
 * The desktop store's tests, unchanged, on Android's SQLite. They are JUnit 5's and Robolectric's
 * runner is JUnit 4's, so each set is launched from within one test.
 */
@RunWith(RobolectricTestRunner.class)
@Config(sdk = {26, 35})
public class ContractsTest {
  @Test
  public void itIsAStore() {
    assertPasses(AsStore.class);
  }

  @Test
  public void aDamagedFileIsReportedAndKept() {
    assertPasses(WithDamagedFile.class);
  }

  @Test
  public void aDamagedLogIsReportedAndKept() {
    assertPasses(WithDamagedLog.class);
  }

  @Test
  public void aDamagedIndexIsNoticed() {
    assertPasses(WithDamagedIndex.class);
  }

  @Test
  public void theWitnessNoticesLostCommits() {
    assertPasses(WithWitness.class);
  }

  @Test
  public void anOldHistoryIsMigrated() {
    assertPasses(WithOldHistory.class);
  }

  @Test
  public void whatIsErasedLeavesTheFiles() {
    assertPasses(WithErasures.class);
  }

  private static void assertPasses(Class<?> contract) {
    SummaryGeneratingListener listener = new SummaryGeneratingListener();
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request().selectors(selectClass(contract)).build(),
            listener);
    TestExecutionSummary summary = listener.getSummary();
    AssertionError failed = new AssertionError(summary.getTotalFailureCount() + " failed");
    for (TestExecutionSummary.Failure each : summary.getFailures()) {
      String name = each.getTestIdentifier().getDisplayName();
      failed.addSuppressed(new AssertionError(name, each.getException()));
    }
    if (summary.getTotalFailureCount() > 0) throw failed;
    assertThat(summary.getTestsSucceededCount())
        .isPositive()
        .isEqualTo(summary.getTestsFoundCount());
  }

  static class AsStore extends StoreContract {
    @TempDir Path folder;

    @Override
    protected Store open() {
      return Sqlite.open(new AndroidDriver(), folder.resolve("store.db"), Sqlite.NO_QUOTA);
    }
  }

  static class WithErasures extends PurgeContract {
    @TempDir Path folder;

    @Override
    protected Store open() {
      return Sqlite.open(new AndroidDriver(), folder.resolve("store.db"), Sqlite.NO_QUOTA);
    }

    @Override
    protected List<Path> folders() {
      return List.of(folder);
    }
  }

  static class WithOldHistory extends OldHistoryContract {
    @Override
    protected Store open(Path file) {
      return Sqlite.open(new AndroidDriver(), file, Sqlite.NO_QUOTA);
    }
  }

  static class WithDamagedFile extends DamagedFileContract {
    @Override
    protected SqliteDriver driver() {
      return new AndroidDriver();
    }
  }

  static class WithDamagedLog extends DamagedLogContract {
    @Override
    protected SqliteDriver driver() {
      return new AndroidDriver();
    }
  }

  static class WithDamagedIndex extends DamagedIndexContract {
    @Override
    protected SqliteDriver driver() {
      return new AndroidDriver();
    }
  }

  static class WithWitness extends WitnessContract {
    @Override
    protected SqliteDriver driver() {
      return new AndroidDriver();
    }
  }
}
