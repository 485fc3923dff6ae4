package harbor.lab.attack;

import harbor.lab.setup.Setup;
import harbor.lab.time.Agenda;
import harbor.lab.time.Micros;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.sync.frame.Item;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * What one attacker has to work with.
 *
 * @param made the events that it has published, by hint
 */
record Means(
    String node,
    Setup setup,
    Agenda agenda,
    Hearsay hearsay,
    Transmitter transmitter,
    Map<Integer, Event> made,
    Random random) {

  Device device() {
    return setup.cast().device(node);
  }

  long wallMillis() {
    return setup.wallAtZeroMillis(node) + agenda.nowMicros() / Micros.MILLISECOND;
  }

  void publish(DeviceId name, Event event) {
    made.put(event.id().hint(), event);
    transmitter.say(name, event);
  }

  byte[] randomBytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }

  DeviceId madeUpName() {
    return new DeviceId(new UserId(1 + random.nextInt(100)), random.nextInt(1 << 24));
  }

  /** A device that it has heard. */
  DeviceId someone() {
    return hearsay.frames.isEmpty() ? device().id() : oneOf(hearsay.frames).sender();
  }

  /** The last that it heard say so, or anyone. */
  DeviceId hub() {
    DeviceId hub = someone();
    for (Hearsay.Said<Item.Presence> said : hearsay.said(Item.Presence.class)) {
      if (said.item().office().isHub()) hub = said.by();
    }
    return hub;
  }

  /** A name to lie under: as often the hub's, which is trusted most, as its own or a new one. */
  DeviceId alias() {
    if (random.nextBoolean()) return hub();
    return random.nextBoolean() ? device().id() : madeUpName();
  }

  <T> T oneOf(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }
}
