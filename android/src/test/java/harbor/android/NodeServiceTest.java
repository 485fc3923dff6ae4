package harbor.android;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.robolectric.Shadows.shadowOf;

import android.app.ForegroundServiceStartNotAllowedException;
import android.app.Notification;
import android.app.Service;
import android.bluetooth.BluetoothAdapter;
import android.content.ComponentName;
import android.content.Intent;
import android.content.pm.PackageManager;
import android.content.pm.ServiceInfo;
import android.os.BatteryManager;
import android.os.PowerManager;
import harbor.android.notice.StatusNotice;
import harbor.android.store.Vault;
import harbor.room.identity.Role;
import harbor.sync.link.Power;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.Rule;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.Robolectric;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.shadows.ShadowPowerManager;

@RunWith(RobolectricTestRunner.class)
public class NodeServiceTest {
  @Rule public final Handset phone = new Handset();

  @Test
  public void runsInTheForegroundAndCountsTheMessagesThatHaveNotLeft() {
    Caller ana = new Caller(phone.enrol());

    assertThat(shadowOf(phone.service()).getLastForegroundNotificationId())
        .isEqualTo(StatusNotice.ID);
    assertThat(phone.service().getForegroundServiceType())
        .isEqualTo(ServiceInfo.FOREGROUND_SERVICE_TYPE_CONNECTED_DEVICE);
    assertThat(ShadowPowerManager.getLatestWakeLock().isHeld()).isFalse();
    assertThat(phone.status()).isEqualTo("No messages are waiting | Nobody is in reach");

    String room = ana.createRoom("Hall A");
    ana.say(room, "one");
    phone.await(() -> phone.status().startsWith("1 message has not left this phone"));
    ana.say(room, "two");
    phone.await(() -> phone.status().startsWith("2 messages have not left this phone"));
  }

  /** The old node is closed in order here. What a real kill does to a store is the store's test. */
  @Test
  public void restartedByAndroidItHasItsMessagesAndItsOriginButANewToken() {
    Door before = phone.enrol();
    String room = new Caller(before).createRoom("Hall A");
    String said = new Caller(before).say(room, "one");
    phone.destroyService();

    assertThat(phone.command(null)).isEqualTo(Service.START_STICKY);

    Door after = phone.running();
    assertThat(after.origin()).isEqualTo(before.origin());
    assertThat(new Caller(after).holds(room, said)).isTrue();
    assertThat(phone.status()).startsWith("1 message has not left");
    assertThat(new Caller(before).call("GET", "v3/sync", "").status()).isEqualTo(401);
  }

  @Test
  public void comesBackAfterARebootAndAfterAnUpdate() {
    phone.broadcast(Intent.ACTION_BOOT_COMPLETED);
    assertThat(phone.hasService()).as("without a badge").isFalse();
    phone.enrol();

    for (String action : List.of(Intent.ACTION_BOOT_COMPLETED, Intent.ACTION_MY_PACKAGE_REPLACED)) {
      phone.destroyService();
      phone.broadcast(action);
      assertThat(
              new Caller(phone.running()).must("GET", "account/whoami", "").get("user_id").asText())
          .isEqualTo("@u7:harbor");
    }
  }

  @Test
  public void stoppedByItsOwnerItLetsGoOfEverythingAndStaysOff() throws Exception {
    Door door = phone.enrol();
    phone.turnScreenOn(false);
    phone.await(() -> ShadowPowerManager.getLatestWakeLock().isHeld());
    Notification notice = shadowOf(phone.notifications()).getNotification(StatusNotice.ID);

    phone.command(shadowOf(notice.actions[0].actionIntent).getSavedIntent());
    phone.broadcast(Intent.ACTION_BOOT_COMPLETED);

    assertThat(phone.hasService()).isFalse();
    assertThat(phone.app.state()).isEqualTo(new NodeState.Stopped());
    assertThat(phone.notifications().getActiveNotifications()).isEmpty();
    assertThat(ShadowPowerManager.getLatestWakeLock().isHeld()).isFalse();
    assertThat(phone.callbacks()).isEmpty();
    assertThatThrownBy(() -> new Socket(InetAddress.getLoopbackAddress(), door.port()).close())
        .isInstanceOf(IOException.class);
    new Vault(phone.app).close();

    NodeService.start(phone.app);
    phone.running();
    assertThat(new Preferences(phone.app).isSwitchedOff()).isFalse();
  }

  @Test
  public void anotherAppGetsNothingFromTheApi() {
    Door door = phone.enrol();
    List<String> paths =
        List.of(
            "v3/sync",
            "v3/publicRooms",
            "v3/account/whoami",
            "unstable/chat.harbor/status",
            "unstable/chat.harbor/overview");

    for (String guess : List.of("", Door.at(0).token())) {
      Caller other = new Caller(new Door(door.port(), guess));
      for (String path : paths)
        assertThat(other.call("GET", path, "").status()).as(path).isEqualTo(401);
      assertThat(other.call("POST", "v3/createRoom", "{}").status()).isEqualTo(401);
    }
    for (String path : paths)
      assertThat(new Caller(door).call("GET", path, "").status()).as(path).isEqualTo(200);
    // A server on every address would answer on this one too.
    assertThatThrownBy(
            () ->
                new Socket(InetAddress.getByAddress(new byte[] {127, 0, 0, 2}), door.port())
                    .close())
        .isInstanceOf(IOException.class);
  }

  @Test
  public void anotherAppCannotReachTheService() throws Exception {
    PackageManager packages = phone.app.getPackageManager();

    assertThat(packages.getServiceInfo(new ComponentName(phone.app, NodeService.class), 0).exported)
        .isFalse();
    assertThat(
            packages.getReceiverInfo(new ComponentName(phone.app, BootReceiver.class), 0).exported)
        .isFalse();
  }

