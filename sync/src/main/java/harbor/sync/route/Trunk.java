package harbor.sync.route;

import harbor.room.event.Enrolment;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.room.wire.Malformed;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.link.Link;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The lanes that carry one copy of all talk between a gateway with no line and the home server. The
 * gateway's signed {@link BeatRequest}s open them hop by hop along the {@link ServerRoute}, as
 * joins do in PIM, and the server's {@link Beat}s go back the same way. Only the gateway judges the
 * way, in its {@link TrunkMonitor}, and the hops take its word.
 */
public final class Trunk {
  private static final int GATEWAYS_MAX = 256;

  /** After this, a lower serial is taken, since the gateway may have started on a wrong clock. */
  private static final long SERIAL_MEMORY_MILLIS = 30_000;

  /** A serial is the venue's time, or a little more. */
  private static final long FRESH_MILLIS = 60_000;

  /** The last request of one gateway. It has no {@code up} at the server that answered it. */
  private record Branch(long serial, long atMillis, Neighbour down, @Nullable Neighbour up) {}

  private record Way(Link link, long peer) {}

  private record Unchecked(Signed signed, Neighbour from) {}

  private final SyncContext context;
  private final ServerRoute route;
  private final Supplier<@Nullable Neighbour> nextHop;
  private final Runnable onOpening;
  private final TrunkMonitor monitor;
  private final Map<DeviceId, Branch> branches = new BoundedMap<>(GATEWAYS_MAX);
  private final Map<Way, Long> leasedUntil = new HashMap<>();
  private long relayingUntil = Timers.LONG_AGO;

  /** Its signer's enrolment has been asked for. */
  private @Nullable Unchecked unchecked;

  /**
   * @param nextHop that of the route, or the stream at its end
   * @param onOpening for when a lane has become a part of it
   */
  public Trunk(
      SyncContext context,
      ServerRoute route,
      Supplier<@Nullable Neighbour> nextHop,
      Runnable onOpening) {
    this.context = context;
    this.route = route;
    this.nextHop = nextHop;
    this.onOpening = onOpening;
    this.monitor = new TrunkMonitor(context, route, this);
  }

  public boolean includes(Lane lane) {
    return includes(lane.link, lane.peer);
  }

  public boolean includes(Link link, long peer) {
    return !leasedUntil.isEmpty()
        && context.timers.now() < leasedUntil.getOrDefault(new Way(link, peer), Timers.LONG_AGO);
  }

  public TrunkMonitor monitor() {
    return monitor;
  }

  /** For every turn of the node. */
  public void look() {
    Unchecked waiting = unchecked;
    if (waiting == null || context.holdings.enrolments(waiting.signed.signer).isEmpty()) return;
    unchecked = null;
    take(waiting.signed, waiting.from);
  }

  /** Returns whether the item is a beat, or a request for one. */
  public boolean take(Item.Extension item, Neighbour from) {
    if (item.kind() != BeatRequest.KIND && item.kind() != Beat.KIND) return false;
    try {
      Signed.Hop hop = Signed.Hop.decode(item);
      if (!from.lane.isBroadcast() || context.self().equals(hop.to())) take(hop.signed(), from);
    } catch (Malformed nonsense) {
      // It is dropped, as a frame that is damaged would be.
    }
    return true;
  }

  private void take(Signed signed, Neighbour from) {
    if (signed.kind == Beat.KIND) heard(Beat.read(signed.content()), signed, from);
    else heard(BeatRequest.read(signed.content()), signed, from);
  }

  private void heard(BeatRequest request, Signed signed, Neighbour from) {
    DeviceId gateway = signed.signer;
    Branch last = branches.get(gateway);
    if (last != null && context.timers.since(last.atMillis) > SERIAL_MEMORY_MILLIS) last = null;
    if (gateway.equals(context.self())
        || (last != null && request.serial() <= last.serial)
        || signersRole(signed, from) != Role.GATEWAY) return;
    route.notePartialPhone();
    boolean blames = request.verdict().blames();
    Neighbour judged = last != null && last.up != null ? last.up : blames ? route.next() : null;
    // Anyone may have recorded it.
    boolean isFresh = Math.abs(request.serial() - context.eventAges.nowMillis()) < FRESH_MILLIS;
    if (judged != null && isFresh) route.judge(judged, request.verdict(), false);
    boolean answers = context.isServer && (route.hasLine() || outranks(context.self(), gateway));
    Neighbour up = blames ? judged : answers ? null : nextHop.get();
    branches.put(gateway, new Branch(request.serial(), context.timers.now(), from, up));
    if (up != null && !up.device.equals(from.device) && !(blames && up.lane.isStream())) {
      relayingUntil = Math.max(relayingUntil, lease(from.lane, request));
      ask(up, request, signed);
    } else if (answers && !blames && context.canStore()) {
      lease(from.lane, request);
      Beat.Digest digest = Beat.Digest.of(context.held, request.upToClock());
      Beat beat = new Beat(gateway, request.serial(), route.hasLine(), digest);
      send(new Signed(Beat.KIND, context.device, beat.encode()), from);
    }
  }

  private void heard(Beat beat, Signed signed, Neighbour from) {
    if (from.lane.isStream()) context.mobileData.spend(Signed.BYTES);
    if (!beat.gateway().equals(context.self())) {
      Branch branch = branches.get(beat.gateway());
      if (branch != null && branch.up == from && beat.serial() <= branch.serial)
        send(signed, branch.down);
    } else if (monitor.awaits(beat.serial())) {
      Role role = signersRole(signed, from);
      // In one direction only, or a liar could have two gateways vouch for each other.
      boolean isBetter = beat.hasLine() || outranks(signed.signer, context.self());
      if (role == Role.HOME || (role == Role.GATEWAY && isBetter)) monitor.heard(beat);
    }
  }

  static boolean outranks(DeviceId gateway, DeviceId other) {
    return new Advert(gateway, 0).beats(new Advert(other, 0));
  }

  /** Whether another gateway's trunk passes through this node. */
  boolean isRelaying() {
    return context.timers.now() < relayingUntil;
  }

  void ask(Neighbour up, BeatRequest request, Signed signed) {
    lease(up.lane, request);
    if (up.lane.isStream()) context.mobileData.spend(Signed.BYTES);
    send(signed, up);
  }

  /** Returns when this request's lease ends. */
  private long lease(Lane lane, BeatRequest request) {
    long until = context.timers.now() + 1_000L * request.leaseSeconds();
    if (request.leaseSeconds() == 0) return until;
    leasedUntil.values().removeIf(each -> each <= context.timers.now());
    boolean isNew = !includes(lane);
    leasedUntil.merge(new Way(lane.link, lane.peer), until, Math::max);
    if (isNew) onOpening.run();
    return until;
  }

  private static void send(Signed signed, Neighbour to) {
    if (!to.lane.isOpen()) return;
    Item item = new Signed.Hop(to.address(), signed).encode();
    to.lane.send(Priority.CONTROL, item);
    to.lane.sendAgain(item);
  }

  /** Null if the signature is false, or cannot be checked yet. */
  private @Nullable Role signersRole(Signed signed, Neighbour from) {
    if (context.holdings.enrolments(signed.signer).isEmpty()) {
      unchecked = new Unchecked(signed, from);
      from.askWhoIs(signed.signer);
    }
    for (Enrolment each : context.trustedEnrolments(signed.signer))
      if (signed.isSignedBy(each, context.device.venue())) return each.badge().role();
    return null;
  }
}
