package harbor.cli.browser;

import harbor.node.folder.Bundle;
import harbor.node.folder.PrivateFiles;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Notary;
import harbor.room.event.PowerLevels;
import harbor.room.event.RoomEvent;
import harbor.room.graph.MemoryEventStore;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.seal.Sealing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** A room of people who need no processes: their events reach a node in a file that it watches. */
final class Crowd {
  static final String IMPORT = " --import crowd.events";
  private static final long DAYS_AGO_MILLIS = 2 * 86_400_000L;
  private static final int FIRST_BADGE = 100;

  final Person host;
  final EventId room;
  private final Path file;
  private final SigningKey organiser;
  private final Random random = new Random(1);
  private final List<Event> events = new ArrayList<>();
  private long clockMillis = System.currentTimeMillis() - DAYS_AGO_MILLIS;
  private int badges = FIRST_BADGE;

  Crowd(Path folder) throws IOException, Refused {
    this(folder, new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL));
  }

  Crowd(Path folder, Action.Create creation) throws IOException, Refused {
    file = folder.resolve("crowd.events");
    byte[] seed = PrivateFiles.readSecret(folder.resolve("v/keys/organiser"));
    organiser = new SigningKey(Arrays.copyOf(seed, SigningKey.SEED_BYTES));
    host = new Person("Mo Haddad", null, false);
    room = host.sign(EventId.VENUE, creation);
    host.does(new Action.Configure("name", "Main stage"));
  }

  /** Someone who hears all that the host does. */
  Person member(String name) throws Refused {
    return joined(new Person(name, host.history, false));
  }

  /** Someone who is cut off from now on, and whose events are kept back until they return. */
  Person straggler(String name) throws Refused {
    return joined(new Person(name, null, true));
  }

  private Person joined(Person person) throws Refused {
    person.does(new Action.Join());
    return person;
  }

  void pass(long millis) {
    clockMillis += millis;
  }

  void publish() throws IOException {
    new Bundle(host.device.venue(), events).write(file);
  }

  final class Person {
    private final Device device;
    private final History history;
    private final List<Event> made;

    private Person(String name, @Nullable History shared, boolean keptBack) {
      UserId user = new UserId(badges++);
      PrintedBadge badge = PrintedBadge.issue(organiser, user, Role.ATTENDEE, name, random);
      device = Device.enrol(badge, SigningKey.generate(random));
      made = keptBack ? new ArrayList<>() : events;
      history = shared != null ? shared : historySoFar();
      history.add(device.enrolment());
      made.add(device.enrolment());
    }

    private History historySoFar() {
      History own =
          new History(
              device.venue(), new MemoryEventStore(), Notary.PLAIN, new History.Observer() {});
      events.forEach(own::add);
      return own;
    }

    UserId user() {
      return device.user();
    }

    EventId says(String text) throws Refused {
      return does(new Action.Post(text, null));
    }

    EventId does(Action action) throws Refused {
      return sign(
          room,
          Sealing.of(history).sealer.seal(device, room, action, clockMillis, this::publishShare));
    }

    private RoomEvent publishShare(Action share) throws Refused {
      return Objects.requireNonNull(history.placed(sign(room, share))).roomEvent();
    }

    EventId opens(String name) throws Refused {
      EventId id = sign(EventId.VENUE, new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL));
      sign(id, new Action.Configure("name", name));
      return id;
    }

    void hears(Event event) {
      history.add(event);
    }

    void returns() throws IOException {
      events.addAll(made);
      publish();
    }

    private EventId sign(EventId where, Action action) throws Refused {
      Event event = history.compose(device, where, action, clockMillis++);
      history.add(event);
      made.add(event);
      return event.id();
    }
  }
}
