package harbor.lab.tether;

import harbor.node.link.Network;
import harbor.node.link.bluetooth.Radio;
import harbor.node.link.radio.RadioMessage;
import harbor.node.link.radio.RadioMessage.Kind;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Lets a process use its station's Bluetooth radio, over TCP. See {@link RadioMessage}. It belongs
 * to the agenda's thread.
 */
final class BluetoothPort implements Radio.Listener {
  private final Radio radio;
  private final Channel listener;
  private final List<Radio.Address> advertisers = new ArrayList<>();
  private final Map<Radio.Address, Integer> advertiserNumbers = new HashMap<>();
  private final Map<Integer, Radio.Connection> connections = new HashMap<>();
  private final Map<Radio.Connection, Integer> ids = new HashMap<>();
  private @Nullable Channel process;
  private int calls;
  private boolean screenOn = true;
  private boolean isBroadcasting;

  /**
   * @param onAir runs a task on the agenda's thread, once the station is on
   */
  BluetoothPort(Radio radio, Network network, Executor onAir, InetSocketAddress address)
      throws IOException {
    this.radio = radio;
    ServerBootstrap server =
        new ServerBootstrap()
            .group(network.loop())
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    onAir.execute(() -> connected(channel));
                    RadioMessage.readFrom(channel, message -> onAir.execute(() -> obey(message)));
                  }
                });
    listener = Network.bound(server.bind(address), address);
  }

  int port() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  void close() {
    var unused = listener.close();
  }

  void setScreenOn(boolean on) {
    screenOn = on;
    tell(RadioMessage.of(Kind.SCREEN, 0, on ? 1 : 0));
  }

  private void connected(Channel channel) {
    process = channel;
    isBroadcasting = false;
    setScreenOn(screenOn);
    radio.start(this);
  }

  private void obey(RadioMessage call) {
    Radio.Connection connection = connections.get(call.id());
    switch (call.kind()) {
      case ADVERTISE -> radio.advertise(call.bytes(), call.value());
      case SCAN -> radio.scan(Radio.Duty.values()[call.value()]);
      case DIAL -> hold(call.id(), radio.dial(advertisers.get(call.value())));
      case BROADCAST -> broadcast(call.bytes());
      // Either may have crossed the report that the connection has ended.
      case WRITE -> {
        if (connection != null) connection.write(call.bytes());
      }
      case CLOSE -> {
        if (connection != null) release(connection);
      }
      default -> throw new IllegalStateException("a node sent " + call.kind());
    }
  }

  /**
   * A process that has stalled gives up waiting for a report that is on its way, and is then one
   * report ahead. Its next frame is lost, as on a real radio that is still busy.
   */
  private void broadcast(byte[] frame) {
    if (isBroadcasting) return;
    isBroadcasting = true;
    radio.broadcast(frame);
  }

  private void hold(int id, Radio.Connection connection) {
    connections.put(id, connection);
    ids.put(connection, id);
  }

  private void release(Radio.Connection connection) {
    connections.remove(ids.remove(connection));
    connection.close();
  }

  @Override
  public void switchedOn(boolean broadcasts) {
    tell(RadioMessage.of(Kind.SWITCHED_ON, 0, 0));
  }

  /** The lab's radios go off only with their process. */
  @Override
  public void switchedOff() {}

  @Override
  public void sighted(Radio.Address address, byte[] presence, int signalDbm) {
    int number = advertiserNumbers.computeIfAbsent(address, unused -> advertisers.size());
    if (number == advertisers.size()) advertisers.add(address);
    tell(new RadioMessage(Kind.SIGHTED, number, signalDbm, presence));
  }

  @Override
  public void overheard(byte[] frame) {
    tell(new RadioMessage(Kind.OVERHEARD, 0, 0, frame));
  }

  @Override
  public void broadcastDone() {
    isBroadcasting = false;
    tell(RadioMessage.of(Kind.BROADCAST_DONE, 0, 0));
  }

  @Override
  public void opened(Radio.Connection connection) {
    if (!ids.containsKey(connection)) hold(- ++calls, connection);
    tellOf(connection, Kind.OPENED, new byte[0]);
  }

  @Override
  public void received(Radio.Connection connection, byte[] bytes) {
    tellOf(connection, Kind.RECEIVED, bytes);
  }

  @Override
  public void written(Radio.Connection connection) {
    tellOf(connection, Kind.WRITTEN, new byte[0]);
  }

  @Override
  public void closed(Radio.Connection connection) {
    tellOf(connection, Kind.CLOSED, new byte[0]);
    release(connection);
  }

  private void tellOf(Radio.Connection connection, Kind kind, byte[] bytes) {
    Integer id = ids.get(connection);
    if (id != null) tell(new RadioMessage(kind, id, 0, bytes));
  }

  private void tell(RadioMessage report) {
    if (process != null) report.writeTo(process);
  }
}
