package harbor.android.link;

import android.content.Context;
import android.net.ConnectivityManager;
import android.net.LinkProperties;
import android.net.Network;
import android.net.NetworkCapabilities;
import android.net.NetworkRequest;
import android.net.wifi.WifiManager;
import android.os.SystemClock;
import harbor.assembly.Assembly;
import harbor.node.link.badge.BadgeLink;
import harbor.node.link.lan.LocalNetwork;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the local-network link on the phone's Wi-Fi. When that has no internet, Android makes
 * mobile data the default, and sends there whatever is not tied to the Wi-Fi.
 */
public final class WifiLink extends ConnectivityManager.NetworkCallback implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WifiLink.class);

  /** No names at all would stand for every interface, that of mobile data included. */
  private static final List<String> NO_INTERFACE = List.of("");

  /** Android takes some seconds to find out whether a new network has internet. */
  private static final long VALIDATION_MILLIS = 20_000;

  private static final long NEVER = Long.MAX_VALUE;

  private final ConnectivityManager connectivity;
  private final LocalNetwork lan;
  private final WifiManager.@Nullable MulticastLock multicast;
  private @Nullable Network current;
  private long withoutInternetSinceMillis = NEVER;
  private String announcedGateways = "";
  private boolean listening = true;
  private boolean closed;

  /**
   * Returns null if another app holds the link's port. The node then does without it.
   *
   * @param gateways the addresses on the badge
   */
  public static @Nullable WifiLink join(Context context, Assembly assembly, String gateways) {
    try {
      var settings =
          new LocalNetwork.Settings(NO_INTERFACE, 0, List.of(), BadgeLink.gatewaysIn(gateways));
      return new WifiLink(context, assembly.joinLocalNetwork(settings));
    } catch (IOException e) {
      LOG.warn("no local network: {}", e.getMessage());
      return null;
    }
  }

  private WifiLink(Context context, LocalNetwork lan) {
    this.lan = lan;
    connectivity = context.getSystemService(ConnectivityManager.class);
    WifiManager wifi = context.getApplicationContext().getSystemService(WifiManager.class);
    multicast = wifi == null ? null : wifi.createMulticastLock("harbor");
    // A request, and not just a watch, so that Android keeps a Wi-Fi that leads nowhere.
    connectivity.requestNetwork(
        new NetworkRequest.Builder()
            .addTransportType(NetworkCapabilities.TRANSPORT_WIFI)
            .removeCapability(NetworkCapabilities.NET_CAPABILITY_INTERNET)
            .build(),
        this);
  }

  /**
   * The gateways may have moved since the badge was printed.
   *
   * @param latest the setting in the announcements, if there is one
   */
  public synchronized void learn(@Nullable String latest) {
    if (latest == null || latest.equals(announcedGateways)) return;
    announcedGateways = latest;
    lan.usePeers(BadgeLink.gatewaysIn(latest));
  }

  /** It follows every new network at once, and comes again when an address changes. */
  @Override
  public synchronized void onLinkPropertiesChanged(Network network, LinkProperties properties) {
    String name = properties.getInterfaceName();
    if (closed || name == null) return;
    current = network;
    try {
      network.bindSocket(lan.sender());
      lan.senderIsTied();
    } catch (IOException e) {
      LOG.warn("cannot tie the local network to {}: {}", name, e.getMessage());
    }
    lan.useInterfaces(List.of(name));
    updateMulticastLock();
  }

  @Override
  public synchronized void onCapabilitiesChanged(Network network, NetworkCapabilities found) {
    if (found.hasCapability(NetworkCapabilities.NET_CAPABILITY_VALIDATED))
      withoutInternetSinceMillis = NEVER;
    else if (withoutInternetSinceMillis == NEVER)
      withoutInternetSinceMillis = SystemClock.elapsedRealtime();
  }

  /**
   * Whether the Wi-Fi has no internet, or had none when it was lost. Android does not join such a
   * network again unless its user has chosen to stay connected.
   */
  public synchronized boolean lacksInternet() {
    return SystemClock.elapsedRealtime() - VALIDATION_MILLIS >= withoutInternetSinceMillis;
  }

  /** A phone that does not listen to multicast can sleep, and is reached by unicast instead. */
  public synchronized void setListening(boolean wanted) {
    boolean stops = listening && !wanted && !closed;
    listening = wanted;
    updateMulticastLock();
    if (stops) lan.multicastStopped();
  }

  /** Without the lock, the Wi-Fi chip drops multicast and broadcast. */
  private void updateMulticastLock() {
    boolean wanted = listening && current != null;
    if (multicast == null || multicast.isHeld() == wanted) return;
    if (wanted) multicast.acquire();
    else multicast.release();
  }

  @Override
  public synchronized void onLost(Network network) {
    if (network.equals(current)) leave();
  }

  private void leave() {
    current = null;
    lan.useInterfaces(NO_INTERFACE);
    updateMulticastLock();
  }

  @Override
  public synchronized void close() {
    closed = true;
    connectivity.unregisterNetworkCallback(this);
    leave();
  }
}
