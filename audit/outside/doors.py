"""Tries the doors that should be locked, and looks for secrets where none should lie."""
import asyncio
from pathlib import Path
from clients import EXT, V3
from signing import raw, text


def guarded_endpoints(room, user):
    at = f"{V3}/rooms/{room}"
    reads = [f"{V3}/{path}" for path in ("sync", "account/whoami", "capabilities", "pushrules/", "publicRooms", "joined_rooms", f"profile/{user}/displayname", f"user/{user}/filter/0")]
    reads += [f"{at}/{path}" for path in ("messages?dir=b", "state", "members", "joined_members", "state/m.room.name", f"event/${room[1:41]}", f"context/${room[1:41]}")]
    reads += [f"{EXT}/{path}" for path in ("status", "announcements", "overview", f"rooms/{room}/summary", f"rooms/{room}/restorable")] + ["/_matrix/client/r0/sync", "/metrics"]
    posts = [f"{at}/{path}" for path in ("join", "leave", "invite", "kick", "ban", "unban")]
    posts += [f"{V3}/createRoom", f"{V3}/logout", f"{V3}/user/{user}/filter", f"{V3}/search", f"{EXT}/password", f"{EXT}/rooms/{room}/restore"]
    puts = [f"{at}/send/m.room.message/x", f"{at}/redact/${room[1:41]}/x", f"{at}/state/m.room.topic", f"{V3}/profile/{user}/displayname"]
    return [(method, path) for method, paths in (("GET", reads), ("POST", posts), ("PUT", puts)) for path in paths]


def password_login(user, password):
    return {"type": "m.login.password", "password": password, "identifier": {"type": "m.id.user", "user": user}}


