package harbor.lab.bench.clients;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.lab.bench.clients.Timetable.Person;
import harbor.lab.bench.clients.VenuePlan.Place;
import harbor.matrix.http.Json;
import harbor.matrix.own.ReadMarks;
import harbor.matrix.session.NewRecord;
import harbor.matrix.view.Ids;
import harbor.matrix.view.PageTokens;
import harbor.matrix.view.RoomView;
import harbor.node.store.Store;
import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.MessageOptions;
import harbor.room.event.PowerLevels;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * What a crowd's {@link AppPage}s have left in a store by the third day: their enrolments, joins,
 * private rooms and read marks. Those that open after a night have read up to its start, and are
 * mentioned just after that.
 */
final class CrowdsPast implements Premises.Past {
  private static final int RECORDS_PER_COMMIT = 1_000;

  private final VenueBenchmark venue;
  private final VenuePlan.Pages pages;
  private final Timetable timetable;
  private final List<Person> browsers;
  private final long endMillis;
  private final Random random;

  /** By room, the order keys of the messages that marks remember, and of one before them. */
  private final Map<String, Deque<String>> lastMessages = new HashMap<>();

  private Map<String, JsonNode> marksAtNightfall = Map.of();
  private boolean hasNightFallen;

  CrowdsPast(VenueBenchmark venue, Timetable timetable, long endMillis) {
    this.venue = venue;
    this.timetable = timetable;
    this.endMillis = endMillis;
    pages = requireNonNull(venue.plan.pages());
    browsers = timetable.people.stream().filter(each -> each.at() != Place.PHONE).toList();
    random = new Random(venue.plan.seed());
  }

  @Override
  public void begin(Premises.Scribe scribe, long atMillis) throws Refused {
    List<Device> devices = new ArrayList<>();
    for (Person person : browsers) {
      Device device = Guest.deviceOf(venue.badgeOf(person.number()));
      devices.add(device);
      scribe.add(device.enrolment());
      scribe.sign(device, Ids.parseRoom(person.session()), new Action.Join(), atMillis);
    }

    Action create = new Action.Create(JoinRule.INVITE, PowerLevels.USUAL, true);
    for (int i = 0; i < pages.privateRooms(); i++) {
      int first = random.nextInt(devices.size());
      Device one = devices.get(first);
      Device other = devices.get((first + random.nextInt(1, devices.size())) % devices.size());
      long at = atMillis + i;
      EventId room = scribe.sign(one, EventId.VENUE, create, at).id();
      scribe.sign(one, room, new Action.Configure(RoomView.DIRECT, Ids.user(other.user())), at);
      scribe.sign(one, room, new Action.Invite(other.user()), at);
      scribe.sign(other, room, new Action.Join(), at);
    }
  }

  @Override
  public void said(Premises.Scribe scribe, Placed message, long atMillis) throws Refused {
    remember(message);
    if (hasNightFallen || atMillis < endMillis - HOURS.toMillis(pages.nightHours())) return;
    hasNightFallen = true;
    marksAtNightfall = marksNow();
    long at = atMillis;
    for (Person person : browsers) {
      if (!timetable.sleeps(person)) continue;
      List<UserId> listed = List.of(VenueBenchmark.userOf(person.number()));
      Action post =
          new Action.Post(
              Premises.STORED + "see you tomorrow",
              null,
              new MessageOptions(MessageOptions.Type.TEXT, null, listed, false));
      remember(scribe.sign(venue.premises.device, Ids.parseRoom(person.session()), post, ++at));
    }
  }

  private void remember(Placed message) {
    Deque<String> last =
        lastMessages.computeIfAbsent(Ids.room(message.room()), first -> new ArrayDeque<>());
    last.add(PageTokens.orderKey(message.key()));
    if (last.size() > PageMarks.REMEMBERED_MAX + 1) last.remove();
  }

  /** By room, of someone who has had all its messages on her screen. */
  private Map<String, JsonNode> marksNow() {
    Map<String, JsonNode> all = new HashMap<>();
    lastMessages.forEach(
        (room, last) -> {
          List<String> keys = last.stream().sorted().toList();
          ObjectNode marks =
              Json.object()
                  .put("upTo", keys.get(keys.size() - 1))
                  .put("since", keys.get(0))
                  .put("seen", keys.stream().skip(1).map(PageMarks::nameOf).collect(joining(",")));
          all.put(room, ReadMarks.merged(Json.object(), marks));
        });
    return all;
  }

  @Override
  public void end(List<Store> stores) {
    Map<String, JsonNode> marksAtTheEnd = marksNow();
    for (Person person : browsers) {
      Map<String, JsonNode> marks = timetable.sleeps(person) ? marksAtNightfall : marksAtTheEnd;
      writeRecord(stores, VenueBenchmark.userOf(person.number()), person.session(), marks);
      if (person.number() % RECORDS_PER_COMMIT == 0) stores.forEach(Store::commit);
    }
    for (UserId user : timetable.removed())
      writeRecord(stores, user, venue.premises.sessions.get(0), marksAtTheEnd);
  }

  /** Of her own room and those after it, which she has left. */
  private void writeRecord(
      List<Store> stores, UserId user, String own, Map<String, JsonNode> marks) {
    List<String> rooms = venue.premises.sessions;
    Map<String, JsonNode> read = new HashMap<>();
    for (int i = 0, first = rooms.indexOf(own); i < pages.roomsRead(); i++) {
      String room = rooms.get((first + i) % rooms.size());
      if (marks.containsKey(room)) read.put(room, marks.get(room));
    }
    NewRecord.ofReadMarks(
        user, read, endMillis, (note, text) -> stores.forEach(store -> note.write(store, text)));
  }
}