  @Test
  public void waitsForItsPortWhileAnotherAppHoldsIt() throws Exception {
    int port = phone.enrol().port();
    phone.destroyService();

    try (ServerSocket squatter = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      NodeService.start(phone.app);
      assertThat(phone.awaitState(NodeState.Failed.class).failure()).isEqualTo(Failure.PORT_TAKEN);
      assertThat(phone.status()).startsWith("Another app is in the way");
      assertThat(squatter.isBound()).isTrue();
    }
    phone.pass(NodeService.RETRY_MILLIS);

    assertThat(phone.running().port()).isEqualTo(port);
  }

  @Test
  public void keepsNothingOfTheBadgesSecret() throws Exception {
    phone.enrol();
    phone.destroyService();

    assertThat(phone.app.offered()).isNull();
    String seed =
        new String(phone.ana.secret().seed(), java.nio.charset.StandardCharsets.ISO_8859_1);
    String codesEnd = phone.ana.code().substring(phone.ana.code().length() - 20);
    try (var all = Files.walk(phone.app.getDataDir().toPath())) {
      List<Path> files = all.filter(Files::isRegularFile).toList();
      assertThat(files)
          .extracting(file -> file.getFileName().toString())
          .contains("device", "harbor.db", "shell.xml");
      for (Path file : files) {
        assertThat(Files.readString(file, java.nio.charset.StandardCharsets.ISO_8859_1))
            .doesNotContain(seed, codesEnd);
      }
    }
  }

  @Test
  public void saysWhenBluetoothIsOffAndWhenItIsBack() {
    phone.enrol();

    shadowOf(phone.bluetooth()).setEnabled(false);
    phone.broadcast(BluetoothAdapter.ACTION_STATE_CHANGED);
    assertThat(phone.status()).contains("Bluetooth is off");

    shadowOf(phone.bluetooth()).setEnabled(true);
    phone.broadcast(BluetoothAdapter.ACTION_STATE_CHANGED);
    assertThat(phone.status()).contains("Nobody is in reach");
  }

  @Test
  public void runsWithEveryPermissionRefusedAndSaysSo() {
    shadowOf(phone.app).denyPermissions(Permissions.atFirstStart().toArray(new String[0]));

    new Caller(phone.enrol()).createRoom("Hall A");

    assertThat(phone.status()).contains("Harbor may not use Bluetooth");
  }

  @Test
  public void theBatteryIsLowAtAFifthUnlessItCharges() {
    try (Surroundings surroundings = new Surroundings(phone.app, () -> {})) {
      battery(21, 0);
      assertThat(surroundings.isBatteryLow()).isFalse();
      battery(20, 0);
      assertThat(surroundings.isBatteryLow()).isTrue();
      battery(5, BatteryManager.BATTERY_PLUGGED_USB);
      assertThat(surroundings.isBatteryLow()).isFalse();
      shadowOf(phone.app.getSystemService(PowerManager.class)).setIsPowerSaveMode(true);
      assertThat(surroundings.isBatteryLow()).isTrue();
    }
  }

  @Test
  public void thePowerFollowsTheScreenAndTheCharger() {
    try (Surroundings surroundings = new Surroundings(phone.app, () -> {})) {
      assertThat(surroundings.power()).isEqualTo(Power.SCREEN_ON);
      battery(50, BatteryManager.BATTERY_PLUGGED_USB);
      assertThat(surroundings.power()).isEqualTo(Power.MAINS);
      phone.turnScreenOn(false);
      assertThat(surroundings.power()).isEqualTo(Power.SCREEN_OFF);
    }
  }

  @Test
  public void refusedTheForegroundItRunsOnAndAsksToBeOpenedOnceAndroidEndsIt() {
    phone.enrol();
    phone.destroyService();
    var service = Robolectric.buildService(NodeService.class).create();
    shadowOf(service.get())
        .setThrowInStartForeground(new ForegroundServiceStartNotAllowedException("restricted"));

    service.get().onStartCommand(null, 0, 0);

    new Caller(phone.running()).createRoom("Hall A");
    assertThat(phone.status()).contains("Android will stop Harbor");
    service.destroy();
    assertThat(shadowOf(phone.notifications()).getAllNotifications())
        .map(Handset::wordsOf)
        .containsExactly("Harbor is off | Nothing is sent or received. Tap to mend it.");
  }

  @Test
  public void aKeyThatSeemedLostIsUsedOnceItIsBack() {
    phone.enrol();
    phone.destroyService();
    Runnable giveBack = phone.keystore.loseKeys();
    NodeService.start(phone.app);
    assertThat(phone.awaitState(NodeState.Failed.class).failure()).isEqualTo(Failure.KEY_LOST);

    giveBack.run();
    phone.pass(NodeService.RETRY_MILLIS);

    phone.running();
  }

  @Test
  public void eachPersonFindsTheirOwnOriginAgainAndSoTheirDrafts() {
    String anas = phone.enrol().origin();

    assertThat(phone.enrol(phone.badge(8, Role.ATTENDEE, "Ben")).origin()).isNotEqualTo(anas);
    assertThat(phone.enrol().origin()).isEqualTo(anas);
  }

  private void battery(int percent, int plugged) {
    phone.app.sendBroadcast(
        new Intent(Intent.ACTION_BATTERY_CHANGED)
            .putExtra(BatteryManager.EXTRA_LEVEL, percent)
            .putExtra(BatteryManager.EXTRA_PLUGGED, plugged));
    phone.settle();
  }
}
