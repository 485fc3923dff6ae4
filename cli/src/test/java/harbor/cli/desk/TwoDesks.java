package harbor.cli.desk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import harbor.cli.Organiser;
import harbor.cli.role.Shell;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.folder.Bundle;
import harbor.node.folder.DataFolder;
import harbor.node.folder.LagFile;
import harbor.node.folder.PrivateFiles;
import harbor.node.link.badge.BadgeLink;
import harbor.node.store.MemoryStore;
import harbor.node.store.Sqlite;
import harbor.node.store.Store;
import harbor.node.time.Clock;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Notary;
import harbor.room.event.Revocation;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A venue's folder, its office and two desks, which hear of each other only by {@link #sync}. Olga
 * is the organiser, and acts in the app at the office.
 */
final class TwoDesks implements AutoCloseable {
  final Organiser organiser;
  final List<String> rows = new ArrayList<>();
  final History office;
  final Desk front;
  final Desk side;
  String organisers = "Olga";
  String rooms = "[room Lobby]\n[room Bar]\n";

  private final Random random = new Random(1);
  private final Map<Desk, Store> stores = new LinkedHashMap<>();
  private final Map<Desk, Supervisor> supervisors = new LinkedHashMap<>();
  private final Path data;
  private final DataFolder officeFolder;
  private final Store officeStore;
  private final Device olga;

  TwoDesks(Path folder, List<String> attendees) throws Exception {
    organiser = new Organiser(folder);
    list("Olga");
    attendees.forEach(this::list);
    runMake();
    data = setupOf("office").resolve("data");
    officeFolder = new DataFolder(data);
    officeStore = officeFolder.openStore(Sqlite.NO_QUOTA);
    Device gateway = gateway("office");
    officeFolder.enrol(gateway);
    office =
        new History(gateway.venue(), officeStore.events(), Notary.PLAIN, new History.Observer() {});
    front = start("front");
    side = start("side");
    PrintedBadge badge = printedFor("Olga");
    olga = signIn(badge);
    sync();
    for (String name : List.of("Lobby", "Bar")) moderate(name, new Action.Join());
    for (Desk desk : stores.keySet()) {
      Shell.await("the node has started", () -> Supervisor.isCaughtUp(desk));
      Supervisor supervisor = new Supervisor(desk);
      supervisor.enrol(Enrolment.sign(badge, supervisor.deviceKey(), null));
      supervisors.put(desk, supervisor);
    }
  }

  private Path setupOf(String gateway) {
    return organiser.fest().resolve("setup/gateway-" + gateway);
  }

  private Device gateway(String name) throws IOException {
    String code = Files.readString(setupOf(name).resolve("badge")).strip();
    return Device.enrol(PrintedBadge.parse(code), SigningKey.generate(random));
  }

  /** It has no link, and so is told that it need not wait for another server. */
  private Desk start(String name) throws IOException {
    Path own = Files.createDirectory(organiser.folder().resolve(name));
    String file = Files.readString(setupOf(name).resolve("desk"));
    PrivateFiles.write(
        own.resolve("desk"), file.replace("Server\":false", "Server\":true").getBytes(UTF_8));
    Device gateway = gateway(name);
    Store store = new MemoryStore();
    Node node = new Node(new Replica(gateway, store, Notary.PLAIN, Clock.SYSTEM, new Random(2)));
    node.start();
    Desk desk = new Desk(own.resolve("desk"), own, gateway.venue(), node);
    stores.put(desk, store);
    return desk;
  }

  static String emailOf(String name) {
    return name + "@example.org";
  }

  void list(String name) {
    rows.add(name + "," + emailOf(name));
  }

  void sync() throws IOException {
    List<Event> all =
        new ArrayList<>(Bundle.read(organiser.fest().resolve("venue.events")).events());
    officeStore.events().forEachEvent(all::add);
    stores.forEach(
        (desk, store) ->
            desk.ask(
                replica -> {
                  store.events().forEachEvent(all::add);
                  return all;
                }));
    all.sort(Comparator.comparing(each -> !(each instanceof Enrolment)));
    all.stream().filter(each -> !officeStore.events().holds(each.id())).forEach(office::add);
    officeStore.commit();
    for (Desk desk : stores.keySet()) {
      for (Event each : desk.ask(replica -> lackedBy(replica.history(), all))) {
        CompletableFuture<@Nullable Refused> stored = new CompletableFuture<>();
        desk.node.tell(replica -> replica.importEvent(each, stored::complete));
        stored.join();
      }
      desk.refresh();
    }
  }

  private static List<Event> lackedBy(History history, List<Event> events) {
    return events.stream().filter(each -> history.placed(each.id()) == null).distinct().toList();
  }

  private String runMake() throws IOException {
    return organiser.make(
        0,
        "name = Fest\norganisers = "
            + organisers
            + "\ngateways = Office\ndesks = Front, Side\n"
            + rooms,
        organiser.write("list.csv", "name,email\n" + String.join("\n", rows)));
  }

  String make() throws IOException {
    sync();
    new LagFile(data).say(LagFile.Lag.LEVEL);
    String said = runMake();
    sync();
    return said;
  }

  /** Nothing runs in the office's folder, so it cannot vouch for itself. */
  String revoke(UserId badge, String how) throws IOException {
    sync();
    String said =
        organiser.venue(0, "revoke", badge.toString(), how, "--history=" + data, "--force");
    sync();
    return said;
  }

  String rowOf(String name) throws IOException {
    return Files.readAllLines(organiser.fest().resolve("badges.csv")).stream()
        .filter(row -> row.contains("," + emailOf(name) + ","))
        .findAny()
        .orElseThrow();
  }

  PrintedBadge printedFor(String name) throws IOException {
    return requireNonNull(BadgeLink.find(rowOf(name))).printed();
  }

  Device signIn(PrintedBadge badge) {
    Device device = Device.enrol(badge, SigningKey.generate(random));
    office.add(device.enrolment());
    return device;
  }

  Room room(String name) {
    return office.directory().stream()
        .filter(each -> name.equals(each.setting("name")))
        .findAny()
        .orElseThrow();
  }

  void moderate(String room, Action action) throws Refused {
    moderate(room(room).id(), action);
  }

  void moderate(EventId room, Action action) throws Refused {
    act(olga, room, action);
  }

  EventId act(Device author, EventId room, Action action) throws Refused {
    Event event = office.compose(author, room, action, System.currentTimeMillis());
    office.add(event);
    return event.id();
  }

  Supervisor olgaAt(Desk desk) {
    return requireNonNull(supervisors.get(desk));
  }

  void retire(Desk desk, UserId badge) throws IOException {
    sync();
    olgaAt(desk).retire(badge.number(), Revocation.Reason.LOST);
    sync();
  }

  void disown(Desk desk, UserId badge) throws IOException {
    sync();
    olgaAt(desk).disown(badge.number());
    sync();
  }

  PrintedBadge replaceAsOlga(Desk desk, UserId lost) throws IOException {
    sync();
    PrintedBadge badge = olgaAt(desk).replace(lost.number(), Revocation.Reason.LOST);
    retire(desk, lost);
    return badge;
  }

  @Override
  public void close() throws IOException {
    for (Desk desk : stores.keySet()) desk.node.close();
    officeStore.close();
    officeFolder.close();
  }
}
