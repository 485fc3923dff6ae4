package harbor.node.link.bluetooth;

import harbor.sync.link.Rooms;
import harbor.sync.link.Surroundings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A phone's connections and its presence, from when its radio comes on until it goes off. */
final class Neighbourhood {
  /** What Android's radios commonly hold. Dials and callers that have yet to greet count. */
  static final int CONNECTIONS_MAX = PeerSelector.NEIGHBOURS_MAX + 1;

  /** Until then the beats have not shown whether the mesh needs a connection. */
  private static final long SPARE_AFTER_MILLIS = 20_000;

  /** At a round trip of 2 s, a dial that has not connected by then has hung. */
  static final long LONE_DIAL_MILLIS = 7_000;

  /** A mere pair has so few connections to others that it can spare none. */
  private static final int COMPANY_MIN = 2;

  /** A phone's address rotates about as often. The salt has 256 values, which last for 64 hours. */
  static final long SALT_MILLIS = 900_000;

  /** After so many dials for holders, the mesh gets one if it wants it. */
  private static final int HOLDER_DIALS_IN_A_ROW_MAX = 6;

  private static final int LATECOMERS_FROM = 10;

  interface Observer {
    void came(long peer);

    void left(long peer);

    void heard(long peer, byte[] frame);

    /** So many bytes for the peer now wait for the radio. */
    void queued(long peer, int bytes);

    void sightedOtherPartition();

    /** See {@link HolderSearch#review}. */
    void foundHolders(Map<Integer, Long> byRoom);
  }

  private final Radio radio;
  private final PresenceCodec codec;
  private final Observer observer;
  private final LongSupplier peerNumbers;
  private final int self;
  private final MeshName name;
  private final Sightings sightings = new Sightings();
  private final PeerSelector peerSelector;
  private final HolderSearch holders;
  private final RoomOffer offer = new RoomOffer();
  private final long switchedOnAtMillis;
  private final PartitionWatch partitions = new PartitionWatch();
  private final Map<Radio.Connection, Channel> channels = new LinkedHashMap<>();

  /** Oldest first. */
  private final List<Channel> neighbours = new ArrayList<>();

  private @Nullable Channel dialling;
  private boolean dialWasCutShort;
  private Advert.State lack = Advert.State.LEVEL;
  private Surroundings surroundings = Surroundings.CALM;
  private int holderDialsInARow;
  private boolean offersRooms = true;
  private @Nullable Advert advertised;
  private int intervalMillis;
  private boolean listener;
  private int wanted;
  private int nearness;
  private long changedAtMillis;
  private long noneSpareAtMillis;

  Neighbourhood(
      Radio radio,
      PresenceCodec codec,
      Observer observer,
      LongSupplier peerNumbers,
      Random random,
      long nowMillis) {
    this.radio = radio;
    this.codec = codec;
    this.observer = observer;
    this.peerNumbers = peerNumbers;
    this.changedAtMillis = nowMillis;
    this.self = Presence.drawNumber(random);
    this.name = new MeshName(self, nowMillis);
    this.peerSelector = new PeerSelector(sightings, random);
    this.holders = new HolderSearch(sightings, random, nowMillis);
    this.switchedOnAtMillis = nowMillis;
  }

  int size() {
    return neighbours.size();
  }

  void setInTree(long peer, boolean inTree) {
    for (Channel each : neighbours) if (each.peer == peer) each.inTree = inTree;
  }

  int inSight() {
    return sightings.countInSight();
  }

  int sightedLately() {
    return sightings.countLately();
  }

  /** Whether it has no way to hear anyone. */
  boolean isAlone() {
    return neighbours.isEmpty() && !(listener && inSight() > 0);
  }

  /** How long it has had the neighbours that it has, and wanted no more. */
  long millisUnchanged(long nowMillis) {
    return nowMillis - changedAtMillis;
  }

