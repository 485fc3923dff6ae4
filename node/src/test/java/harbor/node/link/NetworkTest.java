package harbor.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NetworkTest {
  @Test
  void itStopsAcceptingWhileItCanStillServeAndMayBeClosedTwice() throws Exception {
    Network network = new Network();
    ServerBootstrap server =
        new ServerBootstrap()
            .group(network.loop())
            .channel(NioServerSocketChannel.class)
            .childHandler(new ChannelInboundHandlerAdapter());
    Channel listener =
        network.listen(server, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    CompletableFuture<Boolean> closedTooLate = new CompletableFuture<>();
    var unused =
        listener
            .closeFuture()
            .addListener(closed -> closedTooLate.complete(network.loop().isShuttingDown()));

    network.close();
    network.close();

    assertThat(closedTooLate).isCompletedWithValue(false);
  }
}
