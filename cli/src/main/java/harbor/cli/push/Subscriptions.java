package harbor.cli.push;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.node.Replica;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.room.Refused;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The subscriptions, as one note in the store for each user. Only for the node's thread. */
final class Subscriptions {
  /** A bit for each user who has ever had a note. */
  private static final Note<BitSet> USERS =
      new Note<>(
          "push",
          new Codec<>(
              text -> BitSet.valueOf(Base64.getDecoder().decode(text)),
              bits -> Base64.getEncoder().encodeToString(bits.toByteArray())));

  /** By the tags of the user's devices. */
  private static final Note<Fields> SUBSCRIPTIONS =
      new Note<>(
          "push ",
          new Codec<>(text -> Json.parse(text.getBytes(UTF_8)), all -> all.copy().toString()));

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
    Fields all = SUBSCRIPTIONS.of(user).readOr(replica, Fields.none());
    return all.names().stream()
        .map(tag -> new Subscription(new DeviceId(user, Integer.parseInt(tag)), all.object(tag)))
        .filter(each -> !replica.history().isRevoked(each.device()))
        .toList();
  }

  /** Replaces that device's last. A device too many takes the place of the user's oldest. */
  void put(Subscription subscription, Consumer<@Nullable Refused> whenDurable) {
    DeviceId device = subscription.device();
    users.set(device.user().number());
    if (!users.equals(USERS.read(replica)))
      replica.putNote(USERS, (BitSet) users.clone(), refusal -> {});
    Consumer<ObjectNode> add =
        all -> {
          all.remove(tagOf(subscription));
          all.set(tagOf(subscription), subscription.json());
          if (all.size() > DEVICES_MAX) all.remove(all.fieldNames().next());
        };
    revise(device.user(), add, whenDurable);
  }

  /** Unless the device has subscribed anew meanwhile. */
  void remove(Subscription gone) {
    Consumer<ObjectNode> drop =
        all -> {
          if (gone.json().equals(all.get(tagOf(gone)))) all.remove(tagOf(gone));
        };
    revise(gone.device().user(), drop, refusal -> {});
  }

  private void revise(UserId user, Consumer<ObjectNode> change, Consumer<@Nullable Refused> then) {
    replica.reviseNote(
        SUBSCRIPTIONS.of(user),
        note -> {
          ObjectNode all = (note == null ? Fields.none() : note).copy();
          change.accept(all);
          return Fields.of(all, "subscriptions");
        },
        then);
  }

  private static String tagOf(Subscription subscription) {
    return Integer.toString(subscription.device().tag());
  }
}