  /**
   * @param listens whether this phone hears broadcasts all the time
   * @param wantedNearListener how many connections to keep where a listener is near
   */
  void tick(boolean listens, int wantedNearListener, long nowMillis) {
    listener = listens;
    wanted = wantedNearListener;
    // With nobody at all in sight, the scan may have died.
    boolean watching = listener && inSight() > 0;
    for (Channel each : new ArrayList<>(channels.values()))
      if (each.isDead(nowMillis)
          || each.isOutOfSight(watching, nowMillis)
          || isUnwanted(each, nowMillis)) close(each, nowMillis);
    closeAStretchedSpare(nowMillis);
    cutShortALoneDial(nowMillis);
    name.tick(nowMillis);
    sightings.forgetOld(nowMillis);
    Presence presence = presence(nowMillis);
    reviewHolders(nowMillis);
    boolean isJammed = areAllWritesSlow(nowMillis);
    surroundings = sightings.surroundings(isJammed);
    int mark = listener ? partitions.markAt(presence.beat()) : nearness;
    advertise(presence.asAdvertised(mark), isJammed, nowMillis);
    for (Channel each : channels.values()) greet(each, nowMillis);
    if (peerSelector.isShort(presence, wanted, neighbours, nowMillis)) changedAtMillis = nowMillis;
    peerSelector.setIsAmongLatecomers(surroundings.behind() >= LATECOMERS_FROM);
    dialIfFree(nowMillis);
  }

  void setRooms(Rooms rooms, long nowMillis) {
    if (!rooms.pagesSought().isEmpty()) lack = Advert.State.LACKS_PAGE;
    else lack = rooms.isBehind() ? Advert.State.LACKS_HISTORY : Advert.State.LEVEL;
    offer.set(rooms);
    holders.seek(rooms, nowMillis);
    reviewHolders(nowMillis);
  }

  void setOffersRooms(boolean offers) {
    offersRooms = offers;
  }

  Surroundings surroundings() {
    return surroundings;
  }

  void rejectHolder(long peer, int room, long nowMillis) {
    for (Channel each : neighbours)
      if (each.peer == peer) holders.reject(each.phone(), room, nowMillis);
    reviewHolders(nowMillis);
  }

  /** Whether it wants a holder, or must know when its turn has come. */
  boolean needsToLook(long nowMillis) {
    return holders.isEager(nowMillis)
        || (lack != Advert.State.LEVEL && !surroundings.equals(Surroundings.CALM));
  }

  void setReliesOnTree(boolean relies) {
    peerSelector.setReliesOnTree(relies);
  }

  void setDepth(OptionalInt depth) {
    nearness = Presence.nearnessAt(depth);
  }

  void setPartition(OptionalInt name) {
    partitions.setPartition(name);
  }

  void send(long peer, byte[] frame, long nowMillis) {
    for (Channel each : neighbours) {
      if (each.peer != peer) continue;
      each.send(frame, nowMillis);
      offer.noteSent(frame.length, nowMillis);
      observer.queued(peer, each.queuedBytes());
    }
  }

  /** The peer has turned out to be a stranger. */
  void expel(long peer, long nowMillis) {
    peerSelector.beWary(nowMillis);
    for (Channel each : new ArrayList<>(neighbours)) {
      if (each.peer != peer) continue;
      // It may have greeted under another number than it advertises.
      peerSelector.shunStranger(
          each.dialled != null ? each.dialled.phone() : each.phone(), nowMillis);
      close(each, nowMillis);
    }
  }

  void sighted(Radio.Address address, byte[] bytes, int signalDbm, long nowMillis) {
    Advert advert = codec.advertIn(bytes);
    if (advert == null || advert.presence().phone() == self) return;
    Presence presence = advert.presence();
    sightings.add(new Sighting(address, advert, signalDbm, nowMillis));
    for (Channel each : neighbours) if (each.phone() == presence.phone()) each.sighted();
    if (!listener) return;
    if (presence.isListener() && partitions.sighted(presence, nowMillis))
      observer.sightedOtherPartition();
    if (presence.isListener())
      name.heard(MeshName.NOBODY, presence.mesh(), presence.beat(), nowMillis);
    for (Channel each : neighbours)
      if (each.phone() == presence.phone()) each.advertised(nowMillis);
  }

  void opened(Radio.Connection connection, long nowMillis) {
    Channel channel = channels.get(connection);
    if (channel == null && channels.size() == CONNECTIONS_MAX) {
      connection.close();
      return;
    }
    if (channel == null) channel = add(connection, null, nowMillis);
    channel.opened(nowMillis);
    greet(channel, nowMillis);
  }

  void received(Radio.Connection connection, byte[] bytes, long nowMillis) {
    Channel channel = channels.get(connection);
    if (channel == null) return;
    boolean sound =
        channel.deframer.read(
            bytes,
            greeting -> greeted(channel, codec.greetingIn(greeting), nowMillis),
            frame -> heard(channel, frame, nowMillis));
    if (!sound) close(channel, nowMillis);
  }

  void written(Radio.Connection connection, long nowMillis) {
    Channel channel = channels.get(connection);
    if (channel == null) return;
    channel.written(nowMillis);
    if (channel.isNeighbour()) observer.queued(channel.peer, channel.queuedBytes());
  }

