package harbor.matrix.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import org.junit.jupiter.api.Test;

class BoundedBodyTest {
  private final EmbeddedChannel channel =
      new EmbeddedChannel(new HttpServerCodec(), new BoundedBody());

  @Test
  void anUnfinishedBodyKeepsNoneOfTheBuffersThatItCameIn() {
    receive("PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n");
    for (int i = 0; i < 10; i++)
      assertThat(receive("1;" + "e".repeat(4_000) + "\r\nx\r\n").refCnt()).isZero();
    receive("0\r\n\r\n");

    FullHttpRequest request = channel.readInbound();
    assertThat(request.content().toString(UTF_8)).isEqualTo("x".repeat(10));
  }

  private ByteBuf receive(String text) {
    ByteBuf bytes = Unpooled.copiedBuffer(text, UTF_8);
    channel.writeInbound(bytes);
    return bytes;
  }
}
