package harbor.android;

import static org.robolectric.Shadows.shadowOf;

import android.content.Context;
import android.content.ContextWrapper;
import android.content.Intent;
import android.content.SharedPreferences;
import android.os.PowerManager;
import harbor.android.bluetooth.air.Chip;
import harbor.node.link.badge.BadgeLink;
import harbor.room.identity.PrintedBadge;
import java.io.File;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.robolectric.Robolectric;
import org.robolectric.RuntimeEnvironment;
import org.robolectric.android.controller.ServiceController;
import org.robolectric.util.ReflectionHelpers;

/**
 * One of several copies of the app in a test. Robolectric plays one phone, so each copy is given
 * its own application object, files, preferences and Bluetooth.
 */
final class AppInstance {
  final Chip chip;

  private final HarborApp app = new HarborApp();
  private final PrintedBadge badge;
  private final ServiceController<NodeService> service =
      Robolectric.buildService(NodeService.class);

  AppInstance(PrintedBadge badge, Chip chip) {
    this.badge = badge;
    this.chip = chip;
    Context own = chip.around(new OwnStorage("phone-" + badge.badge().user()));
    ReflectionHelpers.setField(app, "mBase", own);
    ReflectionHelpers.setField(service.get(), "mBase", own);
  }

  /** As when its owner has scanned the badge. */
  void start() {
    shadowOf(app.getSystemService(PowerManager.class))
        .setIgnoringBatteryOptimizations(app.getPackageName(), true);
    service.create();
    app.offer(new BadgeLink(badge, "", ""));
    NodeService.enrol(app);
    deliverCommand();
  }

  void switchBluetooth(boolean on) {
    chip.switchTo(on, app);
  }

  /** The screen tells the service, as it does whenever it comes to the front. */
  void grantPermissions() {
    chip.permitted = true;
    NodeService.start(app);
    deliverCommand();
  }

  boolean isRunning() {
    return app.state() instanceof NodeState.Running;
  }

  NodeState.Pulse pulse() {
    return ((NodeState.Running) app.state()).pulse();
  }

  List<Trouble> troubles() {
    return Trouble.find(app, pulse());
  }

  Caller api() {
    return new Caller(((NodeState.Running) app.state()).door());
  }

  void stop() {
    service.destroy();
    CompletableFuture.runAsync(() -> {}, app.worker).join();
  }

  private void deliverCommand() {
    Intent command = shadowOf(RuntimeEnvironment.getApplication()).getNextStartedService();
    service.get().onStartCommand(command, 0, 0);
  }

  private final class OwnStorage extends ContextWrapper {
    private final String name;

    OwnStorage(String name) {
      super(RuntimeEnvironment.getApplication());
      this.name = name;
    }

    @Override
    public Context getApplicationContext() {
      return app;
    }

    @Override
    public File getNoBackupFilesDir() {
      return new File(super.getNoBackupFilesDir(), name);
    }

    @Override
    public SharedPreferences getSharedPreferences(String file, int mode) {
      return super.getSharedPreferences(name + file, mode);
    }
  }
}
