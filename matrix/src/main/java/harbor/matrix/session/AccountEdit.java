package harbor.matrix.session;

import static harbor.matrix.session.AccountData.GLOBAL;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.account.Receipts;
import harbor.matrix.http.MatrixError;
import harbor.matrix.own.Choices;
import harbor.matrix.session.AccountData.Item;
import harbor.node.Replica;
import harbor.node.accounts.Part;
import harbor.node.store.AccountNotes;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One change of an {@link Account}, on the node's thread. A client's is taken whole or refused. Of
 * what comes from another node or a backup, an item that cannot be read is logged and skipped.
 */
final class AccountEdit {
  private static final Logger LOG = LoggerFactory.getLogger(AccountEdit.class);

  /** For what other nodes bring together. Beyond it a node keeps the settings that it has. */
  private static final int MERGED_BYTES_MAX = 2 * AccountData.BYTES_MAX;

  private static final Pattern USER = Pattern.compile("@[!-9;-~]{1,120}:[!-~]{1,120}");

  final Replica replica;
  final Account account;

  /** What other nodes need of a client's write. */
  final Map<Part, AccountNote> fragments = new EnumMap<>(Part.class);

  private final UserId user;
  private final List<Item> changed = new ArrayList<>();
  private final Set<String> roomsRead = new HashSet<>();

  AccountEdit(Replica replica, UserId user) {
    this.replica = replica;
    this.user = user;
    this.account = new Account(replica, user);
  }

  /** A client's write. Throws if it is ill formed, or does not fit. */
  void write(List<Item> items) {
    boolean hasSettings = items.stream().anyMatch(Account::isSetting);
    // A restore may have brought more together.
    int bytesMax = hasSettings ? Math.max(AccountData.BYTES_MAX, account.settingBytes()) : 0;
    for (Item each : items) {
      long millis = Math.max(replica.venueMillis(), account.rowOf(each).timeOf(each) + 1);
      if (AccountNote.isIgnoreList(each))
        writeIgnoreList(Choices.ignoredIn(each.content()), millis);
      else write(AccountNote.checked(each), millis);
    }
    if (hasSettings && account.settingBytes() > bytesMax) throw tooMuch();
  }

  private void writeIgnoreList(Set<String> users, long millis) {
    JsonNode writes =
        Choices.toChoose(account.content(GLOBAL, Choices.TYPE), Choices.BLOCK, users, millis);
    for (String each : users)
      if (writes.has(Choices.BLOCK + each) && !USER.matcher(each).matches())
        throw MatrixError.badJson("Only users can be ignored.");
    changed.addAll(account.merge(AccountNote.ignoreListOf(users), millis));
    write(new Item(GLOBAL, Choices.TYPE, writes), millis);
  }

  private void write(Item item, long millis) {
    if (AccountNote.isChoices(item)
        && !Choices.fit(account.content(GLOBAL, Choices.TYPE), item.content())) throw tooMuch();
    changed.addAll(account.merge(item, millis));
    Part part = AccountNote.isMark(item) ? Part.MARKS : Part.CHOICES;
    if (part == Part.MARKS) roomsRead.add(item.room());
    fragments.computeIfAbsent(part, same -> new AccountNote(null)).put(item, millis);
  }

  private static MatrixError tooMuch() {
    return MatrixError.tooLarge("There is too much account data.");
  }

  /** From another node. */
  void merge(String text) {
    AccountNote fragment = parsed(text);
    List<Item> items = fragment.items();
    int settingBytes = items.stream().anyMatch(Account::isSetting) ? account.settingBytes() : 0;
    for (Item item : items) {
      if (AccountNote.isLocal(item)) continue;
      int more = Account.isSetting(item) ? account.choices().growthBy(item) : 0;
      if (more > 0 && settingBytes + more > MERGED_BYTES_MAX) continue;
      if (take(item, fragment.timeOf(item))) settingBytes += more;
    }
  }

  /** One version of a note, as another store had it. */
  void restore(String stored) {
    AccountNote version = parsed(AccountNotes.CHOICES.readOr(key -> stored, ""));
    EarlierAccounts.dropOutdatedBlocks(version, account.choices());
    EarlierAccounts.upgrade(version);
    for (Item item : version.items()) {
      long millis = version.timeOf(item);
      boolean isNews =
          AccountNote.mergesByItself(item) || millis > account.rowOf(item).timeOf(item);
      if (isNews) take(item, millis);
    }
    changed.addAll(account.choices().alignIgnoreList(0));
  }

  private AccountNote parsed(String text) {
    try {
      return new AccountNote(text);
    } catch (MatrixError unreadable) {
      LOG.warn("Some of {}'s own state cannot be read, and is skipped", user);
      return new AccountNote(null);
    }
  }

  /** Returns whether it has changed anything. */
  private boolean take(Item item, long millis) {
    try {
      if (!isScope(item.room()) || !item.content().isObject())
        throw MatrixError.badJson("No item.");
      return changed.addAll(account.merge(inThisStore(item), millis));
    } catch (MatrixError illFormed) {
      LOG.warn("An item of {}'s own state is ill formed, and is skipped", user);
      return false;
    }
  }

  private static boolean isScope(String scope) {
    String tagged = Tags.roomOf(scope);
    return List.of(GLOBAL, PushRules.SCOPE, EarlierAccounts.SCOPE).contains(scope)
        || AccountData.isRoom(tagged != null ? tagged : scope);
  }

  /** Each store numbers its arrivals by itself. */
  private Item inThisStore(Item item) {
    if (!item.type().equals(Receipts.TYPE)) return item;
    long arrival = replica.arrivals().latestArrival();
    return new Item(item.room(), item.type(), AccountNote.receiptsMadeAt(item.content(), arrival));
  }

  /** Applies the bounds. Returns the stored items that have changed, and are within them. */
  List<Item> finish() {
    if (!changed.isEmpty()) account.trim(roomsRead);
    changed.removeIf(each -> account.rowOf(each).timeOf(each) < 0);
    return changed;
  }
}
