package harbor.node.story;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Body;
import harbor.room.event.Event;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

/** What a gateway of release 7a7a5428 restored stays. src/test/releases has the recorder. */
class StoredKeepsTest {
  @Test
  void allThatItsKeepsAndPardonsShowedIsStillShownUnfolded() throws IOException {
    int pardons = 0;
    for (String history : read()) {
      Conference venue = new Conference(5);
      Peer phone = new Peer(venue, venue.organiser);
      List<Event> events = new ArrayList<>();
      List<Event> shown = new ArrayList<>();
      for (String word : history.split(" ", -1)) {
        Event event = Event.decode(HexFormat.of().parseHex(word.replace("*", "")));
        events.add(event);
        if (word.startsWith("*")) shown.add(event);
        if (event instanceof RoomEvent signed
            && signed.body() instanceof Body.Keep keep
            && keep.lists(venue.creation.id())) pardons++;
      }

      events.sort(Comparator.comparing(each -> each.kind() != Kind.ENROLMENT));
      events.forEach(phone::publish);
      phone.restart();

      assertThat(shown).isNotEmpty();
      assertThat(phone.timeline()).containsAll(shown);
    }
    assertThat(pardons).isGreaterThanOrEqualTo(12);
  }

  private static List<String> read() throws IOException {
    InputStream file = StoredKeepsTest.class.getResourceAsStream("keeps-7a7a5428.txt.gz");
    try (InputStream text = new GZIPInputStream(requireNonNull(file))) {
      return new String(text.readAllBytes(), UTF_8).lines().toList();
    }
  }
}
