package harbor.cli.venue.plan;

import java.util.List;

/**
 * A room of the venue file, or of its programme.
 *
 * @param topic the venue file's, which may be empty
 * @param talks those that are discussed in it
 * @param isListed whether the venue file has it, and not the programme alone
 * @param topicOfTalks for a room to which neither the file nor the app gives one
 */
public record RoomPlan(
    Place place,
    boolean isAnnouncements,
    String name,
    String topic,
    List<Holder> moderators,
    List<Talk> talks,
    boolean isListed,
    String topicOfTalks) {
  RoomPlan(
      Place place, boolean isAnnouncements, String name, String topic, List<Holder> moderators) {
    this(place, isAnnouncements, name, topic, moderators, List.of(), true, "");
  }

  RoomPlan holding(List<Talk> held, String usualTopic) {
    return new RoomPlan(
        place, isAnnouncements, name, topic, moderators, held, isListed, usualTopic);
  }
}
