package harbor.lab.air;

import harbor.node.link.LinkListener;

/** What a node is told by its links. The calls come from the agenda, never from within a link. */
public interface Receiver extends LinkListener {
  /** Only on a change. At a start, ask {@link Station#isScreenOn}. */
  default void screenSwitched(boolean on) {}
}
