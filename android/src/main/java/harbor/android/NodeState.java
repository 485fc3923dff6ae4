package harbor.android;

import harbor.android.link.WifiLink;
import harbor.node.Replica;
import harbor.node.Status;
import org.jspecify.annotations.Nullable;

/** Where the phone's node stands. */
public sealed interface NodeState {
  record Stopped() implements NodeState {}

  record Starting() implements NodeState {}

  /** For as long as this is the state, the door's port is the node's. */
  record Running(Door door, Pulse pulse) implements NodeState {}

  record Failed(Failure failure) implements NodeState {}

  /**
   * @param unsent messages that no other node is known to hold
   */
  record Pulse(
      int unsent,
      int neighbours,
      boolean online,
      boolean storageFull,
      boolean wifiPortTaken,
      boolean wifiLacksInternet) {
    static Pulse of(Replica replica, @Nullable WifiLink wifi) {
      Status status = replica.status();
      return new Pulse(
          replica.messagesOnlyHere(),
          status.neighbours(),
          status.online(),
          status.storageFull(),
          wifi == null,
          wifi != null && wifi.lacksInternet());
    }
  }
}
