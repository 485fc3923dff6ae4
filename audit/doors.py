"""Tries the doors that should be locked, and looks for secrets where none should lie."""

import functools
import time
from urllib.parse import quote

from badge import decode, encode
from client import API, EXTENSIONS
from venue import GUESTS, INVITED, MODERATOR, REVOKED_GUEST

REVOCATION_S = 60


def guarded_endpoints(room, user):
    at = f"{API}/rooms/{quote(room)}"
    reads = [f"{API}/{path}" for path in ("sync", "account/whoami", "capabilities", "pushrules/",
             "publicRooms", "joined_rooms", f"profile/{user}/displayname", f"user/{user}/filter/0")]
    reads += [f"{at}/{path}" for path in ("messages?dir=b", "state", "members", "joined_members",
                                          "state/m.room.name", f"event/${room[1:41]}")]
    reads += [f"{EXTENSIONS}/status", f"{EXTENSIONS}/rooms/{quote(room)}/summary", "/_matrix/client/r0/sync"]
    reads += [f"{EXTENSIONS}/announcements", f"{EXTENSIONS}/overview", "/metrics", f"{at}/context/${room[1:41]}"]
    posts = [f"{at}/{path}" for path in ("join", "leave", "invite", "kick", "ban", "unban")]
    posts += [f"{API}/createRoom", f"{API}/logout", f"{API}/user/{user}/filter", f"{API}/search", f"{EXTENSIONS}/password"]
    puts = [f"{at}/send/m.room.message/x", f"{at}/redact/${room[1:41]}/x", f"{at}/state/m.room.topic",
            f"{API}/profile/{user}/displayname"]
    return [(method, path) for method, paths in (("GET", reads), ("POST", posts), ("PUT", puts)) for path in paths]


def knock_at(client, what, expected, method, path, body=None, token=...):
    status, response = client.call(client.node.life, method, path, body, token)
    client.note("door", client.node.life, what=f"{method} {path} with {what}", status=status, expected=expected)
    return response


def try_doors(venue, name):
    """Returns the token that it was given on the way."""
    client, node = venue.clients[name], venue.nodes[name]
    knock = functools.partial(knock_at, client)

    def log_in(what, expected, password):
        body = {"type": "m.login.password", "password": password,
                "identifier": {"type": "m.id.user", "user": client.user}}
        return knock(what, expected, "POST", f"{API}/login", body, None).get("access_token")

    stranger = venue.nodes[MODERATOR].password
    log_in("another node's password", [403], stranger)
    token = log_in("its password", [200], node.password)
    knock("a token", [200], "GET", f"{API}/account/whoami", token=token)
    knock("a token", [200], "POST", f"{API}/logout", {}, token)
    for what, key in (("no token", None), ("another node's password", stranger), ("a spent token", token)):
        for method, path in guarded_endpoints(venue.rooms["lounge"], client.user):
            if path == "/metrics" and node.role == "phone":
                continue
            knock(what, [401], method, path, None if method == "GET" else {}, key)
    try_private_room(venue, client)
    return token


def try_private_room(venue, client):
    knock, private = functools.partial(knock_at, client), quote(venue.rooms["private"])
    for path in ("messages?dir=b", "state", "members", "joined_members"):
        knock("no invitation", [403, 404], "GET", f"{API}/rooms/{private}/{path}")
    knock("no invitation", [403, 404], "GET", f"{EXTENSIONS}/rooms/{private}/summary")
    for id in list(venue.clients[INVITED[1]].screen.get(venue.rooms["private"], {}))[-3:]:
        knock("no invitation", [403, 404], "GET", f"{API}/rooms/{private}/event/{quote(id)}")
        knock("no invitation", [403, 404], "GET", f"{API}/rooms/{private}/context/{quote(id)}")
        for what in ("event", "context"):
            knock("another room's name", [403, 404], "GET", f"{API}/rooms/{quote(venue.rooms['lounge'])}/{what}/{quote(id)}")
    knock("no invitation", [403], "POST", f"{API}/rooms/{private}/join", {})


