package harbor.lab.drive;

import static harbor.lab.Scenarios.befalls;
import static harbor.lab.Scenarios.chat;
import static harbor.lab.Scenarios.hall;
import static harbor.lab.Scenarios.send;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.air.Air;
import harbor.lab.record.Line;
import harbor.lab.scenario.Scenario;
import harbor.lab.scenario.Step;
import harbor.lab.setup.Setup;
import harbor.lab.time.Agenda;
import harbor.lab.time.Micros;
import harbor.node.store.MemoryStore;
import harbor.room.event.EventId;
import harbor.room.event.Notary;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The rules of a run, on machines that do as the test says. The one under watch is ben's. */
class DirectorTest {
  private static final EventId EVENT = new EventId(1, 2, 3);

  private final Agenda agenda = new Agenda(-60 * Micros.SECOND);
  private final List<Line> lines = new ArrayList<>();
  private final Puppet ben = new Puppet();
  private EventId talk = EventId.VENUE;

  @Test
  void aStepIsTriedEachSecondWhileTheNodeCatchesUpAndIsNotOvertaken() {
    ben.catchingUpUntil = 3.5;

    begin(send(1, "ben", "m1"), chat(2, "ben", "leave"));
    runUntil(10);

    assertThat(lines)
        .containsExactly(
            new Line.Run(0, Line.Mode.SIMULATED),
            new Line.Sent(4, "ben", "m1", 150, 3.5, null),
            new Line.Done(4, "ben", 1));
  }

  @Test
  void eachStepGivesUpTwoMinutesAfterItsOwnTime() {
    ben.catchingUpUntil = 200;

    begin(send(1, "ben", "m1"), send(11, "ben", "m2"));
    runUntil(200);

    assertThat(linesOf(Line.Refused.class))
        .containsExactly(
            new Line.Refused(121, "ben", 0, "still catching up"),
            new Line.Refused(131, "ben", 1, "still catching up"));
  }

  @Test
  void aNodeThatIsOffSkipsItsStepsAndForgetsThoseThatWaited() {
    ben.catchingUpUntil = 4;

    begin(
        send(1, "ben", "m1"),
        befalls(1.5, "ben", "kill"),
        send(2, "ben", "m2"),
        befalls(3, "ben", "start"),
        send(5, "ben", "m3"));
    runUntil(10);

    assertThat(linesOf(Line.Sent.class)).extracting(Line.Sent::id).containsExactly("m3");
  }

  @Test
  void aMessageGoesAsAReplyOnlyWhileItsTargetIsShown() {
    String reply = "'reply_to': 'm1'";
    begin(
        send(1, "ana", "m1"),
        send(2, "ben", "early", reply),
        send(4, "ben", "timely", reply),
        befalls(5, "ben", "wipe"),
        send(6, "ben", "forgetful", reply));

    runUntil(3);
    ben.screen().shows("text of m1", EVENT);
    runUntil(10);

    assertThat(linesOf(Line.Sent.class))
        .extracting(Line.Sent::replyTo)
        .containsExactly(null, null, "m1", null);
    assertThat(ben.calls).contains("step 2 answers " + EVENT);
  }

  @Test
  void onlyChangesOnTheScreenAreRecorded() {
    begin(send(-5, "ana", "old"), send(1, "ana", "m1"));
    runUntil(2);

    for (int i = 0; i < 2; i++) {
      ben.screen().shows("text of old", EVENT);
      ben.screen().shows("text of m1", EVENT);
      ben.screen().shows("a stranger's text", EVENT);
    }
    for (int i = 0; i < 2; i++) ben.screen().withdraws("text of m1");

    assertThat(lines.get(0)).isEqualTo(new Line.Run(-5, Line.Mode.SIMULATED));
    assertThat(linesOf(Line.Shown.class))
        .containsExactly(
            new Line.Shown(2, "ben", "m1"), new Line.Shown(2, "ben", "a stranger's text"));
    assertThat(linesOf(Line.Hidden.class)).containsExactly(new Line.Hidden(2, "ben", "m1"));
  }

  @Test
  void aSenderThatIsToBeDestroyedGoesTheMomentItsMessageHasLeftAndForGood() {
    begin(send(1, "ben", "m1", "'destroy_on_left': true"), befalls(5, "ben", "start"));
    runUntil(2);

    ben.screen().showsLeft("text of m1");
    assertThat(ben.calls).endsWith("kill", "wipe");
    runUntil(200);

    assertThat(ben.calls).endsWith("kill", "wipe");
    assertThat(linesOf(Line.Left.class)).containsExactly(new Line.Left(2, "ben", "m1"));
  }

