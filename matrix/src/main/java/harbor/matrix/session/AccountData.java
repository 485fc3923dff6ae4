package harbor.matrix.session;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.account.Receipts;
import harbor.matrix.http.MatrixError;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.time.Clock;
import harbor.room.identity.Badge;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a user's clients keep on this node for themselves: settings, and how far they have read. It
 * is one note for each user, and never travels.
 */
public final class AccountData {
  /** For all but read markers. More is refused. */
  public static final int BYTES_MAX = 32 * 1024;

  /** What the name of each user's note begins with. */
  public static final String NOTES = "account/";

  /** Stands for a room, in what belongs to none. */
  public static final String GLOBAL = "";

  /** The content must not be changed. */
  public record Item(String room, String type, JsonNode content) {}

  /** Makes the items to store from all of the user's present ones. On the node's thread. */
  public interface Change {
    List<Item> apply(Replica replica, List<Item> items);
  }

  private final Node node;
  private final Clock clock;
  private final Set<UserId> guests = ConcurrentHashMap.newKeySet();
  // Each write starts from what the one before it made durable.
  private final Map<UserId, CompletableFuture<List<Item>>> lastWrites = new ConcurrentHashMap<>();

  private volatile BiFunction<UserId, List<Item>, CompletableFuture<?>> watcher =
      (user, items) -> CompletableFuture.completedFuture(items);

  public AccountData(Node node, Clock clock) {
    this.node = node;
    this.clock = clock;
  }

  /** The user has a client here. Returns whether that is news. */
  public boolean noteGuest(UserId user) {
    return guests.add(user);
  }

  /** The watcher is told of each write once that is durable, and the write waits for it. */
  public void watch(BiFunction<UserId, List<Item>, CompletableFuture<?>> watcher) {
    this.watcher = watcher;
  }

  /** On the node's thread. */
  public static List<Item> of(Replica replica, UserId user) {
    return stored(replica, user).items();
  }

  /** The content of one item; a missing node if there is none. */
  public static JsonNode find(List<Item> items, String room, String type) {
    for (Item item : items)
      if (item.room().equals(room) && item.type().equals(type)) return item.content();
    return MissingNode.getInstance();
  }

  /**
   * Stores the items that {@code change} makes from all of the user's present ones, with no other
   * write in between.
   *
   * @return those items, once they are durable
   */
  public CompletableFuture<List<Item>> update(UserId user, Change change) {
    return revise(
        user,
        (replica, note) -> {
          // A restore may have brought more together.
          int bytesMax = Math.max(BYTES_MAX, note.settingBytes());
          List<Item> items = change.apply(replica, note.items());
          for (Item item : items)
            note.put(item, Math.max(clock.wallMillis(), note.timeOf(item) + 1));
          if (note.settingBytes() > bytesMax)
            throw MatrixError.tooLarge("There is too much account data.");
          return items;
        });
  }

  /**
   * Takes in a note of another store, whose events should have come first. Of each item the version
   * that was written last stays, so a restore undoes nothing, and can be repeated.
   *
   * @param saved a line for every version of the note that was found
   */
  public CompletableFuture<?> restore(String name, String saved) {
    UserId user = new UserId(Integer.parseInt(name.substring((NOTES + "u").length())));
    return revise(
        user,
        (replica, note) -> {
          List<Item> taken = new ArrayList<>();
          if (!isKeptFor(replica, user)) return taken;
          for (String line : saved.split("\n", -1)) {
            AccountNote version = new AccountNote(line);
            for (Item item : version.items()) {
              if (version.timeOf(item) <= note.timeOf(item)) continue;
              note.put(inThisStore(replica, item), version.timeOf(item));
              taken.add(item);
            }
          }
          return taken;
        });
  }

  private static boolean isKeptFor(Replica replica, UserId user) {
    Badge host = replica.device().enrolment().badge();
    return replica.history().end() == null
        && (host.user().equals(user) || !BadgeSignIn.isPersonal(host));
  }

  /** Each store numbers its arrivals by itself. */
  private static Item inThisStore(Replica replica, Item item) {
    if (!item.type().equals(Receipts.TYPE)) return item;
    long arrival = replica.arrivals().latestArrival();
    JsonNode content = item.content().deepCopy();
    for (JsonNode receipt : content.findParents("ts"))
      ((ObjectNode) receipt).put(Receipts.ARRIVAL, Long.toString(arrival));
    return new Item(item.room(), item.type(), content);
  }

  /**
   * @param edit changes the note, and gives the items that it has put there
   */
  private synchronized CompletableFuture<List<Item>> revise(
      UserId user, BiFunction<Replica, AccountNote, List<Item>> edit) {
    CompletableFuture<@Nullable Void> durable = new CompletableFuture<>();
    CompletableFuture<List<Item>> written =
        lastWrites
            .getOrDefault(user, CompletableFuture.completedFuture(List.of()))
            .handle((done, failure) -> edit)
            .thenCompose(next -> node.ask(replica -> write(replica, user, next, durable)))
            .thenCompose(items -> durable.thenApply(done -> items));
    lastWrites.put(user, written);
    return written.thenCompose(items -> watcher.apply(user, items).thenApply(told -> items));
  }

  private static List<Item> write(
      Replica replica,
      UserId user,
      BiFunction<Replica, AccountNote, List<Item>> edit,
      CompletableFuture<@Nullable Void> durable) {
    AccountNote note = stored(replica, user);
    List<Item> items = edit.apply(replica, note);
    if (items.isEmpty()) {
      durable.complete(null);
      return items;
    }
    replica.putNote(
        noteOf(user),
        note.trimmedText(),
        refusal -> {
          if (refusal == null) durable.complete(null);
          else durable.completeExceptionally(refusal);
        });
    return items;
  }

  private static AccountNote stored(Replica replica, UserId user) {
    return new AccountNote(replica.note(noteOf(user)));
  }

  public static String noteOf(UserId user) {
    return NOTES + user;
  }
}
