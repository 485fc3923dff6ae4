package harbor.cli.push;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.node.Replica;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.store.PersonalNotes;
import harbor.room.Refused;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The subscriptions, as one note in the store for each user. Only for the node's thread. */
final class Subscriptions {
  private static final Logger LOG = LoggerFactory.getLogger(Subscriptions.class);

  /** A bit for each user who has ever had a note. */
  private static final Note<BitSet> USERS =
      new Note<>(
          "push",
          new Codec<>(
              text -> BitSet.valueOf(Base64.getDecoder().decode(text)),
              bits -> Base64.getEncoder().encodeToString(bits.toByteArray())));

  private static final int DEVICES_MAX = 4;

  private final Replica replica;
  private final BitSet users;

  Subscriptions(Replica replica) {
    this.replica = replica;
    users = USERS.readOr(replica, new BitSet());
  }

  boolean isEmpty() {
    return users.isEmpty();
  }

  List<UserId> users() {
    return users.stream().mapToObj(UserId::new).toList();
  }

  boolean has(UserId user) {
    return users.get(user.number());
  }

  List<Subscription> of(UserId user) {
    List<Subscription> all = read(user, PersonalNotes.PUSH.of(user).read(replica));
    all.removeIf(each -> replica.history().isRevoked(each.device()));
    return all;
  }

  /** Replaces that device's last. A device too many takes the place of the user's oldest. */
  void put(Subscription subscription, Consumer<@Nullable Refused> whenDurable) {
    DeviceId device = subscription.device();
    if (replica.history().isRevoked(device)) {
      whenDurable.accept(new Refused(Verdict.REVOKED));
      return;
    }
    users.set(device.user().number());
    if (!users.equals(USERS.read(replica)))
      replica.putNote(USERS, (BitSet) users.clone(), refusal -> {});
    Consumer<List<Subscription>> add =
        all -> {
          all.removeIf(each -> each.device().equals(device));
          all.add(subscription);
          if (all.size() > DEVICES_MAX) all.remove(0);
        };
    revise(device.user(), add, whenDurable);
  }

  /** Unless the device has subscribed anew meanwhile. */
  void remove(Subscription gone) {
    // An erased person's note must not be written anew.
    if (replica.history().isRevoked(gone.device())) return;
    revise(gone.device().user(), all -> all.remove(gone), refusal -> {});
  }

  private void revise(
      UserId user, Consumer<List<Subscription>> change, Consumer<@Nullable Refused> then) {
    replica.reviseNote(
        PersonalNotes.PUSH.of(user),
        note -> {
          List<Subscription> all = read(user, note);
          change.accept(all);
          ObjectNode json = Json.object();
          for (Subscription each : all)
            json.set(Integer.toString(each.device().tag()), each.json());
          return new String(Json.bytes(json), UTF_8);
        },
        then);
  }

  /** The oldest first. A browser whose subscription is skipped renews it when it is next open. */
  private static List<Subscription> read(UserId user, @Nullable String note) {
    List<Subscription> all = new ArrayList<>();
    try {
      Fields byTag = note == null ? Fields.none() : Json.parse(note.getBytes(UTF_8));
      for (String tag : byTag.names())
        all.add(new Subscription(new DeviceId(user, Integer.parseInt(tag)), byTag.object(tag)));
    } catch (MatrixError unreadable) {
      LOG.warn("The note {} cannot be read, and is skipped", PersonalNotes.PUSH.of(user));
    }
    return all;
  }
}
