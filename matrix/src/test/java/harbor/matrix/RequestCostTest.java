package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.node.Replica;
import harbor.node.commit.Request;
import harbor.node.signing.Answer;
import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.event.RoomEvent;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What one client's requests take of the node's thread and its memory. */
class RequestCostTest {
  private final Phone phone = new Phone(17, "Ana");
  private final Client ana = phone.owner();

  @AfterEach
  void stop() {
    phone.close();
  }

  @Test
  void roomsThatAreCostlyToCountTakeATurnOfTheNodeEachAndAreAllCounted() {
    Attendee ben = new Attendee(2, "Ben");
    List<String> rooms = new ArrayList<>();
    for (int i = 0; i < 30; i++) rooms.add(ben.creates(JoinRule.PUBLIC));
    ben.tells(phone);
    for (String room : rooms) {
      ana.post("/join/" + room, "{}");
      ben.hears(phone, room);
      for (int i = 0; i < 5; i++) ben.says(room, "a".repeat(8_000));
    }
    ben.tells(phone);
    String rule = "{'pattern': '%s?b', 'actions': ['notify']}".formatted("a".repeat(60));
    for (int i = 0; i < 100; i++) ana.put("/pushrules/global/content/r" + i, rule);
    AtomicInteger turns = new AtomicInteger();
    phone
        .node()
        .watch(
            () -> {
              turns.incrementAndGet();
              return Long.MAX_VALUE;
            });

    JsonNode sync =
        ana.get("/sync?filter=" + Client.encode("{'room': {'timeline': {'limit': 1}}}"));

    assertThat(turns.get()).isGreaterThanOrEqualTo(rooms.size() - 1);
    for (String room : rooms) {
      assertThat(Follower.joined(sync, room).at("/unread_notifications/notification_count").asInt())
          .isEqualTo(5);
    }
  }

  @Test
  void soDoRoomsWhoseMessagesAreReadAndMeetNoRule() {
    Attendee ben = new Attendee(2, "Ben");
    List<String> rooms = new ArrayList<>();
    for (int i = 0; i < 16; i++) rooms.add(ben.creates(JoinRule.PUBLIC));
    ben.tells(phone);
    for (String room : rooms) {
      ana.post("/join/" + room, "{}");
      ben.hears(phone, room);
      for (int i = 0; i < 512; i++) ben.says(room, "");
    }
    ben.tells(phone);
    String ignored = "{'ignored_users': {'" + ben.id() + "': {}}}";
    ana.put("/user/" + phone.id() + "/account_data/m.ignored_user_list", ignored);
    phone.node().ask(replica -> true).join();
    AtomicInteger turns = new AtomicInteger();
    phone
        .node()
        .watch(
            () -> {
              turns.incrementAndGet();
              return Long.MAX_VALUE;
            });

    ana.get("/sync");

    assertThat(turns.get()).isGreaterThanOrEqualTo(rooms.size() / 2 - 1);
  }

  @Test
  void aRefusedRequestForAnUnknownRoomLeavesNothingBehind() {
    List<WeakReference<EventId>> ids = new ArrayList<>();
    for (int i = 1; i <= 100; i++) {
      EventId room = EventId.parse("%040x".formatted(i));
      ids.add(new WeakReference<>(room));
      CompletableFuture<RoomEvent> made = new CompletableFuture<>();
      phone
          .node()
          .tell(
              replica ->
                  replica.submit(
                      new Request(replica.device(), room, new Action.Post("Hello", null), null),
                      Answer.completing(made)));
      assertThat(made.handle((event, refusal) -> refusal).join()).isNotNull();
    }

    assertThat(countKept(ids)).isLessThan(3);
  }

  @Test
  void creationsThatAreNeverStoredAreForgotten() {
    List<WeakReference<EventId>> ids = new ArrayList<>();
    Action create = new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL);
    for (long clock = 0; clock < 2_000; clock++) {
      long now = clock;
      ids.add(phone.node().ask(replica -> new WeakReference<>(draft(replica, create, now))).join());
    }

    assertThat(countKept(ids)).isLessThan(1_100);
  }

  private static EventId draft(Replica replica, Action action, long nowMillis) {
    try {
      return replica.history().compose(replica.device(), EventId.VENUE, action, nowMillis).id();
    } catch (Refused e) {
      throw new AssertionError(e);
    }
  }

  private static long countKept(List<WeakReference<EventId>> ids) {
    System.gc();
    return ids.stream().filter(id -> id.get() != null).count();
  }
}
