package harbor.room.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import harbor.room.window.Page;
import harbor.room.window.PageEnd;
import harbor.room.window.PageQuery;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A phone that was away while the hall talked shows the newest talk first. */
class WindowTest extends Story {
  private Site phone = hall;

  @BeforeEach
  void leave() {
    phone = hall.split();
  }

  private Page newest(int messages) {
    return fetch(PageQuery.newest(hall.roomId, messages));
  }

  private Page before(Page page, int messages) {
    return fetch(new PageQuery.Before(hall.roomId, page.end().start().id(), messages));
  }

  private Page fetch(PageQuery query) {
    Page page = requireNonNull(hall.history.page(query));
    page.events().forEach(phone::add);
    phone.history.moveWindow(hall.roomId, page.end().start());
    phone.history.settle();
    return page;
  }

  private void closeGap() {
    phone.history.closeGap(hall.roomId);
    phone.history.settle();
  }

  private static List<Event> only(Kind kind, Page page) {
    return page.events().stream().filter(each -> each.kind() == kind).toList();
  }

  @Test
  void talkDoesNotWaitForALinkInTheGapButDoesForOneInTheWindow() throws Refused {
    long now = conference.nowMillis();
    for (int i = 0; i < 5; i++) hall.actAt(now + 60_000L * i, ben, new Action.Post("m" + i, null));
    newest(2);
    assertThat(phone.texts()).containsExactly("m3", "m4");

    RoomEvent missed = hall.actAt(now + 600_000, ben, new Action.Post("missed", null));
    RoomEvent next = phone.add(hall.actAt(now + 601_000, ben, new Action.Post("next", null)));
    assertThat(phone.texts()).containsExactly("m3", "m4");
    assertThat(phone.history.missingNeeds(next)).containsExactly(missed.id().hint());
    phone.add(missed);
    assertThat(phone.texts()).containsExactly("m3", "m4", "missed", "next");
  }

  @Test
  void talkWaitsForALinkWhoseRoundedAgeReachesJustBeyondTheWindow() throws Refused {
    long now = conference.nowMillis();
    hall.actAt(now, ben, new Action.Post("start", null));
    newest(1);
    RoomEvent first = hall.actAt(now + 100, cy, new Action.Post("first", null));
    phone.add(hall.actAt(now + 200, cy, new Action.Post("second", null)));
    assertThat(phone.texts()).containsExactly("start");
    phone.add(first);
    assertThat(phone.texts()).containsExactly("start", "first", "second");
  }

  @Test
  void aQuoteFromTheGapComesWithItsRedaction() throws Refused {
    RoomEvent rude = hall.post(cy, "rude");
    hall.act(mod, new Action.Redact(rude.id()));
    hall.post(mod, "in the gap");
    hall.act(ben, new Action.Post("what?", rude.id()));
    newest(1);
    assertThat(phone.texts()).containsExactly("(redacted)", "what?");
  }

  @Test
  void neitherARejectedFloodNorACrowdHoldsUpAPage() throws Refused {
    hall.post(ben, "before");
    Site outside = hall.split();
    hall.act(mod, new Action.Ban(cy.user()));
    for (int i = 0; i < 300; i++) hall.add(outside.post(cy, "spam"));
    for (int i = 0; i < 100; i++) hall.join(conference.attendee("Guest"));
    hall.post(ben, "after");

    Page page = newest(2);
    assertThat(phone.texts()).containsExactly("before", "after");
    assertThat(only(Kind.MESSAGE, page)).hasSize(2);
    assertThat(only(Kind.JOIN, page))
        .map(Event::author)
        .containsExactlyInAnyOrder(mod.user(), ben.user(), cy.user());
  }

  @Test
  void aLongChainOfRepliesHoldsUpOnlyItself() throws Refused {
    RoomEvent last = hall.post(cy, "root");
    for (int i = 0; i < 400; i++) last = hall.act(cy, new Action.Post("reply", last.id()));
    hall.post(ben, "hello");
    hall.act(cy, new Action.Post("last reply", last.id()));

    Page page = newest(2);
    assertThat(only(Kind.MESSAGE, page)).hasSize(2);
    assertThat(phone.texts()).containsExactly("hello");
    while (page.end().start().time() > 0) page = before(page, 100);
    assertThat(phone.texts()).isEqualTo(hall.texts());
  }

