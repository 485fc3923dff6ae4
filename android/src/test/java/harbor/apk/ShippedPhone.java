package harbor.apk;

import harbor.assembly.Assembly;
import harbor.node.folder.OrderFile;
import harbor.node.link.lan.LocalNetwork;
import harbor.node.store.OnJdbc;
import harbor.node.store.StoreLease;
import harbor.node.time.Clock;
import harbor.room.event.Device;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.SigningKey;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * Puts a node together as the app does. {@link ShippedClasses} loads it, so only the JDK's types
 * may pass in or out. It supplies the port of its client API.
 */
public final class ShippedPhone implements IntSupplier, AutoCloseable {
  static final String TOKEN = "a token of sufficient length";

  private final StoreLease storeLease;
  private final Assembly assembly;
  private final int port;

  public ShippedPhone(
      String badge,
      Path database,
      int lanPort,
      List<InetSocketAddress> peers,
      List<InetSocketAddress> homes)
      throws IOException {
    Device device =
        Device.enrol(PrintedBadge.parse(badge), SigningKey.generate(new SecureRandom()));
    storeLease = new OnJdbc(database);
    OrderFile marks = new OrderFile(database.resolveSibling(database.getFileName() + ".order"));
    assembly = new Assembly(device, false, storeLease, marks, Clock.SYSTEM);
    assembly.joinLocalNetwork(
        new LocalNetwork.Settings(
            Collections.singletonList("lo"), lanPort, peers, Collections.emptyList()));
    if (!homes.isEmpty()) assembly.dial(homes);
    InetSocketAddress any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    port = assembly.serve(any, null, TOKEN, routes -> {}).getPort();
    assembly.start();
  }

  @Override
  public int getAsInt() {
    return port;
  }

  @Override
  public void close() {
    assembly.close();
    storeLease.close();
  }
}
