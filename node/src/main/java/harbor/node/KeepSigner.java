package harbor.node;

import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Signs a server's {@code KEEP}s, and sees that no one person uses up its allowance. */
final class KeepSigner {
  static final int LISTED_MAX = 256;
  static final int KEEPS_MAX = 16;

  private static final Logger LOG = LoggerFactory.getLogger(KeepSigner.class);
  private static final String NOTE = "kept.";

  private final Archive archive;
  private final Device device;
  private final Readiness readiness;
  private final Clock clock;
  private final Set<UserId> warnedOf = new HashSet<>();

  KeepSigner(Archive archive, Device device, Readiness readiness, Clock clock) {
    this.archive = archive;
    this.device = device;
    this.readiness = readiness;
    this.clock = clock;
  }

  /** Lists as much of the talk, from the start, as is left for the person who is charged. */
  void keep(EventId room, UserId charged, List<EventId> talk, List<EventId> retained) {
    String note = archive.store.note(NOTE + charged);
    String[] spent = (note == null ? "0 0" : note).split(" ", -1);
    int keeps = Integer.parseInt(spent[0]);
    int listed = Integer.parseInt(spent[1]);
    int count = keeps < KEEPS_MAX ? Math.min(talk.size(), LISTED_MAX - listed) : 0;
    if (count < talk.size()) warn(charged, "this server has kept as much for one person as it may");
    if (keeps == KEEPS_MAX || (count == 0 && retained.isEmpty())) return;
    Request request =
        new Request(device, room, new Action.Keep(talk.subList(0, count), retained), null);
    try {
      new Signing(archive, readiness, clock).sign(request);
      archive.store.putNote(NOTE + charged, (keeps + 1) + " " + (listed + count));
    } catch (Refused refusal) {
      warn(charged, String.valueOf(refusal.getMessage()));
    }
  }

  private void warn(UserId charged, String reason) {
    if (warnedOf.add(charged))
      LOG.warn(
          "Some talk of {} stays withdrawn until a moderator restores it: {}", charged, reason);
  }
}
