package harbor.sync.pull;

import harbor.sync.frame.Answer;
import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import harbor.sync.frame.SearchHit;
import harbor.sync.held.HeldRooms;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Neighbour;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.DecayingCounter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers searches for rooms and people, and passes them on. A server's answer is the whole of it.
 * Without one, each node merges what it holds with what those beyond it have found, so a reply is
 * as short at the asker as at the far end.
 */
final class SearchRelay {
  /** A crowd that opens the directory together asks each link once. */
  private static final long WHOLE_MEMORY_MILLIS = 5_000;

  private static final long MEMORY_MILLIS = 45_000;
  private static final long RATION_SPAN_MILLIS = 60_000;

  /** Anyone can ask. A look takes a server up to 5 ms. */
  private static final int LOOKS_MAX = 200;

  private static final int SERVERS_LOOKS_MAX = 2_000;

  /** A search of everyone costs each link some 100 bytes, or 600 if much is found. */
  private static final int FLOODS_MAX = 8;

  /** What was found, each with the neighbour through which it can be had, unless it is held. */
  record Result(List<SearchHit> findings, Map<SearchHit, Neighbour> sources, boolean whole) {}

  private record Passage(Neighbour to, Question.Search search, boolean floods) {}

  /** A search that one neighbour has been given, with all who wait for its answer. */
  private static final class Inquiry {
    final List<PendingQueries.Listener> listeners = new ArrayList<>();
    @Nullable Answer answer;
    long answeredAt;
  }

  private record Seen(int tag, Question.Search search) {}

  private record Look(List<SearchHit> findings, long atMillis) {}

  private final Round.Means means;
  private final SyncContext context;
  private final Map<Passage, Inquiry> inquiries = new BoundedMap<>(64);
  private final Map<Question.Search, Look> looks = new BoundedMap<>(32);
  private final Map<Seen, Boolean> seen = new BoundedMap<>(64);
  private final DecayingCounter lookCount;
  private final DecayingCounter floodCount;

  SearchRelay(Round.Means means) {
    this.means = means;
    this.context = means.local();
    this.lookCount = new DecayingCounter(context.timers, RATION_SPAN_MILLIS);
    this.floodCount = new DecayingCounter(context.timers, RATION_SPAN_MILLIS);
  }

  void heard(Item.Query query, Neighbour asker, Consumer<Answer> reply) {
    search(
        query,
        asker,
        result -> {
          if (result == null) {
            reply.accept(Answer.bare(Answer.Form.UNKNOWN, false, 0));
            return;
          }
          result
              .sources()
              .forEach((found, from) -> means.transfers().noteSource(found.hints(), from));
          reply.accept(Answer.of(result.findings(), result.whole()));
        });
  }

  /**
   * @param asker null for this node's own search
   * @param done is given null if the query has come round to this node again, or it is too busy
   */
  void search(Item.Query query, @Nullable Neighbour asker, Consumer<@Nullable Result> done) {
    Question.Search search = (Question.Search) query.question();
    List<SearchHit> own =
        seen.put(new Seen(query.tag(), search), true) == null ? look(search) : null;
    if (own == null) {
      done.accept(null);
      return;
    }
    List<Neighbour> next = nextFor(query, asker);
    Gathering gathering = new Gathering(search, own, next.size(), done);
    if (next.isEmpty()) gathering.finish(context.isServer);
    for (Neighbour each : next) inquire(each, query, answer -> gathering.take(answer, each));
  }

  private @Nullable List<SearchHit> look(Question.Search search) {
    Look last = looks.get(search);
    if (last != null && context.timers.since(last.atMillis()) < WHOLE_MEMORY_MILLIS)
      return last.findings();
    if (lookCount.count() > (context.isServer ? SERVERS_LOOKS_MAX : LOOKS_MAX)) return null;
    lookCount.add(1);
    List<SearchHit> findings = context.holdings.catalogue().find(search);
    looks.put(search, new Look(findings, context.timers.now()));
    return findings;
  }

