package harbor.android.notice;

import android.app.Notification;
import android.app.NotificationChannel;
import android.app.NotificationManager;
import android.content.Context;
import android.os.Handler;
import android.os.Looper;
import harbor.android.HarborApp;
import harbor.android.R;
import harbor.android.power.WakeLocks;
import harbor.android.screen.MainActivity;
import harbor.room.event.EventId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One notification for each room's urgent news, one for its mentions, and one for the rest. A
 * catch-up brings hundreds at once, and Android drops notifications that come too fast, so they are
 * gathered.
 */
public final class MessageNotices {
  public static final long GATHER_MILLIS = 2_000;

  /** Android drops an app's further ones at 25 or 50, depending on the phone. */
  private static final int SHOWN_MAX = 20;

  private static final String MENTIONS = "mentions";
  private static final String MESSAGES = "messages";
  private static final String URGENT = "urgent";

  enum Importance {
    USUAL(MESSAGES),
    MENTION(MENTIONS),
    URGENT(MessageNotices.URGENT);

    final String channel;

    Importance(String channel) {
      this.channel = channel;
    }
  }

  record Message(
      EventId id, String room, String roomName, String sender, String text, Importance importance) {
    String slot() {
      return room + noticeId();
    }

    int noticeId() {
      return StatusNotice.ID + 1 + importance.ordinal();
    }
  }

  private final Context context;
  private final WakeLocks wakeLocks;
  private final NotificationManager manager;
  private final Handler main = new Handler(Looper.getMainLooper());
  private final Map<String, Message> gathered = new LinkedHashMap<>();
  private final Map<String, Message> shown = new LinkedHashMap<>();

  public MessageNotices(Context context, WakeLocks wakeLocks) {
    this.context = context;
    this.wakeLocks = wakeLocks;
    manager = context.getSystemService(NotificationManager.class);
    manager.createNotificationChannel(
        new NotificationChannel(
            URGENT,
            context.getString(R.string.channel_urgent),
            NotificationManager.IMPORTANCE_HIGH));
    manager.createNotificationChannel(
        new NotificationChannel(
            MENTIONS,
            context.getString(R.string.channel_mentions),
            NotificationManager.IMPORTANCE_HIGH));
    manager.createNotificationChannel(
        new NotificationChannel(
            MESSAGES,
            context.getString(R.string.channel_messages),
            NotificationManager.IMPORTANCE_DEFAULT));
  }

  /** Once the app is open, it shows what is unread itself. */
  public static void clear(Context context) {
    NotificationManager manager = context.getSystemService(NotificationManager.class);
    for (var each : manager.getActiveNotifications()) {
      if (each.getId() != StatusNotice.ID) manager.cancel(each.getTag(), each.getId());
    }
  }

  synchronized void tell(Message message) {
    if (gathered.isEmpty()) {
      wakeLocks.stayAwakeFor(GATHER_MILLIS);
      main.postDelayed(this::flush, GATHER_MILLIS);
    }
    gathered.put(message.slot(), message);
  }

  /** What was deleted or withdrawn must not stay on the screen. */
  synchronized void retract(EventId id) {
    gathered.values().removeIf(message -> message.id().equals(id));
    for (Message message : shown.values()) {
      if (message.id().equals(id)) manager.cancel(message.room(), message.noticeId());
    }
  }

  private synchronized void flush() {
    if (!HarborApp.of(context).isOnScreen()) {
      shown.keySet().removeAll(gathered.keySet());
      shown.putAll(gathered);
      makeRoom();
      List<Message> news = new ArrayList<>(gathered.values());
      news.sort(Comparator.comparing(Message::importance).reversed());
      for (Message message : news)
        manager.notify(message.room(), message.noticeId(), notice(message));
    }
    gathered.clear();
  }

  /** The least important go, and of those the oldest. */
  private void makeRoom() {
    Set<String> waiting = new HashSet<>(gathered.keySet());
    for (var each : manager.getActiveNotifications()) waiting.add(each.getTag() + each.getId());
    shown.keySet().retainAll(waiting);
    List<Message> all = new ArrayList<>(shown.values());
    all.sort(Comparator.comparing(Message::importance));
    for (Message message : all.subList(0, Math.max(0, all.size() - SHOWN_MAX))) {
      manager.cancel(message.room(), message.noticeId());
      shown.remove(message.slot());
      gathered.remove(message.slot());
    }
  }

  String wordsOfAnInvitation() {
    return context.getString(R.string.invites_you);
  }

  private Notification notice(Message message) {
    return new Notification.Builder(context, message.importance().channel)
        .setSmallIcon(R.drawable.anchor)
        .setContentTitle(
            message.roomName().isEmpty()
                ? message.sender()
                : context.getString(R.string.sender_in_room, message.sender(), message.roomName()))
        .setContentText(message.text())
        .setStyle(new Notification.BigTextStyle().bigText(message.text()))
        .setCategory(Notification.CATEGORY_MESSAGE)
        .setContentIntent(MainActivity.opening(context, message.room()))
        .setOnlyAlertOnce(message.importance() == Importance.USUAL)
        .setShowWhen(true)
        .setAutoCancel(true)
        .build();
  }
}
