package harbor.node.link.internet;

import harbor.node.link.Inbox;
import harbor.node.link.Network;
import harbor.room.event.Device;
import harbor.room.identity.DeviceId;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/**
 * The dialling end of the internet link. When to dial and to hang up is for sync to say. All
 * addresses are tried at once, since a frozen server's takes seconds to fail. The first to answer
 * wins.
 */
public final class HomeDialler extends InternetLink {
  private final EventLoop loop;
  private final Tls tls;
  private final List<HomeAddress> addresses = new ArrayList<>();

  public HomeDialler(Network network, Inbox inbox, Device device, List<InetSocketAddress> homes) {
    super(inbox, UnsentLimit.forThisHeap());
    this.loop = network.loop();
    this.tls = new Tls(device);
    aimAt(homes);
  }

  /** For a phone, which learns the addresses later. A stream that is open stays. */
  public void redirect(List<InetSocketAddress> homes) {
    loop.execute(() -> aimAt(homes));
  }

  private void aimAt(List<InetSocketAddress> homes) {
    addresses.forEach(HomeAddress::giveUp);
    addresses.clear();
    for (InetSocketAddress home : homes)
      addresses.add(new HomeAddress(loop, home, tls, this::reached));
  }

  @Override
  public void dial() {
    loop.execute(
        () -> {
          // Sync may not have heard yet of a stream that has just opened.
          if (!hasStream()) addresses.forEach(HomeAddress::attempt);
        });
  }

  private void reached(Channel channel, DeviceId home) {
    addresses.forEach(HomeAddress::giveUp);
    adopt(channel, home);
  }
}
