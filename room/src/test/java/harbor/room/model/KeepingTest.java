package harbor.room.model;

import static harbor.room.event.Kind.CREATE;
import static harbor.room.event.Kind.EDIT;
import static harbor.room.event.Kind.INVITE;
import static harbor.room.event.Kind.JOIN;
import static harbor.room.event.Kind.MESSAGE;
import static harbor.room.event.Kind.REACTION;
import static harbor.room.model.Terms.is;
import static harbor.room.model.Terms.sender;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.PowerLevels;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.BadgeRange;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

/**
 * What a {@code KEEP} can do, and what it cannot. That it restores nothing which is not entitled is
 * among the {@link Promises}, which every story is held to.
 */
class KeepingTest {
  private static final Device NEW_GATEWAY = Cast.gateway(7);
  private static final Event LOSS_OF_ALL =
      Revocation.ofRange(
          Cast.ORGANISER,
          new BadgeRange(Cast.USERS.get(0), Cast.USERS.get(4)),
          Revocation.Reason.LOST,
          Cut.KEEPS_NOTHING,
          0);

  @Provide
  Arbitrary<Long> seeds() {
    return Storyteller.seeds();
  }

  @Property(tries = 500, seed = "7")
  void aStolenGatewayChangesNoStateAndRevokingItUndoesAllThatItKept(@ForAll("seeds") long seed) {
    Story story = Storyteller.mixed(seed);
    Replica node = Replica.of(story);
    Map<EventId, Verdict> before = node.verdicts();
    Facts state = node.facts().state();
    UserId gateway = Cast.GATEWAY.user();
    Event revocation =
        Revocation.ofBadge(
            Cast.ORGANISER, gateway, Revocation.Reason.STOLEN, node.history().cutOf(gateway), 0);

    for (Event keep : Window.serversKeeps(Cast.GATEWAY, List.copyOf(node.placed.values())))
      add(keep, Cast.GATEWAY.key(), story, node);

    Reference stolen = new Reference(story.events, story.witness);
    ConvergenceTest.assertShows(node, stolen, story);
    Promises.hold(new Outcome(story, stolen));
    assertThat(node.facts().state().differencesFrom(state)).isEmpty();

    add(revocation, Cast.ORGANISER, story, node);

    assertThat(node.verdicts()).as(() -> story.told(stolen)).containsAllEntriesOf(before);
  }

  /** In half of the stories every badge is lost at the end, which withdraws all that was said. */
  @Property(tries = 500, seed = "8")
  void honestTalkIsRestoredUnlessItsBadgeIsBarred(@ForAll("seeds") long seed) throws Refused {
    Story story = seed % 2 == 0 ? Storyteller.honest(seed) : Storyteller.mixed(seed);
    if (new Dice(~seed).percent(50)) story.add(LOSS_OF_ALL, EventId.VENUE, Cast.ORGANISER);
    Outcome outcome = new Outcome(story, new Reference(story.events, story.witness));
    Replica node = Replica.of(story);
    add(NEW_GATEWAY.enrolment(), NEW_GATEWAY.key(), story, node);
    assertThat(node.placed.keySet()).containsAll(story.ids(story.sights::containsKey));

    for (Placed talk : outcome.all(MESSAGE, EDIT, REACTION).filter(outcome::isHonest).toList()) {
      if (outcome.isAccepted(talk) || !outcome.revocationsOf(talk).allMatch(Promises::isOnlyLost))
        continue;
      if (!outcome.aboutSender(talk, JOIN).allMatch(outcome::isHonest)) continue;
      Placed held = requireNonNull(node.placed.get(talk.id()));
      // Its cuts have been lifted.
      if (node.history().isRestored(held)) continue;
      outcome.require(node.history().wouldRestore(held, false), talk, "is beyond a moderator");
      add(keeping(talk, node), NEW_GATEWAY.key(), story, node);
      Placed ban = outcome.reference.banInForce(sender(talk), talk.room());
      if (ban != null) {
        List<EventId> listed = new ArrayList<>(List.of(talk.id()));
        outcome.aboutSender(talk, Kind.BAN).forEach(each -> listed.add(each.id()));
        Action keep = new Action.Keep(listed, List.of());
        add(
            node.history().compose(NEW_GATEWAY, talk.room(), keep, 0),
            NEW_GATEWAY.key(),
            story,
            node);
      }
      outcome.require(node.history().isRestored(held), talk, "is beyond a server");
    }
    ConvergenceTest.assertShows(node, new Reference(story.events, story.witness), story);
  }

