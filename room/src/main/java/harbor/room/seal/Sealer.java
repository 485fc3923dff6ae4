package harbor.room.seal;

import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.EventStore;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Seals posts for a device whose key is on this node. */
public final class Sealer {
  /** Checking an epoch costs as much as making one, and a member can offer any number. */
  private static final int CANDIDATES_MAX = 2;

  private static final int OFFERS_PER_MEMBER_MAX = 8;
  private static final int ROOMS_KEPT = 4_096;

  /** Signs and adds an event in the room. */
  public interface Publisher {
    RoomEvent publish(Action action) throws Refused;
  }

  private record Writer(EventId enrolment, EventId room) {}

  private record Current(KeyShare.Header header, EventId share, Epoch epoch) {}

  private final History history;
  private final EventStore store;
  private final Shares shares;
  private final KeyGrants keyGrants;
  private final Map<Writer, Current> current = new HashMap<>();

  Sealer(History history, EventStore store, Shares shares, KeyGrants keyGrants) {
    this.keyGrants = keyGrants;
    this.history = history;
    this.store = store;
    this.shares = shares;
  }

  public Audience audienceOf(Room room, Audience.Exclusions without) {
    return Audience.of(history, store, room, without);
  }

  /**
   * The action as it is to be composed: itself, unless it is a member's post in a sealed room. If
   * no epoch fits the room's present audience, the shares of a new one are published first.
   */
  public Action seal(
      Device author, EventId roomId, Action action, long nowMillis, Publisher publisher)
      throws Refused {
    Room room = action.isPost() ? history.sealedRoom(roomId) : null;
    if (room == null || room.membership(author.user()) != Membership.JOINED) return action;
    if (history.isRevoked(author.id())) return action;
    Audience audience = audienceOf(room, Audience.Exclusions.NONE);
    audience.requireWritableBy(author.id());
    Writer writer = new Writer(author.enrolment().id(), roomId);
    Current known = current.get(writer);
    Current now =
        known != null
                && isSound(known.share())
                && (audience.isNamedIn(known.header())
                    || extend(author, room, audience, known.share(), publisher))
            ? known
            : adoptOrMake(author, audience, nowMillis, publisher);
    if (current.size() > ROOMS_KEPT) current.clear();
    current.put(writer, now);
    return new Action.Sealed(action, now.share(), plain -> now.epoch().seal(plain, now.share()));
  }

  /** Signs the grants with which the epoch of this share lasts. False if it cannot. */
  private boolean extend(
      Device author, Room room, Audience audience, EventId share, Publisher publisher)
      throws Refused {
    List<KeyGrants.Due> grants =
        grantsToExtend(author.id(), share, room, audience, Audience.Exclusions.NONE);
    if (grants == null) return false;
    for (KeyGrants.Due each : grants) {
      // A share may list another key under the author's name.
      Action grant = keyGrants.actionFor(author, each);
      if (grant != null) publisher.publish(grant);
    }
    return true;
  }

  /**
   * A writer keeps to its epoch while all that is new are devices which it grants that epoch to
   * anyway. Or a room whose invitees sign in as they join would make an epoch for each, and grant
   * each to all who come later.
   *
   * @return the grants that it must sign first, or null if the epoch is outdated
   */
  public @Nullable List<KeyGrants.Due> grantsToExtend(
      DeviceId writer, EventId share, Room room, Audience audience, Audience.Exclusions without) {
    List<Shares.Found> parts = shares.partsUpTo(room.id(), share);
    List<ShareSummary> listed = Shares.summariesOf(parts);
    Set<DeviceId> newcomers = new HashSet<>();
    for (Enrolment each : audience.devices())
      if (!KeyNeeds.listsAny(listed, Set.of(each.device()))) newcomers.add(each.device());
    if (newcomers.isEmpty() || !fits(parts, Audience.of(history, store, room, without, newcomers)))
      return null;
    newcomers.removeIf(
        each ->
            shares.grantsTo(each, room.id(), listed.get(0).epoch).stream()
                .anyMatch(grant -> grant.author.equals(writer)));
    List<KeyGrants.Due> grants = new ArrayList<>();
    if (newcomers.isEmpty()) return grants;
    for (KeyGrants.Due due : keyGrants.dueFrom(writer, room)) {
      if (!due.follows().equals(share)) continue;
      grants.add(due);
      for (Enrolment each : due.devices()) newcomers.remove(each.device());
    }
    return newcomers.isEmpty() ? grants : null;
  }

