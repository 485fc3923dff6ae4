package harbor.cli.desk;

import harbor.cli.venue.DeskFile;
import harbor.node.Replica;
import harbor.room.Action;
import harbor.room.Issuances;
import harbor.room.Lineages;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.identity.Issuance;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the other desks and the venue's folder, by way of the history, what a desk has issued. */
final class Announcer {
  private static final Logger LOG = LoggerFactory.getLogger(Announcer.class);

  private final Desk desk;
  private final Set<UserId> signed = new HashSet<>();

  Announcer(Desk desk) {
    this.desk = desk;
  }

  /** The node may refuse for a while. The ledger has the lines, so a later call makes up for it. */
  void announceAllBut(Lineages announced) {
    Device self = desk.ask(Replica::device);
    try {
      for (Ledger.Line line : desk.ledger.lines()) {
        UserId badge = new UserId(line.badge());
        if (announced.includes(badge) || signed.contains(badge)) continue;
        SigningKey key = desk.file().key();
        Issuance.Claims claims =
            line.claims(
                line.replaces() == Ledger.NONE
                    ? DeskFile.tagOf(key, line.name(), line.email())
                    : 0);
        Issuance issuance = Issuance.sign(self.venue(), key, desk.file().certified(), claims);
        EventId room = claims.replaces() == null ? ownRoom(self) : EventId.VENUE;
        desk.sign(self, room, new Action.AnnounceBadge(issuance));
        signed.add(badge);
      }
    } catch (CompletionException e) {
      LOG.debug("A badge cannot be announced yet", e);
    }
  }

  private EventId ownRoom(Device self) {
    Optional<EventId> found =
        desk.ask(
            replica -> Optional.ofNullable(Issuances.ownRoomOf(self.user(), replica.history())));
    if (found.isPresent()) return found.get();
    EventId room =
        desk.sign(self, EventId.VENUE, new Action.Create(JoinRule.INVITE, PowerLevels.USUAL));
    desk.sign(self, room, new Action.Leave());
    return room;
  }
}
