package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harbor.matrix.view.Ids;
import harbor.node.poster.PosterRules;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.event.Right;
import harbor.room.event.RoomEvent;
import harbor.room.identity.Badge;
import harbor.room.identity.BadgeRange;
import harbor.room.identity.DeskCertificate;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Who may do what, whether the host signs it or drafts it for a browser. */
class RightsTest {
  /** The least office that may make each write in the announcements. */
  private static final String IN_THE_ANNOUNCEMENTS =
      """
      moderator | state/m.room.topic/ | {'topic': 'News'}
      moderator | state/chat.harbor.setting/slow_mode | {'value': '5'}
      moderator | state/chat.harbor.setting/pin.PLAIN | {'value': 'pinned'}
      organiser | state/chat.harbor.setting/pin.ALARM | {'value': ''}
      organiser | state/chat.harbor.setting/pin.PLAIN | {'value': 'urgent'}
      organiser | redact/ALARM/a | {}
      organiser | state/m.room.name/ | {'name': 'Mine'}
      organiser | state/chat.harbor.setting/messages-per-minute | {'value': 'off'}
      organiser | state/chat.harbor.setting/code-of-conduct | {'value': 'None'}
      organiser | state/chat.harbor.setting/poster.word | {'value': 'tove'}
      organiser | state/chat.harbor.setting/poster.shut | {'value': ''}
      organiser | state/chat.harbor.setting/closed_to_visitors | {'value': ''}
      organiser | state/chat.harbor.setting/programme | {'value': '!x'}
      organiser | state/chat.harbor.setting/staff | {'value': 'u3'}
      organiser | state/chat.harbor.setting/a-key-of-tomorrow | {'value': 'x'}
      organiser | state/chat.harbor.setting/archived | {'value': 'true'}
      organiser | state/m.room.power_levels/ | LEVELS
      organiser | state/m.room.join_rules/ | {'join_rule': 'invite'}
      """;

  /** Whether a guest may make each request while guests' posts are stopped. */
  private static final String WHILE_GUESTS_ARE_STOPPED =
      """
      no  | PUT /rooms/LOBBY/send/m.room.message/a | {'msgtype': 'm.text', 'body': 'spam'}
      no  | POST /createRoom | {'preset': 'public_chat'}
      no  | POST /createRoom | {'invite': ['@u3:harbor'], 'is_direct': true}
      no  | POST /createRoom | {'invite': ['@u1:harbor', '@u7:harbor']}
      yes | POST /createRoom | {'name': 'Report to the staff', 'invite': ['@u1:harbor', '@u2:harbor']}
      no  | POST /rooms/DEN/invite | {'user_id': '@u3:harbor'}
      no  | POST /rooms/DEN/invite | {'user_id': '@u7:harbor'}
      yes | POST /rooms/DEN/invite | {'user_id': '@u2:harbor'}
      no  | POST /rooms/DEN/ban | {'user_id': '@u3:harbor', 'reason': 'spam'}
      yes | PUT /rooms/DEN/state/m.room.topic/ | {'topic': 'Ours'}
      no  | PUT /rooms/DEN/state/m.room.join_rules/ | {'join_rule': 'public'}
      no  | PUT /rooms/STALL/state/m.room.name/ | {'name': 'spam'}
      no  | POST /rooms/STALL/ban | {'user_id': '@u3:harbor'}
      no  | PUT /profile/@u500:harbor/displayname | {'displayname': 'spam'}
      no  | PUT /rooms/LOBBY/redact/HELLO/b | {'reason': 'spam'}
      yes | PUT /rooms/LOBBY/redact/HELLO/c | {}
      no  | POST /rooms/LOBBY/leave | {'reason': 'spam'}
      no  | POST /rooms/OTHER/join | {'reason': 'spam'}
      yes | POST /rooms/OTHER/join | {}
      yes | POST /rooms/LOBBY/leave | {}
      """;

  private static final List<String> OFFICES = List.of("attendee", "moderator", "organiser");

  private final Phone gateway = Phone.gateway(90);
  private final Attendee olga = new Attendee(1, Role.ORGANISER, "Olga");
  private final String news = olga.creates(JoinRule.PUBLIC);

  @BeforeEach
  void makeTheAnnouncements() {
    PowerLevels levels = PowerLevels.USUAL.requiring(Right.POST, 50).with(new UserId(3), 100);
    olga.does(news, new Action.Configure("announcements", "true"));
    olga.does(news, new Action.SetPower(levels));
    olga.does(news, new Action.Configure("staff", "u1,u2"));
    olga.does(news, new Action.Configure("poster.shut", "true"));
  }

  @AfterEach
  void stop() {
    gateway.close();
  }

