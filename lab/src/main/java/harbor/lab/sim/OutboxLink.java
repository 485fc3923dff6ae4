package harbor.lab.sim;

import harbor.sync.link.Link;
import harbor.sync.link.Rooms;
import harbor.sync.link.Surroundings;
import java.util.OptionalInt;
import java.util.concurrent.Executor;

/** A link of the air as a simulated node holds it: behind its outbox. */
final class OutboxLink implements Link {
  private final Link link;
  private final Medium medium;
  private final Mode mode;
  private final Executor outbox;
  private final Audit audit;

  OutboxLink(Link link, Outbox outbox, Audit audit) {
    this.audit = audit;
    this.link = link;
    this.medium = link.medium();
    this.mode = link.mode();
    this.outbox = medium == Medium.INTERNET ? outbox : outbox::toHall;
  }

  @Override
  public Medium medium() {
    return medium;
  }

  @Override
  public Mode mode() {
    return mode;
  }

  @Override
  public int mtu() {
    return link.mtu();
  }

  @Override
  public void send(long peer, byte[] frame) {
    outbox.execute(
        () -> {
          audit.sends(frame);
          link.send(peer, frame);
        });
  }

  @Override
  public int queuedBytes(long peer) {
    return link.queuedBytes(peer);
  }

  @Override
  public int radiosInRange() {
    return link.radiosInRange();
  }

  @Override
  public void setReliance(Reliance reliance) {
    outbox.execute(() -> link.setReliance(reliance));
  }

  @Override
  public void dial() {
    outbox.execute(link::dial);
  }

  @Override
  public int bytesPerSecondMax() {
    return link.bytesPerSecondMax();
  }

  @Override
  public boolean isLossless() {
    return link.isLossless();
  }

  @Override
  public void setWorking(long peer, boolean working) {
    outbox.execute(() -> link.setWorking(peer, working));
  }

  @Override
  public void setPartition(OptionalInt name) {
    outbox.execute(() -> link.setPartition(name));
  }

  @Override
  public void receiptIsOverdue() {
    outbox.execute(link::receiptIsOverdue);
  }

  @Override
  public void seekNeighbours() {
    outbox.execute(link::seekNeighbours);
  }

  @Override
  public void setInTree(long peer, boolean inTree) {
    outbox.execute(() -> link.setInTree(peer, inTree));
  }

  @Override
  public void setDepth(OptionalInt depth) {
    outbox.execute(() -> link.setDepth(depth));
  }

  @Override
  public void setRooms(Rooms rooms) {
    outbox.execute(() -> link.setRooms(rooms));
  }

  @Override
  public Surroundings surroundings() {
    return link.surroundings();
  }

  @Override
  public long holderOf(int room) {
    return link.holderOf(room);
  }

  @Override
  public void rejectHolder(long peer, int room) {
    outbox.execute(() -> link.rejectHolder(peer, room));
  }

  @Override
  public void setProved(long peer, boolean proved) {
    outbox.execute(() -> link.setProved(peer, proved));
  }

  @Override
  public void hangUp(long peer) {
    outbox.execute(() -> link.hangUp(peer));
  }
}
