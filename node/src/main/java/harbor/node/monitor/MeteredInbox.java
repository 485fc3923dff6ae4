package harbor.node.monitor;

import static java.util.Objects.requireNonNull;

import harbor.node.Node;
import harbor.node.link.Inbox;
import harbor.room.identity.DeviceId;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Stands between the links and the node, which knows each link only by its meter. */
final class MeteredInbox implements Inbox {
  private final Node node;
  private final Inbox inbox;
  private final Streams streams;
  private final Reports reports;
  private final Map<Link, MeteredLink> meters = Collections.synchronizedMap(new LinkedHashMap<>());

  MeteredInbox(Node node, Streams streams, Reports reports) {
    this.reports = reports;
    this.node = node;
    this.inbox = Inbox.of(node);
    this.streams = streams;
  }

  MeteredLink meter(Link link) {
    MeteredLink metered = new MeteredLink(link);
    meters.put(link, metered);
    return metered;
  }

  List<MeteredLink> links() {
    return new ArrayList<>(meters.values());
  }

  @Override
  public void peerCame(Link link, long peer) {
    inbox.peerCame(meterOf(link), peer);
  }

  @Override
  public void streamOpened(Link link, long peer, DeviceId device) {
    node.tell(replica -> reports.opened(meterOf(link), peer, device.user()));
    inbox.streamOpened(meterOf(link), peer, device);
    if (!link.joinsHomes()) node.tell(replica -> streams.opened(peer, device, replica.history()));
  }

  @Override
  public void sightedOtherPartition(Link link) {
    inbox.sightedOtherPartition(meterOf(link));
  }

  @Override
  public void peerLeft(Link link, long peer) {
    if (link.medium() == Link.Medium.INTERNET)
      node.tell(replica -> reports.closed(meterOf(link), peer));
    inbox.peerLeft(meterOf(link), peer);
    if (link.medium() == Link.Medium.INTERNET && !link.joinsHomes())
      node.tell(replica -> streams.closed(peer));
  }

  @Override
  public void heard(Link link, long peer, byte[] frame) {
    MeteredLink meter = meterOf(link);
    meter.heard(frame);
    inbox.heard(meter, peer, frame);
  }

  @Override
  public void streamed(Link link, long peer, byte[] frame, Runnable whenTaken) {
    MeteredLink meter = meterOf(link);
    meter.heard(frame);
    if (link.medium() != Link.Medium.INTERNET || !Reports.isReport(frame)) {
      inbox.streamed(meter, peer, frame, whenTaken);
      return;
    }
    node.tell(
        meter,
        peer,
        replica -> {
          whenTaken.run();
          reports.heard(meter, peer, frame, Reports.rolesIn(replica.history()));
        });
  }

  private MeteredLink meterOf(Link link) {
    return requireNonNull(meters.get(link), "the link has no meter");
  }
}