  void closed(Radio.Connection connection, long nowMillis) {
    Channel channel = channels.get(connection);
    if (channel != null) close(channel, nowMillis);
  }

  void end(long nowMillis) {
    for (Channel each : new ArrayList<>(channels.values())) close(each, nowMillis);
  }

  /** One slow connection may only be a faint one. */
  private boolean areAllWritesSlow(long nowMillis) {
    int slow = 0;
    for (Channel each : neighbours) {
      OptionalLong millis = each.writeMillis(nowMillis);
      if (!millis.isPresent()) continue;
      if (millis.getAsLong() < Channel.JAM_MILLIS) return false;
      slow++;
    }
    return slow >= 2;
  }

  private void reviewHolders(long nowMillis) {
    observer.foundHolders(
        holders.review(channels.values(), !peerSelector.isWary(nowMillis), nowMillis));
  }

  private void advertise(Presence presence, boolean isJammed, long nowMillis) {
    List<Integer> rooms =
        offersRooms && !isJammed && (!isFull() || spareNeighbour() != null)
            ? offer.turn(Advert.roomsMax(presence), nowMillis)
            : List.of();
    byte salt = (byte) ((nowMillis - switchedOnAtMillis) / SALT_MILLIS);
    Advert advert = Advert.of(presence, salt, isJammed ? Advert.State.JAMMED : lack, rooms);
    int wantedMillis = intervalFor(presence);
    if (advert.equals(advertised) && wantedMillis == intervalMillis) return;
    advertised = advert;
    intervalMillis = wantedMillis;
    radio.advertise(codec.encode(advert), intervalMillis);
  }

  /**
   * Advertisements collide with broadcasts and wake every phone that scans, so they thin out as the
   * crowd grows. The shortest interval fits in the half second for which a pocketed phone listens.
   */
  private int intervalFor(Presence presence) {
    if (!listener && presence.hops() < Presence.FAR) return 4_000;
    return inSight() < 8 ? 400 : inSight() < 32 ? 1_000 : 2_000;
  }

  /** Several such connections may be all that joins two groups, and none could be dialled again. */
  private void closeAStretchedSpare(long nowMillis) {
    if (inSight() > 0) neighbours.forEach(Channel::scannedForATick);
    Channel stretched = null;
    int count = 0;
    for (Channel each : neighbours) {
      if (!each.isLongUnsighted()) continue;
      count++;
      if (each.peer != name.source() && !each.greeting().leansOnYou()) stretched = each;
    }
    if (stretched == null || count > 1 || sightedLately() < COMPANY_MIN)
      noneSpareAtMillis = nowMillis;
    else if (nowMillis - noneSpareAtMillis >= 3 * SPARE_AFTER_MILLIS) close(stretched, nowMillis);
  }

  private boolean isUnwanted(Channel channel, long nowMillis) {
    return neighbours.contains(channel)
        && nowMillis - channel.beganAtMillis >= SPARE_AFTER_MILLIS
        && !channel.greeting().wanted()
        && !isWanted(channel, nowMillis);
  }

  private boolean isWanted(Channel channel, long nowMillis) {
    if (channel.leadsToHolder) return true;
    if (channel.dialled != null && peerSelector.isWary(nowMillis)) return true;
    if (channel.peer == name.source() || hops() == Presence.FAR) return true;
    // The best are those nearest to a listener; among them the source, and then the oldest.
    List<Channel> best = new ArrayList<>(neighbours);
    best.sort(
        Comparator.comparingInt((Channel each) -> each.greeting().presence().hops())
            .thenComparing(each -> each.peer != name.source()));
    return best.indexOf(channel) < wanted;
  }

  private int hops() {
    if (listener) return 0;
    int hops = Presence.FAR;
    for (Channel each : neighbours) hops = Math.min(hops, each.greeting().presence().hops() + 1);
    return hops;
  }

  /** Only once until a dial succeeds, since on a slower radio they may all take longer. */
  private void cutShortALoneDial(long nowMillis) {
    if (dialling == null || dialling.isOpen() || dialWasCutShort) return;
    if (!neighbours.isEmpty() || inSight() < 2) return;
    if (nowMillis - dialling.beganAtMillis < LONE_DIAL_MILLIS) return;
    dialWasCutShort = true;
    close(dialling, nowMillis);
  }

