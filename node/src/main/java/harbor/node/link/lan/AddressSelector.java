package harbor.node.link.lan;

import harbor.node.link.lan.Packet.Kind;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses whom to ask. A node keeps all its configured addresses, such as the gateways', and while
 * any of them is a peer it needs nobody else: a star is the cheapest and quickest shape for sync.
 * Otherwise it keeps four others, drawn at random, which joins up a crowd of any size. Where
 * announcements are heard, it trades the oldest for a new one on a sign of another group, and
 * rarely otherwise, so that two groups that formed apart do not stay apart. Where it hears of
 * nobody, it falls back on a {@link SubnetScan}. A peer that passes nothing on is kept, but counts
 * for none of this. While a configured one fails its challenge, the others do not suffice. While
 * one is silent, it may be all that joined this star to another, so the node bridges: it keeps two
 * peers that are not known to be of its star.
 */
final class AddressSelector {
  static final int CHOSEN_MAX = 4;

  /** The fewest that join up a crowd, for a link on which every peer is dear. */
  private static final int CHOSEN_WHEN_SLOW = 2;

  /** In a star of which so many are known, the nodes bridge in shifts. */
  private static final int LARGE_STAR_FROM = 6;

  private static final int SHIFTS = 8;

  private static final long SHIFT_MILLIS = 600_000;

  /** Each trade changes sync's routes all over the crowd, so without a reason they are rare. */
  private static final int TRADE_EVERY_MILLIS = 1_200_000;

  /** After a sign of another group, the nodes that heard it spread their trades over this time. */
  private static final int TRADE_WITHIN_MILLIS = 30_000;

  /** A trade may pick a node of the own group, or its ask may be lost. */
  private static final int TRADES_PER_SIGN = 2;

  private static final int SPARE_TRY_EVERY_MILLIS = 20_000;
  private static final int SLOW_TRY_EVERY_MILLIS = 60_000;
  private static final long SLOW_MEMORY_MILLIS = 600_000;

  /** Introductions go stale slowly, and where clients are isolated they lead nowhere. */
  private static final long INTRODUCTION_PAUSE_MILLIS_MAX = 600_000;

  private final Map<InetSocketAddress, Contact> contacts = new LinkedHashMap<>();
  private final Candidates candidates;
  private final SubnetScan subnetScan;
  private final Peers peers;
  private final MulticastReachability multicastReachability;
  private final Wire wire;
  private final Random random;
  private Set<InetSocketAddress> replaceable = new HashSet<>();
  private boolean wasServed;
  private boolean bridges;
  private boolean slow;
  private int tradesOwed;
  private long tradeDueMillis;
  private long slowUntilMillis = Long.MIN_VALUE;
  private long soughtMillis;
  private double patience;
  private long introductionDueMillis;
  private long introductionPauseMillis = Neighbourhood.TICK_MILLIS;

  AddressSelector(
      Candidates candidates,
      SubnetScan subnetScan,
      Peers peers,
      MulticastReachability multicastReachability,
      Wire wire,
      Random random,
      long nowMillis) {
    this.candidates = candidates;
    this.subnetScan = subnetScan;
    this.peers = peers;
    this.multicastReachability = multicastReachability;
    this.wire = wire;
    this.random = random;
    this.soughtMillis = nowMillis;
    this.introductionDueMillis = nowMillis;
    this.patience = random.nextDouble();
  }

  void configure(Collection<InetSocketAddress> addresses, long nowMillis) {
    Set<InetSocketAddress> kept = new HashSet<>(addresses);
    for (Contact contact : new ArrayList<>(contacts.values())) {
      if (!contact.configured || kept.contains(contact.address)) continue;
      part(contact.address);
      contacts.remove(contact.address);
    }
    for (InetSocketAddress address : addresses) {
      Contact known = contacts.get(address);
      if (known != null && known.configured) continue;
      contacts.put(address, new Contact(address, true, nowMillis));
      subnetScan.startOver(nowMillis);
    }
  }

  /** No bridge is sought for the silence of these, while one of them works. */
  void setReplaceable(Collection<InetSocketAddress> addresses) {
    replaceable = new HashSet<>(addresses);
  }

  List<InetSocketAddress> configured() {
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (Contact each : contacts.values()) if (each.configured) addresses.add(each.address);
    return addresses;
  }

