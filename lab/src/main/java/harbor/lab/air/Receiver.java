package harbor.lab.air;

import harbor.sync.link.Link;

/** What a node is told by its links. The calls come from the agenda, never from within a link. */
public interface Receiver {
  /** All who hear a frame share its array: never write to it. */
  void heard(Link link, long peer, byte[] frame);

  void peerCame(Link link, long peer);

  void peerLeft(Link link, long peer);

  /** Only on a change. At a start, ask {@link Station#isScreenOn}. */
  default void screenSwitched(boolean on) {}
}
