package harbor.android.store;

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
import java.util.Base64;

/**
 * A device as a phone's disk holds it. Only the seed and any frame key are wrapped: the rest is
 * public, and tells whose history this is even once the seed is lost. The badge's own secret is not
 * kept.
 */
final class WrappedDevice {
  private static final int VERSION = 1;

  /** The header of an enrolment in the first event format. */
  private static final byte FORMAT_1_ENROLMENT = 0x20;

  private final Venue venue;
  private final Enrolment enrolment;
  private final byte[] wrappedSeed;

  private WrappedDevice(Venue venue, Enrolment enrolment, byte[] wrappedSeed) {
    this.venue = venue;
    this.enrolment = enrolment;
    this.wrappedSeed = wrappedSeed;
  }

  static WrappedDevice wrap(Device device) throws IOException {
    WireWriter secrets = new WireWriter().bytes(device.key().seed());
    if (device.frameKey() != null) device.frameKey().write(secrets);
    byte[] wrapped = Keystore.wrap(keyName(device.enrolment()), secrets.toBytes());
    return new WrappedDevice(device.venue(), device.enrolment(), wrapped);
  }

  Device unwrap() throws IOException {
    WireReader secrets = new WireReader(Keystore.unwrap(keyName(enrolment), wrappedSeed));
    SigningKey key = new SigningKey(secrets.bytes(SigningKey.SEED_BYTES));
    return new Device(
        venue, enrolment, key, secrets.remaining() > 0 ? FrameKey.read(secrets) : null);
  }

  /** One for each device, so that an enrolment that fails halfway leaves the last one whole. */
  private static String keyName(Enrolment enrolment) {
    return "harbor-" + Base64.getUrlEncoder().encodeToString(enrolment.deviceKey().bytes());
  }

  /** A badge that was printed again has a new key, but the same venue and user. */
  String owner() {
    return venuePrefix() + enrolment.badge().user();
  }

  String venuePrefix() {
    return venue.key() + "-";
  }

  byte[] encode() {
    WireWriter out = new WireWriter().u8(VERSION).bytes(venue.key().bytes());
    return out.u8(wrappedSeed.length).bytes(wrappedSeed).bytes(enrolment.bytes()).toBytes();
  }

  static WrappedDevice decode(byte[] bytes) throws KeyLostException {
    try {
      WireReader in = new WireReader(bytes);
      Malformed.unless(in.u8() == VERSION, Flaw.UNKNOWN_VERSION);
      Venue venue = new Venue(VerifyingKey.read(in));
      byte[] wrappedSeed = in.bytes(in.u8());
      byte[] event = in.bytes(in.remaining());
      if (event.length > 0 && event[0] == FORMAT_1_ENROLMENT) throw new KeyTooOldException();
      if (Event.decode(event) instanceof Enrolment enrolment && enrolment.isGenuine(venue)) {
        return new WrappedDevice(venue, enrolment, wrappedSeed);
      }
      throw new Malformed(Flaw.BAD_KEY);
    } catch (Malformed e) {
      throw new KeyLostException("the key file is damaged", e);
    }
  }
}
