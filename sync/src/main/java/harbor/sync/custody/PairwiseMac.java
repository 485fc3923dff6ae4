package harbor.sync.custody;

import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.room.identity.SigningKey;
import harbor.room.identity.VerifyingKey;
import harbor.room.wire.Sha256;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import harbor.sync.frame.Item;
import harbor.sync.time.BoundedMap;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.digests.SHA512Digest;
import org.bouncycastle.crypto.macs.HMac;
import org.bouncycastle.crypto.params.KeyParameter;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.bouncycastle.util.BigIntegers;

/**
 * Authenticates receipts and times in six bytes, where a signature would take 64. Any two devices
 * share a secret without a word: X25519 on the Montgomery forms of their enrolled Ed25519 keys.
 */
public final class PairwiseMac {
  private static final String RECEIPT = "receipt";
  private static final String DEPOSIT = "deposit";
  private static final BigInteger PRIME =
      BigInteger.ONE.shiftLeft(255).subtract(BigInteger.valueOf(19));

  private final Device device;
  private final Map<VerifyingKey, byte[]> secrets = new BoundedMap<>(1_024);

  public PairwiseMac(Device device) {
    this.device = device;
  }

  /** This device's word to the claimant that it holds the event. */
  long issue(Enrolment claimant, EventId id) {
    return issue(RECEIPT, claimant, id.toBytes());
  }

  boolean isFrom(Enrolment holder, EventId id, long seal) {
    return isFrom(RECEIPT, holder, id.toBytes(), seal);
  }

  /** This device's word to the claimant that it holds these events, if not their past. */
  long issue(Enrolment claimant, List<EventId> deposit) {
    return issue(DEPOSIT, claimant, bytesOf(deposit));
  }

  boolean isFrom(Enrolment holder, List<EventId> deposit, long seal) {
    return isFrom(DEPOSIT, holder, bytesOf(deposit), seal);
  }

  private static byte[] bytesOf(List<EventId> ids) {
    WireWriter out = new WireWriter();
    for (EventId id : ids) out.bytes(id.toBytes());
    return out.toBytes();
  }

  public long issue(String purpose, Enrolment to, byte[] message) {
    return seal(purpose, to.deviceKey(), device.id(), to.device(), message);
  }

  public boolean isFrom(String purpose, Enrolment from, byte[] message, long seal) {
    return seal(purpose, from.deviceKey(), from.device(), device.id(), message) == seal;
  }

  /** A key for what this device sends to that one. The purpose must be that of no seal. */
  public byte[] keyTo(String purpose, Enrolment to) {
    return tag(purpose, to.deviceKey(), device.id(), to.device(), new byte[0]);
  }

  public byte[] keyFrom(String purpose, Enrolment from) {
    return tag(purpose, from.deviceKey(), from.device(), device.id(), new byte[0]);
  }

  private long seal(
      String purpose, VerifyingKey other, DeviceId from, DeviceId to, byte[] message) {
    return new WireReader(tag(purpose, other, from, to, message)).fixed(Item.Receipt.SEAL_BYTES);
  }

  private byte[] tag(
      String purpose, VerifyingKey other, DeviceId from, DeviceId to, byte[] message) {
    WireWriter content = new WireWriter();
    from.write(content);
    to.write(content);
    byte[] statement = device.venue().statement(purpose, content.bytes(message).toBytes());
    HMac mac = new HMac(new SHA256Digest());
    mac.init(new KeyParameter(secrets.computeIfAbsent(other, this::agree)));
    mac.update(statement, 0, statement.length);
    byte[] tag = new byte[mac.getMacSize()];
    mac.doFinal(tag, 0);
    return tag;
  }

  private byte[] agree(VerifyingKey other) {
    SHA512Digest digest = new SHA512Digest();
    digest.update(device.key().seed(), 0, SigningKey.SEED_BYTES);
    byte[] scalar = new byte[digest.getDigestSize()];
    digest.doFinal(scalar, 0);
    byte[] secret = new byte[X25519.POINT_SIZE];
    X25519.scalarMult(scalar, 0, montgomery(other), 0, secret, 0);
    return Sha256.of(secret);
  }

  /** u = (1 + y) / (1 - y), from RFC 7748. Enrolled keys have prime order, so y is not 1. */
  private static byte[] montgomery(VerifyingKey key) {
    BigInteger y =
        new BigInteger(1, org.bouncycastle.util.Arrays.reverse(key.bytes())).clearBit(255);
    BigInteger u =
        BigInteger.ONE.add(y).multiply(BigInteger.ONE.subtract(y).modInverse(PRIME)).mod(PRIME);
    return org.bouncycastle.util.Arrays.reverse(
        BigIntegers.asUnsignedByteArray(X25519.POINT_SIZE, u));
  }
}
