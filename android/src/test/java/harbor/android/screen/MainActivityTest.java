package harbor.android.screen;

import static org.assertj.core.api.Assertions.assertThat;
import static org.robolectric.Shadows.shadowOf;

import android.Manifest;
import android.app.Activity;
import android.bluetooth.BluetoothAdapter;
import android.content.Context;
import android.content.Intent;
import android.net.NetworkCapabilities;
import android.net.Uri;
import android.provider.Settings;
import android.util.AndroidRuntimeException;
import android.webkit.WebSettings;
import android.webkit.WebView;
import harbor.android.Caller;
import harbor.android.Door;
import harbor.android.Failure;
import harbor.android.Handset;
import harbor.android.NodeState;
import harbor.android.Permissions;
import harbor.android.Preferences;
import harbor.android.R;
import harbor.room.identity.Role;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.Rule;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.Robolectric;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.annotation.Config;
import org.robolectric.annotation.GraphicsMode;
import org.robolectric.annotation.Implementation;
import org.robolectric.annotation.Implements;
import org.robolectric.shadows.ShadowNetwork;
import org.robolectric.shadows.ShadowWebSettings;

@RunWith(RobolectricTestRunner.class)
@GraphicsMode(GraphicsMode.Mode.NATIVE)
@Config(qualifiers = "w390dp-h844dp")
public class MainActivityTest {
  @Rule public final Handset phone = new Handset();

  @Test
  public void fromAScannedBadgeToTheChat() throws Exception {
    shadowOf(phone.app).denyPermissions(Permissions.atFirstStart().toArray(new String[0]));
    Screen screen = new Screen(phone, null);
    assertThat(screen.address()).isEqualTo(ScanSite.PAGE);
    assertThat(phone.hasService()).isFalse();

    assertThat(screen.bridge().offerBadge("http://192.168.1.2:8008/#badge=" + phone.ana.code()))
        .isEmpty();
    phone.settle();
    assertThat(screen.text(R.id.title)).isEqualTo("Join as Ana?");
    screen.photograph("join");
    screen.press(R.id.first, "Join");

    Door door = phone.running();
    assertThat(screen.text(R.id.text)).contains("by Bluetooth", "Notifications tell you");
    assertThat(shadowOf(screen.activity).getLastRequestedPermission())
        .as("before the reason")
        .isNull();
    screen.photograph("permissions");
    screen.press(R.id.first, "Continue");
    assertThat(screen.answerPermissions(true))
        .contains(Manifest.permission.BLUETOOTH_SCAN, Manifest.permission.POST_NOTIFICATIONS);

    assertThat(screen.address())
        .isEqualTo("http://127.0.0.1:" + door.port() + "/#token=" + door.token());
    assertThat(screen.text(R.id.trouble)).isEmpty();
    assertThat(phone.status()).contains("Nobody is in reach");
  }

  @Test
  public void takesNoBadgeButAPersonsWholeOne() {
    Bridge bridge = new Screen(phone, null).bridge();

    assertThat(bridge.offerBadge("https://example.org/100%")).contains("not the code");
    assertThat(bridge.offerBadge(phone.ana.code().substring(0, 90))).contains("damaged");
    assertThat(bridge.offerBadge(phone.badge(1, Role.GATEWAY, "Lobby").code()))
        .contains("not for a phone");
    phone.settle();
    assertThat(phone.app.offered()).isNull();
  }

  @Test
  public void aLinkChangesNothingWithoutAYesAndItsSecretIsNotPassedOn() throws Exception {
    Door door = phone.enrol();
    String code = phone.badge(9, Role.ATTENDEE, "Eve").code();
    Intent shared =
        new Intent(Intent.ACTION_SEND)
            .setType("text/plain")
            .putExtra(Intent.EXTRA_TEXT, "https://chat.example/#badge=" + Uri.encode(code));

    for (Intent link : List.of(new Intent(Intent.ACTION_VIEW, Uri.parse(code)), shared)) {
      assertThat(phone.app.getPackageManager().queryIntentActivities(link, 0))
          .extracting(each -> each.activityInfo.name)
          .containsExactly(BadgeLinkActivity.class.getName());
      Activity taker = Robolectric.buildActivity(BadgeLinkActivity.class, link).create().get();
      Intent next = shadowOf(taker).getNextStartedActivity();
      assertThat(taker.isFinishing()).isTrue();
      assertThat(next.getData()).isNull();
      assertThat(next.getExtras()).isNull();

      Screen screen = new Screen(phone, next);
      assertThat(screen.text(R.id.text)).contains("already has a badge");
      screen.photograph("replace");
      screen.press(R.id.second, "Cancel");
      assertThat(phone.app.offered()).isNull();
      assertThat(phone.running()).isEqualTo(door);
    }
  }

