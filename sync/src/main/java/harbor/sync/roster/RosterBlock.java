package harbor.sync.roster;

import static java.util.stream.Collectors.toList;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.wire.WireWriter;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.parcel.FecBlock;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A fixed list of events. Whoever holds them makes the same {@link FecBlock} of them, so its shares
 * add up whichever hubs have sent them.
 *
 * @param label three bytes of the content's hash, and then the number of shares that give it
 * @param atMillis when this node came by it
 */
record RosterBlock(int label, List<EventId> ids, long atMillis) {
  /** A quarter of the code's shares, so that two hubs seldom send the same. */
  static final int SIZE_MAX = FecBlock.SHARES_MAX / 4;

  /** Of a frame, for the longest header, the share's own and a time stamp. */
  private static final int SHARE_OVERHEAD_BYTES = 18;

  static RosterBlock of(int label, List<Event> events, long atMillis) {
    return new RosterBlock(label, events.stream().map(Event::id).collect(toList()), atMillis);
  }

  static boolean mayHold(Event event) {
    return event.kind() == Kind.ENROLMENT || event.kind() == Kind.CREATE;
  }

  /** The same for all nodes, whatever the length of their names. */
  static int shareBytes(Lane lane) {
    return lane.link.frameBytesMax() - SHARE_OVERHEAD_BYTES;
  }

  static int sizeOf(int label) {
    return label & 0xff;
  }

  static int labelOf(List<byte[]> contents, int size) {
    WireWriter all = new WireWriter();
    contents.forEach(all::bytes);
    return (EventId.hashOf(all.toBytes()).hint() & ~0xff) | size;
  }

  static int labelOf(List<Event> events, FecBlock code) {
    return labelOf(events.stream().map(Event::bytes).collect(toList()), code.size());
  }

  /** Keys and signatures do not deflate, and two deflaters need not agree. */
  static FecBlock encode(List<Event> events, Lane lane) {
    return FecBlock.of(events, shareBytes(lane), false);
  }

  /** Null if one of its events has since been evicted or erased. */
  @Nullable FecBlock encode(SyncContext context, Lane lane) {
    List<Event> events = new ArrayList<>();
    for (EventId id : ids)
      for (Event event : context.withHint(id.hint())) if (event.id().equals(id)) events.add(event);
    if (events.isEmpty()) return null;
    FecBlock code = encode(events, lane);
    return labelOf(events, code) == label ? code : null;
  }
}
