package harbor.node.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import java.util.List;

/**
 * Closes a connection whose client sends many TLS records that carry no data. No other limit sees
 * them. Yet each key update costs a derivation and an answer, which is kept until the client reads
 * it. TLS also keeps whatever comes while a handshake waits for its turn, so reading is paused
 * then.
 */
public final class TlsRecordLimit extends ByteToMessageDecoder {
  private static final String WATCH = "plaintext";
  private static final int HEADER_BYTES = 5;
  private static final int FIRST_TYPE = 20;
  private static final int LAST_TYPE = 23;
  private static final int ENCRYPTED_TYPE = 23;

  /** Several times an honest handshake. */
  private static final int HANDSHAKE_BYTES_MAX = 8 << 10;

  /** A goodbye, and a dozen key updates. An honest client needs one for many gigabytes. */
  private static final int LATER_BYTES_MAX = 512;

  /**
   * Key updates can share a record with the handshake's last message, and TLS reads all of it at
   * once. Under TLS 1.3 a client's first encrypted record has its certificate, and the others have
   * only a signature and a digest. What is larger is data, and can wait.
   */
  private static final int FIRST_ENCRYPTED_BYTES_MAX = 1_536;

  private static final int LATER_ENCRYPTED_BYTES_MAX = 256;

  private final SslHandler tls;
  private int encryptedBytesMax = FIRST_ENCRYPTED_BYTES_MAX;
  private int handshakeBytes;
  private int laterBytes;
  private boolean gaveData;
  private boolean paused;

  private TlsRecordLimit(SslHandler tls) {
    this.tls = tls;
  }

  /** The handler must be in the pipeline. */
  public static void imposeOn(SslHandler tls, ChannelPipeline pipeline) {
    TlsRecordLimit limit = new TlsRecordLimit(tls);
    String name = pipeline.context(tls).name();
    pipeline.addBefore(name, null, limit).addAfter(name, WATCH, limit.dataWatch());
  }

  /** What TLS was given before the handshake was over. It may have yet to read some of that. */
  public int handshakeBytes() {
    return handshakeBytes;
  }

  /** The records since then that carried no data. */
  public int laterBytes() {
    return laterBytes;
  }

  /** The name of the handler after which a pipeline's decrypted bytes are to be taken. */
  public static String sourceOfPlaintext(ChannelPipeline pipeline) {
    return pipeline.get(WATCH) != null ? WATCH : pipeline.context(SslHandler.class).name();
  }

  private ChannelHandler dataWatch() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object data) {
        gaveData = true;
        context.fireChannelRead(data);
      }
    };
  }

  /** Passes on one record at a time, to see what comes of each. */
  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (isExceeded()) {
      in.skipBytes(in.readableBytes());
      return;
    }
    if (in.readableBytes() < HEADER_BYTES) return;
    int type = in.getUnsignedByte(in.readerIndex());
    int bytes = HEADER_BYTES + in.getUnsignedShort(in.readerIndex() + 3);
    // What is no record is for TLS to refuse.
    if (type < FIRST_TYPE || type > LAST_TYPE) bytes = in.readableBytes();
    if (in.readableBytes() < bytes) return;
    boolean shaking = !tls.handshakeFuture().isDone();
    boolean isTooLarge = type == ENCRYPTED_TYPE && bytes > encryptedBytesMax;
    if (shaking && (isTooLarge || handshakeBytes > HANDSHAKE_BYTES_MAX)) {
      pause(context);
      return;
    }
    if (type == ENCRYPTED_TYPE) encryptedBytesMax = LATER_ENCRYPTED_BYTES_MAX;
    gaveData = false;
    context.fireChannelRead(in.readRetainedSlice(bytes));
    if (gaveData) return;
    if (shaking) handshakeBytes += bytes;
    else laterBytes += bytes;
    if (isExceeded()) {
      var unused = context.close();
    }
  }

  /** Until the handshake is over, which has a time limit. */
  private void pause(ChannelHandlerContext context) {
    if (paused) return;
    paused = true;
    context.channel().config().setAutoRead(false);
    tls.handshakeFuture()
        .addListener(
            handshake -> {
              if (!handshake.isSuccess()) return;
              paused = false;
              context.channel().config().setAutoRead(true);
              // Not from within TLS, and not only when more arrives.
              context
                  .executor()
                  .execute(
                      () ->
                          context
                              .pipeline()
                              .fireChannelRead(Unpooled.EMPTY_BUFFER)
                              .fireChannelReadComplete());
            });
  }

  /** The inherited one would ask for more, having seen no output, though reading is paused. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
    // So would TLS, for as long as its handshake lasts.
    if (!paused) context.fireChannelReadComplete();
  }

  private boolean isExceeded() {
    return laterBytes > LATER_BYTES_MAX;
  }
}
