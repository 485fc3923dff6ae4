package harbor.cli.desk;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.cli.Organiser;
import harbor.cli.role.Shell;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.commit.Request;
import harbor.node.folder.Bundle;
import harbor.node.folder.DeviceFile;
import harbor.node.signing.Answer;
import harbor.node.store.MemoryStore;
import harbor.node.time.Clock;
import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.JoinRule;
import harbor.room.event.Notary;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Olga, an organiser, replaces Tom's badge at a desk that is its venue's only server. */
class DeskHandoverTest {
  private static final UserId TOM = new UserId(3);

  private Organiser organiser;
  private PrintedBadge badge;
  private Device olga;
  private Node node;
  private Desk desk;

  @BeforeEach
  void open(@TempDir Path folder) throws Exception {
    organiser = new Organiser(folder);
    organiser.make(
        0,
        "name = Fest\ndesks = Front\norganisers = Olga\n[room Lobby]",
        organiser.write("list.csv", "name\nOlga\nTom"));
    Path setup = organiser.fest().resolve("setup/gateway-front");
    Random random = new Random(1);
    badge = organiser.badges().get(0);
    olga = Device.enrol(badge, SigningKey.generate(random));
    Device gateway =
        Device.enrol(
            PrintedBadge.parse(Files.readString(setup.resolve("badge")).strip()),
            SigningKey.generate(random));
    node = new Node(new Replica(gateway, new MemoryStore(), Notary.PLAIN, Clock.SYSTEM, random));
    node.start();
    List<Event> events = new ArrayList<>(Bundle.read(setup.resolve("venue.events")).events());
    events.add(olga.enrolment());
    for (Event each : events) {
      CompletableFuture<@Nullable Refused> stored = new CompletableFuture<>();
      node.tell(replica -> replica.importEvent(each, stored::complete));
      assertThat(stored.join()).isNull();
    }
    desk = new Desk(setup.resolve("desk"), folder, badge.venue(), node);
    Shell.await("the node has started", () -> Supervisor.isCaughtUp(desk));
  }

  @AfterEach
  void close() {
    node.close();
  }

  @Test
  void sheStaysInTheAnnouncementsThatSheOnlyFollowed() throws Exception {
    Room room = requireNonNull(organiser.rooms().get("Announcements"));
    act(
        DeviceFile.read(organiser.fest().resolve("keys/device")),
        room,
        new Action.SetPower(room.levels().with(TOM, 50)));

    UserId heir = replaceTom();

    assertThat(
            desk.<Integer>ask(replica -> requireNonNull(replica.room(room.id())).levels().of(heir)))
        .isEqualTo(50);
    assertThat(membership(olga.user(), room)).isEqualTo(Membership.JOINED);
  }

  @Test
  void aBanIsHandedOnInARoomThatSheHasClosed() throws Exception {
    Room room = requireNonNull(organiser.rooms().get("Lobby"));
    act(olga, room, new Action.Join());
    act(olga, room, new Action.Ban(TOM));
    act(olga, room, new Action.SetJoinRule(JoinRule.INVITE));

    assertThat(membership(replaceTom(), room)).isEqualTo(Membership.BANNED);
  }

  private void act(Device author, Room room, Action action) {
    CompletableFuture<RoomEvent> made = new CompletableFuture<>();
    node.tell(
        replica ->
            replica.submit(new Request(author, room.id(), action, null), Answer.completing(made)));
    made.join();
  }

  private UserId replaceTom() throws Exception {
    UserId heir = desk.replace(TOM.number(), true).badge().user();
    Supervisor supervisor = new Supervisor(desk);
    supervisor.enrol(Enrolment.sign(badge, supervisor.deviceKey(), null));
    supervisor.retire(TOM.number(), Revocation.Reason.LOST);
    return heir;
  }

  private Membership membership(UserId user, Room room) {
    return desk.ask(
        replica -> replica.followers().membership(requireNonNull(replica.room(room.id())), user));
  }
}
