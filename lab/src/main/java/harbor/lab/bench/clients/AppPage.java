package harbor.lab.bench.clients;

import static harbor.lab.bench.clients.Guest.HARBOR;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.own.ReadMarks;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the app asks of its host beside the stream and its user's deeds: it opens, reads on until
 * its counts are whole, and uploads read marks. It follows {@code counts.ts} and {@code
 * AccountSync.ts}, and {@code AppPageIT} compares its requests with Chromium's. On one thread.
 */
public final class AppPage {
  private static final long GAP_MIN_MILLIS = 1_000;
  private static final long GAP_MAX_MILLIS = 10_000;
  private static final int SPREAD_FROM_MEMBERS = 100;
  private static final long SPREAD_MILLIS_PER_MEMBER = 2;
  private static final long PAUSE_MAX_MILLIS = 4_000;
  private static final long ERASED_AFTER_MILLIS = 5_000;
  private static final long RESTORABLE_AFTER_MILLIS = 15_000;

  /**
   * @param what names its kind in the figures
   * @param path follows /_matrix/client
   */
  public record Request(String what, String method, String path, String body) {
    static Request get(String what, String path) {
      return new Request(what, "GET", path, "");
    }
  }

  /** What a page runs in. */
  public interface Browser {
    /** Calls one of the two, later. */
    void ask(Request request, Consumer<JsonNode> answered, Runnable refused);

    void after(long millis, Runnable task);

    /** The page has loaded these events of a room. */
    void loaded(String room, JsonNode events);
  }

  /** Completes once the first sync has come, and all that its counts need. */
  public final CompletableFuture<Boolean> counted = new CompletableFuture<>();

  private final String user;
  private final Browser browser;
  private final Map<String, PageRoom> rooms = new LinkedHashMap<>();
  private @Nullable String shown;
  private boolean isLoading;
  private boolean isUploadDue;
  private long gapMillis = GAP_MIN_MILLIS;
  private long uploadedAtMillis = nowMillis() - GAP_MAX_MILLIS;

  public AppPage(String user, Browser browser) {
    this.user = user;
    this.browser = browser;
  }

  /** Makes the requests that come before the stream, and then has that opened. */
  public void open(Runnable follow) {
    askInTurn(
        List.of("/versions", HARBOR + "/host", HARBOR + "/host", "/v3/account/whoami"), follow);
    askOnce(
        ERASED_AFTER_MILLIS,
        new Request("others", "POST", HARBOR + "/erased", "{\"ids\":[\"" + user + "\"]}"));
    askOnce(RESTORABLE_AFTER_MILLIS, Request.get("others", HARBOR + "/restorable"));
  }

  private void askInTurn(List<String> paths, Runnable then) {
    if (paths.isEmpty()) then.run();
    else
      browser.ask(
          Request.get("others", paths.get(0)),
          answer -> askInTurn(paths.subList(1, paths.size()), then),
          () -> pause(() -> askInTurn(paths, then)));
  }

  private void askOnce(long afterMillis, Request request) {
    browser.after(afterMillis, () -> browser.ask(request, answer -> {}, () -> {}));
  }

  private void pause(Runnable then) {
    browser.after(
        ThreadLocalRandom.current().nextLong(PAUSE_MAX_MILLIS / 2, PAUSE_MAX_MILLIS), then);
  }

  /** From now on the end of that room is on the screen. */
  public void show(String room) {
    shown = room;
    PageRoom opened = rooms.get(room);
    if (opened == null) return;
    opened.noteOpened();
    mark(opened);
    loadWhatCountsNeed();
  }

  /** Takes a line of the stream. */
  public void take(JsonNode sync) {
    boolean isAfresh = sync.path("chat.harbor.afresh").asBoolean();
    boolean mayNeedMore = isAfresh;
    for (Map.Entry<String, JsonNode> each : sync.path("rooms").path("join").properties()) {
      PageRoom room = rooms.computeIfAbsent(each.getKey(), id -> new PageRoom(id, user));
      JsonNode part = each.getValue();
      if (isAfresh && room.marks.forgetHost()) uploadSoon(0);
      for (JsonNode item : part.path("account_data").path("events"))
        if (item.path("type").asText().equals(ReadMarks.TYPE))
          mayNeedMore |= room.marks.takeHosts(item.path("content"));
      mayNeedMore |= room.take(part);
      mark(room);
    }
    if (mayNeedMore) loadWhatCountsNeed();
  }

  private void mark(PageRoom room) {
    if (room.mark(room.id.equals(shown))) uploadSoon(room.members());
  }

  /** One request at a time, and history before mentions. */
  private void loadWhatCountsNeed() {
    if (isLoading) return;
    PageRoom.Need need = null;
    for (PageRoom room : rooms.values()) if (need == null) need = room.neededHistory(browser);
    for (PageRoom room : rooms.values()) if (need == null) need = room.neededMentions();
    if (need == null) {
      counted.complete(true);
      return;
    }

    isLoading = true;
    Runnable goOn =
        () -> {
          isLoading = false;
          loadWhatCountsNeed();
        };
    browser.ask(need.request(), need.taker().andThen(answer -> goOn.run()), () -> pause(goOn));
  }

  private void uploadSoon(int members) {
    if (isUploadDue) return;
    isUploadDue = true;
    boolean isBusy = nowMillis() - uploadedAtMillis < GAP_MAX_MILLIS;
    gapMillis = isBusy ? Math.min(GAP_MAX_MILLIS, 2 * gapMillis) : GAP_MIN_MILLIS;
    long spread = Math.max(0, members - SPREAD_FROM_MEMBERS) * SPREAD_MILLIS_PER_MEMBER;
    long latest = Math.min(GAP_MAX_MILLIS, gapMillis + spread);
    long earliest = Math.max(latest - spread, Math.min(gapMillis, GAP_MAX_MILLIS / 2));
    browser.after(ThreadLocalRandom.current().nextLong(earliest, latest + 1), this::upload);
  }

  private void upload() {
    isUploadDue = false;
    for (PageRoom room : rooms.values()) {
      PageMarks.Upload upload = room.marks.unsent();
      if (upload == null) continue;
      uploadedAtMillis = nowMillis();
      String path =
          "/v3/user/%s/rooms/%s/account_data/%s"
              .formatted(PageRoom.inPath(user), PageRoom.inPath(room.id), ReadMarks.TYPE);
      browser.ask(
          new Request("read marks", "PUT", path, upload.body()),
          answer -> room.marks.noteStored(upload),
          () -> uploadSoon(0));
    }
  }

  private static long nowMillis() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }

  /** Whether it has loaded all that it needs, and its stream has told it of all its marks. */
  public boolean isLevel() {
    return !isLoading && rooms.values().stream().allMatch(room -> room.marks.areAtHost());
  }

  /** Whether it had marks for that room from its host. */
  boolean hasRead(String room) {
    return rooms.containsKey(room) && rooms.get(room).marks.wereFetched();
  }

  /** How many unread messages it has found that list its user. */
  public int mentions() {
    return rooms.values().stream().mapToInt(PageRoom::mentions).sum();
  }
}