  /** Whether frames pass to and from an address that is asked, by unicast or by multicast. */
  boolean isServedBy(InetSocketAddress address) {
    Contact contact = contacts.get(address);
    if (peers.has(address)) return !peers.isFailing(address);
    return contact != null && contact.isReachedByMulticast() && multicastReachability.hearsAnyone();
  }

  /** Whether answers have lately been slow. */
  boolean isSlow() {
    return slow;
  }

  /** Ends every back-off: the network is another, or its multicast has stopped. */
  void startOver(long nowMillis) {
    wantIntroductions(nowMillis);
    subnetScan.startOver(nowMillis);
    for (Contact contact : contacts.values()) if (contact.configured) contact.restart(nowMillis);
  }

  /** The contacts to ask now. A node that hears multicast is in no hurry to find more. */
  List<Contact> due(boolean hearsAnnouncements, long nowMillis) {
    // A hopeless one may be a peer all the same, by its own asking. Pings will see to that.
    contacts.values().removeIf(contact -> contact.isHopeless(nowMillis));
    slow = nowMillis < slowUntilMillis;
    bridges = mustBridge(nowMillis);
    boolean served = chosenWanted() == 0;
    if (served && !wasServed) dropSurplus(nowMillis);
    if (!served && wasServed) wantIntroductions(nowMillis);
    wasServed = served;
    List<Contact> due = new ArrayList<>();
    List<Contact> accepted = new ArrayList<>();
    for (Contact contact : new ArrayList<>(contacts.values())) {
      if (contact.wasAccepted() && !peers.has(contact.address)) lost(contact, nowMillis);
      else if (contact.wasAccepted()) accepted.add(contact);
      // A peer is asked again only to learn whether multicast has come to reach it.
      boolean hasQuestion = !contact.wasAccepted() || multicastReachability.hearsAnyone();
      if (hasQuestion && contact.isDue(nowMillis) && contacts.containsKey(contact.address))
        due.add(contact);
    }
    if (!served && mustWait(nowMillis)) return due;
    Contact more = seekMore(accepted, hearsAnnouncements, nowMillis);
    if (more != null && !due.contains(more)) due.add(more);
    if (served || multicastReachability.hearsAnyone()) subnetScan.notNeeded(nowMillis);
    else search(hearsAnnouncements, nowMillis);
    return due;
  }

  private void search(boolean hearsAnnouncements, long nowMillis) {
    List<InetSocketAddress> configured = hearsAnnouncements ? List.of() : configured();
    boolean isShort = !hearsAnnouncements && answering(nowMillis) < chosenWanted();
    subnetScan.tick(
        isShort, peers.size(), each -> isInTouch(each, nowMillis), configured, nowMillis);
  }

  /**
   * Begins a trial, which one answer ends if this node's multicast is heard. A configured address
   * is the first choice, since it can be reached even where clients are isolated.
   */
  void askWhetherHeard(long nowMillis) {
    if (!multicastReachability.hearsAnyone() || chosenWanted() == 0) return;
    for (Contact each : contacts.values()) if (each.configured && each.wake(nowMillis)) return;
    if (chosen(nowMillis).size() >= chosenWanted()) return;
    InetSocketAddress address = multicastReachability.latestBut(each -> isInTouch(each, nowMillis));
    if (address != null) contacts.put(address, new Contact(address, false, nowMillis));
  }

  void heardAnotherGroup(long nowMillis) {
    if (tradesOwed > 0 || chosenWanted() == 0) return;
    tradesOwed = TRADES_PER_SIGN;
    tradeDueMillis = nowMillis + random.nextInt(TRADE_WITHIN_MILLIS);
  }

  /** A probe has been answered. If this node has enough peers, it trades the oldest. */
  void found(InetSocketAddress address, long nowMillis) {
    int wanted = chosenWanted();
    if (wanted == 0 || chosen(nowMillis).size() > wanted) return;
    subnetScan.found(address);
    if (isInTouch(address, nowMillis)) return;
    contacts.put(address, Contact.proved(address, nowMillis));
    soughtMillis = nowMillis;
  }

  /** Whether the address may have taken this node for a peer, in an answer that has yet to come. */
  boolean hasProposedTo(InetSocketAddress address) {
    Contact contact = contacts.get(address);
    return contact != null && contact.hasProposed() && !contact.wasAccepted();
  }

