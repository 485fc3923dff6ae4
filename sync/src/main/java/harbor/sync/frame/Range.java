package harbor.sync.frame;

import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import java.util.ArrayList;
import java.util.List;

/** A stretch of the line on which reconciliation lays out events. Both ends belong to it. */
public record Range(long from, long to) {
  public static final Range ALL = new Range(0, Long.MAX_VALUE);

  public Range {
    Malformed.unless(0 <= from && from <= to, Flaw.OUT_OF_RANGE);
  }

  /** By declared clock, so that what a node missed while it was away lies close together. */
  public static long positionOf(long clock, int hint) {
    return clock << 15 | hint >>> 17;
  }

  public static long clockOf(long position) {
    return position >>> 15;
  }

  public boolean contains(long position) {
    return from <= position && position <= to;
  }

  public boolean covers(Range other) {
    return from <= other.from && other.to <= to;
  }

  /** What is left of this without the other: no, one or two ranges. */
  public List<Range> without(Range other) {
    if (other.to < from || to < other.from) return List.of(this);
    List<Range> rest = new ArrayList<>();
    if (from < other.from) rest.add(new Range(from, other.from - 1));
    if (other.to < to) rest.add(new Range(other.to + 1, to));
    return rest;
  }
}
