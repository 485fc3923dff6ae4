package harbor.node.link.lan;

import harbor.node.link.lan.Packet.Kind;
import harbor.sync.link.Link;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * The local network's protocol, without a socket or a clock. Frames for everyone go by multicast.
 * Two nodes become unicast peers when they can greet each other, but one does not hear the other's
 * multicast; they part again once both do.
 */
final class Neighbourhood {
  static final long TICK_MILLIS = 500;

  private final int self;
  private final Wire wire;
  private final Peers.Observer observer;
  private final Random random;
  private final Cookies cookies;
  private final MulticastReachability multicastReachability = new MulticastReachability();

  /** Those whose frames were heard, and not just their beacons. */
  private final MulticastReachability talkers = new MulticastReachability();

  private final AnnouncementLog log;
  private final Announcer announcer;
  private final Candidates candidates;
  private final Peers peers;
  private final AddressSelector addressSelector;
  private final SubnetScan subnetScan;
  private final GatewaySelector gatewaySelector = new GatewaySelector();
  private final LargeFrames largeFrames;
  private final ProbeAnswers probeAnswers;
  private final MulticastCheck multicastCheck = new MulticastCheck();

  /** The address from which a configured one answers, where that is another, and which it is. */
  private final Map<InetSocketAddress, InetSocketAddress> aliases = new HashMap<>();

  private List<InetSocketAddress> alwaysAsked = List.of();
  private boolean heardMulticast;
  private boolean sentFrame;
  private boolean isConfiguredElsewhere;

  Neighbourhood(
      int self,
      Peers.Capacity capacity,
      Wire wire,
      Peers.Observer observer,
      Random random,
      long nowMillis) {
    this.self = self;
    this.wire = wire;
    this.observer = observer;
    this.random = random;
    cookies = new Cookies(random);
    log = new AnnouncementLog(self);
    announcer = new Announcer(wire, log, random);
    largeFrames = new LargeFrames(wire);
    probeAnswers = new ProbeAnswers(wire, random);
    candidates = new Candidates(random);
    peers = new Peers(capacity, wire, observer);
    subnetScan = new SubnetScan(wire, cookies, nowMillis);
    addressSelector =
        new AddressSelector(
            candidates, subnetScan, peers, multicastReachability, wire, random, nowMillis);
  }

  void configure(
      Collection<InetSocketAddress> always, List<InetSocketAddress> gateways, long nowMillis) {
    alwaysAsked = List.copyOf(always);
    List<InetSocketAddress> addresses = new ArrayList<>(always);
    addresses.addAll(gateways);
    aliases.values().retainAll(addresses);
    aliases.keySet().removeAll(addresses);
    gatewaySelector.replace(gateways, nowMillis);
    askShortlist(nowMillis);
  }

  private void askShortlist(long nowMillis) {
    List<InetSocketAddress> asked = new ArrayList<>(alwaysAsked);
    asked.addAll(gatewaySelector.addresses());
    addressSelector.configure(asked, nowMillis);
    addressSelector.setReplaceable(gatewaySelector.replaceable());
  }

  void networkChanged(long nowMillis) {
    announcer.restart();
    addressSelector.startOver(nowMillis);
  }

  void multicastStopped(long nowMillis) {
    multicastReachability.forgetAll().forEach(candidates::add);
    heardMulticast = false;
    addressSelector.startOver(nowMillis);
  }

  void tick(long nowMillis) {
    multicastReachability.forgetOld(nowMillis);
    talkers.forgetOld(nowMillis);
    if (sentFrame) announcer.frameWentBy(nowMillis);
    if (sentFrame) checkOwnMulticast(nowMillis);
    sentFrame = false;
    if (heardMulticast && !multicastReachability.hearsAnyone()) multicastStopped(nowMillis);
    heardMulticast = multicastReachability.hearsAnyone();
    largeFrames.tick(nowMillis);
    probeAnswers.tick(nowMillis);
    for (InetSocketAddress gone : peers.tick(nowMillis)) {
      aliases.values().remove(gone);
      subnetScan.miss(gone);
    }
    announcer.tick(heardMulticast, peers.size() >= AddressSelector.CHOSEN_MAX, nowMillis);
    if (gatewaySelector.review(addressSelector::isServedBy, nowMillis)) askShortlist(nowMillis);
    for (Contact contact : addressSelector.due(announcer.hearsOthers(nowMillis), nowMillis))
      ask(contact, nowMillis);
  }

