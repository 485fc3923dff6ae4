package harbor.matrix.json;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.http.Json;
import harbor.matrix.stage.Chairs;
import harbor.matrix.stage.Mark;
import harbor.matrix.stage.Mark.Status;
import harbor.matrix.stage.Reaction;
import harbor.matrix.stage.Stage;
import harbor.matrix.stage.StageItem;
import harbor.matrix.stage.StageItem.Question;
import harbor.matrix.stage.StageItem.TalliedPoll;
import harbor.matrix.stage.Tally;
import harbor.matrix.view.Ids;
import harbor.matrix.view.Names;
import harbor.matrix.view.Person;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A talk's stage, as docs/stage.md describes it. On the node's thread, since it reads names. */
public record StageJson(Stage stage, Chairs chairs, Names names) {
  private static final int PROJECTED_MAX = 5;
  private static final int POLLS_MAX = 20;

  /** Of each status. A whole hall reads the list again and again. */
  private static final int LISTED_MAX = 50;

  private static final int LISTED_FOR_CHAIRS_MAX = 200;

  /** Nothing in it is a user's words or name that a chair has not approved. */
  public ObjectNode forScreen() {
    ObjectNode json = Json.object();
    ArrayNode questions = json.putArray("questions");
    for (Question each : stage.questions()) {
      Status status = stage.statusOf(each);
      if (!status.isOnScreen() || questions.size() == PROJECTED_MAX) break;
      ObjectNode question = head(each).put("text", each.approvedWords());
      questions.add(question.put("votes", each.votes().size()));
      Mark mark = Objects.requireNonNull(each.mark());
      if (!each.tags().isUnnamed() && mark.nameDigest().equals(nameDigestOf(each)))
        question.put("name", nameOf(each));
    }
    for (TalliedPoll each : stage.polls())
      if (stage.statusOf(each) == Status.UP) json.set("poll", poll(each, false));
    return json;
  }

  public ObjectNode forUser(UserId user) {
    boolean isChair = chairs.include(user);
    ObjectNode json = Json.object().put("is_chair", isChair);
    ArrayNode questions = json.putArray("questions");
    Map<Status, Integer> counts = new EnumMap<>(Status.class);
    int unlisted = 0;
    for (Question each : isChair ? inTheChairsOrder() : stage.questions()) {
      Status status = stage.statusOf(each);
      boolean isOwn = each.id().author().equals(user);
      if (status == Status.ASIDE && !isChair && !isOwn) continue;
      int listedMax = isChair || isOwn ? LISTED_FOR_CHAIRS_MAX : LISTED_MAX;
      if (counts.merge(status, 1, Integer::sum) > listedMax) unlisted++;
      else questions.add(question(each, user, isChair));
    }
    ArrayNode polls = json.put("unlisted", unlisted).putArray("polls");
    // Whoever is no chair cannot crowd the chair's polls out.
    List<TalliedPoll> all = new ArrayList<>(stage.polls());
    all.sort(Comparator.comparing(stage::statusOf));
    for (TalliedPoll each : all.subList(0, Math.min(all.size(), POLLS_MAX))) {
      boolean mayClose = isChair || each.id().author().equals(user);
      ObjectNode poll = poll(each, mayClose).put("sender", Ids.user(each.id().author()));
      each.tally().ballots().getOrDefault(user, List.of()).forEach(poll.putArray("own")::add);
      polls.add(poll.put("may_close", mayClose));
    }
    return json;
  }

  /** Those that wait keep their places, so that none moves under her finger. */
  private List<Question> inTheChairsOrder() {
    List<Question> questions = new ArrayList<>(stage.questions());
    questions.sort(
        Comparator.<Question, Status>comparing(stage::statusOf)
            .thenComparing(each -> each.status() == Status.WAITING ? 0 : -each.votes().size())
            .thenComparing(Question::order));
    return questions;
  }

  private ObjectNode question(Question question, UserId reader, boolean isChair) {
    ObjectNode json = head(question).put("sender", Ids.user(question.id().author()));
    json.put("text", question.words()).put("votes", question.votes().size());
    if (isChair || !question.tags().isUnnamed()) json.put("name", nameOf(question));
    if (question.tags().isUnnamed()) json.put("is_unnamed", true);
    Mark mark = question.status().isOnScreen() ? question.mark() : null;
    if (mark != null && !question.words().equals(question.approvedWords()))
      json.put("approved_text", question.approvedWords());
    if (isChair) {
      json.put("version", Mark.versionOf(nameDigestOf(question), question.edit()));
      if (mark != null)
        json.put("approved_version", Mark.versionOf(mark.nameDigest(), mark.edit()));
    }
    for (Reaction vote : question.votes().getOrDefault(reader, List.of()))
      json.withArrayProperty("own_votes").add(Ids.event(vote.id()));
    return json;
  }

  private ObjectNode poll(TalliedPoll item, boolean seesHidden) {
    Tally tally = item.tally();
    boolean isClosed = tally.closing() != null;
    ObjectNode json = head(item).put("question", item.poll().question());
    item.poll().choices().forEach(json.putArray("choices")::add);
    json.put("max", item.poll().tags().choicesMax()).put("hidden", item.poll().tags().isHidden());
    json.put("voters", tally.ballots().size()).put("closed", isClosed);
    if (isClosed || seesHidden || !item.poll().tags().isHidden())
      tally.counts().forEach(json.putArray("counts")::add);
    return json.put("drift", Ids.word(tally.drift()));
  }

  private ObjectNode head(StageItem item) {
    return Json.object()
        .put("event_id", Ids.event(item.id()))
        .put("status", Ids.word(stage.statusOf(item)));
  }

  private String nameOf(StageItem item) {
    Person person = names.of(item.id().author());
    return person == null ? item.id().author().toString() : person.name();
  }

  /** Of the name as it was chosen: whether it gets a number differs from node to node. */
  private String nameDigestOf(StageItem item) {
    return Mark.digestOf(Objects.toString(chairs.history().displayName(item.id().author()), ""));
  }
}