  @Test
  void aHolderWithAGapAnswersOnlyForItsWindow() throws Refused {
    for (int i = 0; i < 10; i++) hall.post(ben, "m" + i);
    Page own = newest(3);

    Page passedOn = requireNonNull(phone.history.page(PageQuery.newest(hall.roomId, 50)));
    assertThat(passedOn.end()).isEqualTo(PageEnd.at(own.end().start()));
    assertThat(phone.history.page(new PageQuery.Before(hall.roomId, own.end().start().id(), 50)))
        .isNull();
    assertThat(phone.history.page(new PageQuery.LastOf(hall.roomId, ben.user()))).isNull();
  }

  @Test
  void talkWhoseLinkNeverComesIsWithdrawnWithItsAnswersUntilItDoes() throws Refused {
    RoomEvent heldBack = hall.post(cy, "held back");
    RoomEvent start = phone.add(hall.post(ben, "hello"));
    phone.history.moveWindow(hall.roomId, phone.placed(start).key());
    RoomEvent bait = phone.add(hall.post(cy, "bait"));
    phone.add(hall.act(mod, new Action.Post("answer", bait.id())));
    assertThat(phone.texts()).containsExactly("hello", "bait", "answer");

    closeGap();
    assertThat(phone.texts()).containsExactly("hello");
    assertThat(phone.verdict(bait)).isEqualTo(Verdict.STRANDED);
    phone.add(heldBack);
    assertThat(phone.texts()).containsExactly("held back", "hello", "bait", "answer");
  }

  @Test
  void aBanFromAWindowKeepsAllThatItsSubjectSaidInTheGap() throws Refused {
    for (int i = 0; i < 100; i++) hall.post(cy, "m" + i);
    hall.post(ben, "hello");
    newest(1);
    Page last = requireNonNull(hall.history.page(new PageQuery.LastOf(hall.roomId, cy.user())));
    last.events().forEach(phone::add);

    hall.add(phone.act(mod, new Action.Ban(cy.user())));
    assertThat(hall.texts()).hasSize(101);
  }

  @Test
  void pagesOfMembersBringTheSilentWithTheirNamesAndThoseWhoLeft() throws Refused {
    phone.history.moveWindow(hall.roomId, hall.placed(hall.post(ben, "hello")).key());
    List<Device> crowd = new ArrayList<>();
    for (int i = 0; i < PageQuery.Members.ACTS_PER_RUN; i++)
      crowd.add(conference.attendee("member " + i));
    hall.join(crowd.toArray(Device[]::new));
    hall.act(crowd.get(0), new Action.Leave());
    hall.actIn(EventId.VENUE, crowd.get(1), new Action.Rename("Dora"));

    Page first = requireNonNull(hall.history.page(new PageQuery.Members(hall.roomId, 0)));
    Page last = requireNonNull(hall.history.page(new PageQuery.Members(hall.roomId, 1)));
    for (Page page : List.of(first, last)) page.events().forEach(phone.history::add);
    phone.history.settle();

    assertThat(first.end().start().time()).isPositive();
    assertThat(last.end().start().time()).isZero();
    assertThat(only(Kind.MESSAGE, first)).isEmpty();
    assertThat(crowd).allMatch(each -> phone.membership(each) == hall.membership(each));
    assertThat(phone.membership(crowd.get(0))).isEqualTo(Membership.LEFT);
    assertThat(phone.history.displayName(crowd.get(1).user())).isEqualTo("Dora");
    assertThat(phone.history.page(new PageQuery.Members(hall.roomId, 0))).isNull();
    PageQuery beyond = new PageQuery.Members(hall.roomId, Integer.MAX_VALUE);
    assertThat(requireNonNull(hall.history.page(beyond)).events()).isEmpty();
  }

  @Test
  void talkThatCameBackwardsIsOneChain() throws Refused {
    for (int i = 0; i < 100; i++) hall.post(cy, "m" + i);
    Page page = newest(1);
    phone.post(cy, "back again");
    while (page.end().start().time() > 0) page = before(page, 1);
    closeGap();

    RoomEvent last = phone.post(cy, "and again");
    assertThat(last.citations().after()).isEmpty();
    assertThat(phone.act(mod, new Action.Kick(cy.user())).cut().talkTips())
        .containsExactlyInAnyOrder(last.id(), hall.roomId);
  }
}