  private void checkOwnMulticast(long nowMillis) {
    // With no configured address, a check is worth its air only while a receipt fails to come.
    boolean hasAddresses = isConfiguredElsewhere || !addressSelector.configured().isEmpty();
    if (!hasAddresses && !multicastCheck.isInDoubt(nowMillis)) return;
    // Gateways are few and matter to all, so a crowd does not make their checks rarer.
    int crowd = isConfiguredElsewhere ? 0 : talkers.size();
    if (multicastCheck.sent(crowd, nowMillis)) addressSelector.askWhetherHeard(nowMillis);
  }

  void send(long peer, byte[] frame) {
    sentFrame |= peer == Link.EVERYONE;
    if (peer != Link.EVERYONE) peers.send(peer, frame);
    // Peers and no sign of multicast mean that it is filtered. Beacons will tell if that ends.
    else if (multicastReachability.hearsAnyone() || peers.isEmpty()) multicast(frame);
  }

  private void multicast(byte[] frame) {
    wire.multicast(Kind.GROUP_FRAME, frame);
    largeFrames.sent(frame.length);
  }

  void receiptIsOverdue(long nowMillis) {
    multicastCheck.doubt(nowMillis);
  }

  void seekNeighbours(long nowMillis) {
    subnetScan.hurry(nowMillis);
  }

  void setWorking(long peer, boolean working) {
    peers.setWorking(peer, working);
  }

  void setProved(long peer, boolean proved, long nowMillis) {
    peers.setProved(peer, proved, nowMillis);
  }

  /** What came to the port that all nodes share. Only probes are answered, or all would answer. */
  void heardInCommon(InetSocketAddress source, Packet packet, long nowMillis) {
    InetSocketAddress from = aliases.getOrDefault(source, source);
    if (!packet.kind().isFrame() && packet.sender() == self) return;
    switch (packet.kind()) {
      case GROUP_FRAME, BEACON -> {
        largeFrames.heard(packet, nowMillis);
        if (!largeFrames.areDropped()) {
          multicastReachability.heard(from, nowMillis);
          candidates.remove(from);
        } else if (multicastReachability.hearsAnyone()) {
          multicastStopped(nowMillis);
        }
        if (packet.kind() == Kind.BEACON) return;
        talkers.heard(from, nowMillis);
        announcer.frameWentBy(nowMillis);
        observer.heard(Link.EVERYONE, packet.body());
      }
      case ANNOUNCE -> {
        if (packet.body().length < Greeting.BYTES) return;
        if (peers.hasRestarted(from, packet.sender())) addressSelector.saidBye(from, nowMillis);
        if (multicastReachability.isReasonToAsk(from)) candidates.add(from);
        if (log.isOfAnotherGroup(packet.body(), nowMillis) && !peers.isEmpty())
          addressSelector.heardAnotherGroup(nowMillis);
        announcer.heardAnother(multicastReachability.hearsAnyone(), nowMillis);
      }
      case PROBE -> probeAnswers.heard(from, packet.body(), nowMillis);
      default -> {}
    }
  }

