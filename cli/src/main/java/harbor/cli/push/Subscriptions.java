package harbor.cli.push;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Fields;
import harbor.matrix.http.Json;
import harbor.node.Replica;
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
  private static final String USERS = "push";

  private static final int DEVICES_MAX = 4;

  private final Replica replica;
  private final BitSet users;

  Subscriptions(Replica replica) {
    this.replica = replica;
    String note = replica.note(USERS);
    users = BitSet.valueOf(Base64.getDecoder().decode(note == null ? "" : note));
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
    Fields all = parse(replica.note(keyOf(user)));
    return all.names().stream()
        .map(tag -> new Subscription(new DeviceId(user, Integer.parseInt(tag)), all.object(tag)))
        .filter(each -> !replica.history().isRevoked(each.device()))
        .toList();
  }

  /** Replaces that device's last. A device too many takes the place of the user's oldest. */
  void put(Subscription subscription, Consumer<@Nullable Refused> whenDurable) {
    DeviceId device = subscription.device();
    users.set(device.user().number());
    String listed = Base64.getEncoder().encodeToString(users.toByteArray());
    if (!listed.equals(replica.note(USERS))) replica.putNote(USERS, listed, refusal -> {});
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
        keyOf(user),
        note -> {
          ObjectNode all = parse(note).copy();
          change.accept(all);
          return all.toString();
        },
        then);
  }

  private static Fields parse(@Nullable String note) {
    return note == null ? Fields.none() : Json.parse(note.getBytes(UTF_8));
  }

  private static String tagOf(Subscription subscription) {
    return Integer.toString(subscription.device().tag());
  }

  private static String keyOf(UserId user) {
    return USERS + " " + user;
  }
}