def try_guest_doors(venue):
    """A guest is held apart from its host, from the guest beside it, and from other hosts."""
    invited, guest, other, far = (venue.clients[name] for name in ("a-gateway+1", "a-gateway+2", "a-gateway+3", "b-gateway+1"))
    knock, life, login = functools.partial(knock_at, guest), guest.node.life, f"{EXTENSIONS}/badge/login"
    try_private_room(venue, guest)
    knock("a token of another host", [401], "GET", f"{API}/account/whoami", token=far.token)
    knock("a guest's password as a token", [401], "GET", f"{API}/account/whoami", token=guest.password)
    knock("another guest's password", [403], "POST", f"{API}/login",
          guest.password_login() | {"identifier": {"type": "m.id.user", "user": other.user}}, None)
    knock("a guest's password for the host's user", [403], "POST", f"{API}/login",
          guest.password_login() | {"identifier": {"type": "m.id.user", "user": venue.clients[guest.node.name].user}}, None)
    knock("an attendee's token", [403], "GET", f"{EXTENSIONS}/overview")
    knock("an attendee's token", [401, 403], "GET", "/metrics")
    knock("another's name", [403], "PUT", f"{API}/profile/{other.user}/displayname", {"displayname": "Taken"})
    data = f"{API}/user/{invited.user}/account_data/audit"
    knock_at(invited, "its own token", [200], "PUT", data, {"mine": True})
    knock("another guest's token", [403], "GET", data)
    lounge = venue.rooms["lounge"]
    theirs = [id for id, event in guest.screen[lounge].items() if event["sender"] == other.user and event["text"]][-1]
    knock("another guest's token", [403], "PUT", f"{API}/rooms/{quote(lounge)}/redact/{quote(theirs)}/door", {})
    knock("an attendee's token", [403], "POST", f"{API}/rooms/{quote(lounge)}/ban", {"user_id": other.user})

    offer = guest.ask_for_challenge(life)
    answer = guest.answer(offer)
    forged = encode(other.badge.sign("login", decode(offer["challenge"])))
    knock("another badge's proof", [403], "POST", login, answer | {"proof": forged}, None)
    knock("another badge's challenge", [403], "POST", login, other.answer(offer), None)
    knock_at(far, "another host's challenge", [403], "POST", login, answer, None)
    answer = guest.answer(guest.ask_for_challenge(life))
    guest.secrets.append(knock("a fresh proof", [200], "POST", login, answer, None).get("access_token"))
    knock("an overheard proof", [403], "POST", login, answer, None)
    guest.node.kill()
    guest.node.start()
    knock("a proof overheard before a restart", [403], "POST", login, answer, None)
    knock_at(venue.clients["c3"], "a badge, at a phone", [403], "POST", f"{EXTENSIONS}/badge/challenge",
             {"badge": encode(guest.badge.public)}, None)


def try_revocation(venue):
    guest = venue.clients[REVOKED_GUEST]
    knock, life, whoami = functools.partial(knock_at, guest), guest.node.life, f"{API}/account/whoami"
    guest.secrets.append(knock("its password", [200], "POST", f"{API}/login", guest.password_login(), None).get("access_token"))
    answer = guest.answer(guest.ask_for_challenge(life))
    venue.revoke(guest.name, through=venue.nodes["c2"])
    until = time.monotonic() + REVOCATION_S
    while guest.call(life, "GET", whoami)[0] == 200 and time.monotonic() < until:
        time.sleep(0.5)
    knock("a revoked badge's token", [401], "GET", whoami)
    knock("a revoked badge's password", [403], "POST", f"{API}/login", guest.password_login(), None)
    knock("a revoked badge's proof", [403], "POST", f"{EXTENSIONS}/badge/login", answer, None)
    knock_at(venue.clients["c-gateway+1"], "the token of the guest beside it", [200], "GET", whoami)


def look_for_secrets(venue, tokens):
    secrets = {f"the password of {name}": node.password for name, node in venue.nodes.items()}
    secrets |= {f"the badge of {name}": file.read_text().strip().partition("?")[0][-40:] for name, file in venue.badges.items()}
    secrets |= {f"token {number}": token for number, token in enumerate(tokens)}
    secrets |= {f"secret {number} of {name}": secret for name in GUESTS for number, secret in enumerate(venue.clients[name].secrets)}
    secrets |= {f"token {number} of {name}": token for name, browser in venue.browsers.items() for number, token in enumerate(browser.secrets)}

    def search(file, wanted):
        content = file.read_bytes()
        found = [what for what, secret in wanted.items() if secret and secret.encode() in content]
        venue.record.note("searched", file=f"{file.parent.name}/{file.name}", found=found)

    for node in venue.nodes.values():
        search(node.log, secrets | {"a message": "talk of "})
        for file in node.data.glob("store/*"):
            search(file, secrets)
    for pattern in ("*/keys", "*/keys/*", "venue/badges", "venue/badges/*"):
        for file in venue.disks.glob(pattern):
            venue.record.note("key file", file=str(file.relative_to(venue.disks)), mode=file.stat().st_mode & 0o777)
