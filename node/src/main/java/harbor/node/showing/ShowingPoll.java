package harbor.node.showing;

import harbor.node.showing.ShowingMessage.Question;
import harbor.node.showing.ShowingMessage.Reply;
import harbor.node.showing.ShowingMessage.Subject;
import harbor.node.showing.Showings.State;
import harbor.node.showing.Showings.Tally;
import harbor.room.identity.UserId;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Asks every server for its tally. The question is flooded among the servers, and each reply comes
 * back along the way that the question took. Nothing is sent again: the next round mends a loss.
 */
final class ShowingPoll {
  /** However many ask at one node. */
  private static final long ROUND_GAP_MILLIS = 2_000;

  /** Until then a server that has not replied may only be slow. */
  private static final long PATIENCE_MILLIS = 4_000;

  /** One that has been silent for longer is asked, but others ask it too. */
  private static final long LIVELY_MILLIS = 15_000;

  private static final int ROUNDS_MAX = 256;
  private static final int POLLS_MAX = 16;

  interface Host {
    /** One way to each server among the neighbours. */
    List<Neighbour> serversNear();

    void send(ShowingMessage message, Neighbour to);

    /** This node's, if it is a server, and if asked for a silent one for each other. */
    List<Tally> tallies(Subject subject, boolean withRoll);
  }

  private static final class Poll {
    final Map<UserId, Tally> tallies = new TreeMap<>();
    final long beganAt;
    long askedAt = Timers.LONG_AGO;

    Poll(long now) {
      beganAt = now;
    }

    /** Counts only grow, so a reply that is late, or from an emptied disk, takes nothing back. */
    void take(Tally told) {
      tallies.merge(
          told.server(),
          told,
          (known, same) ->
              new Tally(
                  told.server(),
                  told.name(),
                  known.state().compareTo(told.state()) > 0 ? known.state() : told.state(),
                  Math.max(known.pages(), told.pages()),
                  Math.max(known.phones(), told.phones())));
    }
  }

  private final Host host;
  private final UserId self;
  private final Timers timers;
  private final Random random;
  private final Map<Subject, Poll> polls = new BoundedMap<>(POLLS_MAX);

  /** Where the replies of each round go. */
  private final Map<Long, Consumer<Tally>> rounds = new BoundedMap<>(ROUNDS_MAX);

  ShowingPoll(Host host, UserId self, Timers timers, Random random) {
    this.host = host;
    this.self = self;
    this.timers = timers;
    this.random = random;
  }

  /** Returns what is known so far. */
  List<Tally> ask(Subject subject) {
    Poll poll = polls.computeIfAbsent(subject, first -> new Poll(timers.now()));
    host.tallies(subject, true).forEach(poll::take);
    if (timers.since(poll.askedAt) >= ROUND_GAP_MILLIS) {
      poll.askedAt = timers.now();
      long round = random.nextLong();
      rounds.put(round, poll::take);
      passOn(new Question(round, subject, List.of(self)));
    }
    boolean isEarly = timers.since(poll.beganAt) < PATIENCE_MILLIS;
    return poll.tallies.values().stream()
        .filter(each -> !isEarly || each.state() != State.SILENT)
        .collect(Collectors.toList());
  }

  /** A phone that asks does not know which gateways there are. */
  void heard(Question question, Neighbour from, boolean isFromPhone) {
    if (rounds.containsKey(question.round())) return;
    Consumer<Tally> back = tally -> host.send(new Reply(question.round(), tally), from);
    rounds.put(question.round(), back);
    host.tallies(question.subject(), isFromPhone).forEach(back);
    passOn(question);
  }

  void heard(Reply reply) {
    rounds.getOrDefault(reply.round(), late -> {}).accept(reply.tally());
  }

  private void passOn(Question question) {
    List<Neighbour> next = new ArrayList<>(host.serversNear());
    next.removeIf(each -> question.asked().contains(each.device.user()));
    Set<UserId> asked = new LinkedHashSet<>(question.asked());
    asked.add(self);
    for (Neighbour each : next)
      if (each.silentMillis() < LIVELY_MILLIS) asked.add(each.device.user());
    List<UserId> named =
        asked.stream().limit(ShowingMessage.ASKED_MAX).collect(Collectors.toList());
    Question onward = new Question(question.round(), question.subject(), named);
    for (Neighbour each : next) host.send(onward, each);
  }
}