  private List<Neighbour> nextFor(Item.Query query, @Nullable Neighbour asker) {
    if (context.isServer || query.hops() == Item.Query.HOPS_MAX) return List.of();
    Routes routes = means.routes();
    Neighbour up = routes.upstream();
    Set<Neighbour> next = new LinkedHashSet<>();
    if (up != null) next.add(up);
    if (query.reach() > 0) {
      next.addAll(routes.subscribers(HeldRooms.VENUE));
      if (up == null || up.lane.isBroadcast())
        routes.peers().stream().limit(Responder.SEARCHED_PEERS_MAX).forEach(next::add);
    }
    next.removeIf(each -> asker != null && each.device.equals(asker.device));
    if (query.reach() > 0 && !next.stream().allMatch(each -> known(each, query) != null)) {
      if (floodCount.count() > FLOODS_MAX) next.removeIf(each -> known(each, query) == null);
      else floodCount.add(1);
    }
    return List.copyOf(next);
  }

  private static Passage passage(Neighbour to, Item.Query query) {
    return new Passage(to, (Question.Search) query.question(), query.reach() > 0);
  }

  private @Nullable Inquiry known(Neighbour to, Item.Query query) {
    Inquiry inquiry = inquiries.get(passage(to, query));
    if (inquiry == null || inquiry.answer == null) return inquiry;
    boolean isCheap = inquiry.answer.whole() || query.reach() == 0;
    return context.timers.since(inquiry.answeredAt)
            < (isCheap ? WHOLE_MEMORY_MILLIS : MEMORY_MILLIS)
        ? inquiry
        : null;
  }

  private void inquire(Neighbour to, Item.Query query, PendingQueries.Listener listener) {
    Inquiry known = known(to, query);
    if (known != null) {
      if (known.answer != null) listener.answered(known.answer);
      else known.listeners.add(listener);
      return;
    }
    Inquiry inquiry = new Inquiry();
    inquiry.listeners.add(listener);
    inquiries.put(passage(to, query), inquiry);
    means
        .queries()
        .forward(
            to,
            query,
            query.reach(),
            answer -> {
              inquiry.answer =
                  answer != null && answer.form() == Answer.Form.FINDINGS ? answer : null;
              inquiry.answeredAt = context.timers.now();
              if (inquiry.answer == null) inquiries.remove(passage(to, query), inquiry);
              inquiry.listeners.forEach(each -> each.answered(inquiry.answer));
              inquiry.listeners.clear();
            });
  }

  /** Merges the answers to one search. */
  private static final class Gathering {
    private final Question.Search search;
    private final Map<Integer, SearchHit> byKey = new LinkedHashMap<>();
    private final Map<SearchHit, Neighbour> sources = new LinkedHashMap<>();
    private final Consumer<@Nullable Result> done;
    private int unanswered;

    Gathering(
        Question.Search search, List<SearchHit> own, int asked, Consumer<@Nullable Result> done) {
      this.search = search;
      this.unanswered = asked;
      this.done = done;
      for (SearchHit each : own) byKey.put(each.key(), each);
    }

    void take(@Nullable Answer answer, Neighbour from) {
      if (unanswered == 0) return;
      boolean isWhole = answer != null && answer.whole();
      if (isWhole) byKey.clear();
      for (SearchHit each : answer == null ? List.<SearchHit>of() : answer.findings()) {
        SearchHit rival = byKey.get(each.key());
        // Whoever knows of more members is the likelier to keep the room, and to know its name.
        if (!search.admits(each.rank(), each.key())
            || (rival != null && rival.members() > each.members())) continue;
        byKey.put(each.key(), each);
        sources.put(each, from);
      }
      unanswered = isWhole ? 0 : unanswered - 1;
      if (unanswered == 0) finish(isWhole);
    }

    void finish(boolean whole) {
      List<SearchHit> findings = new ArrayList<>(byKey.values());
      findings.sort(SearchHit.IN_ORDER);
      List<SearchHit> first =
          findings.subList(0, Math.min(findings.size(), SearchHit.PER_ANSWER_MAX));
      sources.keySet().retainAll(first);
      done.accept(new Result(first, sources, whole));
    }
  }
}