  private void dialIfFree(long nowMillis) {
    if (dialling != null || channels.size() >= CONNECTIONS_MAX || holders.isGlancing(nowMillis))
      return;
    Sighting holder = holders.whomToDial(nowMillis);
    Sighting chosen = null;
    if (holder == null || holderDialsInARow >= HOLDER_DIALS_IN_A_ROW_MAX) {
      chosen = peerSelector.whomToDial(presence(nowMillis), wanted, neighbours, nowMillis);
      holderDialsInARow = 0;
    }
    if (chosen == null && holder != null && makeRoom(nowMillis)) {
      chosen = holder;
      holders.noteDial(holder.presence().phone(), nowMillis);
      holderDialsInARow += neighbours.isEmpty() ? HOLDER_DIALS_IN_A_ROW_MAX / 2 : 1;
    }
    if (chosen != null) dialling = add(radio.dial(chosen.address()), chosen.presence(), nowMillis);
  }

  private boolean isFull() {
    return neighbours.size() >= PeerSelector.NEIGHBOURS_MAX;
  }

  /** The oldest that has nothing to do. */
  private @Nullable Channel spareNeighbour() {
    for (Channel each : neighbours.subList(PeerSelector.ELDERS, neighbours.size()))
      if (each.isSpare()) return each;
    return null;
  }

  private boolean makeRoom(long nowMillis) {
    Channel spare = isFull() ? spareNeighbour() : null;
    if (spare != null) close(spare, nowMillis);
    return !isFull();
  }

  private Channel add(Radio.Connection connection, @Nullable Presence dialled, long nowMillis) {
    Channel channel = new Channel(connection, peerNumbers.getAsLong(), dialled, nowMillis);
    channels.put(connection, channel);
    return channel;
  }

  private void heard(Channel channel, byte[] frame, long nowMillis) {
    if (neighbours.contains(channel)) observer.heard(channel.peer, frame);
    else close(channel, nowMillis);
  }

  private void greeted(Channel channel, @Nullable Greeting greeting, long nowMillis) {
    if (!channels.containsKey(channel.connection)) return;
    boolean isFirst = !channel.isNeighbour();
    if (greeting == null
        || greeting.presence().phone() == self
        || (!isFirst && greeting.presence().phone() != channel.phone())) {
      close(channel, nowMillis);
      return;
    }
    channel.greeted(greeting, nowMillis);
    if (isFirst && !admit(channel, nowMillis)) return;
    name.heard(channel.peer, greeting.presence().mesh(), greeting.presence().beat(), nowMillis);
  }

  private boolean admit(Channel channel, long nowMillis) {
    if (channel.equals(dialling)) {
      dialling = null;
      dialWasCutShort = false;
      peerSelector.dialSucceeded();
    }
    for (Channel twin : new ArrayList<>(neighbours)) {
      if (twin.phone() != channel.phone()) continue;
      // Both have dialled. Each end must close the same one, whichever it saw first.
      boolean replaces = wasDialledByLower(channel) && !wasDialledByLower(twin);
      close(replaces ? twin : channel, nowMillis);
      if (!replaces) return false;
    }
    // Those who came first for a room are served first.
    if (channel.greeting().fetches() && isFull() && spareNeighbour() == null) {
      close(channel, nowMillis);
      return false;
    }
    neighbours.add(channel);
    changedAtMillis = nowMillis;
    reviewHolders(nowMillis);
    observer.came(channel.peer);
    if (neighbours.size() > PeerSelector.NEIGHBOURS_MAX)
      close(peerSelector.whomToGiveUp(neighbours, name.source()), nowMillis);
    return true;
  }

  private boolean wasDialledByLower(Channel channel) {
    return (channel.dialled != null) == (self < channel.phone());
  }

  private void close(Channel channel, long nowMillis) {
    if (channels.remove(channel.connection) == null) return;
    channel.connection.close();
    if (channel.equals(dialling) && channel.dialled != null) {
      dialling = null;
      holders.dialFailed(channel.dialled.phone());
      peerSelector.dialFailed(channel.dialled.phone(), neighbours.isEmpty(), nowMillis);
    }
    if (neighbours.remove(channel)) {
      changedAtMillis = nowMillis;
      peerSelector.parted(channel.phone(), nowMillis);
      observer.left(channel.peer);
    }
  }

  private void greet(Channel channel, long nowMillis) {
    boolean leans = channel.peer == name.source();
    channel.greet(
        codec,
        new Greeting(
            presence(nowMillis), leans, isWanted(channel, nowMillis), channel.leadsToHolder),
        nowMillis);
  }

  private Presence presence(long nowMillis) {
    return new Presence(
        self,
        name.leader(),
        (short) name.beat(),
        name.isSettled(nowMillis),
        hops(),
        neighbours.size());
  }
}
