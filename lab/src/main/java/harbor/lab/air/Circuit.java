package harbor.lab.air;

import harbor.sync.frame.TrafficClass;

/**
 * One end of a connection across an internet cell, for bytes that the air cannot read: those of a
 * real TLS stream. The rules are those of a {@link Pipe}.
 */
public final class Circuit {
  private static final Load BARE_PACKET = Load.of(TrafficClass.UPKEEP, 60);

  private final Pipe out;
  private final Pipe in;

  Circuit(Pipe out, Pipe in) {
    this.out = out;
    this.in = in;
  }

  public Circuit farEnd() {
    return new Circuit(in, out);
  }

  /** Sends a packet with no data, as TCP does to open and to close. It may never arrive. */
  public void signal(Runnable onArrival) {
    out.carry(BARE_PACKET, onArrival);
  }

  public void carry(int bytes, Runnable onArrival) {
    out.carry(Load.ofEncrypted(bytes), onArrival);
  }

  Pipe out() {
    return out;
  }
}
