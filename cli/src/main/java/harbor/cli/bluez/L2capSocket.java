package harbor.cli.bluez;

import com.sun.jna.LastErrorException;
import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.NativeLong;
import com.sun.jna.Pointer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An L2CAP socket for Bluetooth LE, through the C library, since Java has no such sockets.
 *
 * <p>The descriptor does not block, and is used under a lock. So a thread that waits can be ended
 * by closing, and none uses a number that has meanwhile been given to another file.
 */
final class L2capSocket implements ByteStream {
  /** Public for JNA's proxy. */
  public interface Libc extends Library {
    int socket(int family, int type, int protocol) throws LastErrorException;

    int bind(int fd, byte[] address, int length) throws LastErrorException;

    int getsockname(int fd, byte[] address, int[] length) throws LastErrorException;

    int listen(int fd, int backlog) throws LastErrorException;

    int accept4(int fd, @Nullable Pointer address, @Nullable Pointer length, int flags)
        throws LastErrorException;

    int connect(int fd, byte[] address, int length) throws LastErrorException;

    int getsockopt(int fd, int level, int name, short[] value, int[] length)
        throws LastErrorException;

    int setsockopt(int fd, int level, int name, int[] value, int length) throws LastErrorException;

    NativeLong recv(int fd, byte[] buffer, NativeLong length, int flags) throws LastErrorException;

    NativeLong send(int fd, byte[] bytes, NativeLong length, int flags) throws LastErrorException;

    int poll(byte[] descriptors, NativeLong count, int timeoutMillis);

    int close(int fd);
  }

  private static final Libc LIBC = Native.load("c", Libc.class);

  // From Linux's headers, for x86, ARM and RISC-V.
  private static final short AF_BLUETOOTH = 31;
  private static final int SOCK_SEQPACKET = 5;
  private static final int NONBLOCK_CLOEXEC = 0x800 | 0x80000;
  private static final int BTPROTO_L2CAP = 0;
  private static final int SOL_SOCKET = 1;
  private static final int SO_SNDBUF = 7;
  private static final int SOL_BLUETOOTH = 274;
  private static final int BT_SNDMTU = 12;
  private static final int MSG_NOSIGNAL = 0x4000;
  private static final short POLLIN = 1;
  private static final short POLLOUT = 4;
  private static final int EINTR = 4;
  private static final int EAGAIN = 11;
  private static final int EINPROGRESS = 115;
  private static final int SOCKADDR_BYTES = 14;

  /** What Linux tells the other end that a packet may hold. */
  private static final int RECEIVE_MTU = 672;

  /** Small, or a new message would wait behind seconds of history that the kernel had taken. */
  private static final int SEND_BUFFER_BYTES = 4096;

  /** How long a waiting thread takes to notice that the socket was closed. */
  private static final int POLL_MILLIS = 500;

  private final int fd;
  private boolean closed;

  private L2capSocket(int fd) {
    this.fd = fd;
  }

  /** The kernel chooses the PSM. Nobody is asked to pair. */
  static L2capSocket listen(DeviceAddress adapter) throws IOException {
    L2capSocket socket = boundTo(adapter);
    socket.callOrClose(() -> LIBC.listen(socket.fd, 8));
    return socket;
  }

  /** Begins to connect. {@link #open} waits for the outcome. */
  static L2capSocket dial(DeviceAddress adapter, DeviceAddress other, int psm) throws IOException {
    L2capSocket socket = boundTo(adapter);
    socket.callOrClose(() -> LIBC.connect(socket.fd, sockaddr(other, psm), SOCKADDR_BYTES));
    return socket;
  }

  int psm() throws IOException {
    byte[] address = new byte[SOCKADDR_BYTES];
    call(() -> LIBC.getsockname(fd, address, new int[] {address.length}));
    return address[2] & 0xff;
  }

  L2capSocket accept() throws IOException {
    return new L2capSocket(
        (int) callWhen(POLLIN, () -> LIBC.accept4(fd, null, null, NONBLOCK_CLOEXEC)));
  }

  @Override
  public void open() throws IOException {
    int[] size = {SEND_BUFFER_BYTES};
    callWhen(POLLOUT, () -> LIBC.setsockopt(fd, SOL_SOCKET, SO_SNDBUF, size, Integer.BYTES));
  }

  /** Fails if the dial did. */
  @Override
  public int writeMax() throws IOException {
    short[] mtu = new short[1];
    call(() -> LIBC.getsockopt(fd, SOL_BLUETOOTH, BT_SNDMTU, mtu, new int[] {Short.BYTES}));
    return Math.min(RECEIVE_MTU, Short.toUnsignedInt(mtu[0]));
  }

  @Override
  public byte[] read() throws IOException {
    byte[] buffer = new byte[RECEIVE_MTU];
    long count =
        callWhen(POLLIN, () -> LIBC.recv(fd, buffer, new NativeLong(buffer.length), 0).longValue());
    if (count == 0) throw new IOException("the other end hung up");
    return Arrays.copyOf(buffer, (int) count);
  }

  @Override
  public void write(byte[] bytes) throws IOException {
    NativeLong length = new NativeLong(bytes.length);
    callWhen(POLLOUT, () -> LIBC.send(fd, bytes, length, MSG_NOSIGNAL).longValue());
  }

  @Override
  public synchronized void close() {
    if (!closed) LIBC.close(fd);
    closed = true;
  }

  private static L2capSocket boundTo(DeviceAddress adapter) throws IOException {
    L2capSocket socket;
    try {
      int type = SOCK_SEQPACKET | NONBLOCK_CLOEXEC;
      socket = new L2capSocket(LIBC.socket(AF_BLUETOOTH, type, BTPROTO_L2CAP));
    } catch (LastErrorException e) {
      throw new IOException("this process may not open Bluetooth sockets: " + e.getMessage(), e);
    }
    socket.callOrClose(() -> LIBC.bind(socket.fd, sockaddr(adapter, 0), SOCKADDR_BYTES));
    return socket;
  }

  /** A {@code struct sockaddr_l2}: family, PSM, address, channel and type of address. */
  private static byte[] sockaddr(DeviceAddress address, int psm) {
    ByteBuffer out = ByteBuffer.allocate(SOCKADDR_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    long number = Long.parseLong(address.text().replace(":", ""), 16);
    // The address has six bytes, so the long's top two are the channel, 0.
    out.putShort(AF_BLUETOOTH).putShort((short) psm).putLong(number);
    return out.put((byte) (address.random() ? 2 : 1)).array();
  }

  private void callOrClose(LongSupplier systemCall) throws IOException {
    try {
      call(systemCall);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  private long callWhen(short readiness, LongSupplier systemCall) throws IOException {
    ByteBuffer pollfd = ByteBuffer.allocate(8).order(ByteOrder.nativeOrder());
    pollfd.putInt(fd).putShort(readiness);
    while (true) {
      boolean ready = LIBC.poll(pollfd.array(), new NativeLong(1), POLL_MILLIS) > 0;
      long result = call(ready ? systemCall : () -> -1);
      if (result >= 0) return result;
    }
  }

  /** Returns -1 if the call would have blocked. */
  private synchronized long call(LongSupplier systemCall) throws IOException {
    if (closed) throw new IOException("the socket is closed");
    try {
      return systemCall.getAsLong();
    } catch (LastErrorException e) {
      int code = e.getErrorCode();
      if (code == EAGAIN || code == EINTR || code == EINPROGRESS) return -1;
      throw new IOException("L2CAP: " + e.getMessage(), e);
    }
  }
}
