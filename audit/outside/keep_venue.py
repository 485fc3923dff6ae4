"""The venue of the `keep` part: few nodes, and everything that people entrust to them."""
import argparse
import asyncio
import contextlib
import itertools
import json
import random
import shutil
import traceback
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from clients import EXT, V3, Client, Guest, NoAnswer
from conference import CORNERS, HALLS, digest
from keep_judge import PRIVATE, Line
from postgres import Balancer, Postgres
from rig import Node, Rig

WRITES_PER_S, DISK_MB, SETTLE_S, MAX_ROOMS = 4, 1024, 120, 24
STANDBY_NUMBER = 240  # Only for its address, since it shares a badge.
Answer = tuple[int, Any]


@dataclass
class Room:
    id: str
    sealed: bool = False
    members: list[Client] = field(default_factory=list)
    awaited: list[Client] = field(default_factory=list)
    posts: list[Line] = field(default_factory=list)


class Venue:
    def __init__(self, options: argparse.Namespace, out: Path) -> None:
        self.options, self.dice, self.ids = options, random.Random(options.seed), itertools.count()
        self.rig = rig = Rig(options.harbor, out, [*HALLS, *CORNERS, "internet"], options.loss)
        self.note: Callable[..., Line] = rig.note
        self.homes, self.gateways = self.add_servers()
        self.phones: list[Node] = rig.add("organiser", ["m0"]) + rig.add("attendee", [f"p{i}" for i in range(options.phones - 1)])
        self.organiser, self.walkers, self.servers = self.phones[0], self.phones[:-2], self.homes + self.gateways
        self.postgres = Postgres() if options.postgres else None
        self.pair = self.add_standby(self.homes[0]) if options.postgres else []
        self.on_sqlite = [node for node in self.servers + self.phones if node not in self.pair]
        badges = rig.badges("attendee", [f"guest{i}" for i in range(len(self.servers))])
        self.guests = [Guest(rig, name, badge, server.host) for (name, badge), server in zip(badges, self.servers)]
        self.people: list[Client] = [*self.phones, *self.guests]
        self.lobby = Room(rig.room("Lobby"), members=[*self.people, *self.servers])
        self.noise: str = rig.room("Noise")
        self.rooms = [self.lobby]
        self.marks: dict[str, str] = {}
        self.tasks: list[asyncio.Task[None]] = []
        self.followers: list[asyncio.Task[None]] = []
        self.over = False

    def add_servers(self) -> tuple[list[Node], list[Node]]:
        """Gives the home servers and the gateways."""
        return self.rig.add("home", ["home", "home2", "home3"][:self.options.homes]), self.rig.add("gateway", ["g0", "g1"])

    def add_standby(self, holder: Node) -> list[Node]:
        standby = Node(self.rig, "standby", "home", holder.badge)
        standby.number = STANDBY_NUMBER
        self.rig.nodes.append(standby)
        holder.may_stand_by = standby.may_stand_by = True
        holder.host = Balancer(holder, standby)
        return [holder, standby]

    def wire_up(self) -> None:
        addresses = [f"{home.plug('net', 'internet')}:8428" for home in self.homes + self.pair[1:]]
        dial, lan = ["--home", ",".join(addresses)], self.options.lan
        for home in self.homes + self.pair[1:]:
            home.flags = ["--no-lan", "--import", self.rig.venue / "venue.events", *(dial if len(self.homes) > 1 else [])]
        for i, node in [*enumerate(self.gateways), *enumerate(self.walkers)]:
            node.plug("lan", HALLS[i % 2])
            node.flags = ["--lan", "lan", "--bluetooth", "off"]
            node.flags += [f"--peer={each.address('lan')}:8429" for each in self.gateways if each is not node and lan in ("guest", "isolated")]
        if lan == "no-multicast":
            self.rig.block_multicast()
        elif lan != "open":
            self.rig.make_guest_wifi(self.gateways, lan == "isolated")
        for node in self.gateways + self.phones[-2:]:
            node.plug("net", "internet")
            node.flags = (node.flags or ["--no-lan"]) + dial
        for node in self.rig.nodes:
            node.flags.append(f"--erase-after={self.options.erase_after}")
            node.use_own_filesystem(DISK_MB)

    def name_database(self, url: str) -> None:
        for node in self.pair:
            node.flags = [flag for flag in node.flags if not str(flag).startswith("--database")] + [f"--database={url}"]

    async def build(self) -> None:
        self.wire_up()
        if self.postgres:
            await self.postgres.create()
            self.name_database(self.postgres.url)
        await self.rig.start_all(self.servers)
        if self.pair:
            self.pair[1].data.mkdir(mode=0o700)
            shutil.copytree(self.pair[0].data / "keys", self.pair[1].data / "keys")
            await self.pair[1].start()
        await asyncio.gather(*(self.persist(server, "POST", f"{V3}/rooms/{self.noise}/join", {}, 180) for server in self.servers))
        await asyncio.gather(*(self.make_noise(server, self.options.noise // 8 // len(self.servers)) for server in self.servers * 8))
        await self.rig.start_all(self.phones)
        await asyncio.gather(*(client.join(self.lobby.id) for client in self.lobby.members))
        for client in self.lobby.members:
            client.on_delivery = lambda host, event, state: self.marks.update({event: state})
            self.followers.append(asyncio.create_task(client.follow()))
        self.note("keep", hosts={client.name: client.host.name for client in self.lobby.members},
                  servers=[server.name for server in self.servers], lobby=self.lobby.id)

    # Tools

    def spawn(self, work: Coroutine[Any, Any, Any]) -> None:
        async def guarded() -> None:
            try:
                await work
            except Exception:
                self.expect("the harness ran", traceback.format_exc()[-600:], "")
                traceback.print_exc()
        self.tasks.append(asyncio.create_task(guarded()))

    async def finish_tasks(self) -> None:
        while self.tasks:
            await self.tasks.pop()

    def expect(self, check: str, got: object, wanted: object, *context: object) -> None:
        """Records an answer whose right value is known beforehand."""
        self.note("expectation", check=check, got=got, wanted=wanted, context=context)
        if got != wanted:
            print(f"at {self.rig.now():.0f} s, against '{check}', got", str(got)[:300], *context, flush=True)

    async def until(self, holds: Callable[[], Awaitable[bool]], seconds: float) -> bool:
        end = self.rig.now() + seconds
        while self.rig.now() < end:
            with contextlib.suppress(NoAnswer):
                if await holds():
                    return True
            await asyncio.sleep(0.3)
        return False

    async def persist(self, client: Client, method: str, path: str, body: object = None, seconds: float = 40) -> Answer:
        """Repeats a request while that is safe, and its host says to. Status 0 means that the outcome is unknown."""
        end, disk, in_doubt = self.rig.now() + seconds, client.host.disk_life, False
        while True:
            try:
                status, answer = await client.call(method, path, body)
            except NoAnswer:
                status, answer = 0, {}
            in_doubt |= status == 0 or status == 503 and answer.get("errcode") == "CHAT.HARBOR_STORAGE_FAILED"
            if status in (0, 503, 504):
                await asyncio.sleep(0.5)
                if self.rig.now() < end and client.host.disk_life == disk:
                    continue
            return (0 if in_doubt and status != 200 else status), answer

    async def read(self, client: Client, room: Room, gap: str | None = None) -> list[Any]:
        events: list[Any] = []

        async def is_read() -> bool:
            answer = await client.read(room.id, gap=gap)
            events.extend(answer or [])
            return answer is not None
        await self.until(is_read, 15)
        return events

    async def fetch(self, client: Client, url: str, seconds: float = 30) -> Answer:
        return await self.persist(client, "GET", "/_matrix/client/v1/media/download/" + url.removeprefix("mxc://"), seconds=seconds)

    async def search(self, client: Client, term: str) -> list[str]:
        found: list[str] = []
        query = ""
        while True:
            answer = (await self.persist(client, "POST", f"{V3}/search{query}", {"search_categories": {"room_events": {"search_term": term}}}))[1]
            page = answer.get("search_categories", {}).get("room_events", {})
            found += [each["result"]["event_id"] for each in page.get("results", [])]
            if "next_batch" not in page:
                return found
            query = "?next_batch=" + page["next_batch"]

    async def lobby_at(self, client: Client) -> set[str]:
        return {event["event_id"] for event in await self.read(client, self.lobby) if event["type"] == "m.room.message"}

    async def is_level(self, node: Node) -> bool:
        return (await node.call("GET", EXT + "/status", patience=5))[1].get("catching_up") is False

    async def settle(self, when: str) -> None:
        statuses: dict[str, Any] = {}

        async def all_agree() -> bool:
            statuses.update({node.name: (await node.call("GET", EXT + "/status"))[1] for node in self.servers + self.phones})
            return (all(status.get("catching_up") is False for status in statuses.values())
                    and len({statuses[server.name]["events_held"] for server in self.servers}) == 1)
        agreed = await self.until(all_agree, SETTLE_S)
        self.expect("all settle", agreed, True, when, {name: (each.get("events_held"), each.get("catching_up")) for name, each in statuses.items()})

    # What people do

    async def make_noise(self, server: Node, count: int) -> None:
        for _ in range(count):
            name = f"n{next(self.ids)}"
            await self.persist(server, "PUT", f"{V3}/rooms/{self.noise}/send/m.room.message/{name}", {"msgtype": "m.text", "body": name})

    async def post(self, client: Client, room: Room, with_file: bool = False) -> Line:
        name, began, disk = f"k{next(self.ids)}k", self.rig.now(), client.host.disk_life
        words = f"{name} {PRIVATE if room.sealed else 'in the open'} " + "".join(self.dice.choices("abcdé", k=30))
        content, file = {"msgtype": "m.text", "body": words}, None
        if with_file:
            data = {"data": self.dice.randbytes(self.dice.choice([200, 5_000, 40_000])).hex()}
            status, answer = await self.persist(client, "POST", f"/_matrix/media/v3/upload?filename={name}", data)
            if status == 200:
                content, file = {"msgtype": "m.file", "body": words, "url": answer["content_uri"]}, digest(json.dumps(data))
        path = f"{V3}/rooms/{room.id}/send/m.room.message/{name}"
        status, answer = await self.persist(client, "PUT", path, content)
        line = self.note("post", node=client.name, room=room.id, sealed=room.sealed, id=name, words=words, file=file, began=began,
                         url=content.get("url"), status=status, event=answer.get("event_id"), error=answer.get("errcode"))
        if status == 200:
            self.rig.names[line["event"]] = name
            room.posts.append(line)
            if file:
                self.spawn(self.watch_file(client, line))
            elif self.dice.random() < 0.2 and not self.over:
                self.spawn(self.repeat(client, path, content, line, disk))
        return line

    async def repeat(self, client: Client, path: str, content: object, post: Line, disk: int) -> None:
        await asyncio.sleep(self.dice.uniform(0, 20))
        if client.host.disk_life == disk:
            status, answer = await self.persist(client, "PUT", path, content, 10)
            if status == 200:
                self.expect("a repeat gives the same event", answer["event_id"], post["event"], client.name, post["id"])

    async def watch_file(self, client: Client, post: Line) -> None:
        async def has_left() -> bool:
            mark = (await client.call("GET", f"{EXT}/files/{post['event']}"))[1].get("delivery")
            if mark in ("left_this_device", "reached_home"):
                post["file_left"] = self.rig.now()
            return "file_left" in post or self.over
        await self.until(has_left, 60)

    async def delete(self, client: Client, room: Room) -> None:
        if own := [post for post in room.posts if post["node"] == client.name and "deleted" not in post]:
            post = self.dice.choice(own)
            post["deleted"] = began = self.rig.now()
            status, answer = await self.persist(client, "PUT", f"{V3}/rooms/{room.id}/redact/{post['event']}/d{post['id']}", {})
            self.note("deletion", node=client.name, id="d" + post["id"], target=post["id"], began=began, status=status, event=answer.get("event_id"))

    async def open_room(self, owner: Client, sealed: bool) -> Room | None:
        others = self.dice.sample([each for each in self.people if each is not owner], self.dice.randint(1, 3))
        wish = {"preset": "private_chat", "invite": [each.user for each in others]} if sealed else {"preset": "public_chat"}
        name, began = f"room{next(self.ids)}r", self.rig.now()
        status, answer = await self.persist(owner, "POST", V3 + "/createRoom", {"name": name, **wish}, 0)
        if status != 200:
            return None
        self.rooms.append(room := Room(answer["room_id"], sealed, [owner], others))
        self.note("room", node=owner.name, room=room.id, name=name, sealed=sealed, others=[each.name for each in others], began=began)
        await self.post(owner, room)
        return room

    async def accept(self, client: Client, room: Room, seconds: float) -> int:
        status, _ = await self.persist(client, "POST", f"{V3}/rooms/{room.id}/join", {}, seconds)
        if status == 200 and client in room.awaited:
            room.awaited.remove(client)
            room.members.append(client)
            self.note("joined", node=client.name, room=room.id)
        return status

    async def remember(self, client: Client) -> None:
        key, began = f"org.example.k{next(self.ids)}", self.rig.now()
        if (await self.persist(client, "PUT", f"{V3}/user/{client.user}/account_data/{key}", {"key": key}))[0] == 200:
            self.note("account_data", node=client.name, key=key, began=began)

    async def act(self, client: Client) -> None:
        room, roll = self.dice.choice([room for room in self.rooms if client in room.members]), self.dice.random()
        invitations = [room for room in self.rooms if client in room.awaited]
        if roll < 0.03 and len(self.rooms) < MAX_ROOMS:
            await self.open_room(client, sealed=roll < 0.02)
        elif roll < 0.2 and invitations:
            await self.accept(client, self.dice.choice(invitations), 5)
        elif roll < 0.8:
            await self.post(client, self.dice.choice([room, room, self.lobby]))
        elif roll < 0.88:
            await self.post(client, room, with_file=True)
        elif roll < 0.95:
            await self.delete(client, room)
        else:
            await self.remember(client)

    async def talk(self) -> None:
        while not self.over:
            await asyncio.sleep(self.dice.expovariate(WRITES_PER_S))
            self.spawn(self.act(self.dice.choice(self.people)))
            if self.dice.random() < 0.6:
                self.spawn(self.make_noise(self.dice.choice(self.servers), 1))