  /** Returns the contact if it should be asked again at once. */
  @Nullable Contact answered(InetSocketAddress from, int sender, Greeting answer, long nowMillis) {
    Contact contact = contacts.get(from);
    if (contact == null || !contact.answered(answer, nowMillis)) return null;
    subnetScan.remember(from);
    if (contact.isSlow()) slowUntilMillis = nowMillis + SLOW_MEMORY_MILLIS;
    else if (contact.isQuick()) slowUntilMillis = nowMillis;
    InetSocketAddress introduction = answer.introduction();
    if (introduction != null) candidates.add(introduction);
    if (introduction != null && contact.configured) subnetScan.remember(introduction);
    if (multicastReachability.hears(from) && answer.hearsYou()) {
      // It may have accepted us just as its multicast got through at last.
      if (answer.peers() && !peers.has(from)) wire.send(from, Kind.BYE, new byte[0]);
      drop(contact, nowMillis);
      contact.noteMulticast();
    } else if (!contact.hasProposed()) {
      // On a slow link more addresses are tried than are needed, before the first one answers.
      if (!contact.configured && answering(nowMillis) > chosenWanted() + 1)
        drop(contact, nowMillis);
      return contact.configured && !contact.isOnTrial(multicastReachability.hearsAnyone())
          ? contact
          : null;
    } else if (answer.peers()) {
      accepted(contact, sender, nowMillis);
    } else {
      declined(contact, nowMillis);
    }
    return null;
  }

  void saidBye(InetSocketAddress from, long nowMillis) {
    Contact contact = contacts.get(from);
    if (!peers.remove(from)) return;
    subnetScan.remember(from);
    if (contact != null) contact.restart(nowMillis);
  }

  private @Nullable Contact seekMore(List<Contact> accepted, boolean mayTrade, long nowMillis) {
    int chosen = chosen(nowMillis).size();
    int wanted = chosenWanted();
    // It collects a few introductions, for when its configured peers fail.
    if (wanted == 0)
      return multicastReachability.hearsAnyone() ? null : introducer(accepted, nowMillis);
    if (chosen > wanted || (chosen == wanted && !mayTrade))
      return bridges ? introducer(accepted, nowMillis) : null;
    boolean hearsMulticast = multicastReachability.hearsAnyone();
    int pauseMillis =
        chosen == wanted ? TRADE_EVERY_MILLIS : hearsMulticast ? SPARE_TRY_EVERY_MILLIS : 0;
    boolean owed = tradesOwed > 0 && nowMillis >= tradeDueMillis;
    if (!owed && nowMillis - soughtMillis < pauseMillis * patience) return null;
    // The latest announcer is the likeliest to be of a group that has only just come.
    InetSocketAddress address =
        candidates.takeAnyBut(each -> isInTouch(each, nowMillis), chosen == wanted);
    if (address == null) return hearsMulticast || mayTrade ? null : introducer(accepted, nowMillis);
    Contact contact = new Contact(address, false, nowMillis);
    contacts.remove(address);
    contacts.put(address, contact);
    soughtMillis = nowMillis;
    patience = 0.5 + random.nextDouble();
    if (owed) {
      tradesOwed--;
      tradeDueMillis = nowMillis + 2L * TRADE_WITHIN_MILLIS;
    }
    return contact;
  }

  /** A peer to ask for the sake of the introduction in its answer, ever more rarely. */
  private @Nullable Contact introducer(List<Contact> accepted, long nowMillis) {
    if (accepted.isEmpty() || nowMillis < introductionDueMillis) return null;
    introductionDueMillis = nowMillis + introductionPauseMillis;
    introductionPauseMillis = Math.min(2 * introductionPauseMillis, INTRODUCTION_PAUSE_MILLIS_MAX);
    return accepted.get(random.nextInt(accepted.size()));
  }

  private void accepted(Contact contact, int sender, long nowMillis) {
    peers.greeted(contact.address, sender, contact.configured, nowMillis);
    if (slow || contact.isSlow()) peers.expectSlow(contact.address);
    subnetScan.found(contact.address);
    dropSurplus(nowMillis);
  }

