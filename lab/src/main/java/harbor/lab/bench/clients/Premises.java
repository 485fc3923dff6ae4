package harbor.lab.bench.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.lab.bench.ChatText;
import harbor.lab.setup.CredulousNotary;
import harbor.matrix.view.Ids;
import harbor.node.delivery.HeldAtHome;
import harbor.node.folder.Bundle;
import harbor.node.folder.DataFolder;
import harbor.node.poster.Lot;
import harbor.node.store.Sqlite;
import harbor.node.store.Store;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Notary;
import harbor.room.event.PowerLevels;
import harbor.room.event.Right;
import harbor.room.graph.MemoryEventStore;
import harbor.room.graph.Placed;
import harbor.room.identity.BadgeRange;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** A venue made for one run. The same draws and time make the same venue, keys included. */
final class Premises {
  /** What the stored messages begin with. */
  static final String STORED = "Earlier: ";

  private static final Duration AGE = Duration.ofDays(3);
  private static final int ORGANISER_LEVEL = 100;
  private static final int MESSAGES_PER_PERSON = 100;
  private static final int MESSAGES_PER_COMMIT = 20_000;

  /** Adds events to every store that is being filled. */
  record Scribe(List<History> histories) {
    void add(Event event) {
      histories.forEach(history -> history.add(event));
    }

    Placed sign(Device author, EventId room, Action action, long atMillis) throws Refused {
      Event event = histories.get(0).compose(author, room, action, atMillis);
      add(event);
      return requireNonNull(histories.get(0).placed(event.id()));
    }
  }

  /** What else the three days leave in a store. */
  interface Past {
    default void begin(Scribe scribe, long atMillis) throws Refused {}

    default void said(Scribe scribe, Placed message, long atMillis) throws Refused {}

    default void end(List<Store> stores) {}
  }

  final Path folder;
  final PrintedBadge organiser;

  /** The organiser's, which made the rooms. */
  final Device device;

  final String announcements;
  final List<String> sessions = new ArrayList<>();
  final Path events;

  /** Empty until a crowd joins it. */
  final String keynote;

  private final List<Event> made = new ArrayList<>();
  private final Random random;
  private final SigningKey key;
  private final History history;
  private final long openedAt;
  private int badges;

  Premises(Path folder, int rooms, Random random, long nowMillis) throws Refused {
    this.random = random;
    this.folder = folder;
    openedAt = nowMillis - AGE.toMillis();
    key = SigningKey.generate(random);
    organiser = issue(Role.ORGANISER);
    device = Device.enrol(organiser, SigningKey.generate(random));
    history =
        new History(
            device.venue(), new MemoryEventStore(), Notary.PLAIN, new History.Observer() {});
    history.add(device.enrolment());
    made.add(device.enrolment());
    for (int i = 0; i < rooms + 2; i++) {
      boolean isAnnouncements = i == 0;
      PowerLevels levels =
          isAnnouncements
              ? PowerLevels.USUAL.requiring(Right.POST, ORGANISER_LEVEL)
              : PowerLevels.USUAL;
      Action create = new Action.Create(JoinRule.PUBLIC, levels);

      Event creation = history.compose(device, EventId.VENUE, create, openedAt);
      history.add(creation);
      made.add(creation);
      List<Action> settings = new ArrayList<>();
      settings.add(new Action.Configure(Body.Setting.NAME, "Room " + i));
      if (isAnnouncements) settings.add(new Action.Configure(Body.Setting.ANNOUNCEMENTS, "true"));
      if (i == 1) settings.add(new Action.Configure(screenKeyOf(creation.id()), "room"));
      for (Action setting : settings) {
        Event event = history.compose(device, creation.id(), setting, openedAt);
        history.add(event);
        made.add(event);
      }

      sessions.add(Ids.room(creation.id()));
    }
    announcements = sessions.remove(0);
    keynote = sessions.remove(0);
    events = folder.resolve("venue.events");
  }

  static boolean isStored(JsonNode message) {
    return message.path("content").path("body").asText().startsWith(STORED);
  }

  /** Gives the announcements a setting. To be said before {@link #writeEvents}. */
  void describe(String setting, String value) throws Refused {
    Action set = new Action.Configure(setting, value);
    Event event = history.compose(device, Ids.parseRoom(announcements), set, openedAt);
    history.add(event);
    made.add(event);
  }

  Lot certify(UserId issuer, UserId witness, BadgeRange range) {
    return Lot.certify(key, issuer, witness, range);
  }

