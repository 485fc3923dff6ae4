package harbor.matrix.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.account.Receipts;
import harbor.matrix.http.Json;
import harbor.matrix.own.ReadMarks;
import harbor.matrix.session.AccountData.Item;
import harbor.node.store.AccountNotes;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What one user has read: a row for each room, which is loaded when it is needed. An index has each
 * row's size in blocks, so a write reads no other row, and seldom changes the index.
 */
final class MarkRows {
  /**
   * No call deletes marks, so beyond a budget the oldest rooms lose theirs.
   *
   * @param age sorts the rooms, by what is the same on every node
   */
  private record Budget(List<String> types, int bytesMax, Function<Row, String> age) {}

  private record Row(String room, AccountNote note) {
    String readUpTo() {
      return note.content(room, ReadMarks.TYPE).path("upTo").asText();
    }

    String lastReceipt() {
      long last = 0;
      for (Item each : note.items())
        if (!each.type().equals(ReadMarks.TYPE)) last = Math.max(last, note.timeOf(each));
      return String.format("%016x", last);
    }
  }

  private static final List<Budget> BUDGETS =
      List.of(
          new Budget(List.of(Receipts.TYPE, Receipts.FULLY_READ), 64 * 1024, Row::lastReceipt),
          new Budget(List.of(ReadMarks.TYPE), 160 * 1024, Row::readUpTo));

  private static final int BLOCK_BYTES = 64;

  /** It bounds the number of rows, all of which are read to find the oldest. */
  private static final int BLOCKS_MIN = 3;

  private final Note.Source store;
  private final UserId user;
  private final @Nullable String storedIndex;

  /** For each room, its blocks under each budget. */
  private final Map<String, int[]> index = new TreeMap<>();

  private final Map<String, AccountNote> loaded = new HashMap<>();
  private final Set<String> changed = new HashSet<>();

  MarkRows(Note.Source store, UserId user) {
    this.store = store;
    this.user = user;
    storedIndex = AccountNotes.indexOf(user).read(store);
    for (String line : Codec.TEXT.list("\n").read(storedIndex == null ? "" : storedIndex)) {
      String[] words = line.split(" ", -1);
      index.put(words[0], Arrays.stream(words).skip(1).mapToInt(Integer::parseInt).toArray());
    }
  }

  /** Every write of this release leaves an index, even an empty one. */
  boolean hasIndex() {
    return storedIndex != null;
  }

  List<String> rooms() {
    return new ArrayList<>(index.keySet());
  }

  AccountNote of(String room) {
    return loaded.computeIfAbsent(
        room,
        same ->
            index.containsKey(room)
                ? Account.read(AccountNotes.marksOf(user, room), store)
                : new AccountNote(null));
  }

  void noteChange(String room) {
    changed.add(room);
    if (of(room).isEmpty()) index.remove(room);
    else index.put(room, BUDGETS.stream().mapToInt(each -> blocksOf(each, room)).toArray());
  }

  private int blocksOf(Budget budget, String room) {
    int bytes = 0;
    for (String type : budget.types()) {
      JsonNode content = of(room).content(room, type);
      if (!content.isMissingNode()) bytes += type.length() + Json.bytes(content).length;
    }
    return bytes == 0 ? 0 : Math.max(BLOCKS_MIN, (room.length() + bytes) / BLOCK_BYTES);
  }

  /** Drops the marks for which there is no room, but not of those rooms. */
  void trim(Set<String> spared) {
    for (int kind = 0; kind < BUDGETS.size(); kind++) {
      Budget budget = BUDGETS.get(kind);
      int surplus = -budget.bytesMax() / BLOCK_BYTES;
      for (int[] blocks : index.values()) surplus += blocks[kind];
      if (surplus <= 0) continue;
      List<Row> rows = new ArrayList<>();
      for (Map.Entry<String, int[]> each : index.entrySet())
        if (each.getValue()[kind] > 0 && !spared.contains(each.getKey()))
          rows.add(new Row(each.getKey(), of(each.getKey())));
      rows.sort(Comparator.comparing(budget.age()));
      for (Row row : rows) {
        if (surplus <= 0) break;
        surplus -= blocksOf(budget, row.room());
        for (String type : budget.types()) row.note().remove(row.room(), type);
        noteChange(row.room());
      }
    }
  }

  /** Gives each note that has changed. Null removes one. */
  void forEachWrite(BiConsumer<Note<String>, @Nullable String> write) {
    for (String room : changed)
      write.accept(
          AccountNotes.marksOf(user, room),
          of(room).isEmpty() ? null : new String(of(room).toBytes(), UTF_8));
    StringJoiner lines = new StringJoiner("\n");
    index.forEach((room, blocks) -> lines.add(room + " " + blocks[0] + " " + blocks[1]));
    if (!lines.toString().equals(storedIndex))
      write.accept(AccountNotes.indexOf(user), lines.toString());
  }
}
