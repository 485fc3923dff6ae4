package harbor.sync.frame;

import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Venue;
import harbor.room.identity.VerifyingKey;
import harbor.room.wire.Sha256;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Event ids under one signature, in eight bytes each. Whoever knows one of the ids can check it
 * without the others.
 *
 * <p>An entry is the id's hint, and four bytes of a salted hash of the whole id. Only the signer
 * can work out the salt, and it depends on the ids, so nobody can prepare an event whose entry will
 * also fit someone else's.
 */
public final class SignedIds {
  /** So many fit into the smallest frame. */
  public static final int COUNT_MAX = 16;

  private static final String PURPOSE = "server-receipt";

  private final DeviceId signer;
  private final int salt;
  private final long[] entries;
  private final byte[] signature;

  public SignedIds(Device device, List<EventId> ids) {
    byte[] secret =
        device.key().derive(PURPOSE, new WireWriter().list(ids, EventId::write).toBytes());
    signer = device.id();
    salt = FieldCodec.hint(new WireReader(secret));
    entries = ids.stream().mapToLong(this::entryOf).toArray();
    signature = device.key().sign(statement(device.venue()));
  }

  SignedIds(WireReader in) {
    signer = DeviceId.read(in);
    salt = FieldCodec.hint(in);
    entries =
        in.list(COUNT_MAX, each -> each.fixed(Long.BYTES)).stream()
            .mapToLong(Long::longValue)
            .toArray();
    signature = in.bytes(VerifyingKey.SIGNATURE_BYTES);
  }

  public DeviceId signer() {
    return signer;
  }

  public List<Integer> hints() {
    List<Integer> hints = new ArrayList<>();
    for (long entry : entries) hints.add((int) (entry >>> 32));
    return hints;
  }

  public boolean names(EventId id) {
    long sought = entryOf(id);
    return Arrays.stream(entries).anyMatch(entry -> entry == sought);
  }

  public boolean isSignedBy(Enrolment enrolment, Venue venue) {
    return enrolment.deviceKey().verifies(statement(venue), signature);
  }

  public byte[] toBytes() {
    return content().bytes(signature).toBytes();
  }

  private long entryOf(EventId id) {
    byte[] hash = Sha256.of(new WireWriter().fixed(Integer.BYTES, salt).toBytes(), id.toBytes());
    return (long) id.hint() << 32 | Integer.toUnsignedLong(FieldCodec.hint(new WireReader(hash)));
  }

  private byte[] statement(Venue venue) {
    return venue.statement(PURPOSE, content().toBytes());
  }

  private WireWriter content() {
    WireWriter out = new WireWriter();
    signer.write(out);
    out.fixed(Integer.BYTES, salt).varint(entries.length);
    for (long entry : entries) out.fixed(Long.BYTES, entry);
    return out;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SignedIds ids && Arrays.equals(toBytes(), ids.toBytes());
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(signature);
  }
}
