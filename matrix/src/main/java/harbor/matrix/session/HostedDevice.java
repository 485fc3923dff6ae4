package harbor.matrix.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.identity.Badge;
import harbor.room.identity.DeviceId;
import harbor.room.identity.SigningKey;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What makes a hosted device's key, together with the node's own. So a copy of the store can sign
 * nothing.
 *
 * @param enrolment without the badge's name, which no erasure would find here
 * @param forebears the devices of an earlier release whose keys it also reads with
 * @param isClaimable whether an earlier release left its keys to its badge's next sign-in, and no
 *     client has used it since
 * @param isReused whether a badge alone has opened it, after an earlier sign-in
 */
record HostedDevice(
    String salt,
    Enrolment enrolment,
    List<DeviceId> forebears,
    boolean isClaimable,
    boolean isReused) {
  private static final byte[] PURPOSE = "harbor/1/hosted".getBytes(UTF_8);

  HostedDevice {
    if (enrolment.isErasable()) enrolment = enrolment.stub();
  }

  HostedDevice(String salt, Enrolment enrolment, List<DeviceId> forebears, boolean isClaimable) {
    this(salt, enrolment, forebears, isClaimable, false);
  }

  HostedDevice claimed() {
    return new HostedDevice(salt, enrolment, forebears, false, isReused);
  }

  HostedDevice reused() {
    return new HostedDevice(salt, enrolment, forebears, isClaimable, true);
  }

  static HostedDevice read(WireReader in) {
    return new HostedDevice(
        in.text(in.varint()),
        (Enrolment) Event.decode(in.bytes(in.varint())),
        in.list(Integer.MAX_VALUE, DeviceId::read),
        in.bool(),
        in.bool());
  }

  void write(WireWriter out) {
    byte[] bytes = enrolment.bytes();
    out.sizedText(salt).varint(bytes.length).bytes(bytes);
    out.list(forebears, DeviceId::write).bool(isClaimable).bool(isReused);
  }

  static SigningKey keyOf(Device host, Badge badge, String salt) {
    return new SigningKey(
        Secrets.derive(host.key().seed(), PURPOSE, Secrets.bytes(salt), badge.key().bytes()));
  }

  /** Two badges can have one number, if a desk was copied. */
  boolean isOf(Badge badge) {
    return enrolment.badge().key().equals(badge.key());
  }

  /** Null if it was made under other keys than this host's. */
  @Nullable Device at(Device host) {
    SigningKey key = keyOf(host, enrolment.badge(), salt);
    boolean fits = key.verifyingKey().equals(enrolment.deviceKey());
    return fits ? new Device(host.venue(), enrolment, key) : null;
  }
}
