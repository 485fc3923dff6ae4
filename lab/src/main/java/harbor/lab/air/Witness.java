package harbor.lab.air;

import harbor.sync.link.Link;

/** Sees what a station does to the air, so that another copy of the air can be told. */
public interface Witness {
  void switched(boolean on);

  void sent(Link.Medium medium, long peer, byte[] frame);

  void acted(RadioAct act);
}
