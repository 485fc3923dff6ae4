package harbor.lab.bench.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpContentDecompressor;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One client's HTTP. A request never waits for another, but opens a further connection. Java's own
 * client takes several times the server's work for each request, and would be what is measured.
 */
@SuppressWarnings(
    "FutureReturnValueIgnored") // A connection that fails is closed, and that is told.
final class Caller {
  private static final ObjectMapper JSON = new ObjectMapper();
  static final int UNAUTHORISED = 401;
  private static final int RESPONSE_BYTES_MAX = 64 << 20;

  // Well before the server would close it, perhaps under a request.
  private static final long IDLE_NANOS_MAX = 50_000_000_000L;

  /** The status is 0 if the connection was lost. */
  record Reply(int status, byte[] body) {
    static final Reply LOST = new Reply(0, new byte[0]);

    boolean isOk() {
      return status == 200;
    }

    JsonNode json() {
      try {
        return JSON.readTree(body);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /** 0 unless it is a refusal that says when to come back. */
    long retryMillis() {
      return isOk() || status == 0 ? 0 : json().path("retry_after_ms").longValue();
    }

    boolean isHostsFailure() {
      return status == 0
          || status == UNAUTHORISED
          || (status == 503 && complaint().endsWith("STANDBY"));
    }

    String complaint() {
      return status == 0 ? "lost connection" : status + " " + json().path("errcode").asText();
    }
  }

  final EventLoop loop;
  private final @Nullable InetSocketAddress from;
  final InetSocketAddress server;
  private final Deque<Connection> idle = new ArrayDeque<>();

  private final @Nullable SslContext tls;
  private final int idleMax;
  private final Set<Channel> open = ConcurrentHashMap.newKeySet(2);

  private volatile boolean takesGzip;

  /**
   * @param from null leaves its address to the system
   * @param idleMax how many connections it keeps between requests
   */
  Caller(
      EventLoop loop,
      @Nullable InetAddress from,
      InetSocketAddress server,
      @Nullable SslContext tls,
      int idleMax) {
    this.tls = tls;
    this.idleMax = idleMax;
    this.loop = loop;
    this.from = from == null ? null : new InetSocketAddress(from, 0);
    this.server = server;
  }

  /** Completes on the loop. The path follows /_matrix/client. */
  CompletableFuture<Reply> call(String method, String path, String token, String body) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    FullHttpRequest request = request(method, path, token, body);
    if (takesGzip) request.headers().set("Accept-Encoding", "gzip");
    loop.execute(() -> connection().send(request, reply));
    return reply;
  }

  /** As a browser does. Before its first request. Streams are always compressed. */
  void askForGzip() {
    takesGzip = true;
  }

  /** Closes all its connections. */
  void hangUp() {
    open.forEach(Channel::close);
  }

  /**
   * Gives the bytes of a stream to the reader, as they come. Completes when that ends. On the loop.
   */
  CompletableFuture<Reply> stream(String path, String token, Consumer<byte[]> reader) {
    CompletableFuture<Reply> end = new CompletableFuture<>();
    FullHttpRequest request = request("GET", path, token, "");
    request.headers().set("Accept-Encoding", "gzip");
    Connection reused = connection();
    ChannelFuture connected = reused.connected;
    connected.channel().closeFuture().addListener(closed -> end.complete(Reply.LOST));
    if (!connected.channel().isOpen()) return end;

    connected.channel().pipeline().remove(reused).remove(HttpObjectAggregator.class);
    if (!takesGzip) connected.channel().pipeline().addLast(new HttpContentDecompressor(0));
    connected.channel().pipeline().addLast(new Unwrapper(reader));
    connected.addListener(done -> connected.channel().writeAndFlush(request));
    return end;
  }

  /** Passes on the bytes of a response's body. A refusal closes the connection. */
  private static final class Unwrapper extends SimpleChannelInboundHandler<HttpObject> {
    private final Consumer<byte[]> reader;

    Unwrapper(Consumer<byte[]> reader) {
      this.reader = reader;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
      if (part instanceof HttpResponse head && head.status().code() != 200) context.close();
      if (part instanceof HttpContent body && body.content().isReadable())
        reader.accept(ByteBufUtil.getBytes(body.content()));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }

  private ChannelFuture connect(boolean reads, ChannelHandler... handlers) {
    Bootstrap bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.AUTO_READ, reads)
            .handler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    open.add(channel);
                    channel.closeFuture().addListener(closed -> open.remove(channel));
                    // It names no peer, so no session is resumed: each handshake is a whole one.
                    if (tls != null) channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                    channel.pipeline().addLast(new HttpClientCodec()).addLast(handlers);
                  }
                });
    if (!reads) bootstrap.option(ChannelOption.SO_RCVBUF, 4_096);
    return bootstrap.connect(server, from);
  }

  /** Asks, and reads nothing. */
  void askWithoutReading(String path, String token) {
    Connection deaf = new Connection(false);
    loop.execute(() -> deaf.send(request("GET", path, token, ""), new CompletableFuture<>()));
  }

  private static FullHttpRequest request(String method, String path, String token, String body) {
    byte[] content = body.getBytes(UTF_8);
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.valueOf(method),
            "/_matrix/client" + path,
            Unpooled.wrappedBuffer(content));
    request
        .headers()
        .set("Host", "harbor")
        .set("User-Agent", "Mozilla/5.0 (Linux; Android 10; K) Chrome/140.0.0.0 Mobile")
        .set("Accept", "*/*")
        .set("Accept-Language", "en-GB,en;q=0.9")
        .set("Authorization", "Bearer " + token)
        .setInt("Content-Length", content.length);
    return request;
  }

  private Connection connection() {
    for (Connection next = idle.poll(); next != null; next = idle.poll()) {
      if (System.nanoTime() - next.idleSinceNanos < IDLE_NANOS_MAX) return next;
      next.connected.channel().close();
    }
    return new Connection(true);
  }

  private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
    private final ChannelFuture connected;
    private CompletableFuture<Reply> reply = new CompletableFuture<>();
    private long idleSinceNanos;

    Connection(boolean reads) {
      ChannelHandler whole = new HttpObjectAggregator(RESPONSE_BYTES_MAX);
      connected =
          takesGzip
              ? connect(reads, new HttpContentDecompressor(0), whole, this)
              : connect(reads, whole, this);
    }

    void send(FullHttpRequest request, CompletableFuture<Reply> reply) {
      this.reply = reply;
      connected.addListener(
          done -> {
            if (connected.channel().isActive()) connected.channel().writeAndFlush(request);
            else reply.complete(Reply.LOST);
          });
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      idleSinceNanos = System.nanoTime();
      idle.push(this);
      // What follows at once may still use it.
      loop.schedule(
          () -> {
            if (idle.size() > idleMax && idle.remove(this)) context.close();
          },
          1,
          TimeUnit.MILLISECONDS);
      reply.complete(new Reply(response.status().code(), ByteBufUtil.getBytes(response.content())));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      idle.remove(this);
      reply.complete(Reply.LOST);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
