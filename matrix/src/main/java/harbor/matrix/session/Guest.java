package harbor.matrix.session;

import harbor.matrix.http.MatrixError;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.Sha256;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that a node keeps to let one user in. It is written whole, to the store and to the {@link
 * DeviceLedger}.
 *
 * @param logins in the order in which they came. None is ever removed, or an older copy would bring
 *     its tokens back
 * @param sanctions a new or older store may be asked to let a thief in before it has these again
 */
record Guest(List<Login> logins, List<Sanction> sanctions) {
  static final Guest NONE = new Guest(List.of(), List.of());

  private static final int VERSION = 1;
  private static final int CHECKSUM_BYTES = 8;

  /** An event by which a hosted device was revoked. */
  record Sanction(DeviceId device, EventId event) {}

  /** Throws {@link Malformed} if it is damaged. */
  static Guest parse(String text) {
    byte[] bytes = bytesOf(text);
    Malformed.unless(bytes.length > CHECKSUM_BYTES, Flaw.BAD_SHAPE);
    WireReader whole = new WireReader(bytes);
    byte[] body = whole.bytes(bytes.length - CHECKSUM_BYTES);
    Malformed.unless(Arrays.equals(checksumOf(body), whole.bytes(CHECKSUM_BYTES)), Flaw.BAD_SHAPE);
    WireReader in = new WireReader(body);
    // Unlike damage, this must not be overwritten.
    if (in.u8() != VERSION)
      throw new IllegalStateException("a later release has written this node's sign-ins");
    return new Guest(
        in.list(Integer.MAX_VALUE, Login::read),
        in.list(Integer.MAX_VALUE, each -> new Sanction(DeviceId.read(each), EventId.read(each))));
  }

  private static byte[] bytesOf(String text) {
    try {
      return Base64.getUrlDecoder().decode(text);
    } catch (IllegalArgumentException damaged) {
      return new byte[0];
    }
  }

  /** One line. */
  String text() {
    WireWriter out = new WireWriter().u8(VERSION).list(logins, Login::write);
    out.list(
        sanctions,
        (each, to) -> {
          each.device().write(to);
          each.event().write(to);
        });
    return Secrets.text(out.bytes(checksumOf(out.toBytes())).toBytes());
  }

  private static byte[] checksumOf(byte[] body) {
    return Arrays.copyOf(Sha256.of(body), CHECKSUM_BYTES);
  }

  /** For each device the later word, whole. At a tie that is this one's. */
  Guest merge(Guest other) {
    Map<DeviceId, Login> all = new LinkedHashMap<>();
    for (Login each : logins) all.put(each.device(), each);
    for (Login each : other.logins)
      all.merge(each.device(), each, (own, next) -> next.revision() > own.revision() ? next : own);
    return new Guest(List.copyOf(all.values()), sanctions).withSanctions(other.sanctions);
  }

  Guest withSanctions(List<Sanction> more) {
    return new Guest(
        logins,
        Stream.concat(sanctions.stream(), more.stream()).distinct().collect(Collectors.toList()));
  }

  @Nullable Login loginOf(DeviceId device) {
    for (Login each : logins) if (each.device().equals(device)) return each;
    return null;
  }

  List<Login> hosted() {
    return only(each -> each.hosted() != null).logins;
  }

  Guest only(Predicate<Login> wanted) {
    return new Guest(logins.stream().filter(wanted).collect(Collectors.toList()), sanctions);
  }

  Guest withEach(UnaryOperator<Login> change) {
    return new Guest(logins.stream().map(change).collect(Collectors.toList()), sanctions);
  }

  Guest with(DeviceId device, UnaryOperator<Login> change) {
    return withEach(each -> each.device().equals(device) ? change.apply(each) : each);
  }

  /** Unless it has that device already. */
  Guest adding(Login login) {
    if (loginOf(login.device()) != null) return this;
    List<Login> all = new ArrayList<>(logins);
    all.add(login);
    return new Guest(all, sanctions);
  }

  /** The same for the node's own device, or a browser's. */
  Guest addingUnhosted(DeviceId device) {
    Login known = loginOf(device);
    // A tag is short enough for a copy of the badge to find another key that has it.
    if (known != null && known.hosted() != null)
      throw MatrixError.forbidden("A hosted device has that id. Sign in again, with another key.");
    return adding(Login.of(device, null));
  }

  /** Whether nothing opens a device's key any more, or ever can. */
  boolean hasAbandoned(DeviceId device) {
    return logins.stream()
        .filter(each -> each.hasSecrets() || each.isClaimable())
        .noneMatch(each -> each.withForebears().contains(device));
  }
}
