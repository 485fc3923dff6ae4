package harbor.lab.check;

import harbor.lab.record.Line;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Ways to alter the story: one that breaks each promise, and some that only seem to. */
final class Doctor {
  private Doctor() {}

  /** The switch is whole, so a new promise does not compile until it has a record here. */
  static Story breaking(Promise promise) {
    Story story = new Story();
    return switch (promise) {
      case WHOLE_RECORD -> story.drop(Line.Cost.class, cost -> true);
      case STEPS_ANSWERED -> story.drop(Line.Refused.class, refused -> true);
      case NO_REFUSAL_WITHOUT_CAUSE -> refusingThanks(story);
      case REFUSED_APPEARS_NOWHERE -> story.showAt(21, "cy", "more");
      case ATTACKS_MADE ->
          story.change(Line.Attacked.class, it -> new Line.Attacked(it.t(), "eve", "fake", 2, 0));
      case NOTHING_LOST -> story.lose("sorry", "late");
      case FINAL_VIEWS -> {
        story.pages.removeIf(page -> page.node.equals("cy"));
        yield story;
      }
      case SAME_VIEWS -> story.onPage(100, "cy", page -> page.state = "another");
      case VIEWED_WAS_SHOWN ->
          story.drop(Line.Shown.class, it -> it.id().equals("sorry") && it.node().equals("late"));
      case NO_SWAPS -> story.onPage(30, "ana", page -> Collections.swap(page.messages, 2, 3));
      case TEXTS_INTACT -> story.inTalk(page -> page.texts = "garbled");
      case MESSAGES_IN_THEIR_ROOM -> {
        story.pages.stream()
            .filter(page -> page.t == 100 && page.room.equals("side"))
            .forEach(page -> page.messages.add(0, "welcome"));
        yield story;
      }
      case READERS_DO_NOT_POST -> {
        story.room("talk").put("followed", true);
        yield story;
      }
      case WINDOW_CLOSES ->
          Backlog.story().drop(Line.Window.class, it -> it.from() == null).withoutCatchingUp();
      case WINDOW_STARTS_SHOWN ->
          Backlog.story()
              .add(new Line.Window(40, "late", "talk", Backlog.old(Backlog.WINDOW_FROM)));
      case WINDOW_SKIPS_LONG ->
          Backlog.story()
              .add(new Line.Window(43, "late", "talk", Backlog.old(Backlog.MESSAGES - 1)));
      case WINDOW_WHOLE -> Backlog.story().showAt(42, "late", Backlog.old(Backlog.MESSAGES - 1));
      case RECENT ->
          Backlog.story()
              .expecting(Map.of("check", "recent", "nodes", List.of("late"), "within_s", 42));
      case MEMBERS_RIGHT -> story.inTalk(page -> page.joined = 5);
      case NO_BAN_WITHOUT_CAUSE -> story.inTalk(page -> page.banned.add("cy"));
      case BANS_HOLD -> keepingSpam(story).inTalk(page -> page.banned.clear());
      case BANNED_REJECTED -> keepingSpam(story);
      case TOPIC_RIGHT -> story.inTalk(page -> page.topic = null);
      case SENT_AS_REPLIES ->
          story.change(Line.Sent.class, it -> new Line.Sent(it.t(), it.node(), it.id(), 110, null));
      case REPLIES_FOLLOW -> story.showAt(41.5, "late", "answer");
      case SENDER_ORDER -> story.showAt(41.5, "late", "thanks");
      case ONLY_KNOWN_MESSAGES -> story.showAt(50, "cy", "ghost");
      case FORGERIES_REJECTED -> story.showAt(25, "cy", "fake.1");
      case NO_WITHDRAWAL_WITHOUT_CAUSE -> story.add(new Line.Hidden(50, "cy", "thanks"));
      case LEFT_TRUTHFUL -> story.add(new Line.Left(39, "late", "sorry"));
      case LEFT_IN_THE_END -> story.drop(Line.Left.class, left -> left.id().equals("sorry"));
      case SURVIVES_RESTART -> story.onPage(30, "ana", page -> page.messages.remove("thanks"));
      case SHOWN_TIMES_RIGHT ->
          story
              .expectingClocks(0)
              .change(
                  Line.Sent.class,
                  it ->
                      new Line.Sent(
                          it.t(), it.node(), it.id(), it.bytes(), it.t() + 6, it.replyTo()));
      case ORDER_FOLLOWS_TIME ->
          story
              .expectingClocks(2)
              .inTalk(
                  page -> {
                    if (page.t == 100) Collections.swap(page.messages, 2, 3);
                  });
      case LATENCY -> story.showAt(9.01, "cy", "thanks");
      case LINKS_SHAPED -> story.showAt(5.2, "home", "answer");
      case AIRTIME -> story.add(Story.air(30, "hall", 2000));
      case IDLE -> story.add(Story.air(80, "hall", 2000));
      case CAUGHT_UP -> story.showAt(50.1, "late", "thanks");
    };
  }

