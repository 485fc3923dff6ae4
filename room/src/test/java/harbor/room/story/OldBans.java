package harbor.room.story;

import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.event.Version2;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Pages;
import harbor.room.graph.Placed;
import harbor.room.wire.Sha256;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Bans with kept lists, as the releases of version 2 signed them. */
final class OldBans {
  private static final int DIGESTS_MAX = 1_600;
  private static final int DIGEST_BYTES = 10;

  private OldBans() {}

  /** Adds the lists of all that the site holds of the subject, and then the ban. Returns those. */
  static List<RoomEvent> ban(Site site, EventId where, Device author, Device subject) {
    return ban(site, where, author, subject, author);
  }

  static List<RoomEvent> ban(
      Site site, EventId where, Device author, Device subject, Device lister) {
    List<OrderKey> kept = new ArrayList<>();
    List<EventId> tips = new ArrayList<>();
    Map<Object, EventId> ends = new HashMap<>();
    for (Placed each : Pages.ofSender(site.store, site.roomId, subject.user())) {
      kept.add(each.key());
      if (each.kind() == Kind.JOIN) tips.add(each.id());
      else ends.put(each.roomEvent().device(), each.id());
    }
    tips.addAll(ends.values());
    List<RoomEvent> signed = new ArrayList<>();
    for (int from = 0; from < kept.size(); from += DIGESTS_MAX) {
      Body list = listOf(kept.subList(from, Math.min(kept.size(), from + DIGESTS_MAX)));
      Draft draft = new Draft(where, 0, null, 1, null, Citations.INHERITED, List.of(), list);
      signed.add(site.add(Version2.sign(lister, draft)));
    }
    Citations lists = new Citations(null, null, signed.stream().map(Event::id).sorted().toList());
    Body ban = new Body.SetMembership(Kind.BAN, subject.user(), null, Cut.at(tips));
    Draft fromVenue = new Draft(where, 0, null, 2, null, lists, List.of(), ban);
    signed.add(
        where.equals(EventId.VENUE)
            ? site.add(Version2.sign(author, fromVenue))
            : site.forgeInVersion2(author, lists, null, ban));
    return signed;
  }

  private static Body listOf(List<OrderKey> keys) {
    byte[] salt = Arrays.copyOf(keys.get(0).id().toBytes(), 16);
    ByteBuffer body = ByteBuffer.allocate(44 + DIGEST_BYTES * keys.size());
    body.put(salt).putLong(keys.get(0).time()).put(keys.get(0).id().toBytes());
    keys.stream()
        .map(key -> Arrays.copyOf(Sha256.of(salt, key.id().toBytes()), DIGEST_BYTES))
        .sorted(Arrays::compareUnsigned)
        .forEach(body::put);
    return new Body.Opaque(21, ByteBuffer.wrap(body.array()));
  }
}
