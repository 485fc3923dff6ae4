package harbor.matrix.session;

import static harbor.matrix.session.AccountData.GLOBAL;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.http.MatrixError;
import harbor.matrix.session.AccountData.Item;
import harbor.node.accounts.Part;
import harbor.node.store.AccountNotes;
import harbor.node.store.Note;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One user's record, for one reading or one write on the node's thread. Her choices and settings
 * are one row, and her {@link MarkRows} others. Each is loaded only if it is needed.
 *
 * <p>Each push rule and each tag is an <em>entry</em>: an item of its own, in a scope that is no
 * room, and empty once it is deleted. Clients are shown the entries laid over the whole item that
 * an earlier release may have stored.
 */
public final class Account {
  private static final Logger LOG = LoggerFactory.getLogger(Account.class);

  private static final int DELETIONS_BYTES_MAX = 32 * 1024;

  private final Note.Source store;
  private final UserId user;
  private final MarkRows marks;
  private @Nullable AccountNote choices;
  private boolean haveChoicesChanged;

  Account(Note.Source store, UserId user) {
    this.store = store;
    this.user = user;
    this.marks = new MarkRows(store, user);
    if (!marks.hasIndex()) splitEarlierNote();
  }

  /** Earlier releases kept all in one note. It is stored apart at her next write. */
  private void splitEarlierNote() {
    AccountNote whole = choices();
    if (whole.isEmpty()) return;
    haveChoicesChanged = true;
    EarlierAccounts.upgrade(whole);
    for (Item each : whole.items()) {
      if (!AccountNote.isMark(each)) continue;
      marks.of(each.room()).put(each, whole.timeOf(each));
      marks.noteChange(each.room());
      whole.remove(each.room(), each.type());
    }
  }

  static AccountNote read(Note<String> note, Note.Source store) {
    try {
      return new AccountNote(note.read(store));
    } catch (MatrixError unreadable) {
      LOG.warn("The note {} cannot be read, and is skipped", note);
      return new AccountNote(null);
    }
  }

  /** As clients see it. A missing node if there is none. */
  public JsonNode content(String room, String type) {
    if (AccountNote.isMark(room, type)) return marks.of(room).content(room, type);
    JsonNode stored = choices().content(room, type);
    if (room.equals(GLOBAL) && type.equals(PushRules.TYPE) && has(PushRules.SCOPE))
      return pushRules().item().content();
    if (type.equals(Tags.TYPE) && has(Tags.scopeOf(room)))
      return Tags.contentOf(stored, choices().contentsIn(Tags.scopeOf(room)));
    return stored;
  }

  private boolean has(String scope) {
    return !choices().contentsIn(scope).isEmpty();
  }

  public PushRules pushRules() {
    return new PushRules(
        choices().content(GLOBAL, PushRules.TYPE), choices().contentsIn(PushRules.SCOPE), user);
  }

  /** As clients see them. */
  public List<Item> items() {
    List<Item> items = shown(choices().items());
    for (String room : marks.rooms()) items.addAll(marks.of(room).items());
    return items;
  }

  /** Those of one room, or those of none. */
  public List<Item> itemsIn(String room) {
    List<Item> stored = choices().itemsIn(room);
    stored.addAll(choices().itemsIn(room.equals(GLOBAL) ? PushRules.SCOPE : Tags.scopeOf(room)));
    List<Item> items = shown(stored);
    items.addAll(marks.of(room).items());
    return items;
  }

  /** The items that clients see of these stored ones, as they now are, and each once. */
  List<Item> shown(List<Item> stored) {
    Set<List<String>> places = new LinkedHashSet<>();
    for (Item each : stored) {
      String tagged = Tags.roomOf(each.room());
      if (tagged != null) places.add(List.of(tagged, Tags.TYPE));
      else if (each.room().equals(PushRules.SCOPE)) places.add(List.of(GLOBAL, PushRules.TYPE));
      else if (!each.room().equals(EarlierAccounts.SCOPE))
        places.add(List.of(each.room(), each.type()));
    }
    List<Item> items = new ArrayList<>();
    for (List<String> place : places) {
      JsonNode content = content(place.get(0), place.get(1));
      if (!content.isMissingNode()) items.add(new Item(place.get(0), place.get(1), content));
    }
    return items;
  }

  AccountNote choices() {
    if (choices == null) choices = read(AccountNotes.of(user), store);
    return choices;
  }

  List<AccountNote> rowsOf(Part part) {
    if (part == Part.CHOICES) return List.of(choices());
    List<AccountNote> rows = new ArrayList<>();
    for (String room : marks.rooms()) rows.add(marks.of(room));
    return rows;
  }

  AccountNote rowOf(Item item) {
    return AccountNote.isMark(item) ? marks.of(item.room()) : choices();
  }

  /**
   * Returns the stored items that have changed. Throws if it is ill formed, and changes nothing.
   */
  List<Item> merge(Item item, long millis) {
    List<Item> changed = rowOf(item).merge(item, millis);
    if (!changed.isEmpty() && AccountNote.isMark(item)) marks.noteChange(item.room());
    else haveChoicesChanged |= !changed.isEmpty();
    return changed;
  }

  /** Of all that has no bound of its own, as clients see it. */
  int settingBytes() {
    ObjectNode settings = Json.object();
    for (Item each : shown(choices().items()))
      if (isSetting(each))
        settings.withObjectProperty(each.room()).set(each.type(), each.content());
    return Json.bytes(settings).length;
  }

  static boolean isSetting(Item item) {
    return !AccountNote.isMark(item)
        && !AccountNote.isChoices(item)
        && !AccountNote.isLocal(item)
        && !isDeletion(item);
  }

  static boolean isEntry(Item item) {
    return item.room().equals(PushRules.SCOPE) || Tags.roomOf(item.room()) != null;
  }

  private static boolean isDeletion(Item item) {
    return isEntry(item) && item.content().isEmpty();
  }

  /** Drops what is beyond the bounds, but not the marks of those rooms. */
  void trim(Set<String> spared) {
    marks.trim(spared);
    if (!haveChoicesChanged) return;
    AccountNote row = choices();
    List<Item> deletions = row.items();
    deletions.removeIf(each -> !isDeletion(each) || hidesAnEarlierOne(each));
    deletions.sort(
        Comparator.comparingLong(row::timeOf)
            .thenComparing(each -> each.room() + each.type())
            .reversed());
    int bytes = 0;
    for (Item each : deletions) {
      bytes += 2 * (each.room() + each.type()).length() + "\"\":{},\"\":1800000000000,".length();
      if (bytes > DELETIONS_BYTES_MAX) row.remove(each.room(), each.type());
    }
  }

  private boolean hidesAnEarlierOne(Item deletion) {
    String room = Tags.roomOf(deletion.room());
    return room != null
        ? choices().content(room, Tags.TYPE).path("tags").has(deletion.type())
        : PushRules.has(choices().content(GLOBAL, PushRules.TYPE), deletion.type());
  }

  /** The notes that have changed, to be stored together. Throws if one could not be read back. */
  Map<Note<String>, @Nullable String> writes() {
    Map<Note<String>, @Nullable String> writes = new LinkedHashMap<>();
    if (haveChoicesChanged) {
      byte[] bytes = choices().toBytes();
      // A setting lies deeper here than it did in its request.
      Json.parse(bytes);
      writes.put(AccountNotes.of(user), new String(bytes, UTF_8));
    }
    marks.forEachWrite(writes::put);
    return writes;
  }
}
