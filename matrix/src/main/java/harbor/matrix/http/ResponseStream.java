package harbor.matrix.http;

import java.util.List;
import java.util.function.Consumer;

/** The body of a response that goes on until either side ends it. On its connection's thread. */
public interface ResponseStream {
  /** What is given the body, once the head has been sent. */
  record Source(String contentType, Consumer<ResponseStream> writer) {}

  /** False while the client has yet to take the last write. */
  boolean isReady();

  /**
   * Sends these in one call to the system. None is changed, so they may be shared.
   *
   * @param isRare few writes are like it, so there is time to compress it
   */
  void write(List<byte[]> pieces, boolean isRare);

  /** Runs each time that it is ready again after a wait. */
  void onReady(Runnable action);

  /** Closes the connection, once the client has taken what was written. */
  void end();
}
