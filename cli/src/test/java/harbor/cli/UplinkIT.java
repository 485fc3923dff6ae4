package harbor.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.lab.record.Line;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The uplink fails, on real processes. The phones on the Wi-Fi lose their own streams with it. Two
 * others have mobile data, and the nearer is killed while it is the bridge. The line never returns,
 * so all that crosses has crossed through a phone.
 */
@Timeout(value = 600, threadMode = SEPARATE_THREAD)
class UplinkIT {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String STORY =
      """
      {'name': 'bridge', 'seed': 1, 'duration_s': 110,
       'nodes': [{'id': 'home', 'role': 'home'}, {'id': 'remote', 'role': 'phone'},
                 {'id': 'g0', 'role': 'gateway'}, {'id': 'g1', 'role': 'gateway'},
                 {'id': 'w0', 'role': 'phone'}, {'id': 'w1', 'role': 'phone'},
                 {'id': 'between', 'role': 'phone'},
                 {'id': 'near', 'role': 'phone'}, {'id': 'far', 'role': 'phone'}],
       'cells': [{'id': 'wifi', 'kind': 'wifi', 'mode': 'unicast', 'channel_kbit': 20000,
                  'link_kbit': 1000, 'rtt_ms': 20, 'loss': 0.1, 'mtu': 1400,
                  'nodes': ['g0', 'g1', 'w0', 'w1'],
                  'pairs': [['g0', 'g1'], ['g0', 'w0'], ['g0', 'w1'], ['g1', 'w0'], ['g1', 'w1']]},
                 {'id': 'floor', 'kind': 'bluetooth', 'mode': 'unicast', 'channel_kbit': 1000,
                  'link_kbit': 100, 'rtt_ms': 300, 'loss': 0.1, 'mtu': 244,
                  'nodes': ['w0', 'between', 'near', 'far'],
                  'pairs': [['w0', 'near'], ['w0', 'between'], ['between', 'far']]},
                 {'id': 'uplink', NET, 'nodes': ['g0', 'g1', 'w0', 'w1']},
                 {'id': 'abroad', NET, 'nodes': ['remote']},
                 {'id': 'mobile', NET, 'nodes': []}],
       'rooms': [{'id': 'other', 'creator': 'home', 'members': []},
                 {'id': 'apart', 'creator': 'remote', 'members': ['w1', 'g1']}],
       'expect': [{'check': 'caught_up', 'since': 20, 'within_s': 30},
                  {'check': 'caught_up', 'since': 55, 'within_s': 30},
                  {'check': 'caught_up', 'since': 90, 'within_s': 15}]}"""
          .replace("NET", "'kind': 'internet', 'link_kbit': 1000, 'rtt_ms': 120, 'loss': 0.01");

  @TempDir Path folder;

  @Test
  void theTwoHalvesStayOneConversationThoughTheBridgingPhoneIsKilled() throws Exception {
    LabRun run = new LabRun(writeStory(), folder, Path.of("target/processes/uplink"));

    try (Launched lab = run.start()) {
      LabRun.assertSucceeds(lab);
    }

    run.assertTheRefereePasses(run.scenario);
    assertThat(run.all(Line.Shown.class))
        .filteredOn(shown -> shown.node().equals("remote") && shown.id().startsWith("live"))
        .extracting(Line.Shown::id)
        .contains("live11", "live55", "live89");
  }

  private Path writeStory() throws IOException {
    List<ObjectNode> steps = new ArrayList<>();
    // So much that phones hold only their own rooms.
    for (int i = 0; i < 4_500; i++) steps.add(send(10 * i - 46_000, "home", "other", "past" + i));
    for (int at = 1; at < 90; at++)
      steps.add(send(at, at % 2 == 0 ? "remote" : "w1", "apart", "live" + at));
    steps.add(parse("{'at': 10, 'do': 'exit', 'cell': 'uplink', 'nodes': ['g0','g1','w0','w1']}"));
    steps.add(parse("{'at': 20, 'do': 'enter', 'cell': 'mobile', 'nodes': ['near', 'far']}"));
    steps.add(parse("{'at': 55, 'do': 'destroy', 'nodes': ['near']}"));
    steps.sort(Comparator.comparingInt(step -> step.path("at").asInt()));
    ObjectNode story = parse(STORY);
    ArrayNode all = story.putArray("steps");
    steps.forEach(all::add);
    Path file = folder.resolve("bridge.json");
    JSON.writeValue(file.toFile(), story);
    return file;
  }

  private static ObjectNode send(int at, String node, String room, String id) throws IOException {
    return parse(
        "{'at': %d, 'do': 'send', 'node': '%s', 'room': '%s', 'id': '%s', 'text': 'about %<s'}"
            .formatted(at, node, room, id));
  }

  private static ObjectNode parse(String json) throws IOException {
    return (ObjectNode) JSON.readTree(json.replace('\'', '"'));
  }
}
