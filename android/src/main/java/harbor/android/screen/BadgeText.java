package harbor.android.screen;

import android.content.Context;
import android.net.Uri;
import android.os.Handler;
import android.os.Looper;
import harbor.android.HarborApp;
import harbor.android.R;
import harbor.node.link.badge.BadgeLink;
import harbor.room.identity.Role;
import harbor.room.wire.Malformed;

/** Finds a badge in what was scanned, pasted or shared: its bare code, or a link that holds it. */
final class BadgeText {
  private BadgeText() {}

  /** Hands the badge to the main screen, from any thread. Returns what is wrong with it, or "". */
  static String offer(Context context, String text) {
    BadgeLink link;
    try {
      link = BadgeLink.find(Uri.decode(text));
    } catch (Malformed e) {
      return context.getString(R.string.damaged_badge);
    }
    if (link == null) return context.getString(R.string.not_a_badge);
    Role role = link.printed().badge().role();
    if (role != Role.ATTENDEE && role != Role.ORGANISER)
      return context.getString(R.string.machines_badge);
    new Handler(Looper.getMainLooper()).post(() -> HarborApp.of(context).offer(link));
    return "";
  }
}
