package harbor.android.bluetooth;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.link.bluetooth.Radio;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.Test;

public class AdvertisingTest extends TwoRadios {
  @Test
  public void theLatestPresenceIsShownWithoutANewSet() {
    start();
    for (int size = 1; size <= Radio.PRESENCE_MAX; size++) ana.radio.advertise(noise(size), 250);
    air.pass(500);
    assertThat(ben.presences).last().isEqualTo(noise(Radio.PRESENCE_MAX));
    assertThat(ana.chip.setsStarted()).isEqualTo(1);
  }

  @Test
  public void itSlowsDownWithoutANewSet() {
    start();
    ana.radio.advertise(noise(5), 2_000);
    air.pass(1_000);
    ben.presences.clear();
    air.pass(20_000);
    assertThat(ben.presences).hasSizeBetween(9, 10).containsOnly(noise(5));
    assertThat(ana.chip.setsStarted()).isEqualTo(1);
  }

  @Test
  public void aSetThatWasSilencedComesBackWithTheNextPresence() {
    start();
    ana.chip.silenceAdvertising();
    ana.radio.advertise(noise(5), 250);
    air.pass(500);
    assertThat(ben.presences).last().isEqualTo(noise(5));
  }

  @Test
  public void aReportThatNeverComesDoesNotFreezeThePresence() {
    start();
    ana.chip.reportsAdvertisingData = false;
    ana.radio.advertise(noise(5), 250);
    ana.radio.advertise(noise(6), 250);
    air.pass(11_000);
    assertThat(ben.presences).last().isEqualTo(noise(6));
  }

  @Test
  public void aSetThatWasRefusedIsAskedForAgain() {
    ana.chip.setsToFail = 2;
    start();
    assertThat(ben.presences).isEmpty();
    air.passUntil(() -> !ben.presences.isEmpty(), 21_000);
  }

  @Test
  public void everyBroadcastIsHeardAndThenThereIsSilence() {
    ana.chip.extendedAdvertising = true;
    ben.chip.extendedAdvertising = true;
    start();
    List<byte[]> frames = new ArrayList<>();
    for (int i = 0; i < 30; i++) frames.add(noise(Radio.BROADCAST_MAX - i));
    for (List<byte[]> burst : List.of(frames.subList(0, 20), frames.subList(20, 30))) {
      Queue<byte[]> waiting = new ArrayDeque<>(burst);
      ana.onBroadcastDone =
          () -> {
            if (!waiting.isEmpty()) ana.radio.broadcast(waiting.remove());
          };
      ana.onBroadcastDone.run();
      air.pass(3_500);
      assertThat(ana.chip.held()).contains("silent advertisement");
    }
    assertThat(ben.overheard).containsAll(frames);
    assertThat(ana.news).containsExactly("on, broadcasts");
  }

  @Test
  public void aBroadcastThatFailsIsStillReportedAndNotSentLater() {
    ana.chip.extendedAdvertising = true;
    ben.chip.extendedAdvertising = true;
    start();
    ana.chip.setsToFail = 1;
    ana.onBroadcastDone = () -> ana.news.add("done");
    ana.radio.broadcast(noise(10));
    air.pass(30_000);
    assertThat(ana.news).containsOnlyOnce("done");
    assertThat(ben.overheard).isEmpty();
  }

  @Test
  public void anOldPhoneAndANewOneSeeEachOther() {
    ana.chip.extendedAdvertising = true;
    start();
    assertThat(ben.news).containsExactly("on");
    assertThat(ana.presences).isNotEmpty();
    assertThat(ben.presences).isNotEmpty();
  }
}