  @Test
  void viewsAreWrittenAfterAStartEachMinuteAndAtTheEnd() {
    Director director =
        begin(
            send(1, "ben", "m1"),
            befalls(10, "ben", "kill"),
            befalls(20, "ben", "start"),
            befalls(100, "ben", "pause"),
            befalls(130, "ben", "resume"));
    ben.texts = List.of("text of m1", "not from a step");

    runUntil(199);
    assertThat(director.isOver()).isFalse();
    runUntil(200);

    assertThat(director.isOver()).isTrue();
    assertThat(linesOf(Line.View.class))
        .filteredOn(view -> view.node().equals("ben"))
        .allSatisfy(view -> assertThat(view.messages()).containsExactly("m1", "not from a step"))
        .allSatisfy(view -> assertThat(view.texts()).startsWith("cf28ffe037f7082a"))
        .extracting(Line.View::t)
        .containsExactly(20.0, 60.0, 180.0, 200.0);
  }

  @Test
  void aGapIsRecordedWheneverItsEndMoves() {
    begin(send(1, "ana", "m1"), send(2, "ana", "m2"));
    runUntil(5);

    for (String id : new String[] {null, "m2", "m2", "m1", null, null}) {
      ben.screen().showsWholeFrom(talk, id == null ? null : "text of " + id);
    }

    assertThat(linesOf(Line.Window.class))
        .containsExactly(
            new Line.Window(5, "ben", "talk", "m2"),
            new Line.Window(5, "ben", "talk", "m1"),
            new Line.Window(5, "ben", "talk", null));
  }

  @Test
  void aGreatCrowdIsSwitchedOnInTurnOverTwentySeconds() {
    List<String> crowd = IntStream.range(0, 399).mapToObj(i -> "p" + i).collect(toList());
    crowd.add("ben");
    String json =
        """
        {"name": "crowd", "duration_s": 1, "nodes": [%s], "steps": [],
         "rooms": [{"id": "talk", "creator": "ben", "members": []}],
         "cells": [{"id": "hall", "kind": "bluetooth", "mode": "broadcast", "nodes": ["%s"],
                    "channel_kbit": 1000, "link_kbit": 100, "rtt_ms": 2000, "loss": 0, "mtu": 244}]}
        """;
    String nodes =
        crowd.stream()
            .map("{\"id\": \"%s\", \"role\": \"phone\"}"::formatted)
            .collect(joining(","));

    begin(Scenario.parse(json.formatted(nodes, String.join("\",\"", crowd))));

    runUntil(-41);
    assertThat(ben.calls).isEmpty();
    runUntil(-40);
    assertThat(ben.calls).containsExactly("start");
  }

  private Director begin(String... steps) {
    return begin(hall(steps));
  }

  private Director begin(Scenario scenario) {
    Setup setup = new Setup(scenario, 1_800_000_000_000L, new MemoryStore(), Notary.PLAIN);
    talk = setup.room("talk");
    Air air = new Air(scenario, agenda, new SplittableRandom(1));
    Director director =
        new Director(
            scenario,
            setup,
            air,
            agenda,
            n -> n.id().equals("ben") ? ben : new Puppet(),
            lines::add);
    director.begin(Line.Mode.SIMULATED);
    return director;
  }

  private void runUntil(double seconds) {
    agenda.runUntil(Micros.ofSeconds(seconds));
  }

  private <L extends Line> List<L> linesOf(Class<L> type) {
    return lines.stream().filter(type::isInstance).map(type::cast).toList();
  }

  private final class Puppet implements Machine {
    final List<String> calls = new ArrayList<>();
    List<String> texts = List.of();
    double catchingUpUntil;
    private @Nullable Screen screen;

    Screen screen() {
      return Objects.requireNonNull(screen);
    }

    @Override
    public void start(Screen started) {
      screen = started;
      calls.add("start");
    }

    @Override
    public void kill() {
      calls.add("kill");
    }

    @Override
    public void setPaused(boolean paused) {}

    @Override
    public void snapshot() {}

    @Override
    public void restore() {}

    @Override
    public void wipe() {
      calls.add("wipe");
    }

    @Override
    public void setDiskFull(boolean full) {}

    @Override
    public void act(Step.Chat step, @Nullable EventId replyTo, Outcome outcome) {
      calls.add("step " + step.index() + " answers " + replyTo);
      if (agenda.nowSeconds() < catchingUpUntil) outcome.stillCatchingUp();
      else outcome.confirmed(150, 3.5);
    }

    @Override
    public void look(Consumer<List<RoomSight>> onSeen) {
      onSeen.accept(List.of(new RoomSight(talk, texts, 2, List.of(), null, "state")));
    }
  }
}
