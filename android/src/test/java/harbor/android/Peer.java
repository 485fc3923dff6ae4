package harbor.android;

import harbor.assembly.Assembly;
import harbor.node.link.internet.HomeListener;
import harbor.node.store.MemoryStore;
import harbor.node.store.Space;
import harbor.node.store.Store;
import harbor.node.store.StoreLease;
import harbor.node.time.Clock;
import harbor.room.event.Device;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.SigningKey;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;

/** Another node of the phone's venue, in memory. */
final class Peer implements AutoCloseable {
  final Assembly assembly;

  Peer(PrintedBadge badge) {
    Store store = new MemoryStore();
    StoreLease storeLease =
        new StoreLease() {
          @Override
          public Store store() {
            return store;
          }

          @Override
          public Space space() {
            return new Space(0, Long.MAX_VALUE);
          }

          @Override
          public void close() {}
        };
    assembly =
        new Assembly(
            Device.enrol(badge, SigningKey.generate(new SecureRandom())),
            false,
            storeLease,
            Clock.SYSTEM);
  }

  /** Returns the port that phones dial. */
  int listenAsHome() throws IOException {
    HomeListener listener =
        new HomeListener(
            assembly.network(), assembly.inbox(), assembly.device(), Door.at(0).address());
    assembly.add(List.of(listener), listener::start);
    return listener.port();
  }

  Caller start() throws IOException {
    Door any = Door.at(0);
    int port = assembly.serve(any.address(), null, any.token(), routes -> {}).getPort();
    assembly.start();
    return new Caller(new Door(port, any.token()));
  }

  @Override
  public void close() {
    assembly.close();
  }
}
