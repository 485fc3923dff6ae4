package harbor.node.link.lan;

import harbor.node.link.lan.Packet.Kind;
import harbor.sync.link.Link;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Random;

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
  private final Earshot earshot = new Earshot();
  private final Announcer announcer;
  private final Candidates candidates;
  private final Peers peers;
  private final Seeker seeker;
  private boolean heardMulticast;
  private boolean sentFrame;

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
    announcer = new Announcer(wire, random);
    candidates = new Candidates(random);
    peers = new Peers(capacity, wire, observer);
    seeker = new Seeker(candidates, peers, earshot, wire, random, nowMillis);
  }

  void configure(Collection<InetSocketAddress> addresses, long nowMillis) {
    seeker.configure(addresses, nowMillis);
  }

  void networkChanged(long nowMillis) {
    announcer.restart();
    seeker.startOver(nowMillis);
  }

  void multicastStopped(long nowMillis) {
    earshot.forgetAll().forEach(candidates::add);
    heardMulticast = false;
    seeker.startOver(nowMillis);
  }

  void tick(long nowMillis) {
    earshot.forgetOld(nowMillis);
    if (sentFrame) announcer.frameWentBy(nowMillis);
    sentFrame = false;
    if (heardMulticast && !earshot.hearsAnyone()) multicastStopped(nowMillis);
    heardMulticast = earshot.hearsAnyone();
    peers.tick(nowMillis);
    announcer.tick(heardMulticast, nowMillis);
    for (Contact contact : seeker.due(announcer.hearsOthers(nowMillis), nowMillis))
      ask(contact, nowMillis);
  }

  void send(long peer, byte[] frame) {
    sentFrame |= peer == Link.EVERYONE;
    if (peer != Link.EVERYONE) peers.send(peer, frame);
    // Peers and no sign of multicast mean that it is filtered. Beacons will tell if that ends.
    else if (earshot.hearsAnyone() || peers.isEmpty()) wire.multicast(Kind.GROUP_FRAME, frame);
  }

  /** What came to the port that all nodes share. Nothing here is answered, or all would answer. */
  void heardInCommon(InetSocketAddress from, Packet packet, long nowMillis) {
    if (!packet.kind().isFrame() && packet.sender() == self) return;
    switch (packet.kind()) {
      case GROUP_FRAME, BEACON -> {
        earshot.heard(from, nowMillis);
        candidates.remove(from);
        if (packet.kind() == Kind.BEACON) return;
        announcer.frameWentBy(nowMillis);
        observer.heard(Link.EVERYONE, packet.body());
      }
      case ANNOUNCE -> {
        if (packet.body().length < Greeting.BYTES) return;
        if (peers.hasRestarted(from, packet.sender())) seeker.saidBye(from, nowMillis);
        if (earshot.isReasonToAsk(from)) candidates.add(from);
        announcer.heardAnother(earshot.hearsAnyone(), nowMillis);
      }
      default -> {}
    }
  }

  /** What came to this node's own port. */
  void heardAlone(InetSocketAddress from, Packet packet, long nowMillis) {
    if (!packet.kind().isFrame() && packet.sender() == self) return;
    switch (packet.kind()) {
      case ASK -> answer(from, packet.sender(), Greeting.decode(packet.body()), nowMillis);
      case ANSWER -> {
        Greeting answer = Greeting.decode(packet.body());
        if (answer.echo() != cookies.of(from)) return;
        Contact again = seeker.answered(from, packet.sender(), answer, nowMillis);
        if (again != null) ask(again, nowMillis);
      }
      case PEER_FRAME, PING, PONG -> {
        // An answer to a forged address must be no larger than the forgery.
        boolean isShort = packet.kind().isFrame() && packet.body().length < Packet.HEADER_BYTES;
        if (!peers.take(from, packet, nowMillis) && !isShort)
          wire.send(from, Kind.BYE, new byte[0]);
      }
      case BYE -> seeker.saidBye(from, nowMillis);
      default -> {}
    }
  }

  private void ask(Contact contact, long nowMillis) {
    // A configured address may well be away, and asking it is dear enough.
    offerMulticast(!contact.configured && contact.isOnTrial(earshot.hearsAnyone()));
    Greeting ask = contact.ask(cookies.of(contact.address), earshot, nowMillis);
    wire.send(contact.address, Kind.ASK, ask.encode());
  }

  private void answer(InetSocketAddress from, int sender, Greeting ask, long nowMillis) {
    long cookie = cookies.of(from);
    boolean proven = ask.echo() == cookie;
    boolean needless = ask.hearsYou() && earshot.hears(from);
    boolean proposed = proven && ask.peers() && !needless;
    boolean accepted = proposed && peers.hasRoomFor(from, sender, ask.configured());
    // With no answer it asks again soon, whereas a refusal would send it away.
    if (proposed && !accepted && ask.configured() && peers.isBusy()) return;
    if (!ask.hearsYou()) offerMulticast(!ask.peers());
    InetSocketAddress introduction = proven ? peers.anyBut(from, random) : null;
    Greeting answer =
        new Greeting(cookie, ask.cookie(), earshot.hears(from), accepted, false, introduction);
    wire.send(from, Kind.ANSWER, answer.encode());
    if (accepted) peers.greeted(from, sender, false, nowMillis);
    else if (proven && needless) peers.remove(from);
    if (accepted && ask.configured()) peers.knowsOurs(from);
  }

  /** Between peers a beacon is wasted, until there is a sign that multicast works again. */
  private void offerMulticast(boolean onTrial) {
    if (onTrial || earshot.hearsAnyone()) announcer.beacon();
  }
}
