package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.store.Delivery;
import harbor.node.story.Line.Quality;
import harbor.room.Action;
import harbor.room.event.BlobId;
import harbor.room.event.RoomEvent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files between a hall and the home server, on thin lines and in backlogs. */
class FileTransferTest extends FileStory {
  private record Venue(Peer hall, Peer home, Line line) {}

  @Test
  void onePictureCrossesAThinLineOnce() {
    Venue venue = connect(Quality.THIN);

    awaitAtHome(venue, List.of(send(venue.hall, draw(250_000))), 40_000);

    assertThat(venue.line.fileBytes).isLessThan(275_000);
  }

  @Test
  void aBacklogArrivesFileByFileAndAReaderDoesNotWaitForIt() {
    Venue venue = connect(Quality.GOOD);
    List<RoomEvent> backlog = backlog(venue, 40, 500_000);

    conference.within(30_000, () -> backlog.stream().anyMatch(each -> keeps(venue.home, each)));
    byte[] picture = draw(50_000);
    send(venue.hall, picture);
    assertThat(millisToFetch(venue.home, picture, false)).isLessThan(10_000);

    awaitAtHome(venue, backlog, 130_000);
    assertThat(venue.line.fileBytes).isLessThan(21_000_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void aBacklogCrossesTheWorstLineAndTalkGoesOn(long seed) {
    conference = new Conference(seed);
    Venue venue = connect(Quality.WORST);
    List<RoomEvent> backlog = backlog(venue, 20, 250_000);
    conference.within(120_000, () -> venue.line.fileBytes > 50_000);

    List<Long> waits = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      RoomEvent talk = venue.hall.post("talk " + i);
      long since = conference.steadyMillis();
      conference.within(60_000, () -> venue.home.holds(talk));
      waits.add(conference.steadyMillis() - since);
      conference.pass(3_000);
    }

    awaitAtHome(venue, backlog, 1_500_000);
    assertThat(venue.line.fileBytes).isLessThan(6_000_000);
    Collections.sort(waits);
    assertThat(waits.get(waits.size() * 95 / 100)).isLessThan(10_000);
  }

  @Test
  void manyReadersOfDifferentPicturesShareAThinLineWithNoRepeats() {
    Venue venue = connect(Quality.THIN);
    List<byte[]> pictures = Stream.generate(() -> draw(100_000)).limit(30).toList();
    for (byte[] each : pictures) of(venue.home).upload(each, venue.home.device.user()).join();
    List<BlobId> wanted = new ArrayList<>(pictures.stream().map(BlobId::of).toList());

    for (int second = 0; second < 360; second++) {
      wanted.removeIf(each -> of(venue.hall).want(each, each.toString(), false, 0).isDone());
      conference.pass(1_000);
    }

    assertThat(wanted).isEmpty();
    assertThat(venue.line.fileBytes).isLessThan(3_900_000);
  }

  @Test
  void aFileGoesOnFromWhereItsLineBroke() {
    Venue venue = connect(Quality.THIN);
    RoomEvent message = send(venue.hall, draw(2_000_000));

    for (int i = 1; i <= 4; i++) {
      long bytes = i * 400_000L;
      conference.within(120_000, () -> venue.line.fileBytes > bytes);
      venue.line.cut();
      conference.pass(180_000);
      venue.line.mend();
    }

    awaitAtHome(venue, List.of(message), 120_000);
    assertThat(venue.line.fileBytes).isLessThan(2_200_000);
  }

  @Test
  void oneReadersSearchesForMadeUpFilesStopNobodyElses() {
    Venue venue = connect(Quality.GOOD);
    byte[] picture = draw(50_000);
    of(venue.hall).upload(picture, venue.hall.device.user()).join();
    for (int i = 0; i < 1_200; i++) {
      var unused = of(venue.home).want(BlobId.of(draw(100)), "mal", false, 0);
      conference.pass(5);
    }

    assertThat(millisToFetch(venue.home, picture, false)).isLessThan(3_000);
    awaitAtHome(venue, List.of(send(venue.hall, draw(50_000))), 5_000);
  }

  private Venue connect(Quality quality) {
    Peer home = open(conference.home());
    Peer hall = open(conference.gateway("hall"));
    Line line = new Line(conference, hall, home, quality);
    conference.pass(60_000);
    hall.act(new Action.Join());
    return new Venue(hall, home, line);
  }

  private List<RoomEvent> backlog(Venue venue, int count, int size) {
    venue.line.cut();
    conference.pass(10_000);
    List<RoomEvent> all = Stream.generate(() -> send(venue.hall, draw(size))).limit(count).toList();
    venue.line.mend();
    return all;
  }

  private void awaitAtHome(Venue venue, List<RoomEvent> messages, long millis) {
    conference.within(
        millis,
        () ->
            messages.stream()
                .allMatch(each -> deliveryAt(venue.hall, each) == Delivery.REACHED_HOME));
    assertThat(messages).allMatch(each -> keeps(venue.home, each));
  }
}