  /** What is refused goes first, so that to end the alarm is a follower's first act. */
  @ParameterizedTest(name = "{0}, who has joined: {1}, with her own key: {2}")
  @CsvSource({
    "attendee, false, false",
    "attendee, true, true",
    "moderator, false, false",
    "moderator, true, false",
    "moderator, true, true",
    "organiser, false, false",
    "organiser, true, true"
  })
  void inTheAnnouncements(String office, boolean hasJoined, boolean hasOwnKey) {
    String alarm = olga.says(news, "Fire").substring(1);
    String plain = olga.says(news, "Lunch").substring(1);
    olga.does(news, new Action.Configure("pin." + alarm, "urgent"));
    int rank = OFFICES.indexOf(office);
    PrintedBadge badge = Badges.printed(4 - rank, rank == 2 ? Role.ORGANISER : Role.ATTENDEE, "Bo");
    Client client = signIn(badge, hasOwnKey, hasJoined ? List.of(news) : List.of());
    ObjectNode levels = (ObjectNode) client.get("/rooms/" + news + "/state/m.room.power_levels/");
    String letAllPost = levels.put("events_default", 0).toString();

    for (boolean isAllowed : new boolean[] {false, true})
      for (String[] row : rowsOf(IN_THE_ANNOUNCEMENTS)) {
        if (isAllowed != rank >= OFFICES.indexOf(row[0])) continue;
        String slot =
            row[1].replace("/ALARM", "/$" + alarm).replace("ALARM", alarm).replace("PLAIN", plain);
        String body = row[2].replace("LEVELS", letAllPost);
        Client.Reply reply = client.call("PUT", "/rooms/" + news + "/" + slot, body);
        assertThat(reply.status()).as(row[1] + row[2]).isEqualTo(status(isAllowed, hasOwnKey));
      }
  }

  @ParameterizedTest(name = "with her own key: {0}")
  @ValueSource(booleans = {false, true})
  void whileGuestsAreStopped(boolean hasOwnKey) {
    String lobby = olga.creates(JoinRule.PUBLIC);
    String other = olga.creates(JoinRule.PUBLIC);
    PrintedBadge badge = guestsBadge();
    Attendee earlier = new Attendee(Device.enrol(badge, SigningKey.generate(new Random(1))));
    earlier.hears(olga);
    earlier.does(lobby, new Action.Join());
    String hello = earlier.says(lobby, "Hello");
    String den = earlier.creates(JoinRule.INVITE);
    String stall = earlier.creates(JoinRule.PUBLIC);
    earlier.tells(gateway);
    new Attendee(3, "Tove").tells(gateway);
    olga.does(news, new Action.Configure("closed_to_visitors", "true"));
    Client guest = signIn(badge, hasOwnKey, List.of());

    for (String[] row : rowsOf(WHILE_GUESTS_ARE_STOPPED)) {
      String request = row[1].replace("LOBBY", lobby).replace("OTHER", other);
      request = request.replace("DEN", den).replace("STALL", stall).replace("HELLO", hello);
      String[] words = request.split(" ", 2);
      assertThat(guest.call(words[0], words[1], row[2]).status())
          .as(row[1] + row[2])
          .isEqualTo(status(row[0].equals("yes"), hasOwnKey));
    }
  }

  @Test
  void thePosterHeedsNoModeratorWhoseClientSignsAllTheSame() {
    olga.tells(gateway);
    Device tove = Badges.device(3, "Tove");
    Attendee honest = new Attendee(tove);
    honest.hears(olga);
    honest.does(news, new Action.Join());
    EventId last = Ids.parseEvent(honest.does(news, new Action.Configure("topic", "News")));
    honest.tells(gateway);
    RoomEvent before = gateway.node().ask(it -> (RoomEvent) it.history().held(last)).join();
    Body reopening = new Body.Setting("poster.shut", "");
    long clock = before.clock() + 60_000;
    Draft draft =
        new Draft(
            Ids.parseRoom(news), 0, null, clock, null, Citations.INHERITED, List.of(), reopening);

    gateway.receive(List.of(tove.sign(draft.after(before))));

    String setting = gateway.node().ask(it -> shutIn(it.history())).join();
    assertThat(setting).as("the room's state").isEmpty();
    assertThat(gateway.node().ask(it -> PosterRules.in(it.history())).join().isShut()).isTrue();
  }

  private static String shutIn(History history) {
    return String.valueOf(history.publicRooms().announcements().get(0).setting("poster.shut"));
  }

  /** Another of her devices has joined the rooms. */
  private Client signIn(PrintedBadge badge, boolean hasOwnKey, List<String> joined) {
    Attendee other = new Attendee(Device.enrol(badge, SigningKey.generate(new Random(2))));
    other.hears(olga);
    for (String room : joined) other.does(room, new Action.Join());
    other.tells(gateway);
    Browser browser = new Browser(badge);
    return hasOwnKey ? browser.signInWithOwnKey(gateway) : browser.signIn(gateway);
  }

  private static int status(boolean isAllowed, boolean hasOwnKey) {
    return !isAllowed ? 403 : hasOwnKey ? 428 : 200;
  }

  private static PrintedBadge guestsBadge() {
    Random random = new Random(500);
    SigningKey issuer = SigningKey.generate(random);
    SigningKey secret = SigningKey.generate(random);
    UserId user = new UserId(500);
    Venue venue = new Venue(Badges.ORGANISER.verifyingKey());
    DeskCertificate lot =
        DeskCertificate.issue(Badges.ORGANISER, new BadgeRange(user, user), issuer.verifyingKey());
    Badge badge = Badge.issueToKey(venue, lot, issuer, user, "Gus", secret.verifyingKey(), random);
    return new PrintedBadge(venue, badge, secret);
  }

  private static List<String[]> rowsOf(String table) {
    return table.lines().map(line -> line.split(" *\\| ", 3)).toList();
  }
}
