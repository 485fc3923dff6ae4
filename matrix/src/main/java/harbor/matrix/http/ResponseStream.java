package harbor.matrix.http;

import java.util.List;

/** The body of a response that goes on until either side ends it. On its connection's thread. */
public interface ResponseStream {
  /** False while the client has yet to take the last write. */
  boolean isReady();

  /** Sends these in one call to the system. None is changed, so they may be shared. */
  void write(List<byte[]> pieces);

  /** Runs each time that it is ready again after a wait. */
  void onReady(Runnable action);

  /** Closes the connection, once the client has taken what was written. */
  void end();
}
