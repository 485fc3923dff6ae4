package harbor.android.notice;

import android.app.Notification;
import android.app.NotificationChannel;
import android.app.NotificationManager;
import android.app.PendingIntent;
import android.content.Context;
import android.content.Intent;
import harbor.android.NodeService;
import harbor.android.NodeState;
import harbor.android.R;
import harbor.android.Trouble;
import harbor.android.screen.MainActivity;
import java.util.List;

/** The service's own notification: how many messages have not yet left, and who is in reach. */
public final class StatusNotice {
  public static final int ID = 1;
  private static final int OFF_ID = 0;
  private static final String CHANNEL = "status";

  private StatusNotice() {}

  /** For when Android will not run the service until the app is on the screen. */
  public static void askToBeOpened(Context context) {
    Notification notice =
        begin(context)
            .setContentTitle(context.getString(R.string.stopped))
            .setContentText(context.getString(R.string.not_running))
            .build();
    context.getSystemService(NotificationManager.class).notify(OFF_ID, notice);
  }

  public static void stopAskingToBeOpened(Context context) {
    context.getSystemService(NotificationManager.class).cancel(OFF_ID);
  }

  private static Notification.Builder begin(Context context) {
    NotificationChannel channel =
        new NotificationChannel(
            CHANNEL,
            context.getString(R.string.channel_status),
            NotificationManager.IMPORTANCE_LOW);
    channel.setShowBadge(false);
    context.getSystemService(NotificationManager.class).createNotificationChannel(channel);
    return new Notification.Builder(context, CHANNEL)
        .setSmallIcon(R.drawable.anchor)
        .setOnlyAlertOnce(true)
        .setContentIntent(MainActivity.opening(context, ""));
  }

  public static Notification of(Context context, NodeState state) {
    Notification.Builder notice = begin(context).setOngoing(true).addAction(stop(context));
    if (state instanceof NodeState.Running running) {
      notice.setContentTitle(unsent(context, running.pulse().unsent()));
      notice.setContentText(reach(context, running.pulse()));
    } else if (state instanceof NodeState.Failed failed) {
      notice.setContentTitle(context.getString(failed.failure().title));
      notice.setContentText(context.getString(R.string.not_running));
    } else {
      notice.setContentTitle(context.getString(R.string.starting));
    }
    return notice.build();
  }

  private static String unsent(Context context, int count) {
    return count == 0
        ? context.getString(R.string.nothing_unsent)
        : context.getResources().getQuantityString(R.plurals.unsent, count, count);
  }

  private static String reach(Context context, NodeState.Pulse pulse) {
    List<Trouble> troubles = Trouble.find(context, pulse);
    troubles.removeIf(Trouble::isAdvice);
    if (!troubles.isEmpty()) return context.getString(troubles.get(0).text);
    if (pulse.online()) return context.getString(R.string.online);
    int count = pulse.neighbours();
    return count == 0
        ? context.getString(R.string.nobody_near)
        : context.getResources().getQuantityString(R.plurals.near, count, count);
  }

  private static Notification.Action stop(Context context) {
    Intent intent = new Intent(context, NodeService.class).setAction(NodeService.STOP);
    PendingIntent pending =
        PendingIntent.getService(context, 0, intent, PendingIntent.FLAG_IMMUTABLE);
    return new Notification.Action.Builder(null, context.getString(R.string.stop), pending).build();
  }
}
