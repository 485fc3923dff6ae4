package harbor.android;

import static java.util.Objects.requireNonNull;

import android.annotation.TargetApi;
import android.app.Notification;
import android.app.NotificationManager;
import android.app.Service;
import android.content.Context;
import android.content.Intent;
import android.content.pm.ServiceInfo;
import android.os.Build;
import android.os.Handler;
import android.os.IBinder;
import android.os.Looper;
import harbor.android.notice.StatusNotice;
import harbor.android.power.ElapsedTimer;
import harbor.android.power.WakeLocks;
import harbor.android.store.Vault;
import harbor.node.link.badge.BadgeLink;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the node running, in the foreground. It is not exported, and nothing can bind to it. */
public final class NodeService extends Service {
  public static final String STOP = "stop";
  static final long RETRY_MILLIS = 15_000;
  private static final Logger LOG = LoggerFactory.getLogger(NodeService.class);
  private static final String RESTART = "restart";
  private static final String ENROL = "enrol";
  private static final String START_AFRESH = "start_afresh";

  private final Handler main = new Handler(Looper.getMainLooper());
  private @Nullable Surroundings surroundings;
  private @Nullable Shift shift;

  /** The service's and not the node's, since a node that has failed must be woken to try again. */
  private @Nullable WakeLocks wakeLocks;

  /** Also tells a running service to look at its permissions again. */
  public static void start(Context context) {
    send(context, null);
  }

  /** With the badge that {@link HarborApp} was offered. */
  public static void enrol(Context context) {
    send(context, ENROL);
  }

  /** Opens the node's links anew. */
  public static void restart(Context context) {
    send(context, RESTART);
  }

  /** Sets a damaged store aside. */
  public static void startAfresh(Context context) {
    send(context, START_AFRESH);
  }

  private static void send(Context context, @Nullable String action) {
    try {
      context.startForegroundService(new Intent(context, NodeService.class).setAction(action));
    } catch (IllegalStateException e) {
      LOG.warn("Android does not let the service start from the background", e);
      StatusNotice.askToBeOpened(context);
    }
  }

  @Override
  public void onCreate() {
    wakeLocks = new WakeLocks(this);
    surroundings = new Surroundings(this, () -> publish(app().state()));
  }

  /** There is no intent when Android restarts a service that it killed. */
  @Override
  public int onStartCommand(@Nullable Intent intent, int flags, int startId) {
    String action = intent == null ? null : intent.getAction();
    new Preferences(this).setSwitchedOff(STOP.equals(action));
    if (STOP.equals(action)) {
      stopSelf();
      return START_NOT_STICKY;
    }
    goForeground(StatusNotice.of(this, app().state()));
    BadgeLink badge = app().offered();
    if (ENROL.equals(action) && badge != null) {
      begin(
          vault -> {
            vault.enrol(badge.printed());
            new Preferences(this).belongTo(badge);
          });
      app().offer(null);
    } else if (START_AFRESH.equals(action)) {
      begin(Vault::setStoreAside);
    } else if (shift != null
        && !RESTART.equals(action)
        && !(app().state() instanceof NodeState.Failed)) {
      publish(app().state());
    } else {
      resume();
    }
    return START_STICKY;
  }

  /** If that is refused, the node runs for as long as Android lets it, under a banner. */
  private void goForeground(Notification notice) {
    StatusNotice.stopAskingToBeOpened(this);
    try {
      if (Build.VERSION.SDK_INT >= 29) goForegroundWithTypes(notice);
      else startForeground(StatusNotice.ID, notice);
      app().setForegroundRefused(false);
    } catch (IllegalStateException | SecurityException e) {
      LOG.warn("Android does not let the service run in the foreground", e);
      app().setForegroundRefused(true);
    }
  }

  /** On Android 10 and 11, only a service of the type "location" may scan from a pocket. */
  @TargetApi(29)
  private void goForegroundWithTypes(Notification notice) {
    int location =
        Permissions.scansNeedLocation() ? ServiceInfo.FOREGROUND_SERVICE_TYPE_LOCATION : 0;
    startForeground(
        StatusNotice.ID, notice, ServiceInfo.FOREGROUND_SERVICE_TYPE_CONNECTED_DEVICE | location);
  }

  private void resume() {
    if (Vault.isEnrolled(this)) begin(vault -> {});
    else stopSelf();
  }

  private void begin(RunningNode.Preparation preparation) {
    end(new NodeState.Starting());
    open(preparation);
  }

  private void open(RunningNode.Preparation preparation) {
    shift = new Shift(this, app().worker, requireNonNull(wakeLocks), preparation, this::reported);
  }

  private void reported(NodeState state) {
    if (state instanceof NodeState.Failed failed) {
      end(state);
      // The failure stays on the screen meanwhile, since its owner may be mending it.
      if (failed.failure().mayPass() && Vault.isEnrolled(this)) {
        requireNonNull(wakeLocks).stayAwakeToRetry(RETRY_MILLIS);
        ElapsedTimer.after(RETRY_MILLIS, main, () -> open(vault -> {}));
      }
    } else if (state instanceof NodeState.Starting) {
      begin(vault -> {});
    } else {
      publish(state);
    }
  }

  /** The screen first: its page must be gone before the port is free for another app to take. */
  private void end(NodeState next) {
    main.removeCallbacksAndMessages(null);
    publish(next);
    if (shift != null) shift.end();
    shift = null;
  }

  private void publish(NodeState state) {
    app().publish(state);
    if (state instanceof NodeState.Stopped) return;
    requireNonNull(wakeLocks).setScreenOn(Surroundings.isScreenOn(this));
    getSystemService(NotificationManager.class)
        .notify(StatusNotice.ID, StatusNotice.of(this, state));
    if (shift != null && surroundings != null) shift.review(surroundings.power());
  }

  @Override
  public void onDestroy() {
    if (surroundings != null) surroundings.close();
    end(new NodeState.Stopped());
    if (wakeLocks != null) wakeLocks.close();
    stopForeground(STOP_FOREGROUND_REMOVE);
    getSystemService(NotificationManager.class).cancel(StatusNotice.ID);
    if (app().isForegroundRefused() && !new Preferences(this).isSwitchedOff())
      StatusNotice.askToBeOpened(this);
  }

  @Override
  public @Nullable IBinder onBind(Intent intent) {
    return null;
  }

  private HarborApp app() {
    return HarborApp.of(this);
  }
}
