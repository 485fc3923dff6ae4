package harbor.node.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.partial.Backfill;
import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.graph.OrderKey;
import harbor.room.window.Page;
import harbor.room.window.PageEnd;
import harbor.room.window.PageQuery;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The two phones never meet: the test carries each page from one to the other, as sync would. */
class BackfillTest {
  private final Conference conference = new Conference(1);
  private final EventId room = conference.creation.id();
  private final Peer ben = conference.member("ben");
  private final Peer phone = new Peer(conference, conference.organiser);

  private List<Event> talk(Peer author, int messages) {
    for (int i = 0; i < messages; i++) {
      conference.pass(5_000);
      author.post("m" + i);
    }
    return author.timeline();
  }

  private void fetch(PageQuery query) {
    Page page = requireNonNull(ben.replica().backfill().page(query));
    page.events().forEach(phone::publish);
    phone.tell(replica -> replica.backfill().fetched(query, page.end(), true));
  }

  private Backfill backfill() {
    return phone.replica().backfill();
  }

  @Test
  void aWindowSurvivesARestartAndGrowsWhereItsUserScrolls() {
    List<Event> all = talk(ben, 100);
    fetch(PageQuery.newest(room, 10));
    phone.restart();
    assertThat(phone.timeline()).isEqualTo(all.subList(90, 100));
    assertThat(backfill().wanted()).isEmpty();

    backfill().reachedGap(room);
    backfill().wanted().forEach(this::fetch);
    assertThat(phone.timeline()).isEqualTo(all.subList(40, 100));
    assertThat(backfill().wanted()).isEmpty();

    fetch(requireNonNull(backfill().next(room, 100)));
    assertThat(phone.timeline()).isEqualTo(all);
    assertThat(backfill().gap(room)).isNull();
    phone.tell(replica -> replica.backfill().whole(room, true));
    phone.restart();
    assertThat(backfill().hasGap(room)).isFalse();
    assertThat(phone.timeline()).isEqualTo(all);
  }

  @Test
  void aWindowHasNoHoleWhileItsWaitingTalkIsPlaced() {
    talk(ben, 100);
    PageQuery query = PageQuery.newest(room, 50);
    Page page = requireNonNull(ben.replica().backfill().page(query));
    List<Event> all = talk(ben, 2_500);
    page.events().forEach(phone::publish);
    all.subList(100, all.size()).forEach(phone::publish);
    backfill().fetched(query, page.end(), true);
    phone.replica().advance();

    assertThat(phone.replica().history().hasBacklog()).isTrue();
    List<Event> shown = phone.timeline();
    EventId first = requireNonNull(backfill().gap(room)).end().id();
    assertThat(all)
        .containsSequence(shown.stream().dropWhile(each -> !each.id().equals(first)).toList());

    phone.tell(replica -> {});
    conference.pass(1_000);
    assertThat(requireNonNull(backfill().gap(room)).end()).isEqualTo(page.end().start());
  }

  @Test
  void aPhoneThatHoldsOnlyAPageCanOpenAWindowOnAnother() {
    List<Event> all = talk(ben, 100);
    PageQuery query = PageQuery.newest(room, 10);
    fetch(query);
    Peer next = new Peer(conference, conference.organiser);

    Page page = requireNonNull(backfill().page(query));
    page.events().forEach(next::publish);
    next.tell(replica -> replica.backfill().fetched(query, page.end(), false));

    assertThat(next.timeline()).isEqualTo(all.subList(90, 100));
    assertThat(requireNonNull(next.replica().backfill().gap(room)).end())
        .isEqualTo(page.end().start());
  }

  @Test
  void aShortGapIsLeftToFillInOrder() {
    talk(ben, 29);
    fetch(PageQuery.newest(room, 10));
    assertThat(backfill().hasGap(room)).isFalse();
    assertThat(phone.timeline()).isEmpty();
  }

  @Test
  void aNightOffMovesTheWindowForwardAndKeepsWhatWasShown() {
    talk(ben, 40);
    fetch(PageQuery.newest(room, 10));
    List<Event> all = talk(ben, 60);
    fetch(PageQuery.newest(room, 10));

    assertThat(requireNonNull(backfill().gap(room)).end().id()).isEqualTo(all.get(90).id());
    assertThat(phone.timeline()).hasSize(20).startsWith(all.get(30)).endsWith(all.get(99));
  }

