package harbor.matrix.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.identity.Badge;
import harbor.room.identity.DeviceId;
import harbor.room.identity.SigningKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One line of a user's note of {@link Devices}.
 *
 * @param heir empty, or the id of the device that reads with its key
 * @param takenOverAt the time at which a later sign-in was last given it, or 0
 */
record HostedDevice(
    String salt, Enrolment enrolment, String heir, boolean isSignedOut, long takenOverAt) {
  static final String TAKEN_OVER = " @";
  private static final String SIGNED_OUT = " out";
  private static final byte[] PURPOSE = "harbor/1/hosted".getBytes(UTF_8);

  /** Derives no key, so it is cheap enough to ask for whoever claims to be the user. */
  static List<HostedDevice> allIn(@Nullable String note) {
    List<HostedDevice> all = new ArrayList<>();
    if (note == null) return all;
    for (String whole : note.split("\n", -1)) {
      if (whole.isEmpty()) continue;
      String[] halves = whole.split(TAKEN_OVER, -1);
      String line = halves[0];
      boolean isSignedOut = line.endsWith(SIGNED_OUT);
      String[] parts = line.split(" ", -1);
      Enrolment enrolment = (Enrolment) Event.decode(Secrets.bytes(parts[1]));
      all.add(
          new HostedDevice(
              parts[0],
              enrolment,
              parts.length > (isSignedOut ? 3 : 2) ? parts[2] : "",
              isSignedOut,
              halves.length > 1 ? Long.parseLong(halves[1]) : 0));
    }
    return all;
  }

  static String noteOf(List<HostedDevice> all) {
    return all.stream().map(HostedDevice::line).collect(Collectors.joining("\n"));
  }

  /** The present ones, and then those that only an earlier store had. No heir is forgotten. */
  static List<HostedDevice> union(List<HostedDevice> present, List<HostedDevice> earlier) {
    Map<DeviceId, HostedDevice> all = new LinkedHashMap<>();
    for (HostedDevice each : present) all.put(each.id(), each);
    for (HostedDevice each : earlier)
      all.merge(each.id(), each, (now, then) -> now.heir.isEmpty() ? now.withHeir(then.heir) : now);
    return new ArrayList<>(all.values());
  }

  static SigningKey keyOf(Device host, Badge badge, String salt) {
    return new SigningKey(
        Secrets.derive(host.key().seed(), PURPOSE, Secrets.bytes(salt), badge.key().bytes()));
  }

  private String line() {
    // Without the name, which no erasure would find here.
    Event kept = enrolment.isErasable() ? enrolment.stub() : enrolment;
    return (salt + " " + Secrets.text(kept.bytes()) + " " + heir).trim()
        + (isSignedOut ? SIGNED_OUT : "")
        + (takenOverAt == 0 ? "" : TAKEN_OVER + takenOverAt);
  }

  DeviceId id() {
    return enrolment.device();
  }

  HostedDevice withHeir(HostedDevice next) {
    return withHeir(next.id().toString());
  }

  private HostedDevice withHeir(String next) {
    return new HostedDevice(salt, enrolment, next, isSignedOut, takenOverAt);
  }

  HostedDevice signedOut(boolean is) {
    return new HostedDevice(salt, enrolment, heir, is, takenOverAt);
  }

  HostedDevice takenOver(long millis) {
    return new HostedDevice(salt, enrolment, heir, isSignedOut, Math.max(takenOverAt, millis));
  }

  /** Null if it was made under other keys than this host's. */
  @Nullable Device at(Device host) {
    SigningKey key = keyOf(host, enrolment.badge(), salt);
    boolean fits = key.verifyingKey().equals(enrolment.deviceKey());
    return fits ? new Device(host.venue(), enrolment, key) : null;
  }
}
