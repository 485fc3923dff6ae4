package harbor.lab.bench;

import harbor.lab.air.Receiver;
import harbor.lab.air.Station;
import harbor.lab.setup.CredulousNotary;
import harbor.lab.time.Agenda;
import harbor.lab.time.Micros;
import harbor.node.Replica;
import harbor.node.store.Store;
import harbor.node.time.Clock;
import harbor.room.event.Device;
import harbor.sync.link.Link;
import java.util.Random;
import java.util.function.Consumer;

/** The shipping replica on the lab's air. Computing and the disk take no time. */
final class Phone implements Receiver, Clock {
  final Replica replica;
  private final Agenda agenda;
  private final long wallAtZeroMillis;
  private long alarmMillis = Long.MAX_VALUE;

  Phone(Device device, Store store, Agenda agenda, long wallAtZeroMillis, Random random) {
    this.agenda = agenda;
    this.wallAtZeroMillis = wallAtZeroMillis;
    this.replica = new Replica(device, store, new CredulousNotary(), this, random);
  }

  void switchOn(Station station) {
    station.switchOn(this);
    tell(each -> station.links().forEach(each::attach));
  }

  void tell(Consumer<Replica> input) {
    input.accept(replica);
    long dueMillis = Math.max(replica.advance(), steadyMillis() + 1);
    if (dueMillis >= alarmMillis) return;
    alarmMillis = dueMillis;
    agenda.at(dueMillis * Micros.MILLISECOND, () -> wake(dueMillis));
  }

  private void wake(long dueMillis) {
    if (alarmMillis != dueMillis) return;
    alarmMillis = Long.MAX_VALUE;
    tell(each -> {});
  }

  @Override
  public void heard(Link link, long peer, byte[] frame) {
    tell(each -> each.heard(link, peer, frame));
  }

  @Override
  public void peerCame(Link link, long peer) {
    tell(each -> each.peerCame(link, peer));
  }

  @Override
  public void peerLeft(Link link, long peer) {
    tell(each -> each.peerLeft(link, peer));
  }

  @Override
  public long steadyMillis() {
    return Math.floorDiv(agenda.nowMicros(), Micros.MILLISECOND);
  }

  @Override
  public long wallMillis() {
    return wallAtZeroMillis + steadyMillis();
  }
}
