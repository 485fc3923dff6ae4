package harbor.android.link;

import android.content.Context;
import android.net.ConnectivityManager;
import android.net.Network;
import harbor.assembly.Assembly;
import harbor.node.link.badge.BadgeLink;
import harbor.node.link.internet.HomeDialler;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Dials the home server whenever the phone has a default network. The address is a setting of the
 * announcements or, until that has come, the one on the badge. A false one gains nothing: the
 * dialler accepts only the venue's own home badge.
 */
public final class HomeLink extends ConnectivityManager.NetworkCallback implements AutoCloseable {
  private final ConnectivityManager connectivity;
  private final HomeDialler dialler;
  private String setting;
  private @Nullable Network current;
  private boolean closed;

  public HomeLink(Context context, Assembly assembly, String onTheBadge) {
    setting = onTheBadge;
    dialler = assembly.dial(List.of());
    connectivity = context.getSystemService(ConnectivityManager.class);
    connectivity.registerDefaultNetworkCallback(this);
  }

  /**
   * @param latest the setting in the announcements, if there is one
   */
  public synchronized void learn(@Nullable String latest) {
    if (latest == null || latest.equals(setting)) return;
    setting = latest;
    aim();
  }

  @Override
  public synchronized void onAvailable(Network network) {
    current = network;
    aim();
  }

  @Override
  public synchronized void onLost(Network network) {
    if (network.equals(current)) current = null;
    aim();
  }

  private void aim() {
    if (!closed) dialler.redirect(current == null ? List.of() : BadgeLink.addressesIn(setting));
  }

  @Override
  public synchronized void close() {
    closed = true;
    connectivity.unregisterNetworkCallback(this);
  }
}
