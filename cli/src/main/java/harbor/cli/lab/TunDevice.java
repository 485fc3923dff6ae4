package harbor.cli.lab;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.sun.jna.LastErrorException;
import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.NativeLong;
import harbor.lab.bench.clients.EmulatedLine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Linux's network device whose packets a program reads and writes. It ends with the process. */
final class TunDevice implements EmulatedLine.Tunnel {
  /** Public for JNA's proxy. */
  public interface Libc extends Library {
    int open(String path, int flags) throws LastErrorException;

    int ioctl(int fd, NativeLong request, byte[] argument) throws LastErrorException;

    NativeLong read(int fd, byte[] buffer, NativeLong length) throws LastErrorException;

    NativeLong write(int fd, byte[] bytes, NativeLong length) throws LastErrorException;
  }

  // From Linux's headers, for x86, ARM and RISC-V.
  private static final int READ_WRITE_CLOEXEC = 0x2 | 0x80000;
  private static final long TUNSETIFF = 0x400454ca;
  private static final short TUN_WITHOUT_HEADER = 0x1001;
  private static final int REQUEST_BYTES = 40;
  private static final int NAME_BYTES = 16;

  private final Libc libc = Native.load("c", Libc.class);
  private final byte[] buffer = new byte[2_048];
  private final int fd;

  TunDevice(String name) throws IOException {
    ByteBuffer request = ByteBuffer.allocate(REQUEST_BYTES).order(ByteOrder.nativeOrder());
    request.put(name.getBytes(US_ASCII)).putShort(NAME_BYTES, TUN_WITHOUT_HEADER);
    try {
      fd = libc.open("/dev/net/tun", READ_WRITE_CLOEXEC);
      libc.ioctl(fd, new NativeLong(TUNSETIFF), request.array());
    } catch (LastErrorException e) {
      throw new IOException("cannot make a tunnel with /dev/net/tun: " + e.getMessage(), e);
    }
  }

  @Override
  public byte[] read() {
    return Arrays.copyOf(buffer, libc.read(fd, buffer, new NativeLong(buffer.length)).intValue());
  }

  @Override
  public void write(byte[] packet) {
    libc.write(fd, packet, new NativeLong(packet.length));
  }
}
