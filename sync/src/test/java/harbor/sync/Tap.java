package harbor.sync;

import harbor.sync.frame.Item;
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
