package harbor.matrix;

import harbor.node.Node;
import harbor.node.Replica;
import harbor.sync.link.Link;
import java.util.concurrent.CompletableFuture;

/** A perfect link between two nodes. */
final class Cable implements Link {
  private static final long PEER = 1;

  private final Node farNode;
  private final boolean isShared;
  private Cable farEnd = this;

  private Cable(Node farNode, boolean isShared) {
    this.farNode = farNode;
    this.isShared = isShared;
  }

  static void connect(Node one, Node other) {
    connect(one, other, true);
  }

  /** As by a stream, which carries much more in a second than multicast may. */
  static void connectDirectly(Node one, Node other) {
    connect(one, other, false);
  }

  private static void connect(Node one, Node other, boolean isShared) {
    Cable there = new Cable(other, isShared);
    Cable back = new Cable(one, isShared);
    there.farEnd = back;
    back.farEnd = there;
    // No frame may reach a node before it is told of the link.
    CompletableFuture<Boolean> bothAreTold = new CompletableFuture<>();
    one.tell(replica -> bothAreTold.join());
    one.tell(there::plugInto);
    other.tell(replica -> bothAreTold.join());
    other.tell(back::plugInto);
    bothAreTold.complete(true);
  }

  private void plugInto(Replica replica) {
    replica.attach(this);
    if (!isShared) replica.peerCame(this, PEER);
  }

  @Override
  public Medium medium() {
    return isShared ? Medium.WIFI : Medium.INTERNET;
  }

  @Override
  public Mode mode() {
    return isShared ? Mode.BROADCAST : Mode.UNICAST;
  }

  @Override
  public int mtu() {
    return isShared ? 1_200 : 16_000;
  }

  @Override
  public void send(long peer, byte[] frame) {
    farNode.heard(farEnd, isShared ? EVERYONE : PEER, frame);
  }
}
