package harbor.room.seal;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.room.Entry;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.Legibility;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Opens the posts of sealed rooms for a device whose key is on this node. */
public final class Opener {
  private static final int KEYS_KEPT = 4_096;

  /**
   * What a device has been given of one epoch.
   *
   * @param shares those that list it
   * @param isAwaited whether more is to come
   */
  public record Given(List<Placed> shares, boolean isAwaited) {}

  private record Use(EventId enrolment, EventId share) {}

  private record Key(@Nullable Epoch epoch, Legibility legibility) {}

  private final History history;
  private final Shares shares;
  private final KeyGrants keyGrants;
  private final PostKeys postKeys;
  private final Map<EventId, Map<Use, Key>> keysByRoom = new HashMap<>();
  private int keyCount;

  Opener(History history, Shares shares, KeyGrants keyGrants, PostKeys postKeys) {
    this.postKeys = postKeys;
    this.history = history;
    this.shares = shares;
    this.keyGrants = keyGrants;
  }

  /** A share or a join may be what a device was waiting for. */
  void reconsider(EventId room) {
    Map<Use, Key> keys = keysByRoom.get(room);
    if (keys != null) keys.values().removeIf(key -> key.epoch() == null);
  }

  /** As {@link #open(Device, Room, Placed)}, of a line and of its edit. */
  public Entry open(Device reader, Room room, Entry entry) {
    return open(List.of(reader), room, entry);
  }

  /** As {@link #open(List, Room, Placed)}, of a line and of its edit. */
  public Entry open(List<Device> reader, Room room, Entry entry) {
    if (!room.isSealed() || !entry.placed().kind().isPost()) return entry;
    Placed edit = entry.edit() == null ? null : open(reader, room, entry.edit());
    Placed folded = entry.foldedEdit() == null ? null : open(reader, room, entry.foldedEdit());
    Placed placed = open(reader, room, entry.placed());
    return new Entry(placed, entry.verdict(), edit, entry.redaction(), folded);
  }

  /**
   * The event as this device reads it, to be shown and never stored. What it cannot read says why
   * in place of its text. So does a post that was not sealed, in a room that is.
   */
  public Placed open(Device reader, Room room, Placed placed) {
    return open(List.of(reader), room, placed);
  }

  /** For a reader who has the keys of any number of devices. */
  public Placed open(List<Device> reader, Room room, Placed placed) {
    if (!room.isSealed() || !placed.kind().isPost()) return placed;
    return placed.event().isStub() ? placed : placed.with(read(reader, room, placed));
  }

  private RoomEvent read(List<Device> reader, Room room, Placed placed) {
    RoomEvent post = placed.roomEvent();
    EventId share = SealedBody.shareOf(post);
    if (share == null) return illegible(post, Legibility.DAMAGED);
    byte[] key = keyOf(reader, room, post);
    if (key == null) {
      for (Device each : reader)
        if (keyGrants.isOwedPostKey(each.id(), room, share, placed.key()))
          return illegible(post, Legibility.KEY_AWAITED);
      return illegible(post, keyOf(reader, room, share).legibility());
    }
    byte[] plain = postKeys.isTheOnlyKey(key, room.id(), post) ? Epoch.open(post, key) : null;
    return plain == null
        ? illegible(post, Legibility.DAMAGED)
        : post.readAs(plain, Legibility.OPENED);
  }

  /** The key that opens this post and no other, if the reader has it. */
  public byte @Nullable [] keyOf(List<Device> reader, Room room, RoomEvent post) {
    EventId share = SealedBody.shareOf(post);
    Epoch epoch = share == null ? null : keyOf(reader, room, share).epoch();
    return epoch == null ? postKeys.keyFor(reader, room.id(), post) : epoch.keyOf(post);
  }

  private static RoomEvent illegible(RoomEvent post, Legibility why) {
    String words =
        switch (why) {
          case KEY_AWAITED -> "Waiting for the key to this message.";
          case NO_KEY -> "This message was not encrypted for this device.";
          default -> "This message is damaged, and cannot be read.";
        };
    String text = post.kind() == Kind.REACTION ? "🔒" : "🔒 " + words;
    return post.readAs(text.getBytes(UTF_8), why);
  }

  private Key keyOf(List<Device> reader, Room room, EventId share) {
    Key best = new Key(null, Legibility.NO_KEY);
    for (Device each : reader) {
      Key key = keyOf(each, room, share);
      if (key.epoch() != null) return key;
      if (best.legibility() == Legibility.NO_KEY) best = key;
    }
    return best;
  }

  private Key keyOf(Device reader, Room room, EventId share) {
    if (keyCount > KEYS_KEPT) {
      keysByRoom.clear();
      keyCount = 0;
    }
    Map<Use, Key> keys = keysByRoom.computeIfAbsent(room.id(), id -> new HashMap<>());
    Use use = new Use(reader.enrolment().id(), share);
    Key key = keys.get(use);
    if (key != null) return key;
    key = unwrap(reader, room, share);
    keys.put(use, key);
    keyCount++;
    return key;
  }

  private Key unwrap(Device reader, Room room, EventId share) {
    Given given = givenTo(reader.id(), room, share);
    for (Placed each : given.shares()) {
      Epoch epoch = Epoch.openedBy(reader, room.id(), Objects.requireNonNull(KeyShare.in(each)));
      if (epoch != null) return new Key(epoch, Legibility.OPENED);
    }
    if (given.isAwaited()) return new Key(null, Legibility.KEY_AWAITED);
    return new Key(null, given.shares().isEmpty() ? Legibility.NO_KEY : Legibility.DAMAGED);
  }

  /** The shares and grants that give a device this post's key. */
  public List<Placed> sharesFor(DeviceId reader, Room room, RoomEvent post) {
    EventId share = SealedBody.shareOf(post);
    if (share == null) return List.of();
    List<Placed> all = new ArrayList<>(givenTo(reader, room, share).shares());
    for (Shares.Found each : postKeys.listing(reader, room.id(), post)) all.add(each.placed());
    return all;
  }

  /** Of the epoch whose share a post names. */
  public Given givenTo(DeviceId reader, Room room, EventId share) {
    List<Shares.Found> parts = shares.partsUpTo(room.id(), share);
    if (parts.isEmpty()) return new Given(List.of(), history.placed(share) == null);
    List<Placed> listing = new ArrayList<>();
    for (Shares.Found part : parts) if (part.share().lists(reader)) listing.add(part.placed());
    for (Shares.Found grant :
        shares.readGrantsTo(reader, room.id(), parts.get(0).share().header().epoch()))
      listing.add(grant.placed());
    return new Given(listing, keyGrants.isOwed(reader, room, parts));
  }
}
