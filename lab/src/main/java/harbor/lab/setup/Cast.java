package harbor.lab.setup;

import harbor.lab.scenario.Deed;
import harbor.lab.scenario.NodeSpec;
import harbor.room.Action;
import harbor.room.event.Body;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.PowerLevels;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A scenario's venue, and a badge and a device for each node. Users are numbered from 1, in the
 * order of the nodes. The keys follow from a seed, so they are fit only for the lab.
 */
public final class Cast {
  private final List<NodeSpec> nodes;
  private final SigningKey organiser;
  private final Venue venue;
  private final Map<String, Device> devices = new HashMap<>();
  private final Map<String, PrintedBadge> badges = new HashMap<>();

  public Cast(List<NodeSpec> nodes, Random random) {
    this.nodes = nodes;
    organiser = SigningKey.generate(random);
    venue = new Venue(organiser.verifyingKey());
    for (NodeSpec node : nodes) {
      UserId user = new UserId(devices.size() + 1);
      PrintedBadge badge = PrintedBadge.issue(organiser, user, roleOf(node), node.id(), random);
      badges.put(node.id(), badge);
      devices.put(node.id(), Device.enrol(badge, SigningKey.generate(random)));
    }
  }

  public Venue venue() {
    return venue;
  }

  public Device device(String node) {
    return Objects.requireNonNull(devices.get(node), node);
  }

  public PrintedBadge badge(String node) {
    return Objects.requireNonNull(badges.get(node), node);
  }

  /** For someone who is not in the scenario. Those are numbered from 1, too. */
  public PrintedBadge furtherBadge(int number, Role role, String name) {
    return PrintedBadge.issue(
        organiser, new UserId(nodes.size() + number), role, name, new Random(number));
  }

  public UserId user(String node) {
    return device(node).user();
  }

  public String nodeOf(UserId user) {
    return nodes.get(user.number() - 1).id();
  }

  /**
   * What a deed means in a room.
   *
   * @param replyTo what a message answers, if it goes as a reply
   * @param levels the room's, as the doer sees them
   */
  public Action action(Deed deed, @Nullable EventId replyTo, Supplier<PowerLevels> levels) {
    if (deed instanceof Deed.Send send) return new Action.Post(send.text(), replyTo);
    if (deed instanceof Deed.Join) return new Action.Join();
    if (deed instanceof Deed.Leave) return new Action.Leave();
    if (deed instanceof Deed.Ban ban) return new Action.Ban(user(ban.target()));
    if (deed instanceof Deed.Unban unban) return new Action.Unban(user(unban.target()));
    if (deed instanceof Deed.Kick kick) return new Action.Kick(user(kick.target()));
    if (deed instanceof Deed.SetPower power) {
      return new Action.SetPower(levels.get().with(user(power.target()), power.level()));
    }
    return new Action.Configure(Body.Setting.TOPIC, ((Deed.SetTopic) deed).text());
  }

  private static Role roleOf(NodeSpec node) {
    return switch (node.role()) {
      case PHONE -> Role.ATTENDEE;
      case GATEWAY -> Role.GATEWAY;
      case HOME -> Role.HOME;
    };
  }
}
