package harbor.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import harbor.room.offender.Offender;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

public class ArchitectureTest {
  private static final JavaClasses HARBOR =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("harbor");

  private static final JavaClasses OFFENDERS =
      new ClassFileImporter().importClasses(Offender.class, ArchitectureTest.class);

  @Test
  void eachModuleDependsOnlyOnThoseBeforeIt() {
    Architecture.DIRECTION.check(HARBOR);
  }

  @Test
  void nothingThatANodeRunsNeedsTheLab() {
    Architecture.LAB_APART.check(HARBOR);
  }

  @Test
  void noPackagesFormACycle() {
    Architecture.NO_CYCLES.check(HARBOR);
  }

  @Test
  void theProtocolIsPure() {
    Architecture.PURITY.check(HARBOR);
  }

  @Test
  void aDependencyOnALaterModuleIsCaught() {
    assertThatThrownBy(() -> Architecture.DIRECTION.check(OFFENDERS))
        .hasMessageContaining("Offender.looksUpward(");
  }

  @Test
  void aCycleIsCaught() {
    assertThatThrownBy(() -> Architecture.NO_CYCLES.check(OFFENDERS))
        .hasMessageContaining("Cycle detected");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "opensAFile",
        "namesAPath",
        "opensASocket",
        "startsAThread",
        "startsAPool",
        "runsInParallel",
        "readsTheClock",
        "passesTheClockOn",
        "readsTheDate",
        "forgetsTheSeed",
        "drawsEntropy",
        "rollsDice",
        "shuffles",
        "prints",
        "logs"
      })
  void anImpurityIsCaught(String method) {
    assertThatThrownBy(() -> Architecture.PURITY.check(OFFENDERS))
        .hasMessageContaining("Offender." + method + "(");
  }
}
