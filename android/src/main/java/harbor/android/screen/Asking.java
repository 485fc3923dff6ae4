package harbor.android.screen;

import android.Manifest;
import android.app.Activity;
import android.app.AlertDialog;
import android.bluetooth.BluetoothAdapter;
import android.content.ActivityNotFoundException;
import android.content.Intent;
import android.net.Uri;
import android.provider.Settings;
import android.webkit.ValueCallback;
import harbor.android.NodeService;
import harbor.android.Permissions;
import harbor.android.R;
import harbor.android.Trouble;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** All that the main screen asks of its user through Android's own dialogs and settings. */
final class Asking {
  private static final int CAMERA = 1;
  private static final int FIRST_START = 2;
  private static final int BLUETOOTH = 3;
  private static final int PHOTO = 4;

  private final Activity activity;
  private Consumer<Boolean> cameraAnswer = granted -> {};
  private @Nullable ValueCallback<Uri[]> photoAnswer;

  Asking(Activity activity) {
    this.activity = activity;
  }

  static int bluetoothReason() {
    return Permissions.scansNeedLocation() ? R.string.why_location : R.string.why_bluetooth;
  }

  /** The screen has given the reasons. */
  void atFirstStart() {
    request(Permissions.atFirstStart(), FIRST_START);
  }

  void forCamera(Consumer<Boolean> answer) {
    List<String> camera = List.of(Manifest.permission.CAMERA);
    cameraAnswer = answer;
    if (Permissions.areGranted(activity, camera)) answer.accept(true);
    else
      explain(
          R.string.why_camera,
          R.string.go_on,
          () -> request(camera, CAMERA),
          () -> answer.accept(false));
  }

  void forFile(boolean isPhoto, ValueCallback<Uri[]> answer) {
    photoAnswer = answer;
    Intent pick =
        new Intent(Intent.ACTION_GET_CONTENT)
            .setType(isPhoto ? "image/*" : "*/*")
            .addCategory(Intent.CATEGORY_OPENABLE);
    activity.startActivityForResult(Intent.createChooser(pick, null), PHOTO);
  }

  void toMend(Trouble trouble) {
    switch (trouble) {
      case STORAGE_FULL -> open(new Intent(Settings.ACTION_INTERNAL_STORAGE_SETTINGS));
      case BLUETOOTH_REFUSED ->
          explain(
              bluetoothReason(),
              R.string.go_on,
              () -> request(Permissions.forBluetooth(), BLUETOOTH),
              () -> {});
      case BACKGROUND_REFUSED, BATTERY_OPTIMISED ->
          open(new Intent(Settings.ACTION_REQUEST_IGNORE_BATTERY_OPTIMIZATIONS, thisApp()));
      case WIFI_PORT_TAKEN -> NodeService.restart(activity);
      case WIFI_WITHOUT_INTERNET -> open(new Intent(Settings.ACTION_WIFI_SETTINGS));
      case BLUETOOTH_OFF -> open(new Intent(BluetoothAdapter.ACTION_REQUEST_ENABLE));
      case LOCATION_OFF -> open(new Intent(Settings.ACTION_LOCATION_SOURCE_SETTINGS));
      case NOTIFICATIONS_OFF ->
          open(
              new Intent(Settings.ACTION_APP_NOTIFICATION_SETTINGS)
                  .putExtra(Settings.EXTRA_APP_PACKAGE, activity.getPackageName()));
    }
  }

  void permissionsAnswered(int request) {
    if (request == CAMERA)
      cameraAnswer.accept(Permissions.areGranted(activity, List.of(Manifest.permission.CAMERA)));
    if (request != BLUETOOTH || Permissions.areGranted(activity, Permissions.forBluetooth()))
      return;
    // After two refusals Android no longer shows the question, and only its settings can say yes.
    if (activity.shouldShowRequestPermissionRationale(Permissions.forBluetooth().get(0))) return;
    explain(
        R.string.only_in_settings,
        R.string.open_settings,
        () -> open(new Intent(Settings.ACTION_APPLICATION_DETAILS_SETTINGS, thisApp())),
        () -> {});
  }

  void activityAnswered(int request, @Nullable Intent result) {
    if (request != PHOTO || photoAnswer == null) return;
    Uri photo = result == null ? null : result.getData();
    // A file's own path could be one of this app's, which the picker itself cannot read.
    boolean usable = photo != null && "content".equals(photo.getScheme());
    photoAnswer.onReceiveValue(usable ? new Uri[] {photo} : null);
    photoAnswer = null;
  }

  void open(Intent intent) {
    try {
      activity.startActivity(intent);
    } catch (ActivityNotFoundException e) {
      new AlertDialog.Builder(activity).setMessage(R.string.no_app_for_that).show();
    }
  }

  void toUpdateWebView() {
    open(
        new Intent(
            Intent.ACTION_VIEW, Uri.parse("market://details?id=com.google.android.webview")));
  }

  private Uri thisApp() {
    return Uri.fromParts("package", activity.getPackageName(), null);
  }

  private void explain(int reason, int verb, Runnable yes, Runnable no) {
    new AlertDialog.Builder(activity)
        .setMessage(reason)
        .setPositiveButton(verb, (dialog, button) -> yes.run())
        .setNegativeButton(R.string.not_now, (dialog, button) -> no.run())
        .setOnCancelListener(dialog -> no.run())
        .show();
  }

  private void request(List<String> permissions, int request) {
    activity.requestPermissions(permissions.toArray(new String[0]), request);
  }
}
