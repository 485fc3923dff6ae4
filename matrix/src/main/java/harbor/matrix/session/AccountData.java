package harbor.matrix.session;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import harbor.matrix.own.Choices;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.accounts.Part;
import harbor.node.accounts.Replicator;
import harbor.node.store.AccountNotes;
import harbor.node.store.Note;
import harbor.room.identity.Badge;
import harbor.room.identity.UserId;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a user's clients keep for themselves: settings, and how far they have read. It is one {@link
 * Account} for each user, which follows her from node to node. See docs/own-state.md.
 */
public final class AccountData {
  /** For all but read markers and choices. More is refused. */
  public static final int BYTES_MAX = 32 * 1024;

  private static final Pattern ROOM = Pattern.compile("![0-9a-f]{40}:harbor");

  /** Stands for a room, in what belongs to none. */
  public static final String GLOBAL = "";

  /** The content must not be changed. */
  public record Item(String room, String type, JsonNode content) {}

  /** Makes the items to store. On the node's thread. */
  public interface Change {
    List<Item> apply(Replica replica, Account account);
  }

  /**
   * @param shown what clients see of the change
   * @param fragments what other nodes need of a client's write
   */
  private record Result(
      boolean hasChanged,
      List<Item> shown,
      Map<Part, byte[]> fragments,
      CompletableFuture<?> durable) {}

  private final Node node;
  private final CompletableFuture<Replicator> replicator = new CompletableFuture<>();
  private final Set<UserId> guests = ConcurrentHashMap.newKeySet();

  /** Those that are under way. Each write starts from what the one before it made durable. */
  private final Map<UserId, CompletableFuture<?>> lastWrites = new ConcurrentHashMap<>();

  private volatile BiFunction<UserId, List<Item>, CompletableFuture<?>> watcher =
      (user, items) -> CompletableFuture.completedFuture(items);

  public AccountData(Node node) {
    this.node = node;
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

  /** On the node's thread. Do not keep it. */
  public static Account of(Replica replica, UserId user) {
    return new Account(replica, user);
  }

  /** The user's {@link Choices}. On the node's thread. */
  public static JsonNode choicesOf(Replica replica, UserId user) {
    return of(replica, user).content(GLOBAL, Choices.TYPE);
  }

  /** The content of one item; a missing node if there is none. */
  public static JsonNode find(List<Item> items, String room, String type) {
    for (Item item : items)
      if (item.room().equals(room) && item.type().equals(type)) return item.content();
    return MissingNode.getInstance();
  }

  /** Stores the items that {@code change} makes, with no other write in between. */
  public CompletableFuture<?> update(UserId user, Change change) {
    return revise(user, edit -> edit.write(change.apply(edit.replica, edit.account)))
        .thenAccept(
            result -> {
              if (result.hasChanged()) onNodesThread(() -> spread(user, result.fragments()));
            });
  }

  private void spread(UserId user, Map<Part, byte[]> fragments) {
    fragments.forEach((part, fragment) -> replicator.join().changed(user, part, fragment));
  }

  /** Takes in a fragment from another node. Gives whether that has changed anything. */
  CompletableFuture<Boolean> merge(UserId user, String fragment) {
    return revise(user, edit -> edit.merge(fragment)).thenApply(Result::hasChanged);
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
    UserId user = new UserId(Integer.parseInt(name.split("/", -1)[1].substring("u".length())));
    if (name.equals(AccountNotes.indexOf(user).key()))
      return CompletableFuture.completedFuture(name);
    return revise(
            user,
            edit -> {
              if (isKeptFor(edit.replica, user))
                for (String line : saved.split("\n", -1)) edit.restore(line);
            })
        .thenAccept(
            result -> {
              if (result.hasChanged()) onNodesThread(() -> replicator.join().restored(user));
            });
  }

  private static boolean isKeptFor(Replica replica, UserId user) {
    Badge host = replica.device().enrolment().badge();
    return replica.history().end() == null
        && (host.user().equals(user) || !BadgeSignIn.isPersonal(host));
  }

  private synchronized CompletableFuture<Result> revise(UserId user, Consumer<AccountEdit> change) {
    CompletableFuture<Result> written =
        lastWrites
            .getOrDefault(user, CompletableFuture.completedFuture(user))
            .handle((done, failure) -> change)
            .thenCompose(
                next -> node.ask(replica -> write(new AccountEdit(replica, user), user, next)))
            .thenCompose(result -> result.durable().thenApply(done -> result));
    lastWrites.put(user, written);
    return written
        .whenComplete((result, failure) -> lastWrites.remove(user, written))
        .thenCompose(result -> announce(user, result));
  }

  private CompletableFuture<Result> announce(UserId user, Result result) {
    if (!result.hasChanged()) return CompletableFuture.completedFuture(result);
    return watcher.apply(user, result.shown()).thenApply(told -> result);
  }

  /** Its notes are put in one turn of the node, and so are stored in one commit. */
  private static Result write(AccountEdit edit, UserId user, Consumer<AccountEdit> change) {
    if (!edit.replica.history().erasures().isErased(user)) change.accept(edit);
    List<Item> changed = edit.finish();
    Map<Part, byte[]> fragments = new EnumMap<>(Part.class);
    edit.fragments.forEach((part, fragment) -> fragments.put(part, fragment.toBytes()));
    List<Item> shown = edit.account.shown(changed);
    List<CompletableFuture<?>> notes = new ArrayList<>();
    if (!changed.isEmpty())
      edit.account.writes().forEach((note, text) -> notes.add(put(edit.replica, note, text)));
    CompletableFuture<?> durable =
        CompletableFuture.allOf(notes.toArray(new CompletableFuture<?>[0]));
    return new Result(!changed.isEmpty(), shown, fragments, durable);
  }

  private static CompletableFuture<?> put(
      Replica replica, Note<String> note, @Nullable String text) {
    CompletableFuture<@Nullable Void> durable = new CompletableFuture<>();
    replica.putNote(
        note,
        text,
        refusal -> {
          if (refusal == null) durable.complete(null);
          else durable.completeExceptionally(refusal);
        });
    return durable;
  }
}
