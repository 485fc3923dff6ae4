package harbor.node.story;

import harbor.room.Action;
import harbor.room.event.Event;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.identity.UserId;
import java.util.HexFormat;
import java.util.List;

/**
 * Prints the histories that StoredKeepsTest reads: one a line, each event in hex, and marked with a
 * star if it was a message that showed. Compile and run it against the classes and test classes of
 * release 7a7a5428, whose servers signed pardons, and gzip the output.
 */
public final class KeepsRecorder {
  public static void main(String[] arguments) {
    for (String first : List.of("kick", "mute", "ban"))
      for (String then : List.of("", "lift", "lift kick", "lift mute", "lift ban"))
        tell((first + " " + then).trim().split(" "));
  }

  private static void tell(String[] steps) {
    Conference venue = new Conference(5);
    Peer gateway = venue.gateway("gateway");
    Peer olga = new Peer(venue, venue.organiser);
    Peer ana = venue.member("ana");
    UserId user = ana.device.user();
    venue.meet(gateway, olga, ana);
    gateway.publish(olga.act(new Action.SetJoinRule(JoinRule.INVITE)));
    String last = "";
    for (String step : steps) {
      gateway.publish(ana.post("In time for " + step));
      Event late = ana.post("Late for " + step);
      venue.pass(5_000);
      if (step.equals("lift") && last.equals("ban")) gateway.publish(olga.act(new Action.Unban(user)));
      gateway.publish(
          olga.act(
              switch (step) {
                case "kick" -> new Action.Kick(user);
                case "mute" -> new Action.SetPower(PowerLevels.USUAL.with(user, -1));
                case "ban" -> new Action.Ban(user);
                default ->
                    last.equals("mute")
                        ? new Action.SetPower(PowerLevels.USUAL)
                        : new Action.Invite(user);
              }));
      venue.pass(5_000);
      gateway.publish(late);
      venue.pass(120_000);
      last = step;
    }
    List<Event> shown = gateway.timeline();
    StringBuilder line = new StringBuilder();
    for (var id : gateway.held().stream().sorted().toList()) {
      Event event = gateway.disk.events().held(id);
      line.append(shown.contains(event) ? " *" : " ").append(HexFormat.of().formatHex(event.bytes()));
    }
    System.out.println(line.substring(1));
  }
}
