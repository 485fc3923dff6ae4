package harbor.matrix.http;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import org.jspecify.annotations.Nullable;

/** Why the server has closed a client's connection. */
enum CloseReason {
  /** The client asked for that, or sent what is not HTTP. It has had its answer. */
  LAST_REQUEST,

  /** No whole request came in time. */
  IDLE,

  /** The client did not take its answer in time. */
  SLOW_READER,

  /** Another connection needed its place. */
  EVICTED,

  /** The server holds too much of others' requests and answers. */
  BACKLOG,

  /** It was one too many, and was told to come back. */
  TURNED_AWAY,

  /** It was one too many even for that. */
  REFUSED,

  /** A request came before the last was answered. */
  PIPELINED,

  /** This home server has lost its turn, and may answer nothing. */
  NOT_ACTIVE,

  /** The handshake failed or took too long, or a limit of TLS was passed. */
  TLS,

  /** Reading or writing failed. */
  BROKEN,

  /** A fault of the server's, which the log has. */
  FAULT;

  private static final AttributeKey<CloseReason> KEY = AttributeKey.valueOf("harbor.closeReason");

  /** Null unless the server has closed it. */
  static @Nullable CloseReason of(Channel channel) {
    return channel.attr(KEY).get();
  }

  /** For a close that is about to follow. The first reason stands. */
  void note(Channel channel) {
    channel.attr(KEY).setIfAbsent(this);
  }

  void close(Channel channel) {
    note(channel);
    var unused = channel.close();
  }
}
