package harbor.sync.pull;

import static harbor.sync.pull.PullTest.ROOM;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.room.graph.OrderKey;
import harbor.room.window.Page;
import harbor.room.window.PageEnd;
import harbor.room.window.PageQuery;
import harbor.sync.Bench;
import harbor.sync.NoPages;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.Tap;
import harbor.sync.frame.Answer;
import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import harbor.sync.held.HeldRooms;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What it costs a server, and those who want something else of it, to feed phones a long past. */
class ServingThePastTest {
  /** As a page of 512 messages does. */
  private static final int READS_PER_PAGE = 3_500;

  private static final List<Event> TALK = IntStream.range(0, 200).mapToObj(PullTest::said).toList();
  private static final PageQuery OLD_TALK =
      new PageQuery.Before(ROOM, TALK.get(100).id(), PageQuery.MESSAGES_MAX);
  private static final PageQuery NEWEST = PageQuery.newest(ROOM, PageQuery.SHOWN_MESSAGES);

  private final Rig server = new Rig(Samples.GATEWAY, PullTest.withRoom(TALK));
  private final Tap tap = new Tap(Link.Medium.WIFI, Link.Mode.UNICAST, 1_200, true);

  /** Those that were read from the store. */
  private final List<PageQuery> pages = new ArrayList<>();

  private int tags;

  @BeforeEach
  void begin() {
    server.shelf.rooms.add(ROOM);
    server.shelf.paging =
        new NoPages(Set.of()) {
          @Override
          public Page page(PageQuery query) {
            pages.add(query);
            boolean isLast = query.equals(new PageQuery.Members(ROOM, 1));
            PageEnd end = PageEnd.at(new OrderKey(isLast ? 0 : 1, ROOM));
            return new Page(TALK.subList(0, 3), end, READS_PER_PAGE);
          }
        };
    server.attach(tap);
    ask(NEWEST);
    server.pass(1_000);
    pages.clear();
    tap.sent().clear();
  }

  @Test
  void aNewestPageDoesNotWaitBehindAHallsOldTalk() {
    for (int i = 0; i < 130; i++) ask(OLD_TALK);
    assertThat(pages).as("the ration is spent").hasSizeBetween(70, 90);

    ask(NEWEST);
    server.pass(1_000);
    assertThat(pages).contains(NEWEST);

    server.pass(20_000);
    assertThat(pages).hasSize(131);
  }

  @Test
  void otherQuestionsDoNotShutOldTalkOut() {
    for (int i = 0; i < 85; i++) ask(NEWEST);
    for (int i = 0; i < 5; i++) ask(OLD_TALK);
    for (int i = 0; i < 100; i++) ask(NEWEST);
    server.pass(15_000);

    assertThat(pages).hasSizeLessThan(180).filteredOn(OLD_TALK::equals).hasSize(5);
  }

  @Test
  void aFullPageOfMembersIsReadOnceAMinuteForAllWhoAsk() {
    PageQuery full = new PageQuery.Members(ROOM, 0);
    PageQuery last = new PageQuery.Members(ROOM, 1);
    for (int i = 0; i < 10; i++) ask(full);
    server.pass(1_000);
    assertThat(tap.sent(Item.Reply.class))
        .hasSize(10)
        .allMatch(reply -> Answer.decode(reply.bytes()).names().equals(hintsOf(0, 3)));

    ask(last);
    ask(last);
    server.pass(60_000);
    ask(full);
    assertThat(pages).containsExactly(full, last, last, full);
  }

  @Test
  void aVeryLongRoomIsReadWholeInFewerSteps() {
    Bench bench = new Bench(Samples.GATEWAY);
    int count = 40_000;
    for (int i = 0; i < count; i++) bench.shelf.add(Samples.numbered(i));
    int topic = HeldRooms.topicOf(Samples.numbered(0));
    assertThat(bench.context.rooms.of(topic)).isNull();
    bench.pass(2_900);

    assertThat(requireNonNull(bench.context.rooms.of(topic)).size()).isEqualTo(count);
  }

  private void ask(PageQuery page) {
    server.hear(
        tap, Samples.BEN, new Item.Query(null, tags++, 0, false, 0, new Question.PageOf(page)));
  }

  private static List<Integer> hintsOf(int from, int to) {
    return TALK.subList(from, to).stream().map(each -> each.id().hint()).toList();
  }
}
