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
        TrafficClass trafficClass = of(ItemCodec.ALL.read(in));
        bytesByOrdinal[trafficClass.ordinal()] += left - in.remaining();
      }
    } catch (Malformed e) {
      bytesByOrdinal[UNREADABLE.ordinal()] += left;
    }
  }

  private static TrafficClass of(Item item) {
    if (item instanceof Item.Slice
        || item instanceof Item.Share
        || item instanceof Item.Shortage
        || item instanceof Item.RosterShare
        || item instanceof Item.RosterList) return EVENTS;
    if (item instanceof Item.Span || item instanceof Item.Bead) return REPAIR;
    if (item instanceof Item.Have) return ANNOUNCEMENTS;
    if (item instanceof Item.Claim || item instanceof Item.Receipt || item instanceof Item.Cargo)
      return RECEIPTS;
    if (item instanceof Item.Summary || item instanceof Item.Query || item instanceof Item.Reply)
      return RECONCILIATION;
    boolean asks =
        item instanceof Item.Want
            || item instanceof Item.More
            || item instanceof Item.WhoIs
            || item instanceof Item.Pulling
            || item instanceof Item.RosterRequest;
    return asks ? REQUESTS : UPKEEP;
  }
}