class Doors:
    """For a conference that is over, and whose clients no longer follow it."""

    def __init__(self, conference):
        self.venue, self.rig, self.room = conference, conference.rig, conference.rooms[0]
        self.secrets = [token for client in conference.guests + conference.browsers for token in client.tokens.values()]

    async def knock(self, node, what, expected, token, method, path, body=None):
        status, answer = await node.http(token, method, path, None if method == "GET" else body or {})
        self.rig.note("knock", node=node.name, what=f"{method} {path} with {what}", status=status, expected=expected)
        self.secrets += [answer[key] for key in ("access_token", "password") if key in answer]
        return answer

    async def try_all(self):
        venue = self.venue
        phone, *others = [n for n in venue.walkers[5:] if n not in venue.removed] + venue.phones[-2:]
        guest, other = [g for g in venue.guests if g not in venue.removed][:2]
        host = venue.gateways[0]
        closed, secret = await self.make_closed_room(others[0], [host, phone])
        for node in host, phone:
            await self.try_tokens(node, others[0].password)
            await self.try_closed_room(node, node.password, closed, secret)
        await self.knock(phone, "an attendee's token", [403], phone.password, "PUT", f"{V3}/rooms/{venue.news}/send/m.room.message/door", {"msgtype": "m.text", "body": "News"})
        await self.knock(phone, "a badge, at a phone", [403], None, "POST", EXT + "/badge/challenge", {"badge": text(guest.key.public_half)})
        await self.try_new_devices()
        token, others_token = [await self.sign_in(each, host) for each in (guest, other)]
        await self.try_closed_room(host, token, closed, secret)
        password = await self.try_guest(host, guest, token, other, others_token)
        await self.try_proofs(host, guest, other)
        await self.try_revocation(host, guest, token, password, others_token)

    async def make_closed_room(self, owner, nodes):
        room = (await owner.post(V3 + "/createRoom", {"preset": "private_chat"}))[1]["room_id"]
        secret = (await owner.send(room, "closed talk"))[1]["event_id"]

        async def all_hold_it():
            counts = {(await n.call("GET", EXT + "/status"))[1]["events_held"] for n in [owner, *nodes]}
            return len(counts) == 1
        await self.venue.until(all_hold_it, 120)
        return room, secret

    async def try_tokens(self, node, strangers):
        await self.knock(node, "another node's password", [403], None, "POST", V3 + "/login", password_login(node.user, strangers))
        token = (await self.knock(node, "its password", [200], None, "POST", V3 + "/login", password_login(node.user, node.password))).get("access_token")
        await self.knock(node, "a token", [200], token, "GET", V3 + "/account/whoami")
        await self.knock(node, "a token", [200], token, "POST", V3 + "/logout")
        for what, key in ("no token", None), ("another node's password", strangers), ("a spent token", token):
            for method, path in guarded_endpoints(self.room, node.user):
                if path != "/metrics" or node.role == "gateway":
                    await self.knock(node, what, [401], key, method, path)

    async def try_closed_room(self, node, token, room, secret):
        paths = [f"{V3}/rooms/{room}/{path}" for path in ("messages?dir=b", "state", "members", "joined_members")] + [f"{EXT}/rooms/{room}/summary"]
        paths += [f"{V3}/rooms/{named}/{what}/{secret}" for named in (room, self.room) for what in ("event", "context")]
        for path in paths:
            await self.knock(node, "no invitation", [403, 404], token, "GET", path)
        await self.knock(node, "no invitation", [403], token, "POST", f"{V3}/rooms/{room}/join")

    async def try_new_devices(self):
        """Whoever is banned from a room comes back with a device that the ban has never heard of."""
        bans = [line for line in self.rig.history if line["is"] == "removal" and (line["how"], line["status"]) == ("ban", 200)]
        for ban in bans:
            client = next(c for c in self.venue.clients if c.name == ban["target"])
            stranger = type(self.venue.browsers[0])(self.rig, client.name, client.badge, [self.venue.home], self.venue.dice)
            token = (await stranger.sign_in(self.venue.home))[1].get("access_token")
            for method, path in ("POST", "join"), ("PUT", "send/m.room.message/door"):
                await self.knock(self.venue.home, "a banned user's new device", [403], token, method, f"{V3}/rooms/{ban['room']}/{path}", {"msgtype": "m.text", "body": "Back"})

    async def answer(self, guest, host, offer=None):
        offer = offer or (await host.http(None, "POST", EXT + "/badge/challenge", {"badge": text(guest.key.public_half)}))[1]
        return {"enrolment": guest.key.enrol(raw(offer["device_key"])), "challenge": offer["challenge"], "proof": text(guest.key.sign("login", raw(offer["challenge"])))}

    async def sign_in(self, guest, host):
        return (await self.knock(host, "a fresh proof", [200], None, "POST", EXT + "/badge/login", await self.answer(guest, host))).get("access_token")

    async def try_guest(self, host, guest, token, other, others_token):
        """It is held apart from its host, from the guest beside it, and from other hosts."""
        password = (await self.knock(host, "a guest's token", [200], token, "POST", EXT + "/password")).get("password")
        await self.knock(self.venue.gateways[1], "a token of another host", [401], token, "GET", V3 + "/account/whoami")
        await self.knock(host, "a guest's password as a token", [401], password, "GET", V3 + "/account/whoami")
        for user, expected in (guest.user, 200), (other.user, 403), (host.user, 403):
            await self.knock(host, f"a guest's password for {user}", [expected], None, "POST", V3 + "/login", password_login(user, password))
        data = f"{V3}/user/{other.user}/account_data/audit"
        await self.knock(host, "its own token", [200], others_token, "PUT", data, {"mine": True})
        theirs = next(e["event_id"] for e in await host.read(self.room) if e["type"] == "m.room.message" and e["sender"] != guest.user and e["content"])
        for method, path, body in [("GET", data, None), ("GET", EXT + "/overview", None), ("PUT", f"{V3}/profile/{other.user}/displayname", {"displayname": "Taken"}),
                                   ("PUT", f"{V3}/rooms/{self.room}/redact/{theirs}/door", None), ("POST", f"{V3}/rooms/{self.room}/ban", {"user_id": other.user}),
                                   ("POST", f"{EXT}/rooms/{self.room}/restore", {"event_ids": [theirs]})]:
            await self.knock(host, "an attendee's token", [403], token, method, path, body)
        await self.knock(host, "an attendee's token", [401, 403], token, "GET", "/metrics")
        return password

    async def try_proofs(self, host, guest, other):
        login = EXT + "/badge/login"
        offer = (await host.http(None, "POST", EXT + "/badge/challenge", {"badge": text(guest.key.public_half)}))[1]
        answer, others = await self.answer(guest, host, offer), await self.answer(other, host, offer)
        await self.knock(host, "another badge's proof", [403], None, "POST", login, answer | {"proof": others["proof"]})
        await self.knock(host, "another badge's challenge", [403], None, "POST", login, others)
        await self.knock(self.venue.gateways[1], "another host's challenge", [403], None, "POST", login, answer)
        answer = await self.answer(guest, host)
        await self.knock(host, "a fresh proof", [200], None, "POST", login, answer)
        await self.knock(host, "an overheard proof", [403], None, "POST", login, answer)
        await host.kill()
        await host.start()
        await self.knock(host, "a proof overheard before a restart", [403], None, "POST", login, answer)

    async def try_revocation(self, host, guest, token, password, others_token):
        """It enters at another node than the guest's host."""
        async def is_shut_out():
            return (await host.http(token, "GET", V3 + "/account/whoami"))[0] != 200
        await self.knock(host, "a token from before a restart", [200], token, "GET", V3 + "/account/whoami")
        answer = await self.answer(guest, host)
        await asyncio.to_thread(self.rig.cli, "venue", "revoke", self.rig.venue, Path(guest.badge).stem, "--history", self.venue.home.data, "--force")
        await self.venue.until(is_shut_out, 60)
        await self.knock(host, "a revoked badge's token", [401], token, "GET", V3 + "/account/whoami")
        await self.knock(host, "a revoked badge's password", [403], None, "POST", V3 + "/login", password_login(guest.user, password))
        await self.knock(host, "a revoked badge's proof", [403], None, "POST", EXT + "/badge/login", answer)
        await self.knock(host, "the token of the guest beside it", [200], others_token, "GET", V3 + "/account/whoami")

    def look_for_secrets(self):
        secrets = {f"the password of {node.name}": node.password for node in self.rig.nodes} | {f"token {at}": each for at, each in enumerate(self.secrets)}
        secrets |= {f"the badge of {c.name}": Path(c.badge).read_text().strip().partition("?")[0][-40:] for c in self.venue.clients}

        def search(file, wanted):
            content = file.read_bytes()
            self.rig.note("searched", file=str(file.relative_to(self.rig.out)), found=[what for what, secret in wanted.items() if secret.encode() in content])
        for node in self.rig.nodes:
            search(self.rig.out / "logs" / f"{node.name}.log", secrets | {"a message": "☕"})
            for file in filter(Path.is_file, node.data.glob("store/*")):
                search(file, secrets)
        for pattern in "*/data/keys", "*/data/keys/*", "venue/badges", "venue/badges/*":
            for file in self.rig.work.glob(pattern):
                self.rig.note("key_file", file=str(file.relative_to(self.rig.work)), mode=file.stat().st_mode & 0o777)
