package harbor.matrix;

import harbor.room.identity.Role;
import java.util.ArrayList;
import java.util.List;

/** A good request for each endpoint that {@code @u17:harbor} can make in a room of its own. */
final class Requests {
  record Sample(String method, String path, String body) {}

  private static final String ALL =
      """
      GET /login
      POST /login {'type': 'm.login.password', 'user': 'u17', 'password': 'PASSWORD', 'device_id': 'D'}
      POST /_matrix/client/unstable/chat.harbor/badge/challenge {'badge': 'BADGE'}
      POST /_matrix/client/unstable/chat.harbor/password {}
      GET /account/whoami
      GET /capabilities
      GET /pushrules/
      GET /pushrules/global/
      PUT /pushrules/global/override/mine {'actions': ['notify'], 'conditions': [{'kind': 'event_match', 'key': 'type', 'pattern': 'm.*'}]}
      GET /pushrules/global/override/mine
      PUT /pushrules/global/override/mine/enabled {'enabled': false}
      GET /pushrules/global/override/mine/enabled
      PUT /pushrules/global/override/mine/actions {'actions': []}
      GET /pushrules/global/override/mine/actions
      DELETE /pushrules/global/override/mine
      PUT /user/@u17:harbor/rooms/ROOM/tags/m.favourite {'order': 0.5}
      GET /user/@u17:harbor/rooms/ROOM/tags
      DELETE /user/@u17:harbor/rooms/ROOM/tags/m.favourite
      POST /keys/query {'device_keys': {'@u17:harbor': []}}
      POST /keys/claim {'one_time_keys': {'@u17:harbor': {'D': 'signed_curve25519'}}}
      GET /keys/changes?from=s1_2&to=s1_3
      POST /user/@u17:harbor/filter {'room': {'timeline': {'limit': 5}, 'include_leave': true}}
      GET /user/@u17:harbor/filter/e30
      GET /sync?since=s1_2&filter=e30&full_state=true
      GET /profile/@u17:harbor
      PUT /profile/@u17:harbor/displayname {'displayname': 'Ana'}
      GET /profile/@u17:harbor/displayname
      POST /createRoom {'name': 'Hall', 'topic': 'Talks', 'invite': ['@u3:harbor'], 'visibility': 'private', \
      'power_level_content_override': {'kick': 10}, \
      'initial_state': [{'type': 'm.room.join_rules', 'state_key': '', 'content': {'join_rule': 'invite'}}]}
      GET /publicRooms?limit=2&since=0
      POST /publicRooms {'limit': 2, 'since': '1', 'filter': {'generic_search_term': 'a'}}
      GET /joined_rooms
      PUT /rooms/ROOM/send/m.room.message/1 {'msgtype': 'm.text', 'body': 'hi', \
      'm.relates_to': {'m.in_reply_to': {'event_id': 'EVENT'}}}
      PUT /rooms/ROOM/send/m.room.message/2 {'msgtype': 'm.text', 'body': '* ho', \
      'm.new_content': {'msgtype': 'm.text', 'body': 'ho'}, \
      'm.relates_to': {'rel_type': 'm.replace', 'event_id': 'EVENT'}}
      PUT /rooms/ROOM/send/m.reaction/3 {'m.relates_to': {'rel_type': 'm.annotation', 'event_id': 'EVENT', 'key': '+'}}
      GET /rooms/ROOM/event/EVENT
      PUT /rooms/ROOM/send/m.room.message/6 {'msgtype': 'm.notice', 'body': 'so', 'm.mentions': {'user_ids': ['@u3:harbor'], 'room': true}, \
      'm.relates_to': {'rel_type': 'm.thread', 'event_id': 'EVENT'}}
      GET /_matrix/client/v1/rooms/ROOM/threads?include=participated&limit=1
      GET /_matrix/client/v1/rooms/ROOM/relations/EVENT?limit=1&recurse=true
      GET /_matrix/client/v1/rooms/ROOM/relations/EVENT/m.thread?dir=f&from=t0FAR
      GET /_matrix/client/v1/rooms/ROOM/relations/EVENT/m.annotation/m.reaction
      POST /search?next_batch=t7FAR {'search_categories': {'room_events': {'search_term': 'ho', \
      'filter': {'rooms': ['ROOM'], 'limit': 1}}}}
      GET /rooms/ROOM/context/EVENT?limit=3
      POST /rooms/ROOM/receipt/m.read/EVENT {}
      POST /rooms/ROOM/read_markers {'m.fully_read': 'EVENT', 'm.read.private': 'EVENT'}
      PUT /user/@u17:harbor/account_data/org.example {'dark': true, 'size': 1.5}
      GET /user/@u17:harbor/account_data/org.example
      PUT /user/@u17:harbor/rooms/ROOM/account_data/org.example {'pinned': [1]}
      GET /user/@u17:harbor/rooms/ROOM/account_data/org.example
      GET /sync?since=s1_2-3-4-5-abcd.0123456789012345678901234567890123456789
      POST /keys/upload {'one_time_keys': {'signed_curve25519:A': {'key': 'k'}}}
      PUT /rooms/ROOM/redact/EVENT/4 {}
      PUT /rooms/ROOM/send/m.room.redaction/5 {'redacts': 'EVENT'}
      GET /rooms/ROOM/messages?dir=b&limit=9&from=t7FAR&to=t0FAR
      PUT /rooms/ROOM/state/m.room.name {'name': 'Hall'}
      PUT /rooms/ROOM/state/m.room.topic/ {'topic': 'Talks'}
      PUT /rooms/ROOM/state/chat.harbor.setting/floor {'value': '2'}
      PUT /rooms/ROOM/state/m.room.join_rules {'join_rule': 'public'}
      PUT /rooms/ROOM/state/m.room.power_levels {'users': {'@u3:harbor': 50}, 'ban': 40, 'events': {'m.room.name': 50}}
      GET /rooms/ROOM/state/m.room.member/@u17:harbor
      GET /rooms/ROOM/state
      POST /rooms/ROOM/invite {'user_id': '@u3:harbor'}
      POST /rooms/ROOM/kick {'user_id': '@u3:harbor'}
      POST /rooms/ROOM/ban {'user_id': '@u3:harbor'}
      POST /rooms/ROOM/unban {'user_id': '@u3:harbor'}
      GET /rooms/ROOM/members?membership=join&not_membership=ban
      GET /rooms/ROOM/joined_members
      POST /rooms/ROOM/leave {}
      POST /rooms/ROOM/join {}
      POST /join/ROOM {}
      GET /_matrix/client/unstable/chat.harbor/status
      GET /_matrix/client/unstable/chat.harbor/rooms/ROOM/summary
      GET /_matrix/client/unstable/chat.harbor/rooms/ROOM/urgent
      GET /_matrix/client/unstable/chat.harbor/rooms/ROOM/mentions?from=t7FAR&to=t0FAR
      GET /_matrix/client/unstable/chat.harbor/rooms/ROOM/names?from=t7FAR&to=t0FAR
      """;

  private Requests() {}

  /** With those that are well formed, but succeed once at most. */
  static List<Sample> samplesToDamage(Phone phone, String room, String event) {
    Browser owner = new Browser(17, "Ana");
    String answer = owner.answer(owner.askForChallenge(phone).ok());
    List<Sample> samples = new ArrayList<>(samples(room, event));
    samples.add(new Sample("POST", Client.HARBOR + "/badge/login", answer));
    samples.add(new Sample("GET", Client.HARBOR + "/announcements", ""));
    return samples;
  }

  static List<Sample> samples(String room, String event) {
    return ALL.replace("ROOM", room)
        .replace("EVENT", event)
        .replace("PASSWORD", Phone.PASSWORD)
        .replace("FAR", "0".repeat(55))
        .replace("BADGE", Browser.publicPart(Badges.printed(17, Role.ATTENDEE, "Ana")))
        .lines()
        .map(line -> line.split(" ", 3))
        .map(parts -> new Sample(parts[0], parts[1], parts.length > 2 ? parts[2] : ""))
        .toList();
  }
}
