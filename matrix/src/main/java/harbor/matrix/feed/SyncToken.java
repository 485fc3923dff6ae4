package harbor.matrix.feed;

import harbor.room.event.EventId;
import harbor.room.graph.ArrivalOrder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A sync token, parsed. It begins with a position in the {@link Feed}, which is all that Harbor's
 * app needs. The rest is what the node owes a stock client, so that neither a restart nor a lost
 * response loses any of it. The client may send anything, and what is not understood is left out.
 *
 * @param owedMarks unsent messages that the last sync gave, and the next is to mark
 * @param owedTexts messages whose edits changed in the last sync
 * @param marked the {@linkplain #nameOf names} of the rooms in which the client holds a mark
 * @param setBack the names of the rooms whose state the last sync may have set back
 * @param gapStarts the arrival numbers at which the unfinished gaps began
 * @param comesWithReading the last sync had the client read a room again, and held back its news
 */
public record SyncToken(
    String position,
    ReloadSchedule reloads,
    List<EventId> owedMarks,
    List<EventId> owedTexts,
    Set<String> marked,
    Set<String> setBack,
    @Nullable Cursor cursor,
    RoomPositions behind,
    RoomPositions searching,
    SortedSet<Long> gapStarts,
    boolean comesWithReading) {

  /**
   * How far the client has come in the store's {@link ArrivalOrder}. Unlike a position in the feed,
   * it outlasts a restart.
   *
   * @param followedOtherDisk the client has synced with a disk that was since lost, so it may hold
   *     rooms and events that this disk has yet to hear of
   */
  public record Cursor(long number, boolean followedOtherDisk) {}

  // The token must fit in a request, so each of its lists is bounded.
  public static final int OWED_MARKS_MAX = 32;
  public static final int OWED_TEXTS_MAX = 8;
  public static final int GAP_STARTS_MAX = 4;
  private static final int MARKED_MAX = 64;
  private static final int SET_BACK_MAX = 4;
  private static final int ARRIVALS_MAX = 8;

  static final int ROOM_DIGITS = 8;

  /** Stands in for too many names: any room may be meant. */
  public static final String ANY_ROOM = "z";

  private static final String EVENT = "([0-9a-f]{" + 2 * EventId.BYTES + "})";
  private static final String ROOM = "(z|[0-9a-f]{" + ROOM_DIGITS + "})(?![0-9a-f])";
  private static final Pattern END_OF_POSITION = Pattern.compile("[-.]");
  private static final Pattern OWED_MARK = Pattern.compile("\\." + EVENT);
  private static final Pattern OWED_TEXT = Pattern.compile("\\.t" + EVENT);
  private static final Pattern MARKED = Pattern.compile("\\.a" + ROOM);
  private static final Pattern SET_BACK = Pattern.compile("\\.b" + ROOM);
  private static final Pattern CURSOR = Pattern.compile("\\.([no])([0-9]{1,18})");
  private static final Pattern ARRIVAL = Pattern.compile("\\.n([0-9]{1,18})");
  private static final Pattern GAP_START = Pattern.compile("\\.g([0-9]{1,18})");
  private static final char BEHIND = 'r';
  private static final char SEARCHING = 'w';
  private static final String WITH_READING = ".j";

  static SyncToken parse(String text) {
    String position = END_OF_POSITION.split(text, 2)[0];
    String rest = text.substring(position.length());
    Matcher cursor = CURSOR.matcher(rest);
    return new SyncToken(
        position,
        ReloadSchedule.in(rest),
        all(OWED_MARK, rest, OWED_MARKS_MAX, EventId::parse),
        all(OWED_TEXT, rest, OWED_TEXTS_MAX, EventId::parse),
        new TreeSet<>(all(MARKED, rest, MARKED_MAX, name -> name)),
        new TreeSet<>(all(SET_BACK, rest, SET_BACK_MAX, name -> name)),
        cursor.find()
            ? new Cursor(Long.parseLong(cursor.group(2)), cursor.group(1).equals("o"))
            : null,
        RoomPositions.in(rest, BEHIND),
        RoomPositions.in(rest, SEARCHING),
        new TreeSet<>(all(GAP_START, rest, GAP_STARTS_MAX, Long::valueOf)),
        rest.contains(WITH_READING));
  }

  private static <T> List<T> all(
      Pattern field, String text, int countMax, Function<String, T> parser) {
    List<T> values = new ArrayList<>();
    Matcher found = field.matcher(text);
    while (values.size() < countMax && found.find()) values.add(parser.apply(found.group(1)));
    return values;
  }

  /** A stream's token. Its client has all the events that each arrival number stands for. */
  static String of(String position, LongStream arrivals) {
    return arrivals
        .distinct()
        .mapToObj(number -> ".n" + number)
        .collect(Collectors.joining("", position, ""));
  }

  static List<Long> arrivalsIn(String streamsToken) {
    return all(ARRIVAL, streamsToken, ARRIVALS_MAX, Long::valueOf);
  }

  public static String nameOf(EventId room) {
    return room.toString().substring(0, ROOM_DIGITS);
  }

  public static boolean names(Set<String> names, EventId room) {
    return names.contains(ANY_ROOM) || names.contains(nameOf(room));
  }

  /** But for a reading that may be due. */
  boolean owesNothingNow() {
    return owedMarks.isEmpty()
        && owedTexts.isEmpty()
        && setBack.isEmpty()
        && behind.isEmpty()
        && searching.isEmpty()
        && !comesWithReading
        && !marked.contains(ANY_ROOM)
        && cursor != null
        && !cursor.followedOtherDisk();
  }

  /** The same debts, further on. */
  SyncToken at(String later, long arrival) {
    return new SyncToken(
        later,
        reloads,
        owedMarks,
        owedTexts,
        marked,
        setBack,
        new Cursor(arrival, false),
        behind,
        searching,
        gapStarts,
        comesWithReading);
  }

  /** The token that comes with a reading. It stays where it was, so the news comes next. */
  public SyncToken withReading(ReloadSchedule stillOwed) {
    return new SyncToken(
        position, stillOwed, owedMarks, owedTexts, marked, setBack, cursor, behind, searching,
        gapStarts, true);
  }

  public String text() {
    StringBuilder text = new StringBuilder(reloads.onto(position));
    append(text, ".", owedMarks, OWED_MARKS_MAX);
    append(text, ".t", owedTexts, OWED_TEXTS_MAX);
    appendRooms(text, ".a", marked, MARKED_MAX);
    appendRooms(text, ".b", setBack, SET_BACK_MAX);
    if (cursor != null)
      text.append(cursor.followedOtherDisk() ? ".o" : ".n").append(cursor.number());
    text.append(behind.text(BEHIND)).append(searching.text(SEARCHING));
    append(text, ".g", gapStarts, GAP_STARTS_MAX);
    return text.append(comesWithReading ? WITH_READING : "").toString();
  }

  private static void appendRooms(StringBuilder text, String tag, Set<String> names, int countMax) {
    boolean any = names.size() > countMax || names.contains(ANY_ROOM);
    append(text, tag, any ? Set.of(ANY_ROOM) : names, countMax);
  }

  private static void append(StringBuilder text, String tag, Collection<?> values, int countMax) {
    values.stream().limit(countMax).forEach(value -> text.append(tag).append(value));
  }
}