  /** Records with a blemish that the promises allow, by what excuses it. */
  static Map<String, Supplier<Story>> excused() {
    return Map.of(
        "a refusal while the disk is full",
        () ->
            refusingThanks(new Story()).fault(7, "fill_disk", "ana").fault(8.5, "free_disk", "ana"),
        "no answer from a node that goes down within 5 s",
        () -> breaking(Promise.STEPS_ANSWERED).fault(24, "kill", "dee").fault(50, "start", "dee"),
        "a message lost with its sender before it left",
        () -> destroyingTheLatecomer().drop(Line.Left.class, left -> left.id().equals("sorry")),
        "a message lost with its sender and a neighbour",
        () -> destroyingTheLatecomer().fault(60, "wipe", "gate"),
        "the newest talk first, in a window, with a reply to a message in the gap",
        Backlog::story,
        "a refusal of a reader's message, and any count of a followed room's members",
        Doctor::refusingAReader,
        "a forgery that only the forger shows",
        () -> new Story().showAt(22, "eve", "fake.0"),
        "a slow member who was paused",
        () -> breaking(Promise.CAUGHT_UP).fault(44, "pause", "late").fault(49, "resume", "late"),
        "a slow member who is shown the message at the very limit",
        () -> new Story().showAt(9, "cy", "thanks"),
        "fast messages on a link that was tuned",
        () ->
            breaking(Promise.LINKS_SHAPED)
                .step(Map.of("at", 4, "do", "tune", "cell", "hall", "rtt_ms", 100)));
  }

  /** The latecomer's message leaves, its phone is destroyed, and nobody ever shows it. */
  static Story destroyingTheLatecomer() {
    return new Story().lose("sorry", "late").fault(45, "destroy", "late");
  }

  /** The reply is listed before its question, though shown after it. */
  static Story listingTheAnswerFirst() {
    return new Story()
        .inTalk(
            page -> {
              page.messages.remove("answer");
              page.messages.add(0, "answer");
            });
  }

  private static Story refusingAReader() {
    Story story =
        new Story()
            .lose("sorry", "nobody")
            .drop(Line.Sent.class, sent -> sent.id().equals("sorry"))
            .drop(Line.Left.class, left -> left.id().equals("sorry"))
            .add(new Line.Refused(2.1, "late", 2, "no"))
            .inTalk(page -> page.joined = 2);
    story.room("talk").put("followed", true);
    return story;
  }

  private static Story refusingThanks(Story story) {
    return story
        .lose("thanks", "nobody")
        .drop(Line.Sent.class, sent -> sent.id().equals("thanks"))
        .drop(Line.Left.class, left -> left.id().equals("thanks"))
        .add(new Line.Refused(8.1, "ana", 5, "no"));
  }

  private static Story keepingSpam(Story story) {
    return story.showEverywhere(12, "spam").inTalk(page -> page.messages.add("spam"));
  }
}
