package harbor.matrix.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import harbor.matrix.account.Receipts;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.own.Choices;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.accounts.Replicator;
import harbor.node.store.AccountNotes;
import harbor.node.store.Note;
import harbor.node.time.Clock;
import harbor.room.identity.Badge;
import harbor.room.identity.UserId;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a user's clients keep for themselves: settings, and how far they have read. It is one note
 * for each user, which follows her from node to node. See docs/own-state.md.
 */
public final class AccountData {
  private static final Logger LOG = LoggerFactory.getLogger(AccountData.class);

  /** For all but read markers and choices. More is refused. */
  public static final int BYTES_MAX = 32 * 1024;

  /** For what other nodes bring together. Beyond it a node keeps the settings that it has. */
  private static final int MERGED_BYTES_MAX = 2 * BYTES_MAX;

  private static final Pattern ROOM = Pattern.compile("![0-9a-f]{40}:harbor");

  private static final Pattern USER = Pattern.compile("@[!-9;-~]{1,120}:[!-~]{1,120}");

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
  private final CompletableFuture<Replicator> replicator = new CompletableFuture<>();
  private final Set<UserId> guests = ConcurrentHashMap.newKeySet();
  // Each write starts from what the one before it made durable.
  private final Map<UserId, CompletableFuture<List<Item>>> lastWrites = new ConcurrentHashMap<>();

  private volatile BiFunction<UserId, List<Item>, CompletableFuture<?>> watcher =
      (user, items) -> CompletableFuture.completedFuture(items);

  public AccountData(Node node, Clock clock) {
    this.node = node;
    this.clock = clock;
    node.tellUnguarded(
        replica ->
            replicator.complete(
                new Replicator(
                    replica,
                    new AccountRecords(this, replica),
                    this::onNodesThread,
                    new SecureRandom())));
  }

  /** Asking for the channel sets its timers to the present. */
  private void onNodesThread(Runnable task) {
    node.tell(
        replica -> replica.sideChannel().timers.alarm(() -> replica.readers().run(task)).after(0));
  }

  /** The user has a client here, so what she keeps at other nodes is to be fetched. */
  public void noteGuest(UserId user) {
    if (guests.add(user)) onNodesThread(() -> replicator.join().noteGuest(user));
  }

  /** The watcher is told of each write once that is durable, and the write waits for it. */
  public void watch(BiFunction<UserId, List<Item>, CompletableFuture<?>> watcher) {
    this.watcher = watcher;
  }

  /** On the node's thread. */
  public static List<Item> of(Replica replica, UserId user) {
    return stored(replica, user).items();
  }

