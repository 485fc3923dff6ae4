package harbor.node.link.internet;

import harbor.node.link.Inbox;
import harbor.node.link.Network;
import harbor.room.event.Device;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The dialling end of the internet link, which keeps one stream. When to dial and to hang up is for
 * sync to say. Each badge has its own order of the addresses, so that a venue spreads over its home
 * servers. They are tried a moment apart, as in Happy Eyeballs, and the first to answer wins.
 */
public final class HomeDialler extends InternetLink {
  private static final long HEAD_START_MILLIS = 250;

  /** A server that is well is never silent for over 2.5 s, unless the stream rests. */
  private static final long SILENCE_MILLIS = 2_600;

  /** The others' head start on a server that was left on purpose: a handshake on a slow line. */
  private static final long HANDICAP_MILLIS = 8_000;

  private static final long FAILBACK_GAP_MILLIS = 30_000;

  private record Current(HomeAddress address, Channel channel, IdleTimeout silence) {}

  private final EventLoop loop;
  private final Tls tls;
  private final int badge;
  private final boolean isGateway;
  private final Failback failback;
  private final List<HomeAddress> addresses = new ArrayList<>();
  private @Nullable Current current;
  private @Nullable HomeAddress shunned;
  private boolean isResting;

  /** To go back to any other would part this gateway from the present server's people. */
  private Set<Integer> otherHomes = Set.of();

  /** Attempts that were planned in an earlier round are not begun. */
  private int round;

  public HomeDialler(Network network, Inbox inbox, Device device, List<InetSocketAddress> homes) {
    this(network, inbox, device, homes, FAILBACK_GAP_MILLIS);
  }

  HomeDialler(
      Network network,
      Inbox inbox,
      Device device,
      List<InetSocketAddress> homes,
      long failbackGapMillis) {
    super(inbox, UnsentLimit.forThisHeap());
    this.isGateway = device.enrolment().badge().role() == Role.GATEWAY;
    this.failback = new Failback(failbackGapMillis);
    this.loop = network.loop();
    this.tls = new Tls(device);
    this.badge = device.user().number();
    aimAt(homes);
  }

  /** For a phone, which learns the addresses later. A stream that is open stays. */
  public void redirect(List<InetSocketAddress> homes) {
    loop.execute(() -> aimAt(homes));
  }

  /** Those who share a first choice are spread over the second, and so on. */
  public static <T> List<T> inOrderFor(int badge, List<T> homes) {
    List<T> left = new ArrayList<>(homes);
    List<T> ordered = new ArrayList<>();
    for (int rest = badge; !left.isEmpty(); rest /= left.size() + 1)
      ordered.add(left.remove(rest % left.size()));
    return ordered;
  }

  private void aimAt(List<InetSocketAddress> homes) {
    giveUp();
    failback.forget();
    addresses.clear();
    for (InetSocketAddress home : inOrderFor(badge, homes)) {
      int index = addresses.size();
      addresses.add(
          new HomeAddress(
              loop,
              home,
              tls,
              (channel, device) -> reached(addresses.get(index), channel, device)));
    }
  }

  @Override
  public void dial() {
    loop.execute(
        () -> {
          // Sync may not have heard yet of a stream that has just opened.
          if (!hasStream()) attemptAllBut(null);
        });
  }

  @Override
  public void setOtherHomes(Set<Integer> badges) {
    loop.execute(() -> otherHomes = badges);
  }

  @Override
  public void setResting(long peer, boolean resting) {
    loop.execute(() -> isResting = resting);
  }

  /** A server that is hung up on while it speaks is full or revoked, so the others come first. */
  @Override
  void hangingUp() {
    loop.execute(
        () -> {
          if (current != null && !current.silence().isSilent() && addresses.size() > 1)
            shunned = current.address();
        });
  }

  private void attemptAllBut(@Nullable HomeAddress silent) {
    int planned = round;
    long delayMillis = 0;
    for (HomeAddress each : addresses) {
      if (each.equals(silent)) continue;
      Runnable attempt =
          () -> {
            if (round == planned) each.attempt();
          };
      boolean isLast = each.equals(shunned);
      var unused =
          loop.schedule(attempt, isLast ? HANDICAP_MILLIS : delayMillis, TimeUnit.MILLISECONDS);
      if (!isLast) delayMillis += HEAD_START_MILLIS;
    }
  }

  private void giveUp() {
    round++;
    addresses.forEach(HomeAddress::giveUp);
  }

  /** A silent stream is given up only for a server that answers, since the line may be at fault. */
  private void reached(HomeAddress address, Channel channel, DeviceId home) {
    if (current != null
        && current.channel().isActive()
        && !current.silence().isSilent()
        && !(otherHomes.contains(home.user().number()) && failback.movesTo(address))) {
      round++;
      Stream.cut(channel);
      return;
    }
    giveUp();
    if (current != null) Stream.cut(current.channel());

    long patienceMillis = SILENCE_MILLIS + 4 * address.roundTripMillis();
    IdleTimeout idleTimeout =
        new IdleTimeout(
            patienceMillis,
            () -> {
              if (!isResting) attemptAllBut(address);
            });
    isResting = false;
    channel.pipeline().addFirst(idleTimeout);
    shunned = null;
    otherHomes = Set.of();
    current = new Current(address, channel, idleTimeout);
    // A phone dials often enough anyway, and calls would cost it battery.
    if (isGateway) failback.watch(channel, addresses.subList(0, addresses.indexOf(address)));
    adopt(channel, home);
  }
}