  @Test
  void aGapThatALiarClosedOpensAgainWithTheNextHonestPage() {
    List<Event> all = talk(ben, 60);
    fetch(PageQuery.newest(room, 10));
    phone.tell(replica -> replica.backfill().whole(room, true));
    conference.pass(59_000);
    phone.tell(replica -> replica.backfill().whole(room, true));
    assertThat(phone.timeline()).as("a missing link speaks against it").hasSize(10);
    conference.pass(2_000);
    phone.tell(replica -> replica.backfill().whole(room, true));
    phone.restart();
    assertThat(phone.timeline()).as("as on any node with these events and no gap").isEmpty();

    fetch(PageQuery.newest(room, 10));
    assertThat(backfill().hasGap(room)).isTrue();
    assertThat(phone.timeline()).isEqualTo(all.subList(50, 60));
  }

  @Test
  void talkThatTheHolderKeepsWaitingIsNotShownOnlyToBeStranded() {
    Peer cy = conference.member("cy");
    List<Event> said = talk(cy, 2);
    for (Event event :
        requireNonNull(cy.replica().backfill().page(PageQuery.newest(room, 2))).events())
      if (!event.equals(said.get(0))) List.of(ben, phone).forEach(peer -> peer.publish(event));
    List<Event> all = talk(ben, 60);
    fetch(PageQuery.newest(room, 10));

    assertThat(phone.holds(said.get(1))).isTrue();
    assertThat(phone.timeline()).isEqualTo(all.subList(50, 60));
  }

  @Test
  void aWindowNeverStartsAtAMadeUpEvent() {
    talk(ben, 60);
    fetch(PageQuery.newest(room, 10));
    PageQuery next = requireNonNull(backfill().next(room, 10));
    PageEnd madeUp = PageEnd.at(new OrderKey(1, new EventId(1, 2, 3)));
    phone.tell(replica -> replica.backfill().fetched(next, madeUp, true));
    assertThat(backfill().next(room, 10)).isEqualTo(next);
  }

  @Test
  void aModeratorFirstFetchesWhatTheSubjectSaidInTheGap() {
    Peer cy = conference.member("cy");
    talk(cy, 5);
    requireNonNull(cy.replica().backfill().page(PageQuery.newest(room, 5)))
        .events()
        .forEach(ben::publish);
    List<Event> all = talk(ben, 60);
    fetch(PageQuery.newest(room, 10));
    Action ban = new Action.Ban(cy.device.user());

    assertThat(phone.ask(ban, null).refusal()).isEqualTo(Refused.Reason.CATCHING_UP);
    conference.pass(3_600_000);
    assertThat(phone.ask(ban, null).refusal()).isEqualTo(Refused.Reason.CATCHING_UP);
    backfill().wanted().forEach(this::fetch);
    ben.publish(phone.act(ban));
    assertThat(ben.timeline()).isEqualTo(all);
  }

  @Test
  void aStrangersCopyUnlocksNoBan() {
    talk(ben, 60);
    fetch(PageQuery.newest(room, 10));
    Action ban = new Action.Ban(conference.member("cy").device.user());
    assertThat(phone.ask(ban, null).refusal()).isEqualTo(Refused.Reason.CATCHING_UP);

    PageEnd nothing = PageEnd.at(new OrderKey(0, room));
    for (PageQuery query : backfill().wanted())
      phone.tell(replica -> replica.backfill().fetched(query, nothing, false));

    assertThat(phone.ask(ban, null).refusal()).isEqualTo(Refused.Reason.CATCHING_UP);
  }

  @Test
  void aModeratorWhomNobodyAnswersCanStillBanWhoeverTalksInTheWindowButNotCloseTheRoom() {
    List<Event> all = talk(ben, 60);
    fetch(PageQuery.newest(room, 10));
    Action ban = new Action.Ban(ben.device.user());
    assertThat(phone.ask(ban, null).refusal()).isEqualTo(Refused.Reason.CATCHING_UP);

    conference.pass(30_000);
    ben.publish(phone.act(ban));
    assertThat(ben.timeline()).isEqualTo(all);
    assertThat(phone.ask(new Action.SetJoinRule(JoinRule.INVITE), null).refusal())
        .isEqualTo(Refused.Reason.CATCHING_UP);
  }
}
