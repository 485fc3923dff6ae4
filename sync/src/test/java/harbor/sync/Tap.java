package harbor.sync;

import harbor.sync.frame.Fragments;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A link that keeps what is sent, and insists that every frame fits and can be read. */
public record Tap(
    Link.Medium medium,
    Link.Mode mode,
    int mtu,
    boolean isLossless,
    List<Item> sent,
    Fragments fragments)
    implements Link {
  public Tap(Link.Medium medium, Link.Mode mode, int mtu) {
    this(medium, mode, mtu, medium == Link.Medium.INTERNET);
  }

  public Tap(Link.Medium medium, Link.Mode mode, int mtu, boolean isLossless) {
    this(medium, mode, mtu, isLossless, new ArrayList<>(), new Fragments());
  }

  @Override
  public void send(long peer, byte[] bytes) {
    if (bytes.length > mtu) throw new AssertionError("a frame of " + bytes.length + " bytes");
    byte[] frame = fragments.reassemble(bytes);
    if (frame != null) sent.addAll(Frame.decode(frame).items());
  }

  public <T extends Item> List<T> sent(Class<T> type) {
    return sent.stream().filter(type::isInstance).map(type::cast).toList();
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
