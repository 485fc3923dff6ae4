package harbor.sync.frame;

import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;

/** What the bytes of a frame were spent on. */
public enum TrafficClass {
  HEADER,
  EVENTS,
  REPAIR,
  ANNOUNCEMENTS,
  REQUESTS,
  RECEIPTS,
  RECONCILIATION,
  UPKEEP,
  UNREADABLE;

  /** Adds a frame's bytes to {@code bytesByOrdinal}. */
  public static void tally(byte[] frame, long[] bytesByOrdinal) {
    WireReader in = new WireReader(frame);
    int left = frame.length;
    try {
      Frame.readHeader(in);
      bytesByOrdinal[HEADER.ordinal()] += left - in.remaining();
      for (left = in.remaining(); left > 0; left = in.remaining()) {
        TrafficClass trafficClass =
            ItemCodec.Type.of(frame[frame.length - left] & 0xff).trafficClass;
        Item item = ItemCodec.read(in);
        if (item instanceof Item.Get
            || item instanceof Item.Lack
            || item instanceof Item.RosterRequest) trafficClass = REQUESTS;
        if (item instanceof Item.Query || item instanceof Item.Reply) trafficClass = RECONCILIATION;
        if (item instanceof Item.Cargo) trafficClass = RECEIPTS;
        bytesByOrdinal[trafficClass.ordinal()] += left - in.remaining();
      }
    } catch (Malformed e) {
      bytesByOrdinal[UNREADABLE.ordinal()] += left;
    }
  }
}
