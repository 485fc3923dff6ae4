package harbor.room.model;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.VerifyingKey;
import harbor.room.state.Verdict;
import java.io.IOException;
import java.io.InputStream;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;

/**
 * Reads a story that once showed a fault, and that its seed no longer tells.
 *
 * <p>A line has an event in Base64, its room, and its signer's key in Base64. That of an honest
 * event goes on with its first verdict, and what its author saw as LINE=VERDICT, counting from 0.
 */
final class RecordedStory {
  private RecordedStory() {}

  static Story named(String name) throws IOException {
    Story story = new Story();
    try (InputStream file =
        new GZIPInputStream(
            requireNonNull(RecordedStory.class.getResourceAsStream(name + ".story.gz")))) {
      new String(file.readAllBytes(), US_ASCII)
          .lines()
          .forEach(line -> add(List.of(line.split(" ", -1)), story));
    }
    return story;
  }

  private static void add(List<String> fields, Story story) {
    Event event = Event.decode(Base64.getDecoder().decode(fields.get(0)));
    story.events.add(event);
    story.rooms.put(event, EventId.parse(fields.get(1)));
    story.witness.saw(event, new VerifyingKey(Base64.getDecoder().decode(fields.get(2))));
    if (fields.size() == 3) return;
    story.firstVerdicts.put(event, Verdict.valueOf(fields.get(3)));
    Map<Event, Verdict> sight = new LinkedHashMap<>();
    for (String seen : fields.subList(4, fields.size())) {
      String[] pair = seen.split("=", -1);
      sight.put(story.events.get(Integer.parseInt(pair[0])), Verdict.valueOf(pair[1]));
    }
    story.sights.put(event, sight);
  }
}
