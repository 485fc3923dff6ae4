package harbor.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;

class TlsRecordLimitTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final Promise<Channel> handshake = channel.eventLoop().newPromise();
  private int bytesTaken;

  @Test
  void whatComesWhileAHandshakeWaitsIsHeldBackAndThenAllPassedOn() throws Exception {
    SSLEngine engine = SSLContext.getDefault().createSSLEngine();
    engine.setUseClientMode(false);
    SslHandler tls =
        new SslHandler(engine) {
          @Override
          public Future<Channel> handshakeFuture() {
            return handshake;
          }

          @Override
          protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
            bytesTaken += in.readableBytes();
            in.skipBytes(in.readableBytes());
            if (handshake.isDone()) context.fireChannelRead("data");
          }
        };
    channel.pipeline().addLast(tls);
    TlsRecordLimit.imposeOn(tls, channel.pipeline());

    for (int i = 0; i < 40; i++)
      channel.writeInbound(Unpooled.buffer().writeMedium(0x160303).writeShort(995).writeZero(995));

    assertThat(bytesTaken).isEqualTo(9_000);
    assertThat(channel.config().isAutoRead()).isFalse();

    handshake.setSuccess(channel);
    channel.runPendingTasks();

    assertThat(bytesTaken).isEqualTo(40_000);
    assertThat(channel.config().isAutoRead()).isTrue();
    assertThat(channel.isOpen()).isTrue();
  }
}
