package harbor.android;

import android.content.Context;
import harbor.android.bluetooth.BluetoothLinks;
import harbor.android.link.HomeLink;
import harbor.android.link.WifiLink;
import harbor.android.notice.Mailbox;
import harbor.android.notice.MessageNotices;
import harbor.android.power.WakeLocks;
import harbor.android.store.Vault;
import harbor.assembly.Assembly;
import harbor.matrix.view.RoomView;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.sync.link.Power;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The same node as everywhere, with a phone's store, links and notifications. */
final class RunningNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RunningNode.class);
  private static final long LOOK_MILLIS = 1_000;

  /** What is done to the vault before its store is opened. */
  interface Preparation {
    void prepare(Vault vault) throws IOException;
  }

  private final Deque<AutoCloseable> parts = new ArrayDeque<>();
  private final Consumer<NodeState> reports;
  private Consumer<Power> onPower = power -> {};
  private @Nullable NodeState reported;

  private RunningNode(Consumer<NodeState> reports) {
    this.reports = reports;
  }

  /** Both consumers are called on the node's thread. */
  static RunningNode open(
      Context context,
      WakeLocks wakeLocks,
      Preparation preparation,
      Consumer<NodeState> reports,
      Consumer<Throwable> died)
      throws IOException {
    RunningNode node = new RunningNode(reports);
    try {
      Vault vault = node.keep(new Vault(context));
      preparation.prepare(vault);
      node.start(context, wakeLocks, node.keep(vault.assemble()), died);
      return node;
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
  }

  private void start(
      Context context, WakeLocks wakeLocks, Assembly assembly, Consumer<Throwable> died)
      throws IOException {
    Preferences preferences = new Preferences(context);
    Door door = Door.at(preferences.port());
    assembly.serve(door.address(), null, door.token(), routes -> {});
    Node node = assembly.node();
    node.onInput(wakeLocks::inputArrived);
    WifiLink wifi = WifiLink.join(context, assembly, preferences.gateways());
    if (wifi != null) keep(wifi);
    BluetoothLinks bluetooth = keep(new BluetoothLinks(context, assembly, wakeLocks));
    HomeLink home = keep(new HomeLink(context, assembly, preferences.home()));
    onPower =
        power -> {
          if (wifi != null) wifi.setListening(power.listens());
          bluetooth.review(power);
          node.tell(replica -> replica.setPower(power));
        };

    MessageNotices notices = new MessageNotices(context, wakeLocks);
    node.tell(replica -> replica.listen(new Mailbox(replica, preferences, notices)));
    var unused =
        node.stopped()
            .whenComplete(
                (nothing, cause) -> {
                  if (cause != null) died.accept(cause);
                });
    assembly.start();
    assembly
        .network()
        .every(LOOK_MILLIS, () -> ask(node, replica -> look(replica, door, home, wifi)));
  }

  private static void ask(Node node, Function<Replica, NodeState> question) {
    var unused =
        node.ask(question)
            .whenComplete(
                (state, cause) -> {
                  if (cause != null) LOG.warn("cannot tell how the node stands", cause);
                });
  }

  private NodeState look(Replica replica, Door door, HomeLink home, @Nullable WifiLink wifi) {
    for (Room room : OwnRooms.open(replica)) {
      if (!RoomView.isAnnouncements(room, replica)) continue;
      home.learn(room.setting(Body.Setting.HOME));
      if (wifi != null) wifi.learn(room.setting(Body.Setting.GATEWAYS));
      break;
    }
    NodeState state = new NodeState.Running(door, NodeState.Pulse.of(replica, wifi));
    if (!state.equals(reported)) reports.accept(state);
    reported = state;
    return state;
  }

  /** The power or the permissions may have changed. */
  void review(Power power) {
    onPower.accept(power);
  }

  private <T extends AutoCloseable> T keep(T part) {
    parts.push(part);
    return part;
  }

  @Override
  public void close() {
    while (!parts.isEmpty()) {
      try {
        parts.pop().close();
      } catch (Exception e) {
        LOG.warn("a part of the node did not close", e);
      }
    }
  }
}
