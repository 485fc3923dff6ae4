"""What the episodes of the `life` part are written in: acts, and facts that must come true and stay so."""
import asyncio
import json
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Any

from clients import EXT, FOLDED, V3, Client, request_for
from keep_venue import Venue

PATIENCE_S = 330  # Names and invitations are compared every five minutes.
OFFERED_S = 75  # A phone offers its cargo within a minute.
Probe = Callable[[Client], Awaitable[object]]


class Abandoned(Exception):
    """A step has failed, so the later ones would say nothing."""


@dataclass
class Fact:
    check: str
    reader: Client
    probe: Probe
    wanted: object
    context: str

    async def verify(self, venue: Venue, when: str = "", seconds: float = PATIENCE_S) -> bool:
        answers: list[object] = ["no answer"]

        async def holds() -> bool:
            answers[0] = await self.probe(self.reader)
            await asyncio.sleep(0 if answers[0] == self.wanted else 0.7)
            return answers[0] == self.wanted
        began, held = venue.rig.now(), await venue.until(holds, seconds)
        venue.expect(when or self.check, answers[0], self.wanted, "at", self.reader.name, "for", self.wanted, self.check, self.context,
                     f"after {venue.rig.now() - began:.0f} s")
        return held


class Stage:
    """One episode's room, and its three people."""

    def __init__(self, venue: Venue, title: str, cast: list[Client]) -> None:
        self.venue, self.cast = venue, cast
        self.context = f"in {title} of {', '.join(each.name for each in cast)}"
        self.room = ""
        self.servers: list[Client] = [server for server in venue.servers if venue.options.servers != "away"]
        self.lasting: list[Fact] = []

    def path(self, rest: str, prefix: str = V3) -> str:
        return f"{prefix}/rooms/{self.room}/{rest}"

    def word(self) -> str:
        return f"w{next(self.venue.ids)}w"

    # Acts

    async def do(self, client: Client, method: str, path: str, body: object = None) -> Any:
        """Repeats it until it is confirmed. If an answer was lost, the repeat may be refused, and the episode ends unjudged."""
        end = self.venue.rig.now() + PATIENCE_S
        while (answer := await self.venue.persist(client, method, path, body, PATIENCE_S))[1].get("errcode") in (
                "CHAT.HARBOR_STORAGE_FULL", "M_RESOURCE_LIMIT_EXCEEDED") and self.venue.rig.now() < end:
            await asyncio.sleep(2)
        if answer[0]:
            self.venue.expect("a lawful act is confirmed", answer[0], 200, client.name, path, answer[1], self.context)
        if answer[0] != 200:
            raise Abandoned(f"{client.name} {path} {answer}")
        return answer[1]

    async def open(self, owner: Client, *invitees: Client) -> None:
        wish = {"preset": "private_chat", "invite": [each.user for each in invitees]} if invitees else {"preset": "public_chat"}
        self.room = (await self.do(owner, "POST", V3 + "/createRoom", {"name": self.word(), **wish}))["room_id"]

    async def join(self, *clients: Client) -> None:
        for client in clients:
            await self.do(client, "POST", self.path("join"), {})

    async def accept(self, client: Client) -> None:
        await self.comes("invitations arrive", self.membership, "invite", client)
        await self.join(client)

    async def say(self, client: Client, **how: str) -> tuple[str, str]:
        """Gives the words and the event."""
        words = self.word()
        return words, (await self.do(client, "PUT", *request_for(self.room, words, **how)))["event_id"]

    async def share(self, client: Client, data: object) -> tuple[str, str]:
        """Gives the file's address and the event."""
        address = (await self.do(client, "POST", "/_matrix/media/v3/upload?filename=notes", data))["content_uri"]
        content = {"msgtype": "m.file", "body": "notes", "url": address}
        return address, (await self.do(client, "PUT", self.path("send/m.room.message/" + self.word()), content))["event_id"]

    async def moderate(self, client: Client, verb: str, subject: Client) -> None:
        await self.do(client, "POST", self.path(verb), {"user_id": subject.user})

    async def put_setting(self, client: Client, key: str, value: str) -> None:
        await self.do(client, "PUT", self.path(f"state/chat.harbor.setting/{key}"), {"value": value})

    async def put_level(self, client: Client, subject: Client, level: int) -> None:
        levels = await self.do(client, "GET", self.path("state/m.room.power_levels"))
        levels["users"][subject.user] = level
        await self.do(client, "PUT", self.path("state/m.room.power_levels"), levels)

    # Facts

    async def comes(self, check: str, probe: Probe, wanted: object, *readers: Client) -> list[Fact]:
        facts = [Fact(check, reader, probe, wanted, self.context) for reader in readers]
        if not all(await asyncio.gather(*(fact.verify(self.venue) for fact in facts))):
            raise Abandoned(check)
        return facts

    async def stays(self, check: str, probe: Probe, wanted: object, *readers: Client) -> None:
        self.lasting += await self.comes(check, probe, wanted, *readers)

    async def is_refused(self, check: str, client: Client, path: str, body: object) -> None:
        status, answer = await self.venue.persist(client, "PUT", path, body, PATIENCE_S)
        if status not in (0, 507):
            self.venue.expect(check, status in (400, 403), True, client.name, status, answer, self.context)

    async def is_silenced(self, check: str, client: Client) -> None:
        await self.is_refused(check, client, *request_for(self.room, self.word()))

    # Probes

    async def talk(self, reader: Client) -> list[str]:
        events = await reader.read(self.room) or []
        return ["folded: " * (FOLDED in e["unsigned"]) + e["content"]["body"]
                for e in events if e["content"].get("body") and "chat.harbor.unreadable" not in e["content"]]

    def among(self, *words: str) -> Probe:
        async def probe(reader: Client) -> object:
            return [each for each in await self.talk(reader) if each in words]
        return probe

    async def membership(self, reader: Client) -> object:
        """As a first sync tells it."""
        wish = "%7B%22room%22:%7B%22include_leave%22:true,%22timeline%22:%7B%22limit%22:1%7D%7D%7D"
        rooms = (await reader.call("GET", f"{V3}/sync?chat.harbor.extensions=true&filter={wish}"))[1].get("rooms", {})
        return next((kind for kind in rooms if self.room in rooms[kind]), None)

    def state(self, what: str, *keys: str) -> Probe:
        async def probe(reader: Client) -> object:
            content = (await reader.call("GET", self.path("state/" + what)))[1]
            for key in keys:
                content = (content or {}).get(key)
            return content
        return probe

    def standing_of(self, subject: Client) -> Probe:
        return self.state("m.room.member/" + subject.user, "membership")

    def mark_of(self, event: str) -> Probe:
        async def probe(reader: Client) -> object:
            return (await reader.call("GET", self.path("event/" + event)))[1].get("unsigned", {}).get("chat.harbor.delivery")
        return probe

    def found(self, words: str) -> Probe:
        async def probe(reader: Client) -> object:
            return await self.venue.search(reader, words)
        return probe

    def file(self, address: str) -> Probe:
        async def probe(reader: Client) -> object:
            return json.dumps((await reader.call("GET", "/_matrix/client/v1/media/download/" + address.removeprefix("mxc://")))[1])
        return probe

    def is_urgent(self, event: str) -> Probe:
        async def probe(reader: Client) -> object:
            status, answer = await reader.call("GET", self.path("urgent", EXT))
            return any(each["event_id"] == event for each in answer["chunk"]) if status == 200 else status
        return probe
