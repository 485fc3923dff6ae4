package harbor.android;

import android.content.Context;
import android.content.SharedPreferences;
import harbor.node.link.badge.BadgeLink;
import harbor.room.identity.PrintedBadge;
import java.security.SecureRandom;
import java.util.Base64;

/** What the shell remembers. None of it is secret. */
public final class Preferences {
  /** Below the ports that Linux hands out by itself, so no app gets ours by chance. */
  private static final int PORT_MIN = 20_000;

  private static final int PORT_COUNT = 10_000;
  private static final String PORT = "port";
  private static final String HOME = "home";
  private static final String GATEWAYS = "gateways";
  private static final String OWNER = "owner";
  private static final String OWNED_SINCE = "owned_since";
  private static final String SWITCHED_OFF = "switched_off";
  private static final String EXPLAINED = "permissions_explained";
  private static final String INTEREST = "interest";

  private final SharedPreferences kept;

  public Preferences(Context context) {
    kept = context.getSharedPreferences("shell", Context.MODE_PRIVATE);
  }

  /**
   * Drawn once for each person. It is part of the web app's origin, under which that keeps its
   * outbox and drafts: nobody gets another's, and each finds theirs again with their badge.
   */
  int port() {
    while (!kept.contains(portKey())) {
      int port = PORT_MIN + new SecureRandom().nextInt(PORT_COUNT);
      if (!kept.getAll().containsValue(port)) kept.edit().putInt(portKey(), port).commit();
    }
    return kept.getInt(portKey(), PORT_MIN);
  }

  public void forgetPort() {
    kept.edit().remove(portKey()).apply();
  }

  private String portKey() {
    return PORT + " " + kept.getString(OWNER, "");
  }

  void belongTo(BadgeLink link) {
    PrintedBadge printed = link.printed();
    String owner =
        Base64.getEncoder().encodeToString(printed.venue().key().bytes()) + printed.badge().user();
    SharedPreferences.Editor edit = kept.edit();
    if (!owner.equals(kept.getString(OWNER, "")))
      edit.putString(OWNER, owner)
          .putLong(OWNED_SINCE, System.currentTimeMillis())
          .remove(INTEREST);
    edit.putString(HOME, link.home()).putString(GATEWAYS, link.gateways()).commit();
  }

  /** As on the badge. */
  String home() {
    return kept.getString(HOME, "");
  }

  /** As on the badge. */
  String gateways() {
    return kept.getString(GATEWAYS, "");
  }

  /** When the present owner's badge was scanned, by the wall clock. */
  public long ownedSinceMillis() {
    return kept.getLong(OWNED_SINCE, 0);
  }

  public boolean isSwitchedOff() {
    return kept.getBoolean(SWITCHED_OFF, false);
  }

  void setSwitchedOff(boolean off) {
    kept.edit().putBoolean(SWITCHED_OFF, off).apply();
  }

  public boolean hasExplainedPermissions() {
    return kept.getBoolean(EXPLAINED, false);
  }

  public void notePermissionsExplained() {
    kept.edit().putBoolean(EXPLAINED, true).apply();
  }

  /** As the web app's settings name it: everything, mentions or nothing. */
  public String interest() {
    return kept.getString(INTEREST, "mentions");
  }

  public void setInterest(String interest) {
    kept.edit().putString(INTEREST, interest).apply();
  }
}
