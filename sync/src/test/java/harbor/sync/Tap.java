package harbor.sync;

import harbor.room.identity.DeviceId;
import harbor.sync.frame.Answer;
import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import harbor.sync.lane.Unpacking;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A link that keeps what is sent, and insists that every frame fits and can be read. */
public record Tap(
    Link.Medium medium,
    Link.Mode mode,
    int mtu,
    boolean isLossless,
    List<Item> sent,
    Map<Long, Unpacking> peers)
    implements Link {
  public Tap(Link.Medium medium, Link.Mode mode, int mtu) {
    this(medium, mode, mtu, medium == Link.Medium.INTERNET);
  }

  public Tap(Link.Medium medium, Link.Mode mode, int mtu, boolean isLossless) {
    this(medium, mode, mtu, isLossless, new ArrayList<>(), new HashMap<>());
  }

  @Override
  public void send(long peer, byte[] bytes) {
    if (bytes.length > mtu) throw new AssertionError("a frame of " + bytes.length + " bytes");
    sent.addAll(peers.computeIfAbsent(peer, each -> new Unpacking()).itemsOf(bytes));
  }

  public <T extends Item> List<T> sent(Class<T> type) {
    return sent.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** What a peer would say that has had every frame. */
  public Item ack() {
    for (int at = sent.size() - 1; at >= 0; at--)
      if (sent.get(at) instanceof Item.Serial last)
        return new Item.Ack(Item.Mark.wrap(last.mark().number() + 1), List.of());
    return new Item.Ack(0, List.of());
  }

  /** The questions about a whole store. */
  public List<Item.Query> storeQueries() {
    return sent(Item.Query.class).stream()
        .filter(query -> query.question().topic() == Question.STORE)
        .filter(query -> !query.question().equals(Question.LOSS_ALERT))
        .toList();
  }

  public List<Item.Query> roomQueries() {
    return sent(Item.Query.class).stream()
        .filter(query -> query.question().topic() != Question.STORE)
        .toList();
  }

  /** Answers the last of the {@link #storeQueries}: its asker lacks these, and holds no others. */
  public Item.Reply replyNaming(@Nullable DeviceId asker, List<Integer> hints) {
    Item.Query query = storeQueries().get(storeQueries().size() - 1);
    int count = ((Question.Compare) query.question()).count() + hints.size();
    Answer answer =
        new Answer(Answer.Form.DIFFERENCE, true, count, List.of(), hints, List.of(), 0, null);
    return new Item.Reply(asker, query.tag(), 0, 1, answer.encode());
  }

  /** Links are keys in maps, and this one's contents change. */
  @Override
  public boolean equals(@Nullable Object other) {
    return this == other;
  }

  @Override
  public int hashCode() {
    return mtu;
  }
}
