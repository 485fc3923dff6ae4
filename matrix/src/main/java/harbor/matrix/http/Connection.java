package harbor.matrix.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection. It has one request under way at a time, from its last byte in to its
 * answer's last byte out, so a client that reads slowly costs one response and delays only itself.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing is left to do if a close fails.
final class Connection extends SimpleChannelInboundHandler<FullHttpRequest>
    implements StreamedResponse.Carrier {
  private final Channel channel;
  private final InetAddress peer;
  private final Routes routes;
  private final RateLimit requests;
  private final IdleConnections idle;
  private final FailureLog failures;
  private final long maxWaitMillis;
  private @Nullable Future<?> deadline;
  // Set while a request is under way.
  private @Nullable CompletableFuture<@Nullable Void> hungUp;
  private CompletableFuture<?> work = completedFuture(true);

  Connection(
      Channel channel,
      InetAddress peer,
      Routes routes,
      RateLimit requests,
      IdleConnections idle,
      FailureLog failures,
      long maxWaitMillis) {
    this.channel = channel;
    this.peer = peer;
    this.routes = routes;
    this.requests = requests;
    this.idle = idle;
    this.failures = failures;
    this.maxWaitMillis = maxWaitMillis;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    awaitClient();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    if (hungUp != null) {
      // No Matrix client pipelines, and one that does must be ready to send again (RFC 9112).
      failures.note("Closed a connection on which a request came before the last was answered");
      CloseReason.PIPELINED.close(channel);
      return;
    }
    hungUp = new CompletableFuture<>();
    stopWaiting();
    boolean keepAlive = HttpUtil.isKeepAlive(request) && !garbled(request);
    HttpHeaders headers = request.headers();
    try {
      CompletableFuture<Routes.Answer> answered = answer(request, hungUp);
      work = answered;
      // In one stage. A second could be run by the thread that completed the answer.
      answered.whenCompleteAsync(
          (answer, failure) -> send(respond(answer, failure, headers), keepAlive),
          channel.eventLoop());
    } catch (RuntimeException e) {
      send(Responses.of(e), keepAlive);
    } catch (Error e) {
      send(failed(e), keepAlive);
    }
  }

  private FullHttpResponse respond(
      Routes.Answer answer, @Nullable Throwable failure, HttpHeaders asked) {
    try {
      return failure == null ? answer.respond(asked) : Responses.of(failure);
    } catch (RuntimeException | Error e) {
      return failed(e);
    }
  }

  private FullHttpResponse failed(Throwable failure) {
    failures.note("A client's request failed", failure);
    return Responses.of(Responses.unknownFailure());
  }

  /** Work goes on after its client has hung up, and must still count against the limits. */
  void whenDone(Runnable action) {
    channel
        .closeFuture()
        .addListener(closed -> work.whenComplete((answer, failure) -> action.run()));
  }

  /** After a body that was merely too large, the next request can still be found. */
  private static boolean garbled(FullHttpRequest request) {
    Throwable failure = request.decoderResult().cause();
    return failure != null && !(failure instanceof MatrixError);
  }

  private CompletableFuture<Routes.Answer> answer(
      FullHttpRequest request, CompletableFuture<@Nullable Void> hungUp) {
    requests.spend(peer);
    if (garbled(request)) throw new MatrixError(400, "M_UNRECOGNIZED", "That is not HTTP.");
    if (request.decoderResult().cause() instanceof MatrixError error) throw error;
    if (request.method().equals(HttpMethod.OPTIONS)) {
      return completedFuture(asked -> Responses.of(200, Json.object()));
    }
    Routes.Match match;
    Map<String, List<String>> query;
    try {
      QueryStringDecoder target =
          new QueryStringDecoder(request.uri(), UTF_8, true, HttpLimits.QUERY_PARAMETERS_MAX);
      boolean isForWorker = request.headers().contains("Service-Worker");
      // A thief's worker can bear the true one's tag.
      if (isForWorker) request.headers().remove(HttpHeaderNames.IF_NONE_MATCH);
      String path = isForWorker ? routes.serviceWorkerOr(target.rawPath()) : target.rawPath();
      match = routes.match(request.method().name(), path);
      query = target.parameters();
    } catch (IllegalArgumentException e) {
      throw MatrixError.invalid("The address is badly escaped.");
    }
    String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION);
    byte[] content = ByteBufUtil.getBytes(request.content());
    Call call =
        new Call(
            peer,
            authorization,
            request.headers().get(HttpHeaderNames.USER_AGENT, ""),
            match.variables(),
            query,
            content,
            channel.eventLoop(),
            hungUp);
    return match.handler().answer(call);
  }

  private void send(FullHttpResponse response, boolean keepAlive) {
    if (!routes.mayAnswer()) {
      response.release();
      CloseReason.NOT_ACTIVE.close(channel);
      return;
    }
    if (response instanceof StreamedResponse stream) {
      stream.begin(channel, this);
      return;
    }
    if (!keepAlive) response.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    if (response instanceof Download file && HttpUtil.getContentLength(file) > 0)
      write(file.head(), file, keepAlive);
    else write(response, null, keepAlive);
  }

  private void writeNextPart(Download file, boolean keepAlive) {
    // Never at once, so that other connections get their turn.
    file.nextPart()
        .whenCompleteAsync(
            (part, failure) -> {
              if (failure == null) write(part, file, keepAlive);
              else CloseReason.BROKEN.close(channel);
            },
            channel.eventLoop());
  }

  private void write(HttpObject part, @Nullable Download file, boolean keepAlive) {
    ChannelFuture writing = channel.writeAndFlush(part);
    awaitClient();
    writing.addListener(
        written -> {
          if (written.isSuccess() && file != null && !(part instanceof LastHttpContent)) {
            writeNextPart(file, keepAlive);
            return;
          }
          if (!keepAlive || !written.isSuccess()) {
            (written.isSuccess() ? CloseReason.LAST_REQUEST : CloseReason.BROKEN).close(channel);
            return;
          }
          hungUp = null;
          awaitClient();
        });
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event != BoundedBody.Event.UPLOAD_PROGRESSED) context.fireUserEventTriggered(event);
    else if (hungUp == null) awaitClient();
  }

  @Override
  public boolean mayAnswer() {
    return routes.mayAnswer();
  }

  /** Bytes that trickle do not move the deadline, but a good part of a large response does. */
  @Override
  public void awaitClient() {
    stopWaiting();
    if (!channel.isActive()) return;
    idle.add(channel, peer);
    closeUnlessProgressFrom(unsentBytes());
  }

  private void closeUnlessProgressFrom(long unsentBefore) {
    Runnable check =
        () -> {
          long unsent = unsentBytes();
          if (unsentBefore - unsent >= HttpLimits.PROGRESS_BYTES_MIN)
            closeUnlessProgressFrom(unsent);
          else (hungUp == null ? CloseReason.IDLE : CloseReason.SLOW_READER).close(channel);
        };
    deadline = channel.eventLoop().schedule(check, maxWaitMillis, TimeUnit.MILLISECONDS);
  }

  private long unsentBytes() {
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    return unsent == null ? 0 : unsent.totalPendingWriteBytes() - unsent.currentProgress();
  }

  @Override
  public void stopWaiting() {
    idle.remove(channel);
    if (deadline != null) deadline.cancel(false);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    stopWaiting();
    if (hungUp != null) hungUp.complete(null);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    boolean isOrdinary = cause instanceof IOException || cause instanceof DecoderException;
    if (!isOrdinary) failures.note("Closed a client's connection", cause);
    (isOrdinary ? CloseReason.BROKEN : CloseReason.FAULT).close(channel);
  }
}
