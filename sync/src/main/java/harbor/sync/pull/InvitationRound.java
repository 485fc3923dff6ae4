package harbor.sync.pull;

import harbor.room.event.Event;
import harbor.room.event.Kind;
import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import harbor.sync.lane.Neighbour;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A flooded search for the invitations that this node's user lacks. With no server in reach, only
 * the members of the rooms hold them, and no tree leads to a room that the user has never heard of.
 * A relay passes one answer back, so the question is repeated for as long as it brings news.
 */
final class InvitationRound extends Round {
  /** Anyone can keep answering with new events. */
  private static final int REPEATS_MAX = 8;

  private int gainedAtQuestion;
  private int repeats;

  InvitationRound(Means means, Neighbour source) {
    super(means, source, Item.Query.REACH_MAX);
    askForMore();
  }

  private void askForMore() {
    gainedAtQuestion = fetchJob.gained();
    List<Event> held = new ArrayList<>(context.holdings.about(context.self().user()));
    held.removeIf(each -> each.kind() != Kind.INVITE);
    held.sort(Comparator.comparingLong(Event::clock).reversed());
    int count = Math.min(held.size(), Question.Invitations.HELD_MAX);
    long from = count < held.size() ? held.get(count).clock() + 1 : 0;
    List<Integer> keys = new ArrayList<>();
    for (Event each : held.subList(0, count)) keys.add(Question.Invitations.keyOf(each.id()));
    ask(
        new Question.Invitations(context.self(), from, keys),
        false,
        answer -> fetchJob.addLacking(answer, source, false));
  }

  @Override
  boolean advance() {
    if (isAsking() || fetchJob.review() > 0) return false;
    if (hasFailed() || fetchJob.gained() == gainedAtQuestion || ++repeats > REPEATS_MAX)
      return true;
    askForMore();
    return false;
  }
}
