package harbor.android.bluetooth;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.android.bluetooth.air.Chip.L2cap;
import org.junit.Test;

public class AndroidRadioTest extends TwoRadios {
  @Test
  public void itWaitsForAnAdapterThatIsOff() {
    ana.switchTo(false);
    start();
    assertThat(ana.news).isEmpty();
    ana.switchTo(true);
    air.pass(1_000);
    connect();
  }

  @Test
  public void allIsClosedWhenTheAdapterGoesOffAndBuiltAnewAfter() {
    start();
    for (L2cap l2cap : new L2cap[] {L2cap.WORKS, L2cap.REFUSES}) {
      ben.chip.l2cap = l2cap;
      connect();
      ana.switchTo(false);
      air.pass(100);
      assertThat(ana.news).last().isEqualTo("off");
      assertThat(ana.chip.held()).isEmpty();
      assertThat(ben.open).isEmpty();
      ana.switchTo(true);
      air.pass(1_000);
    }
    ben.dial();
    air.passUntil(() -> !ana.open.isEmpty(), 1_000);
  }

  @Test
  public void offAndOnBeforeWeLookIsStillANewBeginning() {
    start();
    ana.switchTo(false);
    ana.switchTo(true);
    air.pass(1_000);
    assertThat(ana.news).containsExactly("on", "off", "on");
    assertThat(ana.chip.held()).contains("scan", "advertisement");
  }

  @Test
  public void callsDoNothingWhileItIsOff() {
    start();
    connect();
    var connection = ana.open.get(0);
    ana.switchTo(false);
    air.pass(100);
    ana.news.clear();
    connection.write(noise(10));
    connection.close();
    ana.dial().close();
    ana.radio.advertise(noise(10), 250);
    air.pass(20_000);
    assertThat(ana.news).isEmpty();
    assertThat(ana.chip.held()).isEmpty();
  }

  @Test
  public void aRefusedPermissionIsNoticedWhenItIsGranted() {
    ana.chip.permitted = false;
    start();
    assertThat(ana.news).isEmpty();
    ana.chip.permitted = true;
    air.pass(10_000);
    connect();
  }

  @Test
  public void aSecurityExceptionSwitchesItOffUntilItPasses() {
    start();
    connect();
    ana.chip.forbids = true;
    ana.radio.advertise(noise(5), 250);
    air.pass(60_000);
    assertThat(ana.news).containsOnlyOnce("on").last().isEqualTo("off");
    assertThat(ana.chip.held()).doesNotContain("socket", "server socket", "GATT server");
    ana.chip.forbids = false;
    air.pass(10_000);
    connect();
  }

  @Test
  public void aLastingFailureIsTriedOnceInTenSecondsHoweverOftenItIsAskedToLook() {
    ana.chip.forbids = true;
    start();
    for (int i = 0; i < 28; i++) {
      ana.radio.look();
      air.pass(1_000);
    }
    assertThat(ana.news).containsExactly("off", "off", "off");
  }

  @Test
  public void stoppingLeavesNothingBehind() {
    start();
    connect();
    ana.radio.stop();
    ana.switchTo(true);
    air.pass(20_000);
    assertThat(ana.chip.held()).isEmpty();
  }
}
