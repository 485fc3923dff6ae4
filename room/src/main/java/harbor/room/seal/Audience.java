package harbor.room.seal;

import harbor.room.History;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Enrolment;
import harbor.room.event.EventId;
import harbor.room.graph.EventStore;
import harbor.room.graph.Placed;
import harbor.room.graph.SignOuts;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.room.limit.Allowance;
import harbor.room.state.Member;
import harbor.room.state.Membership;
import harbor.room.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Those who are to read what is written in a sealed room now: every device of everyone who has
 * joined it or is invited, unless it is revoked or has signed out.
 *
 * @param digest differs for any other readers, devices or revocations.
 * @param devices by user, and then by id
 * @param readers all who have joined or are invited
 * @param invited the readers to whom an epoch is still to be granted: those who have not joined,
 *     and members who have no device
 * @param revoked the devices of present and former members that are left out for either reason
 */
public record Audience(
    EventId room,
    EventId digest,
    List<Enrolment> devices,
    List<UserId> readers,
    List<UserId> invited,
    List<DeviceId> revoked) {
  /** Of its devices, and of those who are invited. */
  public static final int SIZE_MAX = 1_024;

  /**
   * A join adds no reader. A young epoch can be granted to more of those whom its writers had not
   * heard of, so a join still makes one where that is cheap: among so many users.
   */
  private static final int RENEWED_AT_A_JOIN_MAX = 16;

  /** A large room's keys leave a badge this much, which is some 1,500 messages. */
  private static final long WEIGHT_RESERVED = Allowance.USUAL.honestShare() / 8;

  /** What a browser has learnt at other hosts, and this node may lack. */
  public record Exclusions(Set<UserId> users, Set<DeviceId> devices) {
    public static final Exclusions NONE = new Exclusions(Set.of(), Set.of());
  }

  static Audience of(History history, EventStore store, Room room, Exclusions without) {
    return of(history, store, room, without, Set.of());
  }

  /** As it would be, had this node not heard of some devices. */
  static Audience of(
      History history, EventStore store, Room room, Exclusions without, Set<DeviceId> unheardOf) {
    List<Enrolment> devices = new ArrayList<>();
    List<UserId> readers = new ArrayList<>();
    List<UserId> invited = new ArrayList<>();
    List<DeviceId> revoked = new ArrayList<>();
    Set<EventId> grounds = new TreeSet<>(List.of(room.id()));
    Invitations invitations = new Invitations(room, history);
    SignOuts signOuts = Sealing.of(history).signOuts;
    for (Member member : room.members()) {
      boolean isInvited =
          member.membership() == Membership.INVITED
              && !history.isBanned(member.since().roomEvent().sender());
      boolean reads =
          (isInvited || member.membership() == Membership.JOINED)
              && invitations.admit(member.user())
              && !without.users().contains(member.user());
      if (reads) readers.add(member.user());
      int devicesBefore = devices.size();
      for (Enrolment each : store.enrolmentsOf(member.user())) {
        if (history.isRevoked(each.device())
            || signOuts.includes(each.device())
            || without.devices().contains(each.device())) {
          revoked.add(each.device());
        } else if (reads && !history.isOverdrawn(each.id()) && !unheardOf.contains(each.device())) {
          devices.add(each);
          grounds.add(each.id());
        }
      }
      boolean isAway = devices.size() == devicesBefore && !history.isBadgeRevoked(member.user());
      if (reads && (isInvited || isAway)) invited.add(member.user());
    }
    // A device that this node has never heard of may have been granted the last epoch's secret.
    for (Placed each : store.revocations())
      if (readers.contains(each.subject())) grounds.add(each.id());
    WireWriter all = new WireWriter().list(grounds, EventId::write).list(revoked, DeviceId::write);
    all.list(readers, UserId::write)
        .list(invitations.actsOfInsiders(readers.size() <= RENEWED_AT_A_JOIN_MAX), EventId::write);
    return new Audience(
        room.id(), EventId.hashOf(all.toBytes()), devices, readers, invited, revoked);
  }

  /** Whether it is for this audience, some of whom may have joined since. */
  boolean isNamedIn(KeyShare.Header header) {
    return header.audience().equals(digest)
        && new HashSet<>(header.invited()).containsAll(invited)
        && new HashSet<>(readers).containsAll(header.invited());
  }

  public boolean includes(DeviceId device) {
    return devices.stream().anyMatch(each -> each.device().equals(device));
  }

  boolean isTooDearFor(UserId signer, History history) {
    return readers.size() > RENEWED_AT_A_JOIN_MAX && !history.affords(signer, WEIGHT_RESERVED);
  }

  /** Refuses, in words for the user, if the keys of this room are about to end her badge. */
  public void requireEpochAffordableBy(UserId author, History history) throws Refused {
    if (!isTooDearFor(author, history)) return;
    throw new Refused(
        Refused.Reason.RESTRICTED,
        "This room needs a new key, and too little is left of your badge to make one."
            + " You can write here once another member has.");
  }

  /** Refuses, in words for the user, if this device of a member cannot seal for it. */
  public void requireWritableBy(DeviceId author) throws Refused {
    if (devices.size() > SIZE_MAX || invited.size() > SIZE_MAX) {
      throw new Refused(
          Refused.Reason.RESTRICTED,
          "An encrypted room can have 1,024 devices and as many open invitations."
              + " Remove some people first.");
    }
    if (!includes(author)) {
      throw new Refused(
          Refused.Reason.RESTRICTED,
          "You are in this encrypted room without a valid invitation."
              + " Leave it, and ask for a new one.");
    }
  }
}