  /** For the screen of a room. */
  static String linkOf(EventId room) {
    return room + ".0000-0000-0000-0000";
  }

  private static String screenKeyOf(EventId room) {
    return "screen." + EventId.hashOf(linkOf(room).getBytes(UTF_8)).toString().substring(0, 32);
  }

  void writeEvents() throws IOException {
    new Bundle(organiser.venue(), made).write(events);
  }

  /** Keeps so many badges' numbers for others, and returns whether those of the past still fit. */
  boolean reserve(int count, int messages) {
    badges += count;
    return badges + messages / MESSAGES_PER_PERSON < UserId.RESERVED_FROM - 1;
  }

  /** Writes the same three days of talk into nodes' folders, by people who are not in the crowd. */
  void fill(List<Path> folders, int messages) throws IOException, Refused {
    fill(folders, messages, new Past() {});
  }

  /** How many people say so many stored messages. */
  static int authorsOf(int messages) {
    return messages / MESSAGES_PER_PERSON + 1;
  }

  void fill(List<Path> folders, int messages, Past past) throws IOException, Refused {
    List<DataFolder> open = new ArrayList<>();
    List<Store> stores = new ArrayList<>();
    try {
      for (Path each : folders) open.add(new DataFolder(each));
      for (DataFolder each : open) stores.add(each.openStore(Sqlite.NO_QUOTA));
      talk(stores, messages, past);
      past.end(stores);
      // Or a gateway would ask the home server for a receipt for each.
      stores.forEach(HeldAtHome::noteAllOf);
      stores.forEach(Store::commit);
    } finally {
      stores.forEach(Store::close);
      for (DataFolder each : open) each.close();
    }
  }

  private void talk(List<Store> stores, int messages, Past past) throws Refused {
    List<History> histories = new ArrayList<>();
    for (Store store : stores)
      histories.add(
          new History(
              organiser.venue(), store.events(), new CredulousNotary(), new History.Observer() {}));
    Scribe scribe = new Scribe(histories);
    made.forEach(scribe::add);
    past.begin(scribe, openedAt);
    List<Device> people = new ArrayList<>();
    List<EventId> rooms = new ArrayList<>();
    for (int i = 0; i < authorsOf(messages); i++) {
      people.add(Device.enrol(issue(Role.ATTENDEE), SigningKey.generate(random)));
      rooms.add(Ids.parseRoom(drawSession()));
      scribe.add(people.get(i).enrolment());
      scribe.sign(people.get(i), rooms.get(i), new Action.Join(), openedAt);
    }
    for (int i = 1; i <= messages; i++) {
      int who = random.nextInt(people.size());
      Action post = new Action.Post(STORED + ChatText.next(random), null);
      long at = openedAt + AGE.toMillis() * i / messages;
      past.said(scribe, scribe.sign(people.get(who), rooms.get(who), post, at), at);
      if (i % MESSAGES_PER_COMMIT == 0 || i == messages) stores.forEach(Store::commit);
    }
  }

  /** Makes a certificate, and returns the options with which a node serves it. */
  List<String> certify() throws IOException, InterruptedException {
    String command =
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
            + " -subj /CN=harbor -keyout key.pem -out certificate.pem";
    Process openssl = new ProcessBuilder(command.split(" ", -1)).directory(folder.toFile()).start();
    if (openssl.waitFor() != 0) throw new IOException("openssl made no certificate");
    return List.of("--https-cert=" + certificate(), "--https-key=" + folder.resolve("key.pem"));
  }

  SslContext trust() throws IOException {
    return SslContextBuilder.forClient()
        .trustManager(certificate().toFile())
        .endpointIdentificationAlgorithm(null)
        .build();
  }

  private Path certificate() {
    return folder.resolve("certificate.pem");
  }

  PrintedBadge issue(Role role) {
    return issue(++badges, role, random);
  }

  PrintedBadge issue(int number, Role role, Random secrets) {
    return PrintedBadge.issue(key, new UserId(number), role, "Attendee " + number, secrets);
  }

  /** The nth room is chosen an nth as often as the first. */
  String drawSession() {
    double weight = 0;
    String chosen = sessions.get(0);
    for (int n = 1; n <= sessions.size(); n++) {
      weight += 1.0 / n;
      if (random.nextDouble() * weight < 1.0 / n) chosen = sessions.get(n - 1);
    }
    return chosen;
  }
}
