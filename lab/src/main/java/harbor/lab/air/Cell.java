package harbor.lab.air;

import harbor.lab.scenario.CellSpec;
import harbor.lab.scenario.Conditions;
import harbor.lab.time.Agenda;
import harbor.lab.time.Micros;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** One channel, and the powered radios on it. */
sealed class Cell permits Floor {
  private static final double JITTER = 0.1;

  final CellSpec spec;
  final Meter meter;
  final Lane channel = new Lane();
  final Agenda agenda;
  final SplittableRandom random;
  private final Map<String, Set<String>> partners = new HashMap<>();
  private final Map<String, Seat> seats = new LinkedHashMap<>();
  // Frames under way share this list, so it is replaced and never changed.
  private @Nullable List<Seat> everyone;
  private Conditions conditions;
  private Losses losses;
  private long flownMicros;

  Cell(CellSpec spec, Agenda agenda, SplittableRandom random) {
    this.spec = spec;
    this.meter = new Meter(spec.id());
    this.agenda = agenda;
    this.random = random;
    this.conditions = spec.conditions();
    this.losses = Losses.under(conditions);
    if (spec.pairs() == null) return;
    for (CellSpec.Pair pair : spec.pairs()) {
      partners.computeIfAbsent(pair.one(), unused -> new LinkedHashSet<>()).add(pair.other());
      partners.computeIfAbsent(pair.other(), unused -> new LinkedHashSet<>()).add(pair.one());
    }
  }

  Conditions conditions() {
    return conditions;
  }

  void tune(Conditions tuned) {
    conditions = tuned;
    losses = Losses.under(tuned);
  }

  void shortenFlights(long micros) {
    flownMicros = micros;
  }

  /** How long after a node has sent a frame the air is handed it. */
  long lagMicros() {
    return flownMicros;
  }

  void add(Seat seat) {
    seats.put(seat.radio.station.id, seat);
    everyone = null;
  }

  void remove(Seat seat) {
    seats.remove(seat.radio.station.id);
    everyone = null;
  }

  @Nullable Seat seatOf(String node) {
    return seats.get(node);
  }

  /** Null unless the node is on, here and in range of the seat. */
  @Nullable Seat seatInRange(Seat seat, String node) {
    boolean inRange = spec.pairs() == null || partnersOf(seat.radio.station.id).contains(node);
    return inRange ? seats.get(node) : null;
  }

  Set<String> partnersOf(String node) {
    return partners.getOrDefault(node, Set.of());
  }

  /** Who is in range of a seat now. The seat itself may be among them. */
  List<Seat> around(Seat seat) {
    if (spec.pairs() != null) {
      Set<String> names = partnersOf(seat.radio.station.id);
      return names.stream().map(seats::get).filter(Objects::nonNull).toList();
    }
    if (everyone == null) everyone = List.copyOf(seats.values());
    return everyone;
  }

  double broadcastKbit() {
    return conditions.linkKbit();
  }

  /** The least time from one broadcast of a node to its next. */
  long broadcastGapMicros() {
    return 0;
  }

  /** The earliest that a frame may have its turn on the sender's link. */
  long clearMicros(Seat sender) {
    return agenda.nowMicros();
  }

  /** Takes a frame that will be on the sender's link between the two times. */
  void broadcast(Seat sender, byte[] frame, Load load, long turnMicros, long linkDoneMicros) {
    sender.radio.whenDue(
        turnMicros, () -> transmit(sender, around(sender), frame, load, linkDoneMicros));
  }

  /**
   * Puts a frame on the channel, now that it has had its turn on the sender's link. Its last bit is
   * out when both have carried it.
   */
  void transmit(Seat sender, List<Seat> hearers, byte[] frame, Load load, long linkDoneMicros) {
    long now = agenda.nowMicros();
    if (!sender.isTaken() || channel.isFull(now)) return;
    long sentMicros =
        Math.max(linkDoneMicros, channel.occupy(now, load.bytes(), conditions.channelKbit()));
    fly(
        sentMicros,
        () -> {
          if (sender.lastedUntil(sentMicros)) deliver(sender, hearers, frame);
        });
  }

  /** Runs a frame's arrival after its flight, and now and then a second time. */
  void fly(long sentMicros, Runnable arrival) {
    agenda.at(sentMicros + drawDelayMicros(), arrival);
    if (conditions.duplicate() > 0 && random.nextDouble() < conditions.duplicate()) {
      agenda.at(sentMicros + drawDelayMicros(), arrival);
    }
  }

  private void deliver(Seat sender, List<Seat> hearers, byte[] frame) {
    long peer = sender.radio.nameOf(sender.radio.station);
    for (Seat hearer : hearers) {
      if (hearer == sender || !hearer.isTaken() || hearer.misses()) continue;
      if (!hearer.radio.station.canHear(sender.radio.station)) continue;
      hearer.radio.station.heard(hearer.radio, frame);
      hearer.receiver.heard(hearer.radio, peer, frame);
    }
  }

  long roundTripMicros() {
    return Math.round(conditions.rttMillis() * Micros.MILLISECOND);
  }

  long drawDelayMicros() {
    double micros = roundTripMicros() / 2.0 * random.nextDouble(1 - JITTER, 1 + JITTER);
    if (conditions.jitterMillis() > 0) {
      micros += random.nextDouble(conditions.jitterMillis()) * Micros.MILLISECOND;
    }
    return Math.max(0, Math.round(micros) - flownMicros);
  }

  boolean drawLoss(boolean missedLast) {
    return random.nextDouble() < losses.chance(missedLast);
  }
}