  /** What came to this node's own port. */
  void heardAlone(InetSocketAddress source, Packet packet, long nowMillis) {
    if (packet.kind() == Kind.ASK && packet.sender() == self) {
      long cookie = Greeting.decode(packet.body()).cookie();
      gatewaySelector.noteOwn(address -> cookies.of(address) == cookie);
    }
    InetSocketAddress from = aliases.getOrDefault(source, source);
    if (!packet.kind().isFrame() && packet.sender() == self) return;
    switch (packet.kind()) {
      case ASK -> answer(from, packet.sender(), Greeting.decode(packet.body()), nowMillis);
      case ANSWER -> {
        Greeting answer = Greeting.decode(packet.body());
        InetSocketAddress asked = whoWasAsked(source, answer);
        if (asked == null) return;
        Contact again = addressSelector.answered(asked, packet.sender(), answer, nowMillis);
        if (again != null) ask(again, nowMillis);
      }
      case PEER_FRAME, PING, PONG, SIZE, FRAGMENT -> {
        // An answer to a forged address must be no larger than the forgery.
        boolean isShort = packet.kind().isFrame() && packet.body().length < Packet.HEADER_BYTES;
        if (!peers.take(from, packet, nowMillis)
            && !isShort
            && !addressSelector.hasProposedTo(from)) wire.send(from, Kind.BYE, new byte[0]);
      }
      case BYE -> addressSelector.saidBye(from, nowMillis);
      case PROBE -> probeAnswers.heard(from, packet.body(), nowMillis);
      case HERE -> {
        if (Arrays.equals(packet.body(), cookies.ofHost(from)))
          addressSelector.found(from, nowMillis);
      }
      default -> {}
    }
  }

  /**
   * A machine with several addresses sends everything from the first, whichever it was asked at.
   * The echo proves that the answer comes from whoever receives at the address that was asked.
   */
  private @Nullable InetSocketAddress whoWasAsked(InetSocketAddress source, Greeting answer) {
    InetSocketAddress from = aliases.getOrDefault(source, source);
    if (answer.echo() == cookies.of(from)) {
      if (from.equals(source)) aliases.values().remove(source);
      return from;
    }
    List<InetSocketAddress> configured = addressSelector.configured();
    if (configured.contains(source) || !from.equals(source)) return null;
    for (InetSocketAddress asked : configured) {
      if (answer.echo() != cookies.of(asked)) continue;
      aliases.values().remove(asked);
      aliases.put(source, asked);
      peers.remove(source);
      return asked;
    }
    return null;
  }

  private void ask(Contact contact, long nowMillis) {
    // A configured address may well be away, and asking it is dear enough.
    offerMulticast(!contact.configured && contact.isOnTrial(multicastReachability.hearsAnyone()));
    Greeting ask =
        contact.ask(
            cookies.of(contact.address),
            multicastReachability,
            addressSelector.isSlow(),
            nowMillis);
    wire.send(contact.address, Kind.ASK, ask.encode());
  }

  private void answer(InetSocketAddress from, int sender, Greeting ask, long nowMillis) {
    long cookie = cookies.of(from);
    boolean proven = ask.echo() == cookie;
    isConfiguredElsewhere |= ask.configured();
    boolean needless = ask.hearsYou() && multicastReachability.hears(from);
    boolean proposed = proven && ask.peers() && !needless;
    boolean accepted = proposed && peers.hasRoomFor(from, sender, ask.configured());
    // With no answer it asks again soon, whereas a refusal would send it away.
    if (proposed && !accepted && ask.configured() && peers.isBusy()) return;
    if (!ask.hearsYou()) offerMulticast(!ask.peers());
    InetSocketAddress introduction = proven ? peers.anyBut(from, random) : null;
    boolean declines = ask.peers() && !accepted;
    Greeting answer =
        new Greeting(
            cookie,
            ask.cookie(),
            multicastReachability.hears(from),
            accepted,
            declines,
            introduction);
    wire.send(from, Kind.ANSWER, answer.encode());
    if (accepted) peers.greeted(from, sender, false, nowMillis);
    else if (proven && needless) peers.remove(from);
    if (accepted && addressSelector.isSlow()) peers.expectSlow(from);
    if (accepted && ask.configured()) peers.knowsOurs(from);
  }

  /** Between peers a beacon is wasted, until there is a sign that multicast works again. */
  private void offerMulticast(boolean onTrial) {
    if (onTrial || multicastReachability.hearsAnyone()) announcer.beacon();
  }
}
