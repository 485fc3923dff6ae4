package harbor.android.notice;

import android.app.Notification;
import android.app.NotificationChannel;
import android.app.NotificationManager;
import android.content.Context;
import android.os.Bundle;
import android.os.Handler;
import android.os.Looper;
import android.text.BidiFormatter;
import harbor.android.HarborApp;
import harbor.android.R;
import harbor.android.power.WakeLocks;
import harbor.android.screen.MainActivity;
import harbor.matrix.account.Multilingual;
import harbor.room.event.EventId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One notification for each urgent announcement, one for a room's mentions, and one for its rest. A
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

  /** A notification outlasts the process, so it carries its message. */
  private static final String EXTRA_MESSAGE = "harbor.message";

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
    static Message of(String[] fields) {
      return new Message(
          EventId.parse(fields[0]),
          fields[1],
          fields[2],
          fields[3],
          fields[4],
          Importance.valueOf(fields[5]));
    }

    String[] fields() {
      return new String[] {id.toString(), room, roomName, sender, text, importance.name()};
    }

    String slot() {
      return tag() + noticeId();
    }

    String tag() {
      return importance == Importance.URGENT ? room + "/" + id : room;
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
    for (var each : manager.getActiveNotifications()) {
      String[] fields = each.getNotification().extras.getStringArray(EXTRA_MESSAGE);
      if (fields != null) shown.put(each.getTag() + each.getId(), Message.of(fields));
    }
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

  /** Unless the owner has turned them off in Android's settings. */
  boolean showsUrgent() {
    NotificationChannel channel = manager.getNotificationChannel(URGENT);
    return manager.areNotificationsEnabled()
        && channel != null
        && channel.getImportance() != NotificationManager.IMPORTANCE_NONE;
  }

  void retract(EventId id) {
    revise(message -> message.id().equals(id) ? null : message);
  }

  /**
   * Brings all that wait or show up to date, without a sound.
   *
   * @param now gives null for a message that is to go
   */
  synchronized void revise(Function<Message, @Nullable Message> now) {
    for (String slot : new ArrayList<>(gathered.keySet()))
      gathered.computeIfPresent(slot, (same, message) -> now.apply(message));
    for (Message before : new ArrayList<>(shown.values())) {
      Message after = now.apply(before);
      if (after == null) {
        cancel(before);
      } else if (!after.equals(before)) {
        shown.put(after.slot(), after);
        if (activeSlots().contains(after.slot())) post(after, false);
      }
    }
  }

  private synchronized void flush() {
    if (!HarborApp.of(context).isOnScreen()) {
      shown.keySet().removeAll(gathered.keySet());
      shown.putAll(gathered);
      makeRoom();
      List<Message> news = new ArrayList<>(gathered.values());
      news.sort(Comparator.comparing(Message::importance).reversed());
      for (Message message : news) post(message, message.importance() != Importance.USUAL);
    }
    gathered.clear();
  }

  /** The least important go, and of those the oldest. */
  private void makeRoom() {
    Set<String> waiting = new HashSet<>(gathered.keySet());
    waiting.addAll(activeSlots());
    shown.keySet().retainAll(waiting);
    List<Message> all = new ArrayList<>(shown.values());
    all.sort(Comparator.comparing(Message::importance));
    for (Message message : all.subList(0, Math.max(0, all.size() - SHOWN_MAX))) {
      cancel(message);
      gathered.remove(message.slot());
    }
  }

  /** Those that the owner has not dismissed. */
  private Set<String> activeSlots() {
    Set<String> slots = new HashSet<>();
    for (var each : manager.getActiveNotifications()) slots.add(each.getTag() + each.getId());
    return slots;
  }

  private void cancel(Message message) {
    manager.cancel(message.tag(), message.noticeId());
    shown.remove(message.slot());
  }

  private void post(Message message, boolean soundsAgain) {
    manager.notify(message.tag(), message.noticeId(), notice(message, soundsAgain));
  }

  String wordsOfAnInvitation() {
    return context.getString(R.string.invites_you);
  }

  private Notification notice(Message message, boolean soundsAgain) {
    Locale locale = context.getResources().getConfiguration().getLocales().get(0);
    boolean isUrgent = message.importance() == Importance.URGENT;
    String text = isUrgent ? Multilingual.versionFor(locale, message.text()) : message.text();
    BidiFormatter bidi = BidiFormatter.getInstance(locale);
    Bundle extras = new Bundle();
    extras.putStringArray(EXTRA_MESSAGE, message.fields());
    return new Notification.Builder(context, message.importance().channel)
        .setSmallIcon(R.drawable.anchor)
        .setContentTitle(
            message.roomName().isEmpty()
                ? message.sender()
                : context.getString(
                    R.string.sender_in_room,
                    bidi.unicodeWrap(message.sender()),
                    bidi.unicodeWrap(message.roomName())))
        .setContentText(text)
        .setStyle(new Notification.BigTextStyle().bigText(text))
        .setCategory(Notification.CATEGORY_MESSAGE)
        .setContentIntent(MainActivity.opening(context, message.room()))
        .addExtras(extras)
        .setOnlyAlertOnce(!soundsAgain)
        .setShowWhen(true)
        .setAutoCancel(true)
        .build();
  }
}