  @Test
  public void thePageIsGoneBeforeThePortIsFreeEvenIfItWasHidden() throws Exception {
    Screen screen = chat();
    WebView page = screen.web();
    screen.controller.pause().stop();
    CompletableFuture<Boolean> closing = new CompletableFuture<>();
    Door door = phone.running();
    phone.app.observe(
        () -> {
          if (phone.app.state() instanceof NodeState.Stopped) {
            closing.complete(
                shadowOf(page).wasDestroyCalled()
                    && new Caller(door).call("GET", "versions", "").status() == 200);
          }
        });

    phone.destroyService();

    assertThat(closing).isCompletedWithValue(true);
  }

  @Test
  public void loadsNothingFromAnAppThatHasTakenThePort() throws Exception {
    int port = phone.enrol().port();
    new Preferences(phone.app).notePermissionsExplained();
    phone.destroyService();

    try (ServerSocket squatter = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      Screen screen = new Screen(phone, null);
      assertThat(screen.hasPage()).isFalse();
      phone.awaitState(NodeState.Failed.class);
      assertThat(screen.hasPage()).isFalse();
      screen.photograph("port-taken");

      screen.press(R.id.first, "Use another port");
      assertThat(phone.running().port()).isNotEqualTo(squatter.getLocalPort());
      assertThat(screen.address()).startsWith(phone.running().origin() + "/");
    }
  }

  @Test
  @Config(qualifiers = "+night")
  public void bluetoothOffIsShownWithTheWayToTurnItOn() throws Exception {
    Screen screen = chat();
    WebView page = screen.web();

    shadowOf(phone.bluetooth()).setEnabled(false);
    phone.broadcast(BluetoothAdapter.ACTION_STATE_CHANGED);
    assertThat(screen.text(R.id.trouble)).startsWith("Bluetooth is off");
    screen.photograph("bluetooth-off-dark");
    screen.press(R.id.mend, "Turn on");
    assertThat(shadowOf(screen.activity).getNextStartedActivity().getAction())
        .isEqualTo(BluetoothAdapter.ACTION_REQUEST_ENABLE);

    shadowOf(phone.bluetooth()).setEnabled(true);
    phone.broadcast(BluetoothAdapter.ACTION_STATE_CHANGED);
    assertThat(screen.text(R.id.trouble)).isEmpty();
    assertThat(screen.web()).isSameAs(page);
  }

  @Test
  public void bluetoothRefusedForGoodLeadsToTheSettings() throws Exception {
    shadowOf(phone.app).denyPermissions(Manifest.permission.BLUETOOTH_SCAN);
    Screen screen = chat();
    assertThat(screen.text(R.id.trouble)).startsWith("Harbor may not use Bluetooth");
    screen.photograph("bluetooth-refused");

    screen.press(R.id.mend, "Allow");
    screen.agreeTo("from phone to phone");
    screen.answerPermissions(false);
    screen.agreeTo("in the settings");

    assertThat(shadowOf(screen.activity).getNextStartedActivity().getAction())
        .isEqualTo(Settings.ACTION_APPLICATION_DETAILS_SETTINGS);
    screen.press(R.id.dismiss, "Not now");
    assertThat(screen.text(R.id.trouble)).isEmpty();
  }

  @Test
  @Config(qualifiers = "+night")
  public void aLostKeyIsMendedByScanningAgainAndKeepsHistoryAndOrigin() throws Exception {
    Door before = phone.enrol();
    String room = new Caller(before).createRoom("Hall A");
    String said = new Caller(before).say(room, "one");
    phone.destroyService();
    phone.keystore.loseKeys();

    Screen screen = new Screen(phone, null);
    phone.awaitState(NodeState.Failed.class);
    screen.photograph("key-lost-dark");
    screen.press(R.id.first, "Scan your badge");
    assertThat(screen.bridge().offerBadge(phone.ana.code())).isEmpty();
    phone.settle();
    screen.press(R.id.first, "Join");

    assertThat(phone.running().origin()).isEqualTo(before.origin());
    assertThat(new Caller(phone.running()).holds(room, said)).isTrue();
  }