  private boolean isSound(EventId share) {
    return !history.isOverdrawn(share) && history.placed(share) != null;
  }

  private Current adoptOrMake(Device author, Audience audience, long nowMillis, Publisher publisher)
      throws Refused {
    for (List<Shares.Found> parts : candidatesFor(author.id(), audience)) {
      Epoch epoch = checked(author, audience, parts);
      if (epoch != null)
        return new Current(
            parts.get(0).share().header(), parts.get(parts.size() - 1).placed().id(), epoch);
    }
    audience.requireEpochAffordableBy(author.user(), history);
    Epoch epoch = Epoch.madeBy(author, audience, nowMillis);
    EventId last = audience.room();
    List<KeyShare> made = epoch.sharesFor(audience);
    for (KeyShare part : made) last = publisher.publish(part.asAction(audience.room(), last)).id();
    return new Current(made.get(0).header(), last, epoch);
  }

  /** The epoch, if these shares give it to all of the audience and to nobody else. */
  private static @Nullable Epoch checked(
      Device author, Audience audience, List<Shares.Found> parts) {
    Epoch epoch = Shares.open(author, parts);
    List<KeyShare> proper =
        epoch == null
            ? List.of()
            : epoch.sharesFor(audience, parts.get(0).share().header().invited());
    if (proper.size() != parts.size()) return null;
    for (int i = 0; i < parts.size(); i++)
      if (!Arrays.equals(proper.get(i).toBytes(), parts.get(i).share().toBytes())) return null;
    return epoch;
  }

  /** Whether this is the last share of an epoch that says that it is for this audience. */
  public boolean fits(EventId share, Audience audience) {
    return fits(shares.partsUpTo(audience.room(), share), audience);
  }

  /** Whoever signed a share may know its secret, and so must be among the audience. */
  private boolean fits(List<Shares.Found> parts, Audience audience) {
    int wraps = 0;
    for (Shares.Found part : parts) {
      if (!audience.isNamedIn(part.share().header())) return false;
      if (!audience.includes(part.author())) return false;
      wraps += part.share().wraps().size();
    }
    return !parts.isEmpty() && wraps == audience.devices().size();
  }

  /** The shares of the epochs that a browser may be able to use. It must check them. */
  public List<List<Placed>> offersTo(DeviceId browser, Audience audience) {
    List<List<Placed>> offers = new ArrayList<>();
    for (List<Shares.Found> parts : candidatesFor(browser, audience))
      offers.add(parts.stream().map(Shares.Found::placed).collect(Collectors.toList()));
    return offers;
  }

  /** The device's own come first, so that others' bad ones cannot make it publish again. */
  private List<List<Shares.Found>> candidatesFor(DeviceId author, Audience audience) {
    List<ShareSummary> all =
        shares.latest(
            audience.room(),
            OFFERS_PER_MEMBER_MAX,
            each -> each.audience.equals(audience.digest()) && audience.includes(each.author));
    all.sort(Comparator.comparing(each -> !each.author.equals(author)));
    List<List<Shares.Found>> candidates = new ArrayList<>();
    for (ShareSummary last : all) {
      List<Shares.Found> parts = shares.partsUpTo(audience.room(), last.id);
      if (fits(parts, audience)) candidates.add(parts);
      if (candidates.size() == CANDIDATES_MAX) break;
    }
    return candidates;
  }
}
