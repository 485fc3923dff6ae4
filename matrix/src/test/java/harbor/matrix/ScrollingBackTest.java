package harbor.matrix;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.view.Ids;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.window.Page;
import harbor.room.window.PageQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Ana's phone was off while Ben said 200 things. The test fetches its pages, as sync would. */
@Timeout(120)
class ScrollingBackTest {
  private static final String GAP = "chat.harbor.gap";

  private final Phone phone = new Phone(17, "Ana");
  private final Phone holder = Phone.gateway(18);
  private final Client ana = phone.owner();
  private final Attendee ben = new Attendee(2, "Ben");
  private final String room = ben.creates(JoinRule.PUBLIC);
  private final EventId id = Ids.parseRoom(room);
  private final List<String> said = new ArrayList<>();

  @BeforeEach
  void benTalksAllNight() {
    ben.says(room, "good night");
    ben.tells(phone);
    ana.post("/join/" + room, "");
    ben.hears(phone, room);
    for (int i = 0; i < 200; i++) said.add(ben.says(room, "m" + i));
    ben.tells(holder);
  }

  @AfterEach
  void stop() {
    phone.close();
    holder.close();
  }

  private void fetch(PageQuery query) {
    Page page = holder.node().ask(each -> requireNonNull(each.backfill().page(query))).join();
    phone.receive(page.events());
    phone.node().tell(replica -> replica.backfill().fetched(query, page.end(), true));
    wanted();
  }

  private List<PageQuery> wanted() {
    return phone.node().ask(replica -> replica.backfill().wanted()).join();
  }

  private void fetchNext(int messages) {
    fetch(phone.node().ask(each -> requireNonNull(each.backfill().next(id, messages))).join());
  }

  private <T> T fetchWhatIsWantedUntil(CompletableFuture<T> done) {
    while (!done.isDone()) wanted().forEach(this::fetch);
    return done.join();
  }

  private static List<String> texts(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> "m" + i).toList();
  }

  private String messages(String query) {
    return "/rooms/" + room + "/messages?dir=b&limit=1000" + query;
  }

  @Test
  void aGapMakesASyncLimitedAndWhatFillsItIsNoNews() {
    Follower app = new Follower(ana, 50);
    app.sync();
    fetch(PageQuery.newest(id, 10));
    JsonNode opened = Follower.joined(ana.get(app.path(0)), room);
    assertThat(opened.at("/timeline/limited").asBoolean()).isTrue();
    assertThat(Client.bodies(opened.at("/timeline/events"))).isEqualTo(texts(190, 200));
    assertThat(opened.at("/timeline/prev_batch")).isEqualTo(opened.path(GAP).path("end"));

    String sync = "/sync?chat.harbor.extensions=true";
    String since = sync + "&since=" + ana.get(sync).path("next_batch").asText();
    phone.node().tell(replica -> replica.backfill().lacks(id, 190));
    phone.node().tell(replica -> replica.backfill().lacks(id, 90));
    fetchNext(100);
    JsonNode widened = Follower.joined(ana.get(since), room);
    assertThat(widened.at("/timeline/events")).isEmpty();
    assertThat(widened.path(GAP).path("end").asText())
        .isLessThan(opened.path(GAP).path("end").asText());
    assertThat(widened.path(GAP).path("events_missing").asInt()).isEqualTo(90);
    assertThat(widened.path(GAP).path("events_missing_at_first").asInt()).isEqualTo(190);

    fetchNext(100);
    assertThat(Follower.joined(ana.get(since), room).path(GAP).isNull()).isTrue();
    assertThat(ana.texts(room)).hasSize(201);
  }

  @Test
  void scrollingIntoTheGapWaitsForItsNextPage() {
    fetch(PageQuery.newest(id, 10));
    JsonNode window = ana.get(messages(""));
    assertThat(window.path("chunk")).hasSize(10);
    assertThat(wanted()).isEmpty();

    String from = "&from=" + window.path("end").asText();
    JsonNode page = fetchWhatIsWantedUntil(ana.begin("GET", messages(from), "")).json();
    assertThat(Client.bodies(page.path("chunk"))).hasSameElementsAs(texts(140, 190));
    assertThat(page.path("end")).isEqualTo(page.path(GAP).path("end"));
  }

  @Test
  void aClientThatKnowsOfGapsCanStopAtOneOrCrossIt() {
    fetch(PageQuery.newest(id, 10));
    String end = ana.get(messages("")).path("end").asText();
    String from = "&from=" + end + "&" + GAP;

    JsonNode stopped = ana.get(messages(from + "=stop"));
    assertThat(stopped.path("chunk")).isEmpty();
    assertThat(stopped.path("end").asText()).isEqualTo(end);
    assertThat(Client.bodies(ana.get(messages(from + "=cross")).path("chunk")))
        .containsExactly("good night");
    assertThat(ana.call("GET", messages(from + "=leap"), "").status()).isEqualTo(400);
  }

  @Test
  void aStockClientFillsTheGapByScrollingAndEndsInTheTrueOrder() {
    StockScreen screen = new StockScreen(ana, room);
    screen.sync();
    fetch(PageQuery.newest(id, 10));

    fetchWhatIsWantedUntil(CompletableFuture.runAsync(screen::syncUntilSilent));
    assertThat(screen.shown()).hasSize(201).isEqualTo(ana.texts(room));
  }

  @Test
  void searchAndLookUpsSayWhatIsMissingAlsoAfterARestart() {
    fetch(PageQuery.newest(id, 10));
    phone.restart();
    String search = "{\"search_categories\": {\"room_events\": {\"search_term\": \"m100\"}}}";
    JsonNode early = ana.post("/search", search);
    assertThat(early.at("/search_categories/room_events/results")).isEmpty();
    assertThat(early.path("chat.harbor.gaps").has(room)).isTrue();
    assertThat(ana.call("GET", "/rooms/" + room + "/event/" + said.get(100), "").status())
        .isEqualTo(503);
    assertThat(ana.get("/rooms/" + room + "/context/" + said.get(191)).path("events_before"))
        .hasSize(1);

    fetchNext(500);
    JsonNode late = ana.post("/search", search);
    assertThat(late.at("/search_categories/room_events/results")).hasSize(1);
    assertThat(late.has("chat.harbor.gaps")).isFalse();
  }

  @Test
  void aClientSaysWhichRoomIsOpenAndWhetherItsUserIsAtTheGap() {
    fetch(PageQuery.newest(id, 10));
    String path = "/_matrix/client/unstable/chat.harbor/rooms/" + room + "/viewing";
    ana.post(path, "{}");
    assertThat(phone.node().ask(replica -> replica.backfill().isOpen(id)).join()).isTrue();
    assertThat(wanted()).isEmpty();
    ana.post(path, "{\"at_gap\": true}");
    assertThat(wanted())
        .containsExactly(new PageQuery.Before(id, Ids.parseEvent(said.get(190)), 50));
  }
}