  /** The user's {@link Choices}. On the node's thread. */
  public static JsonNode choicesOf(Replica replica, UserId user) {
    return stored(replica, user).content(GLOBAL, Choices.TYPE);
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
   * @return the items that have changed, once they are durable
   */
  public CompletableFuture<List<Item>> update(UserId user, Change change) {
    AccountNote fragment = new AccountNote(null);
    Runnable spread = () -> replicator.join().changed(user, fragment.toBytes());
    return revise(
            user,
            (replica, note) -> {
              // A restore may have brought more together.
              int bytesMax = Math.max(BYTES_MAX, note.settingBytes());
              List<Item> changed = new ArrayList<>();
              for (Item item : change.apply(replica, note.items()))
                changed.addAll(write(item, note, fragment));
              if (note.settingBytes() > bytesMax)
                throw MatrixError.tooLarge("There is too much account data.");
              return changed;
            })
        .thenApply(
            changed -> {
              if (!changed.isEmpty()) onNodesThread(spread);
              return changed;
            });
  }

  /** Adds to the fragment what other nodes need of this write. */
  private List<Item> write(Item item, AccountNote note, AccountNote fragment) {
    long millis = Math.max(clock.wallMillis(), note.timeOf(item) + 1);
    List<Item> changed = new ArrayList<>();
    Item shared = item;
    if (AccountNote.isIgnoreList(item)) {
      JsonNode choices = note.content(GLOBAL, Choices.TYPE);
      Set<String> users = Choices.ignoredIn(item.content());
      shared =
          new Item(GLOBAL, Choices.TYPE, Choices.toChoose(choices, Choices.BLOCK, users, millis));
      for (String each : users)
        if (shared.content().has(Choices.BLOCK + each) && !USER.matcher(each).matches())
          throw MatrixError.badJson("Only users can be ignored.");
      changed.add(AccountNote.ignoreListOf(users));
      note.put(changed.get(0), millis);
    }
    shared = AccountNote.checked(shared);
    changed.addAll(note.merge(shared, millis));
    fragment.put(shared, millis);
    return changed;
  }

  /** Takes in a fragment from another node. Gives whether that has changed anything. */
  CompletableFuture<Boolean> merge(UserId user, String fragment) {
    return revise(
            user,
            (replica, note) -> {
              try {
                return merge(replica, new AccountNote(fragment), note);
              } catch (MatrixError malformed) {
                LOG.warn("A change of {}'s own state cannot be read, and is skipped", user);
                return List.of();
              }
            })
        .thenApply(changed -> !changed.isEmpty());
  }

  private static List<Item> merge(Replica replica, AccountNote fragment, AccountNote note) {
    List<Item> changed = new ArrayList<>();
    int settingBytes = note.settingBytes();
    for (Item item : fragment.items()) {
      boolean isPlaced = item.room().equals(GLOBAL) || isRoom(item.room());
      if (!isPlaced || !item.content().isObject() || AccountNote.isIgnoreList(item)) continue;
      int more = AccountNote.isSetting(item) ? note.growthBy(item) : 0;
      if (more > 0 && settingBytes + more > MERGED_BYTES_MAX) continue;
      List<Item> taken = note.merge(inThisStore(replica, item), fragment.timeOf(item));
      if (!taken.isEmpty()) settingBytes += more;
      changed.addAll(taken);
    }
    return changed;
  }

  static boolean isRoom(String id) {
    return ROOM.matcher(id).matches();
  }

  /**
   * Takes in a note of another store, whose events should have come first. Of each item the version
   * that was written last stays, so a restore undoes nothing, and can be repeated.
   *
   * @param saved a line for every version of the note that was found
   */
  public CompletableFuture<?> restore(String name, String saved) {
    UserId user =
        new UserId(Integer.parseInt(name.substring((AccountNotes.ALL.key() + "u").length())));
    return revise(
            user,
            (replica, note) -> {
              List<Item> taken = new ArrayList<>();
              if (!isKeptFor(replica, user)) return taken;
              for (String line : saved.split("\n", -1)) {
                AccountNote version = AccountNote.stored(line);
                for (Item item : version.items()) {
                  long millis = version.timeOf(item);
                  if (AccountNote.mergesByItself(item) || millis > note.timeOf(item))
                    taken.addAll(note.merge(inThisStore(replica, item), millis));
                }
              }
              taken.addAll(note.alignIgnoreList(0));
              return taken;
            })
        .thenAccept(
            taken -> {
              if (!taken.isEmpty()) onNodesThread(() -> replicator.join().restored(user));
            });
  }

  private static boolean isKeptFor(Replica replica, UserId user) {
    Badge host = replica.device().enrolment().badge();
    return replica.history().end() == null
        && !replica.history().erasures().isErased(user)
        && (host.user().equals(user) || !BadgeSignIn.isPersonal(host));
  }

  /** Each store numbers its arrivals by itself. */
  private static Item inThisStore(Replica replica, Item item) {
    if (!item.type().equals(Receipts.TYPE)) return item;
    long arrival = replica.arrivals().latestArrival();
    return new Item(item.room(), item.type(), AccountNote.receiptsMadeAt(item.content(), arrival));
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
    note.trim();
    byte[] bytes = note.toBytes();
    // What is stored must be readable, and it now lies deeper than it did in the request.
    Json.parse(bytes);
    replica.putNote(
        noteOf(user),
        new String(bytes, UTF_8),
        refusal -> {
          if (refusal == null) durable.complete(null);
          else durable.completeExceptionally(refusal);
        });
    return items;
  }

  static AccountNote stored(Replica replica, UserId user) {
    try {
      return AccountNote.stored(noteOf(user).read(replica));
    } catch (MatrixError unreadable) {
      LOG.warn("The note {} cannot be read, and is skipped", noteOf(user));
      return new AccountNote(null);
    }
  }

  public static Note<String> noteOf(UserId user) {
    return AccountNotes.of(user);
  }
}
