package harbor.matrix.feed;

import static java.util.Objects.requireNonNull;

import harbor.matrix.json.CompactItems;
import harbor.matrix.session.Session;
import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.Ids;
import harbor.matrix.view.Person;
import harbor.node.store.OwnEvent;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A room's news that is nothing but talk, as rows of the compact stream. All readers share them,
 * except that a sender is told more of her own. The first loop that needs the bytes makes them.
 */
final class TalkRows {
  private record Shared(byte[][] rows, byte[] joined) {}

  /** The item that says which room the rows are in. */
  final byte[] heading;

  private final List<ClientEvent> lines;
  private final int[] senders;
  private final Map<String, Person> people;
  private final @Nullable OwnEvent[] own;
  private volatile @Nullable Shared shared;

  private TalkRows(byte[] heading, List<ClientEvent> lines, Map<String, Person> people) {
    this.heading = heading;
    this.lines = lines;
    this.people = people;
    this.senders = new int[lines.size()];
    this.own = new OwnEvent[lines.size()];
  }

  /**
   * Null if there is more to the news than talk and its senders' names.
   *
   * @param ownOf what the node has to tell an event's sender, if she listens
   */
  static @Nullable TalkRows of(RoomBatch news, Function<ClientEvent, @Nullable OwnEvent> ownOf) {
    RoomBatch.Summary summary = news.summary();
    if (summary == null
        || news.timeline().isEmpty()
        || news.limited()
        || news.wholeState()
        || news.missing() != null
        || !news.superseded().isEmpty()
        || !news.withdrawn().isEmpty()
        || !news.returned().isEmpty()) return null;
    Map<String, Person> people = new HashMap<>();
    for (ClientEvent member : news.state()) {
      if (!CompactItems.fitsName(member)) return null;
      people.put(
          requireNonNull(member.slot()).key(),
          requireNonNull(requireNonNull(member.subject()).person()));
    }
    for (ClientEvent line : news.timeline())
      if (!CompactItems.fitsRow(line) || !people.containsKey(Ids.user(line.sender()))) return null;
    if (people.size() != ClientEvent.peopleIn(news.timeline()).size()) return null;

    EventId room = news.id();
    byte[] heading = CompactItems.room(room, summary.joinedCount(), summary.official());
    TalkRows rows = new TalkRows(heading, news.timeline(), people);
    for (int i = 0; i < rows.senders.length; i++) {
      rows.senders[i] = rows.lines.get(i).sender().number();
      rows.own[i] = ownOf.apply(rows.lines.get(i));
    }
    return rows;
  }

  /** The user is the session's, which is too far to look for at each delivery. */
  byte[] bytesFor(UserId user, Session reader) {
    Shared all = shared;
    if (all == null) all = share(reader);
    for (int sender : senders) if (sender == user.number()) return withOwn(all.rows(), reader);
    return all.joined();
  }

  private synchronized Shared share(Session anyReader) {
    Shared all = shared;
    if (all != null) return all;
    byte[][] rows = new byte[lines.size()][];
    for (int i = 0; i < rows.length; i++) {
      ClientEvent line = lines.get(i);
      rows[i] = CompactItems.row(line, people.get(Ids.user(line.sender())), anyReader);
    }
    all = new Shared(rows, join(rows));
    shared = all;
    return all;
  }

  /** Without her name, which would take the place of the whole event of her join. */
  private byte[] withOwn(byte[][] sharedRows, Session reader) {
    byte[][] rows = sharedRows.clone();
    for (int i = 0; i < rows.length; i++) {
      if (senders[i] == reader.user().number())
        rows[i] = CompactItems.row(lines.get(i).withOwn(own[i]), null, reader);
    }
    return join(rows);
  }

  private static byte[] join(byte[][] rows) {
    if (rows.length == 1) return rows[0];
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    for (byte[] row : rows) all.write(row, 0, row.length);
    return all.toByteArray();
  }
}
