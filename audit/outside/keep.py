"""Whether Harbor keeps talk, private talk and files while disks, databases and whole servers are lost."""
import argparse
import asyncio
import contextlib
import json
import re
import shutil
from pathlib import Path
from typing import Any

import keep_judge
from clients import EXT, V3, Client
from conference import digest
from judge import PATH_S
from keep_faults import Faults
from keep_venue import Room
from rig import Node, sh

REST_S = 65  # A sealed room's devices are compared every minute.
POST_NAME = re.compile(rb"(k\d+k) in the open")


def content_of(folder: Path) -> bytes:
    parts = []
    for file in filter(Path.is_file, folder.rglob("*")):
        with contextlib.suppress(FileNotFoundError):
            parts.append(file.read_bytes())
    return b"".join(parts)


def posts_in(content: bytes) -> list[str]:
    return list(dict.fromkeys(name.decode() for name in POST_NAME.findall(content)))


class Keep(Faults):
    async def run(self) -> None:
        await self.build()
        for owner in self.dice.sample(self.people, 4):
            await self.open_room(owner, sealed=True)
        self.spawn(self.talk())
        await self.prelude()
        self.start_faults()
        await asyncio.sleep(self.options.seconds)
        self.over = True
        await self.finish_tasks()
        await self.settle("healed")
        for name in self.options.finish_with:
            await self.inflict(name)
            await self.settle(name)
        await asyncio.gather(*(self.join_at_last(client, room) for room in self.rooms for client in room.members + room.awaited))
        await asyncio.sleep(REST_S)
        await self.read_homes_alone()
        await asyncio.gather(*(self.last_word(client, room) for room in self.rooms for client in room.members))
        await asyncio.sleep(10)
        await self.settle("end")
        for reading in self.read_rooms, self.read_disks, self.read_by_command, self.ask_around, self.knock, self.end_the_venue:
            self.spawn(reading())
            await self.finish_tasks()

    async def prelude(self) -> None:
        """What happens once people talk, and before the faults begin."""

    async def join_at_last(self, client: Client, room: Room) -> None:
        """Members join again, since a join may have gone with its disk."""
        async def has_joined() -> bool:
            return await self.accept(client, room, 0) == 200
        self.note("last_join", node=client.name, room=room.id, joined=await self.until(has_joined, PATH_S))

    async def last_word(self, client: Client, room: Room) -> None:
        (await self.post(client, room))["last"] = True

    async def read_rooms(self) -> None:
        async def read_all(client: Client) -> None:
            await asyncio.gather(*(self.read_room(client, room) for room in self.rooms
                                   if client in room.members or client in self.servers and not room.sealed))
        await asyncio.gather(*map(read_all, self.lobby.members))
        for client in self.people:
            sync = (await self.persist(client, "GET", V3 + "/sync?chat.harbor.extensions=true"))[1]
            self.note("account_data_read", node=client.name, keys=[event["type"] for event in sync.get("account_data", {}).get("events", [])])
            self.note("searched", node=client.name, events=await self.search(client, '"in the OPEN"'))

    async def read_room(self, client: Client, room: Room) -> None:
        events = [event for event in await self.read(client, room) if event["type"] == "m.room.message"]
        status, state = await client.call("GET", f"{V3}/rooms/{room.id}/state")
        summary = (await client.call("GET", f"{EXT}/rooms/{room.id}/summary"))[1]
        self.note("reading", node=client.name, room=room.id, state_digest=summary.get("state_digest"),
                  state=sorted(event["event_id"] for event in state) if status == 200 else None,
                  synced=[event for event, _ in client.rooms.get(room.id, {}).values()] if client in room.members and not room.sealed else None,
                  texts={e["event_id"]: e["content"].get("chat.harbor.unreadable") or e["content"].get("body") for e in events})
        for event in events:
            if "url" in event["content"] and self.dice.random() < 2 / len(room.members):
                self.spawn(self.download(client, event))

    async def download(self, client: Client, event: Any) -> None:
        await asyncio.sleep(self.dice.uniform(0, 20))
        status, content = await self.fetch(client, event["content"]["url"])
        self.note("download", node=client.name, event=event["event_id"], status=status, digest=digest(json.dumps(content)))

    async def read_homes_alone(self) -> None:
        """Before anyone else asks for the files, since a server caches what it relays."""
        async def ask(home: Node, post: keep_judge.Line) -> None:
            status, content = await self.fetch(home, post["url"], seconds=15)
            self.note("download", node=home.name, event=post["event"], status=status, digest=digest(json.dumps(content)), alone=True)
        for home in (home for home in self.homes if home in self.on_sqlite):
            async with self.apart(home):
                await asyncio.gather(*(ask(home, post) for room in self.rooms for post in room.posts if post["file"] and "deleted" not in post))

    async def read_disks(self) -> None:
        secrets = [node.password for node in self.rig.nodes] + [token for guest in self.guests for token in guest.tokens.values()]
        logs = content_of(self.rig.out / "logs")
        self.expect("no log has a secret", [any(secret.encode() in logs for secret in secrets), keep_judge.PRIVATE.encode() in logs], [False, False])
        for node in self.rig.nodes:
            self.expect("key files are private", [file.name for file in (node.data / "keys").iterdir() if file.stat().st_mode & 0o77], [], node.name)
        for node in self.on_sqlite:
            content = content_of(node.data)
            self.expect("no disk has private talk in the clear", keep_judge.PRIVATE.encode() in content, False, node.name)
            if node in self.servers:
                self.note("on_disk", node=node.name, ids=posts_in(content))

    async def read_by_command(self) -> None:
        for server in self.homes[0], self.gateways[0]:
            export, archive = self.rig.work / f"{server.name}.jsonl", self.rig.work / f"{server.name}.archive"
            if await self.command("an export is made", "export", server.data, self.lobby.id, export):
                self.note("exported", node=server.name, ids=posts_in(export.read_bytes()))
            if await self.command("an archive is made", "archive", server.data, archive):
                self.note("archived", node=server.name, ids=posts_in(content_of(archive)))
                self.expect("an archive has no private talk", keep_judge.PRIVATE.encode() in content_of(archive), False)

    async def ask_around(self) -> None:
        """One reading, of which each page comes from another host; and the directories."""
        events: list[str] = []
        place = ""
        while True:
            page = (await self.persist(self.dice.choice(self.people), "GET", f"{V3}/rooms/{self.lobby.id}/messages?dir=f&limit=37{place}"))[1]
            events += [event["event_id"] for event in page["chunk"]]
            if "end" not in page:
                break
            place = "&from=" + page["end"]
        self.expect("a place is good on every node", events == [event["event_id"] for event in await self.read(self.homes[0], self.lobby)], True)
        await asyncio.gather(*(self.look_up(client) for client in self.people))

    async def look_up(self, client: Client) -> None:
        async def finds_the_room() -> bool:
            return self.noise in json.dumps((await client.post(V3 + "/publicRooms", {"filter": {"generic_search_term": "NOÏSE"}}))[1])

        async def finds_the_guest() -> bool:
            return self.guests[-1].user in json.dumps((await client.post(EXT + "/user_directory/search", {"search_term": self.guests[-1].name}))[1])
        self.expect("a public room is found", await self.until(finds_the_room, 30), True, client.name)
        if client is not self.guests[-1]:
            self.expect("a person is found", await self.until(finds_the_guest, 30), True, client.name)

    async def knock(self) -> None:
        """Requests that must be refused."""
        for node in self.on_sqlite:
            self.expect("nothing is read without a token", (await node.http(None, "GET", f"{V3}/rooms/{self.lobby.id}/messages?dir=b"))[0], 401, node.name)
            self.expect("too long a body is refused", (await node.send(self.lobby.id, "long " + "x" * 8000))[0] in (400, 413), True, node.name)
        for guest in self.guests:
            self.expect("a guest gets no overview", (await guest.call("GET", EXT + "/overview"))[0], 403, guest.name)
            for room in (room for room in self.rooms if room.sealed and guest not in room.members + room.awaited):
                self.expect("an outsider reads no private room", await guest.read(room.id), None, guest.name, room.id)

    async def end_the_venue(self) -> None:
        async def watch(node: Node) -> None:
            async def has_ended() -> bool:
                return (await node.call("GET", EXT + "/status"))[1].get("errcode") == "CHAT.HARBOR_ENDED" and not posts_in(content_of(node.data))
            self.expect("the end empties every node", await self.until(has_ended, 90), True, node.name, posts_in(content_of(node.data))[:5])
        for follower in self.followers:
            follower.cancel()
        await asyncio.to_thread(sh, [self.rig.harbor, "venue", "end", self.rig.venue], "y\nend the event\n")
        await asyncio.gather(*map(watch, self.servers + self.phones))


async def measure(options: argparse.Namespace, out: Path) -> bool:
    return await run_and_judge(Keep(options, out))


async def run_and_judge(venue: Keep) -> bool:
    try:
        await venue.run()
    finally:
        venue.rig.save_history()
        venue.rig.close()
        if venue.postgres:
            await venue.postgres.crash()
            shutil.rmtree(venue.postgres.folder)
    history = json.loads(json.dumps(venue.rig.history))
    passed = keep_judge.passes(history)
    return any(check.startswith("open talk outlasts") for check in keep_judge.KeepJudge(history).broken) if venue.options.sabotage else passed
