package harbor.sync.mesh;

import harbor.room.event.Event;
import harbor.sync.frame.AirPlan;
import harbor.sync.link.Attachments;
import harbor.sync.link.Demand;
import harbor.sync.link.Link;

/** For a node with no trunk, no stream and no crowd. */
abstract class FewAttachments implements Attachments {
  @Override
  public Demand wantedOnRadios() {
    return new Demand();
  }

  @Override
  public boolean isSparedHeavyTalk() {
    return false;
  }

  @Override
  public boolean isOnTrunk(Link link, long peer) {
    return false;
  }

  @Override
  public boolean takesOverTrunk(Link link, long peer) {
    return false;
  }

  @Override
  public boolean hasJustHeardSearch() {
    return false;
  }

  @Override
  public boolean awaitsItsTurn() {
    return false;
  }

  @Override
  public boolean isRushed() {
    return false;
  }

  @Override
  public boolean hearsBroadcasts() {
    return false;
  }

  @Override
  public boolean broadcastsSlowly() {
    return false;
  }

  @Override
  public AirPlan wifiPlan() {
    return AirPlan.LISTENERS_FEED;
  }

  @Override
  public boolean keepsOffTheAir(Event event) {
    return false;
  }
}