  /**
   * A liar's link is missing, and is dated before a phone's window, so the phone shows the message.
   * Its user replies, and a fuller node waits for the link.
   */
  @Property(tries = 200, seed = "9")
  void aReplyToAMessageWhoseLinkDanglesDoesNotWaitForEver(@ForAll("seeds") long seed)
      throws Refused {
    Story story = Storyteller.mixed(seed);
    Dice dice = new Dice(~seed);
    Replica server = Replica.of(story);
    add(NEW_GATEWAY.enrolment(), NEW_GATEWAY.key(), story, server);
    Replica phone = Replica.of(story);
    List<Placed> joins =
        server.placed.values().stream()
            .filter(e -> is(e, JOIN, CREATE) && !e.room().equals(EventId.VENUE))
            .toList();
    Placed join = dice.pick(joins);
    Device liar = dice.pick(Cast.devicesOf(sender(join)));
    long time = join.time() + 1 + dice.pick(List.of(0L, 1L << 45));
    Citations basis = new Citations(null, join.id(), List.of());
    EventId nowhere = new EventId(seed, seed, liar.user().number());
    RoomEvent lie =
        liar.sign(
            new Draft(
                join.room(), 1, nowhere, 0, time, null, basis, List.of(), new Body.Message("Lie")));
    Placed shown = new Placed(lie, join.room(), time, null, null, join.power(), join.id());
    add(lie, liar.key(), story, server);
    phone.offer(lie);
    Window.releasing(List.of(shown), story.witness).forEach(phone::offer);
    List<Event> replies = new ArrayList<>();
    for (Device device : Cast.DEVICES) {
      try {
        replies.add(
            phone.history().compose(device, join.room(), new Action.Post("No", lie.id()), 0));
        add(replies.get(replies.size() - 1), device.key(), story, server);
      } catch (Refused mayNotPost) {
        // The story has thrown this one out.
      }
    }
    assertThat(server.placed).doesNotContainKey(lie.id());
    assertThat(replies).noneMatch(reply -> server.placed.containsKey(reply.id()));

    add(keeping(shown, server), NEW_GATEWAY.key(), story, server);

    for (Event reply : replies)
      assertThat(server.verdicts()).containsEntry(reply.id(), Verdict.ACCEPTED);
  }

  /** The invitation was accepted under the levels before those that it cites. */
  @Example
  void anInviterCannotPutAGuestsTalkBeyondRestoring() throws Refused {
    Story story = new Story();
    for (Device device : Cast.DEVICES) story.add(device.enrolment(), EventId.VENUE, device.key());
    Replica node = Replica.of(story);
    add(NEW_GATEWAY.enrolment(), NEW_GATEWAY.key(), story, node);
    Device creator = Cast.devicesOf(Cast.USERS.get(2)).get(0);
    Device inviter = Cast.devicesOf(Cast.USERS.get(3)).get(0);
    Device guest = Cast.devicesOf(Cast.USERS.get(4)).get(0);
    Action founding = new Action.Create(JoinRule.INVITE, PowerLevels.USUAL);
    EventId room = act(creator, EventId.VENUE, founding, story, node);
    act(creator, room, new Action.Invite(inviter.user()), story, node);
    EventId join = act(inviter, room, new Action.Join(), story, node);
    Event ban = node.history().compose(creator, room, new Action.Ban(inviter.user()), 0);
    Body grab =
        new Body.SetPower(
            PowerLevels.USUAL.with(inviter.user(), 100), Cut.KEEPS_NOTHING, PowerLevels.USUAL);
    Event levels =
        inviter.sign(new Draft(room, 1, join, 0, null, Citations.INHERITED, List.of(), grab));
    Body invite = new Body.SetMembership(INVITE, guest.user(), null, Cut.KEEPS_NOTHING);
    add(levels, inviter.key(), story, node);
    add(
        inviter.sign(
            new Draft(room, 2, levels.id(), 0, null, Citations.INHERITED, List.of(), invite)),
        inviter.key(),
        story,
        node);
    act(guest, room, new Action.Join(), story, node);
    EventId said = act(guest, room, new Action.Post("Hello", null), story, node);
    Placed talk = requireNonNull(node.placed.get(said));
    add(ban, creator.key(), story, node);
    assertThat(node.history().verdict(talk)).isEqualTo(Verdict.NOT_JOINED);

    add(keeping(talk, node), NEW_GATEWAY.key(), story, node);

    assertThat(node.history().isRestored(talk)).isTrue();
    ConvergenceTest.assertShows(node, new Reference(story.events, story.witness), story);
  }

  private static EventId act(Device author, EventId room, Action action, Story story, Replica node)
      throws Refused {
    Event event = node.history().compose(author, room, action, 0);
    add(event, author.key(), story, node);
    return event.id();
  }

  private static Event keeping(Placed talk, Replica node) throws Refused {
    Action keep = new Action.Keep(List.of(talk.id()), List.of());
    return node.history().compose(NEW_GATEWAY, talk.room(), keep, 0);
  }

  private static void add(Event event, SigningKey signer, Story story, Replica node) {
    EventId room = event instanceof RoomEvent signed ? signed.room() : null;
    story.add(event, requireNonNullElse(room, EventId.VENUE), signer);
    node.offer(event);
  }
}
