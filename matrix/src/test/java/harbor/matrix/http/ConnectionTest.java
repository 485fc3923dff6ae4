package harbor.matrix.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.time.Clock;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionTest {
  private static final String SECRET = "syt_secret";

  private final Routes routes = new Routes();
  private final List<String> logged = new ArrayList<>();
  private long nowMillis;
  private final FailureLog failures = new FailureLog(logged::add, () -> nowMillis);

  @BeforeEach
  void addRoutes() {
    routes.add("GET", "/fine", call -> completedFuture(Json.object()));
    routes.add("GET", "/late", call -> new CompletableFuture<>());
    routes.add(
        "GET",
        "/error",
        call -> {
          throw new NoClassDefFoundError(SECRET);
        });
    Document notGzip = new Document("text/plain", SECRET.getBytes(UTF_8), true, Map.of());
    routes.addDocument("/unwritable", call -> completedFuture(notGzip));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/error", "/unwritable"})
  void aRequestThatFailsIsAnsweredAndLoggedAndTheConnectionGoesOn(String path) {
    EmbeddedChannel channel = connect();

    ask(channel, path);
    FullHttpResponse response = channel.readOutbound();
    assertThat(response).isNotNull();
    assertThat(response.status().code()).isEqualTo(500);
    assertThat(response.content().toString(UTF_8)).contains("M_UNKNOWN").doesNotContain(SECRET);
    assertThat(logged).singleElement().asString().contains("\tat ").doesNotContain(SECRET);

    ask(channel, "/fine");
    assertThat(channel.<FullHttpResponse>readOutbound().status().code()).isEqualTo(200);
  }

  @Test
  void aRequestBeforeTheLastAnswerClosesTheConnectionAndIsLogged() {
    EmbeddedChannel channel = connect();
    ask(channel, "/late");
    ask(channel, "/fine");

    assertThat(channel.isOpen()).isFalse();
    assertThat(CloseReason.of(channel)).isEqualTo(CloseReason.PIPELINED);
    assertThat(logged).hasSize(1);
  }

  @Test
  void aStrangerCannotFloodTheLog() {
    for (; nowMillis < 120_000; nowMillis += 1_000) {
      EmbeddedChannel channel = connect();
      for (String path : List.of("/error", "/late", "/fine")) ask(channel, path);
    }

    assertThat(logged).as("two reasons in each of two minutes").hasSize(4);
  }

  @Test
  void aConnectionThatBreaksIsLoggedUnlessThatIsTheClientsDoing() {
    connect().pipeline().fireExceptionCaught(new IOException("reset"));
    connect().pipeline().fireExceptionCaught(new DecoderException(new IOException("not TLS")));
    assertThat(logged).isEmpty();

    connect().pipeline().fireExceptionCaught(new IllegalStateException(SECRET));
    assertThat(logged).singleElement().asString().doesNotContain(SECRET);
  }

  @Test
  void anUploadHasAsLongAsItKeepsComingButNotIfItTrickles() {
    EmbeddedChannel channel = connect();
    channel.freezeTime();
    channel.pipeline().addFirst(new BoundedBody()).fireChannelActive();
    passMinutes(channel, 9);
    channel.writeInbound(
        new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/_matrix/media/v3/upload"));

    for (int bytes : new int[] {40_000, 40_000, 40_000, 100}) {
      passMinutes(channel, 9);
      assertThat(channel.isOpen()).isTrue();
      channel.writeInbound(new DefaultHttpContent(Unpooled.wrappedBuffer(new byte[bytes])));
    }

    passMinutes(channel, 2);
    assertThat(CloseReason.of(channel)).isEqualTo(CloseReason.IDLE);
  }

  private static void passMinutes(EmbeddedChannel channel, int minutes) {
    channel.advanceTimeBy(minutes, TimeUnit.MINUTES);
    channel.runPendingTasks();
  }

  private EmbeddedChannel connect() {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel
        .pipeline()
        .addLast(
            new Connection(
                channel,
                InetAddress.getLoopbackAddress(),
                routes,
                new RateLimit(100, 1, Clock.SYSTEM),
                new IdleConnections(),
                failures,
                600_000));
    return channel;
  }

  private static void ask(EmbeddedChannel channel, String path) {
    channel.writeInbound(new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, path));
  }
}
