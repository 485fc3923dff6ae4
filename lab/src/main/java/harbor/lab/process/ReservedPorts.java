package harbor.lab.process;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** TCP ports for servers whose addresses must be known before they start. */
public final class ReservedPorts {
  private static final List<Socket> HOLDERS = new CopyOnWriteArrayList<>();

  private ReservedPorts() {}

  /**
   * The socket that draws it stays bound, so the system gives the port to nobody else. It does not
   * listen, so a server that asks for the port by its number still gets it.
   */
  public static int next() throws IOException {
    Socket holder = new Socket();
    holder.setReuseAddress(true);
    holder.bind(new InetSocketAddress(0));
    HOLDERS.add(holder);
    return holder.getLocalPort();
  }
}
