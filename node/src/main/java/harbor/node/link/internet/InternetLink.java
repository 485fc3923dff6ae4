package harbor.node.link.internet;

import harbor.node.link.Inbox;
import harbor.room.identity.DeviceId;
import harbor.sync.link.Link;
import io.netty.channel.Channel;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What both ends of the internet link share: streams, each under a number that is used once. */
abstract class InternetLink implements Link {
  private final Inbox inbox;
  private final Map<Long, Stream> streams = new ConcurrentHashMap<>();
  private final UnsentLimit unsent;
  private long nextPeer;

  InternetLink(Inbox inbox, UnsentLimit unsent) {
    this.inbox = inbox;
    this.unsent = unsent;
  }

  /** Makes a peer of a connection whose handshake has just succeeded. */
  final void adopt(Channel channel, DeviceId device) {
    long peer = nextPeer++;
    Stream stream = new Stream(channel, this, peer, unsent);
    streams.put(peer, stream);
    stream.open(device);
    channel.closeFuture().addListener(closed -> streams.remove(peer));
  }

  // What the streams report.

  void opened(long peer, DeviceId device) {
    inbox.streamOpened(this, peer, device);
  }

  void streamed(long peer, byte[] frame, Runnable whenTaken) {
    inbox.streamed(this, peer, frame, whenTaken);
  }

  void closed(long peer) {
    inbox.peerLeft(this, peer);
  }

  final boolean hasStream() {
    return !streams.isEmpty();
  }

  @Override
  public final Medium medium() {
    return Medium.INTERNET;
  }

  @Override
  public final Mode mode() {
    return Mode.UNICAST;
  }

  @Override
  public final int mtu() {
    return STREAM_MTU;
  }

  @Override
  public void send(long peer, byte[] frame) {
    Stream stream = streams.get(peer);
    if (stream != null) stream.send(frame);
  }

  @Override
  public final void hangUp(long peer) {
    Stream stream = streams.get(peer);
    if (stream == null) return;
    hangingUp();
    stream.cut();
  }

  /** On the caller's thread, before the stream is cut. */
  void hangingUp() {}
}