  /** The oldest go first. Those that pass nothing on are counted apart. */
  private void dropSurplus(long nowMillis) {
    List<Contact> working = new ArrayList<>();
    List<Contact> failing = new ArrayList<>();
    for (Contact each : contacts.values())
      if (!each.configured && peers.has(each.address))
        (peers.isFailing(each.address) ? failing : working).add(each);
    for (List<Contact> kind : List.of(working, failing))
      for (int i = 0; i < kind.size() - chosenWanted(); i++) drop(kind.get(i), nowMillis);
  }

  /** A crowded node still gives introductions, and one without peers may have no other source. */
  private void declined(Contact contact, long nowMillis) {
    drop(contact, nowMillis);
    if (peers.isEmpty()) contact.restart(nowMillis);
  }

  private void wantIntroductions(long nowMillis) {
    introductionPauseMillis = Neighbourhood.TICK_MILLIS;
    introductionDueMillis = nowMillis;
  }

  private void lost(Contact contact, long nowMillis) {
    wantIntroductions(nowMillis);
    if (contact.configured) contact.restart(nowMillis);
    else contacts.remove(contact.address);
  }

  private void drop(Contact contact, long nowMillis) {
    part(contact.address);
    if (contact.configured) contact.rest(nowMillis);
    else contacts.remove(contact.address);
  }

  private void part(InetSocketAddress address) {
    if (peers.remove(address)) wire.send(address, Kind.BYE, new byte[0]);
  }

  private int chosenWanted() {
    int wanted = slow ? CHOSEN_WHEN_SLOW : CHOSEN_MAX;
    boolean served = false;
    for (Contact each : contacts.values()) {
      if (!each.configured) continue;
      // A false one may be all that joins this node's star to another.
      if (peers.isSuspect(each.address)) return wanted;
      served |= isCentre(each);
    }
    return !served ? wanted : bridges ? CHOSEN_WHEN_SLOW : 0;
  }

  /** Whether it is a configured address, and a working peer. */
  private boolean isCentre(Contact contact) {
    return contact.configured && contact.wasAccepted() && !peers.isFailing(contact.address);
  }

  /** A few bridges are enough, so a large star stays one while a gateway is switched off. */
  private boolean mustBridge(long nowMillis) {
    boolean hasStandIn =
        contacts.values().stream()
            .anyMatch(each -> isCentre(each) && replaceable.contains(each.address));
    if (contacts.values().stream()
        .noneMatch(
            each ->
                each.configured
                    && each.isSilent(nowMillis)
                    && !(hasStandIn && replaceable.contains(each.address)))) return false;
    for (Contact each : contacts.values())
      if (isCentre(each))
        return each.introducedCount() < LARGE_STAR_FROM
            || Math.floorMod(each.cookie() + nowMillis / SHIFT_MILLIS, (long) SHIFTS) == 0;
    return false;
  }

  private boolean isOfOwnStar(InetSocketAddress address) {
    return bridges
        && contacts.values().stream()
            .anyMatch(each -> isCentre(each) && each.hasIntroduced(address));
  }

  /**
   * Each new peer costs a burst of frames. On a thin channel those of a crowd would drown the pings
   * of the peers that it has, whose replacements would keep the channel full for good. So where
   * answers are slow, a node greets one address at a time, and rests between them.
   */
  private boolean mustWait(long nowMillis) {
    if (!slow) return false;
    return (!peers.isEmpty() && nowMillis - soughtMillis < SLOW_TRY_EVERY_MILLIS * patience)
        || contacts.values().stream().anyMatch(each -> each.isBeingGreeted(nowMillis));
  }

  private boolean isInTouch(InetSocketAddress address, long nowMillis) {
    Contact contact = contacts.get(address);
    return peers.has(address)
        || (contact != null && !contact.isOverdue(nowMillis))
        || isOfOwnStar(address);
  }

  private long answering(long nowMillis) {
    return chosen(nowMillis).stream().filter(Contact::isReal).count();
  }

  /** Those that take up one of the places. */
  private List<Contact> chosen(long nowMillis) {
    List<Contact> chosen = new ArrayList<>(contacts.values());
    chosen.removeIf(
        each ->
            each.configured
                || each.isOverdue(nowMillis)
                || peers.isFailing(each.address)
                || isOfOwnStar(each.address));
    return chosen;
  }
}
