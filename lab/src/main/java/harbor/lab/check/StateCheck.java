package harbor.lab.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import harbor.lab.record.Line;
import harbor.lab.scenario.Deed;
import harbor.room.wire.Sha256;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Predicate;

/** A room's final view has the texts, members, bans and topic that the steps call for. */
record StateCheck(Evidence run, Findings findings, Line.View view) {
  void check() {
    Acts acts = run.acts(view.room());
    checkMessages(acts);
    if (!run.plan.room(view.room()).followed()) checkMembers(acts);
    for (String user : run.plan.nodes()) {
      if (acts.subjects().contains(user) || view.banned().contains(user)) checkBans(acts, user);
    }
    checkTopic(acts);
  }

  private void checkMessages(Acts acts) {
    List<Message> messages =
        view.messages().stream().flatMap(id -> run.plan.message(id).stream()).toList();
    String texts = messages.stream().map(message -> message.text() + "\n").collect(joining());
    if (!HexFormat.of().formatHex(Sha256.of(texts.getBytes(UTF_8))).equals(view.texts())) {
      findings.broken(Promise.TEXTS_INTACT, view.room());
    }
    if (!messages.stream().allMatch(message -> message.room().equals(view.room()))) {
      findings.broken(Promise.MESSAGES_IN_THEIR_ROOM, view.room());
    }
    if (messages.stream().map(Message::sender).anyMatch(acts::onlyReads)) {
      findings.broken(Promise.READERS_DO_NOT_POST, view.room());
    }
  }

  private void checkMembers(Acts acts) {
    Predicate<String> isUnsure =
        user -> acts.on(user).stream().anyMatch(act -> act.removes() || !act.sure());
    long unsure = acts.subjects().stream().filter(isUnsure).count();
    long sure = acts.members().keySet().stream().filter(isUnsure.negate()).count();
    if (view.joined() < sure || view.joined() > sure + unsure) {
      findings.broken(Promise.MEMBERS_RIGHT, view.room(), view.joined(), "for", sure);
    }
  }

  private void checkBans(Acts acts, String user) {
    // After an unban either outcome may be right, depending on who had seen what.
    if (acts.on(user).stream().anyMatch(act -> act.is(Deed.Unban.class))) return;
    List<Act> bans = acts.on(user).stream().filter(act -> act.is(Deed.Ban.class)).toList();
    if (!view.banned().contains(user)) {
      if (bans.stream().anyMatch(acts::binds)) findings.broken(Promise.BANS_HOLD, user);
    } else if (bans.isEmpty()) {
      findings.broken(Promise.NO_BAN_WITHOUT_CAUSE, user);
    } else {
      double bannedBy = bans.stream().mapToDouble(Act::doneBy).max().orElseThrow();
      for (String id : view.messages()) {
        if (wasSentAfter(id, user, bannedBy)) findings.broken(Promise.BANNED_REJECTED, id);
      }
    }
  }

  private boolean wasSentAfter(String id, String user, double t) {
    return run.plan
        .message(id)
        .map(message -> message.sender().equals(user) && message.at() > t)
        .or(() -> run.plan.attackBehind(id).map(it -> it.node().equals(user) && it.at() > t))
        .orElse(false);
  }

  private void checkTopic(Acts acts) {
    String topic = view.topic();
    boolean wasSet =
        topic != null
            && acts.onTopic().stream()
                .anyMatch(act -> act.step().deed().equals(new Deed.SetTopic(topic)));
    boolean rightlyUnset =
        (topic == null || topic.isEmpty()) && acts.onTopic().stream().noneMatch(acts::binds);
    if (!wasSet && !rightlyUnset) findings.broken(Promise.TOPIC_RIGHT, view.room());
  }
}
