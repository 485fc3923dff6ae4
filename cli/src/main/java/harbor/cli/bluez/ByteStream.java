package harbor.cli.bluez;

import java.io.IOException;

/** Ordered bytes to and from another device. Calls block, and closing makes them fail. */
interface ByteStream {
  /** Returns when bytes can be read and written. */
  void open() throws IOException;

  int writeMax() throws IOException;

  /** Returns at least one byte. The end of the stream is an exception. */
  byte[] read() throws IOException;

  void write(byte[] bytes) throws IOException;

  /** From any thread, at any time, and any number of times. */
  void close();
}
