package harbor.node.story;

import harbor.room.identity.Role;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;

/** A line between two nodes, with one stream at a time. A lost segment holds up all behind it. */
final class Line {
  private static final int SEGMENT_BYTES = 1_400;

  record Quality(int bitsPerSecond, int roundTripMillis, double loss) {
    static final Quality GOOD = new Quality(2_000_000, 80, 0);
    static final Quality THIN = new Quality(100_000, 10, 0);
    static final Quality WORST = new Quality(100_000, 2_000, 0.1);
  }

  /** Both ways, with the offers and requests. */
  long fileBytes;

  private final Conference conference;
  private final Quality quality;
  private final End dialler;
  private final End listener;
  private final boolean joinsHomes;

  /** Gateways meet on a local network. */
  private final boolean isLocal;

  private long stream;
  private boolean isUp;
  private boolean isCut;

  Line(Conference conference, Peer dialler, Peer listener, Quality quality) {
    this.joinsHomes = roleOf(dialler) == Role.HOME;
    this.isLocal = roleOf(dialler) == Role.GATEWAY && roleOf(listener) == Role.GATEWAY;
    this.conference = conference;
    this.quality = quality;
    this.dialler = new End(dialler);
    this.listener = new End(listener);
    listener.plugIn(this.listener);
    dialler.plugIn(this.dialler);
    if (joinsHomes || isLocal) keepDialling();
  }

  private static Role roleOf(Peer peer) {
    return peer.device.enrolment().badge().role();
  }

  /** A home server leaves that to its link. */
  private void keepDialling() {
    dialler.dial();
    conference.after(2_000, this::keepDialling);
  }

  boolean touches(Peer peer) {
    return dialler.owner == peer || listener.owner == peer;
  }

  void cut() {
    isCut = true;
    reset();
  }

  void mend() {
    isCut = false;
  }

  /** The stream ends, and both ends are told. */
  void reset() {
    if (!isUp) return;
    isUp = false;
    long ended = stream;
    for (End end : new End[] {dialler, listener})
      conference.after(0, () -> end.owner.tell(replica -> replica.peerLeft(end, ended)));
  }

  @Override
  public String toString() {
    return "the line from " + dialler.owner + " to " + listener.owner;
  }

  private final class End implements Link {
    private final Peer owner;
    private long idleAt;
    private long arrivesAt;

    End(Peer owner) {
      this.owner = owner;
    }

    @Override
    public Medium medium() {
      return isLocal ? Medium.WIFI : Medium.INTERNET;
    }

    @Override
    public Mode mode() {
      return Mode.UNICAST;
    }

    @Override
    public boolean joinsHomes() {
      return joinsHomes;
    }

    @Override
    public int mtu() {
      return STREAM_MTU;
    }

    @Override
    public void send(long peer, byte[] frame) {
      if (!carries(peer)) return;
      for (Item item : Frame.decode(frame).items())
        if (item instanceof Item.Extension extension) fileBytes += extension.body().length;
      long now = conference.steadyMillis();
      idleAt = Math.max(now, idleAt) + 8_000L * frame.length / quality.bitsPerSecond();
      arrivesAt = Math.max(arrivesAt, idleAt + quality.roundTripMillis() / 2 + repairMillis(frame));
      End other = this == dialler ? listener : dialler;
      conference.after(
          arrivesAt - now,
          () -> {
            if (carries(peer)) other.owner.tell(replica -> replica.heard(other, peer, frame));
          });
    }

    /** Each loss of a segment costs a round trip. */
    private long repairMillis(byte[] frame) {
      long most = 0;
      for (int at = 0; at < frame.length; at += SEGMENT_BYTES) {
        long losses = 0;
        while (conference.random.nextDouble() < quality.loss()) losses++;
        most = Math.max(most, losses);
      }
      return most * quality.roundTripMillis();
    }

    private boolean carries(long peer) {
      return isUp && peer == stream;
    }

    @Override
    public void dial() {
      if (this != dialler || isCut || isUp) return;
      isUp = true;
      long opened = ++stream;
      for (End end : new End[] {dialler, listener})
        conference.after(
            quality.roundTripMillis(),
            () -> {
              if (carries(opened)) end.owner.tell(replica -> replica.peerCame(end, opened));
            });
    }

    @Override
    public void hangUp(long peer) {
      if (carries(peer)) reset();
    }
  }
}
