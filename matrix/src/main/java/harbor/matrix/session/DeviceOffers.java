package harbor.matrix.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.matrix.http.MatrixError;
import harbor.node.Replica;
import harbor.room.History;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.identity.Badge;
import harbor.room.identity.DeviceId;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.limit.Allowance;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Which device a sign-in with a guest's badge gets. A badge alone never opens earlier private talk,
 * so it gets a new one. Each costs allowance, though, and a script may sign in without end. It is
 * then given a device again if it has never had private talk, and is refused if it has. On the
 * node's thread.
 */
final class DeviceOffers {
  /** From so many at this host on, a badge without private talk is given one again. */
  private static final int REUSED_FROM = 32;

  /**
   * With so many at this host, a badge with private talk is refused. They cost half of it. Those of
   * earlier releases do not count, since the upgrade may have signed out the one that she used.
   */
  private static final int DEVICES_MAX = 64;

  /** In the place of both once a quarter of the badge is left, since it may go on to many hosts. */
  private static final int LAST_DEVICES_MAX = 4;

  /** So many take turns at least, so that one sign-in does not end the one before it. */
  private static final int REUSED_IN_TURN = 4;

  private static final long QUARTER = Allowance.USUAL.honestShare() / 4;

  enum Kind {
    NEW,
    /** Its earlier sessions end, so no two sign-ins share it. */
    REUSED,
    /** The caller has also shown one of its secrets. */
    RESUMED
  }

  record Offer(Kind kind, SigningKey key, String salt) {}

  private final byte[] saltOfThisRun = Secrets.draw(32);

  /**
   * Only these are given again. The store may have been replaced since the others were made, and
   * then cannot tell that their user has had private talk.
   */
  private final Map<UserId, List<DeviceId>> madeInThisRun = new HashMap<>();

  /** Their own clients have called, which a full disk may have kept out of the record. */
  private final Set<DeviceId> claimedInThisRun = new HashSet<>();

  private final Map<DeviceId, Long> lastCalls = new ConcurrentHashMap<>();
  private final AtomicLong calls = new AtomicLong();

  /** For any thread. */
  void noteCall(DeviceId device) {
    lastCalls.put(device, calls.incrementAndGet());
  }

  void noteClaim(DeviceId device) {
    claimedInThisRun.add(device);
  }

  /**
   * It stays the same until it is taken, and so there is no need to remember it.
   *
   * @param resume a token or the password of the device that is wanted, if any is
   */
  Offer to(Replica replica, Guest guest, Badge badge, @Nullable String resume) {
    if (resume != null) {
      for (Login each : guest.hosted()) {
        Offer offer = each.knows(resume) ? again(Kind.RESUMED, replica, guest, badge, each) : null;
        if (offer != null) return offer;
      }
      throw MatrixError.forbidden("That is no token or password of this badge at this server.");
    }
    UserId user = badge.user();
    History history = replica.history();
    // Only a new device can claim what an earlier release has left.
    if (claimedBy(replica, guest, badge).isEmpty()) {
      if (hasTooMany(REUSED_FROM, guest, user, history) && !Devices.hasPrivateTalk(user, history)) {
        Offer spare = spareFor(replica, guest, badge);
        if (spare != null) return spare;
      } else if (hasTooMany(DEVICES_MAX, guest.only(Login::isOfThisRelease), user, history)) {
        throw new MatrixError(
            403,
            "CHAT.HARBOR_TOO_MANY_DEVICES",
            "This badge has made too many devices here. Log in with your password, or keep the token.");
      }
    }
    byte[] count = String.valueOf(madeBy(user).size()).getBytes(UTF_8);
    String salt = Secrets.text(Secrets.derive(saltOfThisRun, badge.key().bytes(), count));
    return new Offer(Kind.NEW, HostedDevice.keyOf(replica.device(), badge, salt), salt);
  }

  /** The record once the offer is taken, but for the new token. */
  Guest take(Replica replica, Guest guest, Offer offer, Enrolment enrolment) {
    DeviceId id = enrolment.device();
    noteCall(id);
    if (offer.kind() == Kind.RESUMED) return guest;
    if (offer.kind() == Kind.REUSED) return guest.with(id, Login::reused);
    madeInThisRun.computeIfAbsent(id.user(), none -> new ArrayList<>()).add(id);
    List<Login> claimed = claimedBy(replica, guest, enrolment.badge());
    List<DeviceId> forebears =
        claimed.stream()
            .flatMap(each -> each.withForebears().stream())
            .distinct()
            .collect(Collectors.toList());
    // Until its client calls, since the answer to this sign-in may be lost.
    boolean isClaimable = !claimed.isEmpty();
    return guest
        .withEach(each -> claimed.contains(each) ? each.claimed() : each)
        .adding(Login.of(id, new HostedDevice(offer.salt(), enrolment, forebears, isClaimable)));
  }

  /** Whether a logout leaves this device for the next sign-in. */
  boolean keepsAsSpare(Replica replica, Guest guest, DeviceId device) {
    UserId user = device.user();
    return madeBy(user).contains(device)
        && hasTooMany(REUSED_FROM, guest, user, replica.history())
        && !Devices.hasPrivateTalk(user, replica.history());
  }

  private List<DeviceId> madeBy(UserId user) {
    return madeInThisRun.getOrDefault(user, List.of());
  }

  private static boolean hasTooMany(int usually, Guest guest, UserId user, History history) {
    return guest.hosted().size() >= (history.affords(user, QUARTER) ? usually : LAST_DEVICES_MAX);
  }

  private List<Login> claimedBy(Replica replica, Guest guest, Badge badge) {
    return guest
        .only(each -> each.isClaimable() && !claimedInThisRun.contains(each.device()))
        .only(each -> isOpenTo(badge, replica, guest, each))
        .logins();
  }

  private static boolean isOpenTo(Badge badge, Replica replica, Guest guest, Login login) {
    HostedDevice hosted = login.hosted();
    return hosted != null
        && hosted.isOf(badge)
        && !Devices.hasEnded(replica, guest, login.device());
  }

  /** One that nobody uses, or else the one that was used least lately. Null if it is to be new. */
  private @Nullable Offer spareFor(Replica replica, Guest guest, Badge badge) {
    List<DeviceId> recent = madeBy(badge.user());
    List<Login> usable = guest.hosted();
    DeviceId first = usable.get(0).device();
    usable.removeIf(
        each ->
            !recent.contains(each.device())
                || !isOpenTo(badge, replica, guest, each)
                || each.withForebears().size() > 1);
    for (Login each : usable)
      if (!each.hasSecrets()) return again(Kind.REUSED, replica, guest, badge, each);
    usable.removeIf(each -> each.device().equals(first) || each.password() != null);
    boolean canPay = replica.history().affords(badge.user(), QUARTER);
    if (usable.size() < (canPay ? REUSED_IN_TURN : 1)) return null;
    usable.sort(Comparator.comparing(each -> lastCalls.getOrDefault(each.device(), 0L)));
    return again(Kind.REUSED, replica, guest, badge, usable.get(0));
  }

  private static @Nullable Offer again(
      Kind kind, Replica replica, Guest guest, Badge badge, Login login) {
    Device device = isOpenTo(badge, replica, guest, login) ? Devices.keyOf(replica, login) : null;
    return device == null ? null : new Offer(kind, device.key(), "");
  }
}
