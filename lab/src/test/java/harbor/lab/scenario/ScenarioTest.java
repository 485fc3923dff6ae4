package harbor.lab.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.lab.json.BadFile;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioTest {
  private static final String TINY =
      """
      {"name": "tiny", "seed": 7, "duration_s": 60, "a key from the future": [1],
       "nodes": [{"id": "home", "role": "home"}, {"id": "p1", "role": "phone", "fresh": true},
                 {"id": "p2", "role": "phone", "clock_skew_s": -90}],
       "cells": [{"id": "hall", "kind": "bluetooth", "mode": "broadcast", "nodes": ["p1", "p2"],
                  "channel_kbit": 1000, "link_kbit": 100, "rtt_ms": 2000, "loss": 0.1, "mtu": 244},
                 {"id": "net", "kind": "internet", "nodes": [], "link_kbit": 9, "rtt_ms": 80, "loss": 0}],
       "rooms": [{"id": "r1", "creator": "home", "moderators": ["p1"], "members": ["p2"]}],
       "steps": [{"at": 1, "do": "send", "node": "p1", "room": "r1", "id": "m1", "text": "hello"},
                 {"at": 2, "do": "tune", "cell": "hall", "loss": 0.5},
                 {"at": 3, "do": "tune", "cell": "hall", "burst": 3},
                 {"at": 4, "do": "fill_disk", "nodes": ["p2"]},
                 {"at": 9, "do": "send", "node": "p2", "room": "r1", "id": "m2", "text": "hi", "reply_to": "m1"}],
       "expect": [{"check": "latency", "from": 5}]}
      """;

  private static final String FLOORS =
      """
      {"name": "floors", "duration_s": 60, "rooms": [],
       "nodes": [{"id": "p1", "role": "phone", "xy": [1, 2], "pocket": true}, {"id": "p2", "role": "phone"}],
       "cells": [{"id": "a", "kind": "bluetooth", "mode": "both", "nodes": ["p1"], "range_m": 15, "fringe_m": 20,
                  "channel_kbit": 1000, "link_kbit": 100, "rtt_ms": 2000, "loss": 0.1, "mtu": 100},
                 {"id": "b", "kind": "bluetooth", "nodes": [], "mode":"both", "range_m": 9, "broadcast_kbit": 18, "broadcast_ms": 145,
                  "channel_kbit": 1000, "link_kbit": 100, "rtt_ms": 2000, "loss": 0.1, "mtu": 100}],
       "steps": [{"at": 1, "do": "walk", "node": "p1", "to": [5, 6], "for_s": 4},
                 {"at": 2, "do": "unpocket", "nodes": ["p1"]},
                 {"at": 3, "do": "exit", "cell": "a", "nodes": ["p1"]},
                 {"at": 3, "do": "enter", "cell": "b", "nodes": ["p1"]}]}
      """;

  @Test
  void floorsHavePlacesWalksAndPockets() {
    Scenario scenario = Scenario.parse(FLOORS);

    assertThat(scenario.cells().stream().map(CellSpec::floor))
        .containsExactly(
            new FloorSpec(15, 20, true, Double.POSITIVE_INFINITY, 0),
            new FloorSpec(9, 9, true, 18, 145));
    assertThat(scenario.nodes().get(0).pocket()).isTrue();
    assertThat(scenario.steps()).contains(new Step.Pocket(2, List.of("p1"), false));
    assertThat(new Places(scenario).of("p1", 3.9)).isEqualTo(new Point(3, 4));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          "range_m": 15,  | ``                        | cells[0].fringe_m: only for a floor, which has a range_m
          "range_m": 9,   | ``                        | cells[1].broadcast_kbit: only for a floor, which has a range_m
          "range_m": 15, "fringe_m": 20, | ``         | cells[0].mode: 'both' is only for a floor, which has a range_m
          "fringe_m": 20  | "fringe_m": 14            | cells[0].fringe_m: 14 is below 15.0
          "fringe_m": 20  | "pairs": []               | cells[0].pairs: not on a floor, where distance decides
          "bluetooth"     | "wifi"                    | cells[0].range_m: only for Bluetooth
          "both"          | "unicast"                 | cells[0].mode: 'unicast' is none of broadcast, both
          "mode":"both"   | "mode": "broadcast"       | cells[1].kind: its mode and mtu must be those of cell 'a'
          "nodes": []     | "nodes": ["p2"]           | cells[1].nodes: 'p2' has no xy
          "node": "p1"    | "node": "p2"              | steps[0].node: 'p2' has no xy
          [5, 6]          | [5]                       | steps[0].to: expected [x, y]
          "exit"          | "enter"                   | steps[3].nodes: 'p1' stands on the floor 'a' already
          "exit"          | "tune", "range_m": 5      | steps[2].range_m: cannot be tuned
          """)
  void aFloorThatCannotBeHonouredIsAnError(String right, String wrong, String message) {
    assertThatThrownBy(() -> Scenario.parse(FLOORS.replace(right, wrong)))
        .isInstanceOf(BadFile.class)
        .hasMessage(message);
  }

  @Test
  void stepsComeInOrderWithWhatTheFileLeavesOutFilledIn() {
    Scenario scenario = Scenario.parse(TINY);

    assertThat(scenario.steps())
        .containsExactly(
            new Step.Chat(1, 0, "p1", "r1", new Deed.Send("m1", "hello", null, false)),
            new Step.Tune(2, "hall", new Conditions(1000, 100, 2000, 0.5, 0)),
            new Step.Tune(3, "hall", new Conditions(1000, 100, 2000, 0.5, 3)),
            new Step.Fault(4, Step.Fault.Kind.FILL_DISK, List.of("p2")),
            new Step.Chat(9, 4, "p2", "r1", new Deed.Send("m2", "hi", "m1", false)));
    assertThat(scenario.expectations()).containsExactly(new Expectation.Latency(5, 60, 0.9));
    assertThat(scenario.rooms().get(0).founders()).containsExactly("home", "p2", "p1");
  }

  @Test
  void aGzippedFileReadsTheSame(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("tiny.json.gz");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
      out.write(TINY.getBytes(UTF_8));
    }
    assertThat(Scenario.read(file)).isEqualTo(Scenario.parse(TINY));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          "fill_disk"        | "dance"          | steps[3].do: unknown step 'dance'
          "fill_disk"        | "restore"        | steps[3].nodes: a restore needs an earlier snapshot
          "at": 4            | "at": 0          | steps[3].at: steps must be sorted by time
          "at": 9            | "at": 61         | steps[4].at: after the scenario's end
          "at": 9            | "at": "9"        | steps[4].at: expected a number, not "9"
          "node": "p2"       | "node": "p3"     | steps[4].node: unknown node 'p3'
          "reply_to": "m1"   | "reply_to": "m0" | steps[4].reply_to: unknown message 'm0'
          "id": "m2"         | "id": "m1"       | steps[4].id: a second message 'm1'
          "text": "hi"       | "text": "hello"  | steps[4].text: a second message with the text 'hello'
          "loss": 0.5        | "loss": 2        | steps[1].loss: 2 is above 1.0
          "mtu": 244         | "mut": 244       | cells[0].mtu: missing
          "broadcast"        | "shout"          | cells[0].mode: 'shout' is none of broadcast, unicast
          "role": "phone"    | "role": "home"   | nodes: more than one home server
          "latency"          | "speed"          | expect[0].check: unknown check 'speed'
          """)
  void aWrongValueIsNamedWithItsPlace(String right, String wrong, String message) {
    assertThatThrownBy(() -> Scenario.parse(TINY.replace(right, wrong)))
        .isInstanceOf(BadFile.class)
        .hasMessage(message);
  }
}
