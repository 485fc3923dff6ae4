package harbor.room.seal;

import harbor.room.Action;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An epoch's secret, sealed to some devices. It is the body of a reaction to the room's creation,
 * so every rule treats it as talk, every store can list a room's, and nothing counts it as a
 * message.
 */
public record KeyShare(Header header, List<Wrap> wraps) {
  static final int WRAPS_MAX = 128;

  /** No UTF-8 text begins with this byte. */
  private static final int MARKER = 0xfd;

  /** More keys than this under one device's name overdraw its badge. */
  private static final int WRAPS_TRIED_MAX = 4;

  /**
   * @param audience its {@link Audience#digest}, zeros in a grant, or the post's id in a post key
   * @param invited those who had not joined yet or had no device, and so may be granted the secret
   *     later
   */
  public record Header(EventId epoch, EventId audience, List<UserId> invited) {
    /** Whether it passes on the secret of an earlier share. */
    public boolean isGrant() {
      return audience.equals(EventId.VENUE);
    }

    byte[] toBytes() {
      WireWriter out = new WireWriter().u8(MARKER);
      epoch.write(out);
      audience.write(out);
      return out.list(invited, UserId::write).toBytes();
    }
  }

  /** The secret, sealed to one device. */
  public static final class Wrap {
    private final DeviceId device;
    private final byte[] bytes;

    Wrap(DeviceId device, byte[] bytes) {
      this.device = device;
      this.bytes = bytes;
    }

    DeviceId device() {
      return device;
    }

    byte[] bytes() {
      return bytes;
    }

    boolean isSameAs(Wrap other) {
      return device.equals(other.device) && Arrays.equals(bytes, other.bytes);
    }

    private void write(WireWriter out) {
      device.write(out);
      out.bytes(bytes);
    }
  }

  /** Whether it is meant as one, and so belongs in no timeline. It may be damaged. */
  public static boolean is(Placed placed) {
    return placed.kind() == Kind.REACTION
        && placed.room().equals(placed.target())
        && !placed.roomEvent().isStub()
        && new WireReader(placed.roomEvent().rawBody()).peek() == MARKER;
  }

  /** Null unless the event is a well-formed one. */
  static @Nullable KeyShare in(Placed placed) {
    if (!is(placed)) return null;
    WireReader in = new WireReader(placed.roomEvent().rawBody());
    try {
      in.u8();
      Header header =
          new Header(EventId.read(in), EventId.read(in), in.list(Audience.SIZE_MAX, UserId::read));
      List<Wrap> wraps =
          in.list(WRAPS_MAX, each -> new Wrap(DeviceId.read(each), each.bytes(Hpke.SEALED_BYTES)));
      in.expectEnd();
      return new KeyShare(header, wraps);
    } catch (Malformed damaged) {
      return null;
    }
  }

  /** Whether this, the body of that event, gives the key of one post and not of an epoch. */
  boolean isPostKeyIn(Placed placed) {
    return placed.roomEvent().citations().after().contains(header.audience());
  }

  byte[] toBytes() {
    return new WireWriter().bytes(header.toBytes()).list(wraps, Wrap::write).toBytes();
  }

  /**
   * @param follows an earlier share that it is to need, or the room's id for none
   */
  Action asAction(EventId room, EventId follows) {
    return new Action.Sealed(new Action.React(room, ""), follows, blank -> toBytes());
  }

  boolean lists(DeviceId device) {
    return !wrapsFor(device).isEmpty();
  }

  List<Wrap> wrapsFor(DeviceId device) {
    List<Wrap> found = new ArrayList<>(1);
    for (Wrap each : wraps)
      if (each.device.equals(device) && found.size() < WRAPS_TRIED_MAX) found.add(each);
    return found;
  }
}