  @Test
  public void aDamagedStoreIsSetAsideOnlyWhenItsOwnerSaysSo() throws Exception {
    phone.enrol();
    phone.destroyService();
    Path database;
    try (Stream<Path> files = Files.walk(phone.app.getNoBackupFilesDir().toPath())) {
      database = files.filter(each -> each.endsWith("harbor.db")).findFirst().orElseThrow();
    }
    Files.writeString(database, "x".repeat(8_192));

    Screen screen = new Screen(phone, null);
    assertThat(phone.awaitState(NodeState.Failed.class).failure()).isEqualTo(Failure.DAMAGED);
    assertThat(database).hasContent("x".repeat(8_192));
    screen.press(R.id.first, "Start afresh");

    phone.running();
  }

  @Test
  public void aNotificationOpensItsRoomAndAnotherAppCannotSteerThePage() {
    String room = "!" + "ab".repeat(20) + ":harbor";
    Screen screen = chat();
    String signIn = screen.address();

    deliver(screen, room);
    assertThat(screen.address()).as("until the page has its token").isEqualTo(signIn);
    shadowOf(screen.web()).getWebViewClient().onPageFinished(screen.web(), signIn);
    deliver(screen, room + "/../#token=x");

    assertThat(screen.address()).isEqualTo(phone.running().origin() + "/#/room/" + room);
  }

  @Test
  public void itAsksToBeExemptFromBatteryOptimisation() throws Exception {
    phone.exemptFromBatteryOptimisation(false);
    Screen screen = chat();
    screen.photograph("battery");

    screen.press(R.id.mend, "Allow");

    Intent asked = shadowOf(screen.activity).getNextStartedActivity();
    assertThat(asked.getAction()).isEqualTo(Settings.ACTION_REQUEST_IGNORE_BATTERY_OPTIMIZATIONS);
    assertThat(asked.getDataString()).isEqualTo("package:" + phone.app.getPackageName());
    assertThat(phone.status()).endsWith("Nobody is in reach");
  }

  @Test
  public void wifiWithoutInternetLeadsToTheSettings() throws Exception {
    Screen screen = chat();
    NetworkCapabilities unvalidated = new NetworkCapabilities();
    phone
        .callbacks()
        .forEach(each -> each.onCapabilitiesChanged(ShadowNetwork.newInstance(100), unvalidated));

    phone.pass(20_000);
    phone.await(() -> screen.text(R.id.trouble).contains("stay connected"));
    screen.photograph("wifi-without-internet");
    screen.press(R.id.mend, "Wi-Fi settings");

    assertThat(shadowOf(screen.activity).getNextStartedActivity().getAction())
        .isEqualTo(Settings.ACTION_WIFI_SETTINGS);
    assertThat(screen.text(R.id.trouble)).isEmpty();
  }

  @Test
  public void aWebViewThatIsTooOldIsExplained() throws Exception {
    ShadowWebSettings.setDefaultUserAgent("Mozilla/5.0 (Linux; Android 8) Chrome/92.0.4515 Mobile");

    Screen screen = new Screen(phone, null);

    assertThat(screen.hasPage()).isFalse();
    assertThat(screen.text(R.id.title)).contains("WebView needs an update");
    screen.photograph("old-webview");
  }

  @Test
  @Config(shadows = MissingWebView.class)
  public void withoutAWebViewTheNodeStillRuns() {
    Screen screen = chat();

    assertThat(screen.text(R.id.title)).contains("WebView needs an update");
    phone.running();
  }

  @Implements(WebSettings.class)
  public static class MissingWebView {
    @Implementation
    protected static String getDefaultUserAgent(Context context) {
      throw new AndroidRuntimeException("No WebView installed");
    }
  }

  private void deliver(Screen screen, String room) {
    Intent tap = shadowOf(MainActivity.opening(phone.app, room)).getSavedIntent();
    screen.controller.pause().newIntent(tap).resume();
  }

  private Screen chat() {
    phone.enrol();
    new Preferences(phone.app).notePermissionsExplained();
    return new Screen(phone, null);
  }
}
