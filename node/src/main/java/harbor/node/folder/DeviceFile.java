package harbor.node.folder;

import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.identity.FrameKey;
import harbor.room.identity.SigningKey;
import harbor.room.identity.Venue;
import harbor.room.identity.VerifyingKey;
import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Path;

/** A device's secret, with its venue and its enrolment. The badge's own secret is not kept. */
public final class DeviceFile {
  private static final int VERSION = 1;
  private static final int VERSION_WITH_FRAME_KEY = 2;

  private DeviceFile() {}

  public static void write(Path file, Device device) throws IOException {
    FrameKey frameKey = device.frameKey();
    WireWriter out =
        new WireWriter()
            .u8(frameKey == null ? VERSION : VERSION_WITH_FRAME_KEY)
            .bytes(device.venue().key().bytes());
    if (frameKey != null) frameKey.write(out);
    out.bytes(device.key().seed()).bytes(device.enrolment().bytes());
    PrivateFiles.write(file, out.toBytes());
  }

  public static Device read(Path file) throws IOException {
    try {
      WireReader in = new WireReader(PrivateFiles.readSecret(file));
      int version = in.u8();
      Malformed.unless(
          version == VERSION || version == VERSION_WITH_FRAME_KEY, Flaw.UNKNOWN_VERSION);
      Venue venue = new Venue(VerifyingKey.read(in));
      FrameKey frameKey = version == VERSION ? null : FrameKey.read(in);
      SigningKey key = new SigningKey(in.bytes(SigningKey.SEED_BYTES));
      if (Event.decode(in.bytes(in.remaining())) instanceof Enrolment enrolment
          && enrolment.isGenuine(venue)
          && enrolment.deviceKey().equals(key.verifyingKey())) {
        return new Device(venue, enrolment, key, frameKey);
      }
      throw new Malformed(Flaw.BAD_KEY);
    } catch (Malformed e) {
      String problem =
          e.flaw() == Flaw.UNKNOWN_VERSION ? " is damaged, or of another version" : " is damaged";
      throw new IOException("the key file " + file + problem, e);
    }
  }
}
