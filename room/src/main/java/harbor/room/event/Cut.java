package harbor.room.event;

import harbor.room.wire.Flaw;
import harbor.room.wire.Limits;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;

/**
 * Where a right ends. It keeps each tip, and the events before the tip in its device's chain; the
 * rest of what the target signed, or will sign, lies beyond it.
 *
 * @param tips the tips that are acts, or of version 2. They are needs
 * @param talkTips the tips that are talk. They are no needs, so that no state waits for talk
 */
public record Cut(List<EventId> tips, List<EventId> talkTips) {
  public static final int TIPS_MAX = 512;
  public static final Cut KEEPS_NOTHING = new Cut(List.of(), List.of());

  public Cut {
    tips = Limits.ascending(tips, TIPS_MAX);
    talkTips = Limits.ascending(talkTips, TIPS_MAX);
    Malformed.unless(tips.size() + talkTips.size() <= TIPS_MAX, Flaw.TOO_MANY);
  }

  /** One that keeps no talk. */
  public Cut(List<EventId> tips) {
    this(tips, List.of());
  }

  /** One that keeps no talk. */
  public static Cut at(Collection<EventId> tips) {
    return at(tips, List.of());
  }

  public static Cut at(Collection<EventId> tips, Collection<EventId> talkTips) {
    return new Cut(new ArrayList<>(new TreeSet<>(tips)), new ArrayList<>(new TreeSet<>(talkTips)));
  }

  /**
   * The same, as a ban or a kick has it under version 4 of the rules. A room is no talk, so as a
   * talk tip it keeps nothing, and no node lacks it.
   */
  public Cut markedIn(EventId room) {
    List<EventId> marked = new ArrayList<>(talkTips);
    marked.add(room);
    return at(tips, marked);
  }

  public boolean isMarkedIn(EventId room) {
    return talkTips.contains(room);
  }

  /** The tips of both sorts. */
  public List<EventId> all() {
    List<EventId> all = new ArrayList<>(tips);
    all.addAll(talkTips);
    return all;
  }

  public boolean isEmpty() {
    return tips.isEmpty() && talkTips.isEmpty();
  }

  static Cut read(int version, WireReader in) {
    List<EventId> tips = in.list(TIPS_MAX, EventId::read);
    return new Cut(tips, version < Event.VERSION ? List.of() : in.list(TIPS_MAX, EventId::read));
  }

  void write(WireWriter out) {
    out.list(tips, EventId::write).list(talkTips, EventId::write);
  }
}
