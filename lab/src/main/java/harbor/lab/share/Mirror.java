package harbor.lab.share;

import harbor.lab.air.Air;
import harbor.lab.air.RadioAct;
import harbor.lab.air.Station;
import harbor.lab.air.Witness;
import harbor.lab.scenario.NodeSpec;
import harbor.lab.time.Agenda;
import harbor.lab.time.Micros;
import harbor.lab.time.RealTime;
import harbor.sync.link.Link;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps this machine's copy of the air in step with the others'. Every machine has the whole model.
 * It tells its peers when its own stations are switched and what they send, and does the same to
 * its copies of theirs. So no machine owns a channel's queue: each works it out from the same
 * frames, which from elsewhere come one hop late. The stations of a machine that falls silent are
 * off, until it is heard again. It belongs to the agenda's thread.
 */
final class Mirror {
  /** A peer that is silent for longer is gone, and news that is older is of no use. */
  private static final long SILENCE_MICROS_MAX = 3 * Micros.SECOND;

  /** A clock that is further ahead is wrong, and must not drag the others along. */
  private static final long LEAD_MICROS_MAX = Micros.SECOND;

  private final Share share;
  private final Air air;
  private final RealTime time;
  private final Agenda agenda;
  private final Wires wires;
  private final Gauges gauges;
  private final int fingerprint;
  private final List<Station> stations = new ArrayList<>();
  private final Map<Integer, Long> heardMicros = new HashMap<>();
  private final Set<Integer> heeded = new HashSet<>();
  private final Map<Integer, List<Station>> stationsByMachine = new HashMap<>();

  Mirror(Share share, Air air, RealTime time, Audience audience, Wires wires, Gauges gauges) {
    this.share = share;
    this.air = air;
    this.time = time;
    this.agenda = time.agenda();
    this.gauges = gauges;
    this.fingerprint = share.fingerprint();
    this.wires = wires;
    for (NodeSpec node : share.scenario.nodes()) {
      Station station = air.station(node.id());
      if (share.has(node.id())) station.showTo(new Teller(stations.size(), audience.of(node.id())));
      else station.standIn();
      stations.add(station);
      stationsOf(share.ownerOf(node.id())).add(station);
    }
    agenda.after(0, this::tick);
    if (!share.resumes()) agenda.at(0, this::requirePeers);
  }

  void heard(News news) {
    if (news instanceof News.Tick tick) tickCame(tick);
    else if (news instanceof News.Power power) stations.get(power.node()).echoPower(power.on());
    else if (news instanceof News.Act act) air.echo(act.node(), act.act());
    else if (news instanceof News.Frame frame) {
      gauges.frameCame(frame.micros());
      if (isStale(frame.micros())) return;
      stations.get(frame.node()).echoFrame(frame.medium(), frame.peer(), frame.bytes());
    }
  }

  private void tick() {
    if (agenda.nowSeconds() >= share.scenario.durationSeconds()) return;
    List<Station> own = stationsOf(share.index);
    BitSet on = new BitSet();
    for (int i = 0; i < own.size(); i++) on.set(i, own.get(i).isOn());
    wires.tell(wires.peers(), new News.Tick(share.index, fingerprint, agenda.nowMicros(), on));
    heardMicros.forEach(
        (peer, micros) -> {
          if (!isStale(micros) || !heeded.remove(peer)) return;
          stationsOf(peer).forEach(station -> station.echoPower(false));
          wires.redial(peer);
        });
    if (heeded.size() * 2 < heardMicros.size()) gauges.foundCutOff();
    agenda.after(Micros.SECOND, this::tick);
  }

  private void tickCame(News.Tick tick) {
    if (tick.fingerprint() != fingerprint) {
      throw failure(tick.machine(), "was given another scenario, list of hosts or start");
    }
    if (isStale(tick.micros())) return;
    heardMicros.put(tick.machine(), agenda.nowMicros());
    heeded.add(tick.machine());
    List<Station> theirs = stationsOf(tick.machine());
    for (int i = 0; i < theirs.size(); i++) theirs.get(i).echoPower(tick.on().get(i));
    gauges.tickCame(tick.machine(), tick.micros());
    keepUpWith(tick);
  }

  private void requirePeers() {
    for (int peer : wires.peers()) {
      if (!heardMicros.containsKey(peer)) throw failure(peer, "is silent, or its clock is wrong");
    }
  }

  private boolean isStale(long micros) {
    return agenda.nowMicros() - micros > SILENCE_MICROS_MAX;
  }

  private List<Station> stationsOf(int machine) {
    return stationsByMachine.computeIfAbsent(machine, unused -> new ArrayList<>());
  }

  /**
   * Nothing is heard before it was said. So the clocks of peers stay within one hop of each other,
   * however they drift, and none ever goes back.
   */
  private void keepUpWith(News.Tick tick) {
    long leadMicros = tick.micros() - agenda.nowMicros();
    if (leadMicros > 0 && leadMicros <= LEAD_MICROS_MAX) time.gain(leadMicros);
  }

  private static UncheckedIOException failure(int machine, String what) {
    return new UncheckedIOException(new IOException("machine " + machine + " " + what));
  }

  private final class Teller implements Witness {
    private final int node;
    private final Set<Integer> peers;

    Teller(int node, Set<Integer> peers) {
      this.node = node;
      this.peers = peers;
    }

    @Override
    public void switched(boolean on) {
      wires.tell(peers, new News.Power(node, on));
    }

    @Override
    public void sent(Link.Medium medium, long peer, byte[] frame) {
      wires.tell(peers, new News.Frame(node, medium, peer, agenda.nowMicros(), frame));
    }

    @Override
    public void acted(RadioAct act) {
      wires.tell(peers, new News.Act(node, act));
    }
  }
}
