package harbor.node.link;

import harbor.sync.link.Link;
import harbor.sync.link.Link.Medium;
import harbor.sync.link.Link.Mode;
import harbor.sync.link.Rooms;
import harbor.sync.link.Surroundings;
import java.util.OptionalInt;
import java.util.Set;

/** Passes every call on, so that a subclass shows only what it changes. */
public abstract class ForwardingLink implements Link {
  private final Link link;

  protected ForwardingLink(Link link) {
    this.link = link;
  }

  @Override
  public void send(long peer, byte[] frame) {
    link.send(peer, frame);
  }

  @Override
  public Medium medium() {
    return link.medium();
  }

  @Override
  public Mode mode() {
    return link.mode();
  }

  @Override
  public int mtu() {
    return link.mtu();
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
    link.setReliance(reliance);
  }

  @Override
  public void dial() {
    link.dial();
  }

  @Override
  public int bytesPerSecondMax() {
    return link.bytesPerSecondMax();
  }

  @Override
  public boolean joinsHomes() {
    return link.joinsHomes();
  }

  @Override
  public boolean isLossless() {
    return link.isLossless();
  }

  @Override
  public void setWorking(long peer, boolean working) {
    link.setWorking(peer, working);
  }

  @Override
  public void setPartition(OptionalInt name) {
    link.setPartition(name);
  }

  @Override
  public void receiptIsOverdue() {
    link.receiptIsOverdue();
  }

  @Override
  public void seekNeighbours() {
    link.seekNeighbours();
  }

  @Override
  public void setInTree(long peer, boolean inTree) {
    link.setInTree(peer, inTree);
  }

  @Override
  public void setDepth(OptionalInt depth) {
    link.setDepth(depth);
  }

  @Override
  public void setRooms(Rooms rooms) {
    link.setRooms(rooms);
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
    link.rejectHolder(peer, room);
  }

  @Override
  public void setProved(long peer, boolean proved) {
    link.setProved(peer, proved);
  }

  @Override
  public void setResting(long peer, boolean resting) {
    link.setResting(peer, resting);
  }

  @Override
  public void hangUp(long peer) {
    link.hangUp(peer);
  }

  @Override
  public void setOtherHomes(Set<Integer> badges) {
    link.setOtherHomes(badges);
  }
}
