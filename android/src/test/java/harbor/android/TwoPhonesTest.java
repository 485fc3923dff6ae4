package harbor.android;

import static org.assertj.core.api.Assertions.assertThat;

import android.bluetooth.le.ScanSettings;
import android.content.Intent;
import android.os.BatteryManager;
import harbor.android.bluetooth.air.Air.Way;
import harbor.android.bluetooth.air.Chip.L2cap;
import harbor.android.bluetooth.air.OnTheAir;
import harbor.android.store.FakeKeystore;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.After;
import org.junit.Before;
import org.junit.Test;
import org.robolectric.RuntimeEnvironment;

/**
 * Two copies of the app, from the service down to android.bluetooth, with no network. Messages go
 * in and come out through the client API.
 */
public class TwoPhonesTest extends OnTheAir {
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(90);

  private final SecureRandom random = new SecureRandom();
  private final SigningKey organiser = SigningKey.generate(random);
  private final AppInstance ana = phone(7, "Ana");
  private final AppInstance ben = phone(8, "Ben");

  @Before
  public void installKeystore() {
    FakeKeystore.install();
  }

  @After
  public void stoppedTheyHoldNothingOfTheRadio() {
    for (AppInstance each : List.of(ana, ben)) {
      each.stop();
      assertThat(each.chip.held()).isEmpty();
    }
  }

  @Test
  public void theyTalkOverL2cap() {
    start();
    converse();
    onlyThisCarriedAnything(Way.L2CAP);
  }

  @Test
  public void theyTalkOverGattAtTheSmallestMtu() {
    ben.chip.l2cap = L2cap.MISSING;
    ben.chip.mtu = 23;
    start();
    converse();
    onlyThisCarriedAnything(Way.GATT);
  }

  @Test
  public void theyTalkByAdvertisingWhenNoConnectionCanBeMade() {
    for (AppInstance each : List.of(ana, ben)) {
      each.chip.extendedAdvertising = true;
      each.chip.connectable = false;
    }
    start();
    converse();
    onlyThisCarriedAnything(Way.ADVERTISING);
  }

  @Test
  public void aMessageWaitsWhileBluetoothIsOffAndLeavesWhenItIsBack() {
    start();
    String room = converse();

    ana.switchBluetooth(false);
    await(() -> ana.pulse().neighbours() == 0 && ben.pulse().neighbours() == 0);
    assertThat(ana.troubles()).containsExactly(Trouble.BLUETOOTH_OFF);
    String said = ana.api().say(room, "Still there?");
    await(() -> ana.pulse().unsent() == 1);
    assertThat(ben.api().holds(room, said)).isFalse();

    ana.switchBluetooth(true);
    await(() -> ben.api().holds(room, said) && ana.pulse().unsent() == 0);
    assertThat(ana.troubles()).isEmpty();
  }

  @Test
  public void aMessageWaitsWhileThePermissionIsRefusedAndLeavesWhenItIsGranted() {
    ana.chip.permitted = false;
    start();
    String room = ana.api().createRoom("Hall A");
    String said = ana.api().say(room, "Anybody?");
    await(() -> ana.pulse().unsent() == 1);
    assertThat(ana.troubles()).containsExactly(Trouble.BLUETOOTH_REFUSED);
    assertThat(ana.chip.held()).isEmpty();

    ana.grantPermissions();
    join(ben, room);
    await(() -> ben.api().holds(room, said) && ana.pulse().unsent() == 0);
  }

  @Test
  public void aPhoneThatIsAloneScansLessOnceItsBatteryIsLow() {
    ben.chip.permitted = false;
    start();
    await(() -> ana.chip.scanMode() == ScanSettings.SCAN_MODE_LOW_LATENCY);

    RuntimeEnvironment.getApplication()
        .sendBroadcast(
            new Intent(Intent.ACTION_BATTERY_CHANGED).putExtra(BatteryManager.EXTRA_LEVEL, 10));

    await(() -> ana.chip.scanMode() == ScanSettings.SCAN_MODE_BALANCED);
  }

  private void start() {
    ana.start();
    ben.start();
    await(() -> ana.isRunning() && ben.isRunning());
  }

  /** Returns the room. */
  private String converse() {
    String room = ana.api().createRoom("Hall A");
    String question = ana.api().say(room, "Where is the keynote?");
    join(ben, room);
    await(() -> ben.api().holds(room, question));
    String answer = ben.api().say(room, "In Hall B");
    await(() -> ana.api().holds(room, answer));
    var event = ana.api().must("GET", "rooms/" + room + "/event/" + answer, "");
    assertThat(event.at("/content/body").asText()).isEqualTo("In Hall B");
    assertThat(event.get("sender").asText()).isEqualTo("@u8:harbor");
    return room;
  }

  private void join(AppInstance phone, String room) {
    // The call waits for the neighbours, so the air must go on meanwhile.
    var api = phone.api();
    CompletableFuture<Void> listed =
        CompletableFuture.runAsync(
            () -> {
              while (!api.must("GET", "publicRooms", "").toString().contains(room))
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
            });
    await(listed::isDone);
    listed.join();
    phone.api().must("POST", "join/" + room, "{}");
  }

  private void onlyThisCarriedAnything(Way way) {
    assertThat(Way.values()).filteredOn(each -> air.bytesBy(each) > 0).containsExactly(way);
  }

  /** The nodes run in real time, so the air keeps about that pace. */
  private void await(BooleanSupplier condition) {
    long began = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - began).as("waited, in ns").isLessThan(PATIENCE_NANOS);
      for (int step = 0; step < 10; step++) {
        air.pass(10);
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
      }
    }
  }

  private AppInstance phone(int user, String name) {
    var badge = PrintedBadge.issue(organiser, new UserId(user), Role.ATTENDEE, name, random);
    return new AppInstance(badge, air.chip());
  }
}
