package harbor.android;

import static java.util.Objects.requireNonNull;
import static org.robolectric.Shadows.shadowOf;

import android.app.Notification;
import android.app.NotificationManager;
import android.bluetooth.BluetoothAdapter;
import android.bluetooth.BluetoothManager;
import android.content.Intent;
import android.net.ConnectivityManager;
import android.net.LinkProperties;
import android.os.Looper;
import android.os.PowerManager;
import harbor.android.notice.StatusNotice;
import harbor.android.store.FakeKeystore;
import harbor.node.link.badge.BadgeLink;
import harbor.room.event.Revocation;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.rules.ExternalResource;
import org.robolectric.Robolectric;
import org.robolectric.RuntimeEnvironment;
import org.robolectric.android.controller.ServiceController;

/** The phone under test. It plays Android's part: it starts and stops the service when asked. */
public final class Handset extends ExternalResource {
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(40);

  public final HarborApp app = HarborApp.of(RuntimeEnvironment.getApplication());
  public final FakeKeystore keystore = FakeKeystore.install();
  private final Random random = new SecureRandom();
  private final SigningKey organiser = SigningKey.generate(random);
  public final PrintedBadge ana = badge(7, Role.ATTENDEE, "Ana");
  private @Nullable ServiceController<NodeService> service;

  @Override
  protected void before() {
    shadowOf(app).grantPermissions(Permissions.atFirstStart().toArray(new String[0]));
    shadowOf(bluetooth()).setEnabled(true);
    exemptFromBatteryOptimisation(true);
  }

  @Override
  protected void after() {
    destroyService();
  }

  public PrintedBadge badge(int user, Role role, String name) {
    return PrintedBadge.issue(organiser, new UserId(user), role, name, random);
  }

  Revocation endOfTheEvent() {
    return Revocation.ending(organiser, System.currentTimeMillis());
  }

  public BluetoothAdapter bluetooth() {
    return app.getSystemService(BluetoothManager.class).getAdapter();
  }

  public void exemptFromBatteryOptimisation(boolean exempt) {
    shadowOf(app.getSystemService(PowerManager.class))
        .setIgnoringBatteryOptimizations(app.getPackageName(), exempt);
  }

  public void turnScreenOn(boolean on) {
    shadowOf(app.getSystemService(PowerManager.class)).turnScreenOn(on);
    settle();
  }

  public Door enrol() {
    return enrol(ana);
  }

  public Door enrol(PrintedBadge badge) {
    return enrol(new BadgeLink(badge, "", ""));
  }

  public Door enrol(BadgeLink badge) {
    app.offer(badge);
    NodeService.enrol(app);
    settle();
    return running();
  }

  public Door running() {
    return awaitState(NodeState.Running.class).door();
  }

  public <T extends NodeState> T awaitState(Class<T> kind) {
    await(() -> kind.isInstance(app.state()));
    return kind.cast(app.state());
  }

  public NodeService service() {
    return requireNonNull(service).get();
  }

  public boolean hasService() {
    return service != null;
  }

  public int command(@Nullable Intent intent) {
    if (service == null) service = Robolectric.buildService(NodeService.class).create();
    int mode = service().onStartCommand(intent, 0, 0);
    if (shadowOf(service()).isStoppedBySelf()) destroyService();
    return mode;
  }

  public void destroyService() {
    if (service != null) service.destroy();
    service = null;
    CompletableFuture.runAsync(() -> {}, app.worker).join();
  }

  public void broadcast(String action) {
    app.sendBroadcast(new Intent(action));
    settle();
  }

  public void settle() {
    pass(0);
  }

  /** Moves the main thread's clock, but not the node's. */
  public void pass(long millis) {
    shadowOf(Looper.getMainLooper()).idleFor(Duration.ofMillis(millis));
    for (Intent next; (next = shadowOf(app).getNextStartedService()) != null; ) command(next);
  }

  /** The node has threads of its own, and runs in real time. */
  public void await(BooleanSupplier condition) {
    long began = System.nanoTime();
    for (settle(); !condition.getAsBoolean(); settle()) {
      if (System.nanoTime() - began > PATIENCE_NANOS)
        throw new AssertionError("still waiting, at " + app.state());
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
    }
  }

  public NotificationManager notifications() {
    return app.getSystemService(NotificationManager.class);
  }

  /** The title and the text of the service's notification. */
  public String status() {
    return wordsOf(shadowOf(notifications()).getNotification(StatusNotice.ID));
  }

  public static String wordsOf(Notification notice) {
    return shadowOf(notice).getContentTitle()
        + " | "
        + notice.extras.getCharSequence(Notification.EXTRA_TEXT);
  }

  /** The default network and the Wi-Fi are both this one. */
  public void connect(android.net.Network network, String interfaceName) {
    LinkProperties properties = new LinkProperties();
    properties.setInterfaceName(interfaceName);
    for (var callback : callbacks()) {
      callback.onAvailable(network);
      callback.onLinkPropertiesChanged(network, properties);
    }
  }

  public List<ConnectivityManager.NetworkCallback> callbacks() {
    return List.copyOf(
        shadowOf(app.getSystemService(ConnectivityManager.class)).getNetworkCallbacks());
  }
}
