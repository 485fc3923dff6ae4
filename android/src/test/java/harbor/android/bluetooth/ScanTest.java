package harbor.android.bluetooth;

import static org.assertj.core.api.Assertions.assertThat;

import android.bluetooth.le.ScanSettings;
import harbor.node.link.bluetooth.Radio.Duty;
import org.junit.Test;

public class ScanTest extends TwoRadios {
  @Test
  public void itStillHearsWhenAndroidWouldHaveDowngradedIt() {
    start();
    air.pass(11 * 60_000);
    ana.presences.clear();
    air.pass(1_000);
    assertThat(ana.presences).isNotEmpty();
    assertThat(ana.chip.held()).containsOnlyOnce("scan");
    assertThat(ana.chip.scansStarted()).isEqualTo(3);
  }

  @Test
  public void theLastDutyWinsWithinTheQuotaOfStarts() {
    start();
    for (int i = 0; i < 60; i++) {
      ana.radio.scan(i % 2 == 0 ? Duty.LOW : Duty.MEDIUM);
      air.pass(1_000);
    }
    air.pass(7_000);
    assertThat(ana.chip.scanMode()).isEqualTo(ScanSettings.SCAN_MODE_BALANCED);
  }

  @Test
  public void aScanThatIsOffIsNotRenewed() {
    start();
    ana.radio.scan(Duty.OFF);
    air.pass(5 * 60_000);
    assertThat(ana.chip.held()).doesNotContain("scan");
  }

  @Test
  public void failuresAreTriedAgainWithinTheQuotaOfStarts() {
    ana.chip.scansToFail = 8;
    start();
    assertThat(ana.presences).isEmpty();
    air.passUntil(() -> !ana.presences.isEmpty(), 60_000);
  }
}
