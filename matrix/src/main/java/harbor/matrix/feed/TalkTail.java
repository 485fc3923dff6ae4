package harbor.matrix.feed;

import harbor.matrix.account.PushEvaluator;
import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.StateKey;
import harbor.room.identity.UserId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A room's latest <em>plain talk</em>: new messages that came in order, and reactions, which are
 * outside any thread and read the same for every member but their sender. Immutable.
 *
 * @param wholeFrom the position in the feed since which the room has had no other news
 */
record TalkTail(long wholeFrom, List<TalkTail.Part> parts) {
  /** Over a second of a hall's votes, and fewer events than one sync may have. */
  private static final int BYTES_MAX = 256 << 10;

  private static final Comparator<ClientEvent> IN_ORDER =
      Comparator.comparing(line -> line.placed().key());

  /**
   * One commit's.
   *
   * @param end the feed's position after it
   * @param facts for each line
   */
  record Part(long end, RoomBatch news, List<PushEvaluator.Facts> facts, int weightBytes) {}

  static TalkTail emptyAt(long position) {
    return new TalkTail(position, List.of());
  }

  TalkTail with(Part latest) {
    List<Part> more = new ArrayList<>(parts);
    more.add(latest);
    return new TalkTail(wholeFrom, more);
  }

  /** Without what is older than the position, or beyond its size. */
  TalkTail from(long keptFrom) {
    Deque<Part> kept = new ArrayDeque<>(parts);
    long from = wholeFrom;
    int bytes = kept.stream().mapToInt(Part::weightBytes).sum();
    while (!kept.isEmpty() && (bytes > BYTES_MAX || kept.element().end() <= keptFrom)) {
      from = kept.element().end();
      bytes -= kept.remove().weightBytes();
    }
    return new TalkTail(from, new ArrayList<>(kept));
  }

  List<Part> between(long from, long to) {
    int end = parts.size();
    while (end > 0 && parts.get(end - 1).end() > to) end--;
    int start = end;
    while (start > 0 && parts.get(start - 1).end() > from) start--;
    return parts.subList(start, end);
  }

  /** As one reading of all their news would be. */
  static RoomBatch join(List<Part> parts) {
    RoomBatch first = parts.get(0).news();
    if (parts.size() == 1) return first;
    Map<StateKey, ClientEvent> members = new HashMap<>();
    List<ClientEvent> lines = new ArrayList<>();
    for (Part each : parts) {
      RoomBatch news = each.news();
      for (ClientEvent member : news.state())
        members.put(Objects.requireNonNull(member.slot()), member);
      lines.addAll(news.timeline());
      if (IN_ORDER.compare(news.timeline().get(0), first.timeline().get(0)) < 0) first = news;
    }
    lines.sort(IN_ORDER);
    List<ClientEvent> senders = new ArrayList<>();
    for (UserId each : ClientEvent.peopleIn(lines)) {
      ClientEvent member = members.get(StateKey.member(each));
      if (member != null) senders.add(member);
    }
    return first.with(senders, lines);
  }
}
