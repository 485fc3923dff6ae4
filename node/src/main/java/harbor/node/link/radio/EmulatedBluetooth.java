package harbor.node.link.radio;

import harbor.node.link.Network;
import harbor.node.link.bluetooth.Radio;
import harbor.node.link.radio.RadioMessage.Kind;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A phone's Bluetooth radio whose hardware is the lab, at the other end of a TCP connection. It
 * belongs to the network's thread.
 */
final class EmulatedBluetooth implements Radio {
  private record Advertiser(int number) implements Address {}

  private final Network network;
  private final RadioSpec spec;
  private final Consumer<Boolean> screenSwitched;
  private final Map<Integer, End> connections = new HashMap<>();
  private @Nullable Channel lab;
  private int dials;

  EmulatedBluetooth(Network network, RadioSpec spec, Consumer<Boolean> screenSwitched) {
    this.network = network;
    this.spec = spec;
    this.screenSwitched = screenSwitched;
  }

  @Override
  public int broadcastMax() {
    return spec.mtu();
  }

  @Override
  public void start(Listener listener) {
    lab =
        new Bootstrap()
            .group(network.loop())
            .channel(NioSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    RadioMessage.readFrom(channel, message -> report(message, listener));
                  }
                })
            .connect(spec.air())
            .channel();
    var unused = lab.closeFuture().addListener(closed -> listener.switchedOff());
  }

  @Override
  public void advertise(byte[] presence, int intervalMillis) {
    send(new RadioMessage(Kind.ADVERTISE, 0, intervalMillis, presence));
  }

  @Override
  public void scan(Duty duty) {
    send(RadioMessage.of(Kind.SCAN, 0, duty.ordinal()));
  }

  @Override
  public Connection dial(Address address) {
    End end = new End(++dials);
    connections.put(end.id, end);
    send(RadioMessage.of(Kind.DIAL, end.id, ((Advertiser) address).number));
    return end;
  }

  @Override
  public void broadcast(byte[] frame) {
    send(new RadioMessage(Kind.BROADCAST, 0, 0, frame));
  }

  private void report(RadioMessage message, Listener listener) {
    int id = message.id();
    switch (message.kind()) {
      case SCREEN -> screenSwitched.accept(message.value() != 0);
      case SWITCHED_ON -> listener.switchedOn(true);
      case SIGHTED -> listener.sighted(new Advertiser(id), message.bytes(), message.value());
      case OVERHEARD -> listener.overheard(message.bytes());
      case BROADCAST_DONE -> listener.broadcastDone();
      case OPENED -> {
        if (id < 0) connections.put(id, new End(id));
        ifHeld(connections.get(id), listener::opened);
      }
      case RECEIVED -> ifHeld(connections.get(id), end -> listener.received(end, message.bytes()));
      case WRITTEN -> ifHeld(connections.get(id), listener::written);
      case CLOSED -> ifHeld(connections.remove(id), listener::closed);
      default -> throw new IllegalStateException("the lab sent " + message.kind());
    }
  }

  /** A report may cross this end's closing of the connection. */
  private static void ifHeld(@Nullable End end, Consumer<End> report) {
    if (end != null) report.accept(end);
  }

  private void send(RadioMessage message) {
    message.writeTo(Objects.requireNonNull(lab));
  }

  private final class End implements Connection {
    final int id;

    End(int id) {
      this.id = id;
    }

    @Override
    public int writeMax() {
      return spec.mtu();
    }

    @Override
    public void write(byte[] bytes) {
      send(new RadioMessage(Kind.WRITE, id, 0, bytes));
    }

    @Override
    public void close() {
      if (connections.remove(id) != null) send(RadioMessage.of(Kind.CLOSE, id, 0));
    }
  }
}
