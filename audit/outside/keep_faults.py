"""What is done to the venue of `keep`. Each repair follows docs/operations.md. Only one disk is lost at a time."""
import argparse
import asyncio
import contextlib
import json
import os
import shutil
from collections.abc import AsyncIterator
from pathlib import Path

from clients import EXT, V3, NoAnswer
from conference import CORNERS, HALLS
from holdings import Holdings
from keep_venue import Venue
from rig import Node

PASSING = ["power_cut", "power_cut", "freeze", "cut_line", "walk", "fill_disk", "reach_quota", "terminate"]
OF_DISKS = ["lose_store", "lose_server", "restore_backup", "damage_store", "lose_writer", "merge_backup", "lose_store"]
OF_SIBLINGS = ["catch_up_with_sibling", "leave_one_home"]
OF_POSTGRES = ["fail_over", "fail_over", "crash_database"]


class Faults(Venue):
    def __init__(self, options: argparse.Namespace, out: Path) -> None:
        super().__init__(options, out)
        self.busy: set[Node] = set()
        self.corners, self.halls = list(CORNERS), list(HALLS)

    def start_faults(self) -> None:
        of_homes = OF_SIBLINGS * (len(self.homes) > 1) + OF_POSTGRES * bool(self.pair)
        for names in PASSING, PASSING, of_homes, OF_DISKS + ["restore_dump"] * 2 * bool(self.pair):
            self.spawn(self.one_after_another([name for name in names if name not in self.options.without]))

    async def one_after_another(self, names: list[str]) -> None:
        while names:
            for name in self.dice.sample(names, len(names)):
                await asyncio.sleep(self.dice.uniform(1, 6))
                if self.over:
                    return
                await self.inflict(name)

    async def inflict(self, name: str) -> None:
        began = self.rig.now()
        await getattr(self, name)()
        self.note("fault", name=name, began=began)

    # Tools

    @contextlib.asynccontextmanager
    async def hold(self, *nodes: Node) -> AsyncIterator[Node]:
        """No other fault touches these meanwhile. Gives the first."""
        while self.busy.intersection(nodes):
            await asyncio.sleep(0.1)
        self.busy.update(nodes)
        try:
            yield nodes[0]
        finally:
            self.busy.difference_update(nodes)

    def one_of(self, nodes: list[Node]) -> contextlib.AbstractAsyncContextManager[Node]:
        return self.hold(self.dice.choice([node for node in nodes if node not in self.busy] or nodes))

    @contextlib.asynccontextmanager
    async def apart(self, *nodes: Node) -> AsyncIterator[None]:
        """These hear each other, and nobody else."""
        corner, before = self.corners.pop(), [(node, port, bridge) for node in nodes for port, bridge in node.ports.items()]
        for node, port, _ in before:
            await node.move(port, corner if port == "lan" else None)
        yield
        for node, port, bridge in before:
            await node.move(port, bridge)
        self.corners.insert(0, corner)

    async def command(self, check: str, *words: object) -> bool:
        failure = ""
        try:
            await asyncio.to_thread(self.rig.cli, *words)
        except RuntimeError as error:
            failure = str(error).split("]: ", 1)[-1]
        self.expect(check, failure, "", str(words[1]))
        return not failure

    async def burst(self, node: Node) -> None:
        """Everyone whom the node hosts posts once."""
        await asyncio.gather(*(self.post(client, self.lobby) for client in self.lobby.members if client.host is node.host))

    def note_loss(self, node: Node, what: str) -> None:
        node.disk_life += 1
        self.note("disk_lost", node=node.name, what=what)

    def destroy(self, node: Node, what: str) -> None:
        """`what` is "store", or "everything", which takes its files and keys too."""
        shutil.rmtree(node.data / "store" if what == "store" else node.data)
        self.note_loss(node, what)

    def sabotage(self, node: Node) -> None:
        """With `--sabotage`, it loses its store and its files, and the judge is not told."""
        for folder in ("store", "files") if self.options.sabotage else ():
            shutil.rmtree(node.data / folder, ignore_errors=True)

    async def recover(self, node: Node) -> None:
        """Starts it, and records the first reading that claims to be whole."""
        async def claims_to_be_whole() -> bool:
            doubts: list[bool] = []
            events = await node.read(self.lobby.id, doubts=doubts, gap="cross")
            if events is not None and not any(doubts):
                self.note("recovered", node=node.name, events=[event["event_id"] for event in events])
            return events is not None and not any(doubts)
        await node.start()
        await self.until(claims_to_be_whole, 40)
        await self.until(lambda: self.is_level(node), 20)

    async def readiness(self, node: Node) -> str:
        return str((await node.http(None, "GET", "/health/ready"))[1].get("errcode"))

    # Faults that lose no disk

    async def power_cut(self) -> None:
        async with self.one_of(self.on_sqlite) as node:
            holdings = await Holdings(self, node).take()
            await self.burst(node)
            before = await self.lobby_at(node)
            await node.crash()
            async with self.apart(node):
                self.sabotage(node)
                await node.start()
                self.expect("survives a power cut", sorted(before - await self.lobby_at(node)), [], node.name)
                await holdings.must_outlast("a power cut")

    async def terminate(self) -> None:
        async with self.one_of(self.rig.nodes) as node:
            await node.kill(gently=True)
            await node.start()

    async def freeze(self) -> None:
        async with self.one_of(self.rig.nodes) as node:
            node.pause(True)
            await asyncio.sleep(self.dice.uniform(2, 20))
            node.pause(False)

    async def cut_line(self) -> None:
        async with self.one_of([node for node in self.rig.nodes if "net" in node.ports]) as node:
            await node.move("net", None)
            await asyncio.sleep(self.dice.uniform(5, 25))
            await node.move("net", "internet")

    async def walk(self) -> None:
        async with self.one_of(self.walkers) as node:
            async with self.apart(node):
                await asyncio.sleep(self.dice.uniform(5, 15))
            await node.move("lan", self.dice.choice(self.halls))

    async def write_until_full(self, node: Node, check: str) -> None:
        for _ in range(2000):  # The write-ahead log may have room of its own, for a while.
            if (post := await self.post(node, self.lobby))["status"] != 200:
                break
        if post["status"] not in (0, 503):
            self.expect(check, [post["status"], post["error"]], [507, "CHAT.HARBOR_STORAGE_FULL"], node.name)
            self.expect("a full node is read", (await self.persist(node, "GET", f"{EXT}/rooms/{self.lobby.id}/summary"))[0], 200, node.name)
        await asyncio.sleep(8)

    async def fill_disk(self) -> None:
        async with self.one_of(self.on_sqlite) as node:
            ballast = await node.fill_disk()
            self.note("filling", node=node.name)
            await self.write_until_full(node, "a full disk refuses openly")
            ballast.unlink()
            self.note("freed", node=node.name)

    async def reach_quota(self) -> None:
        async with self.one_of(self.on_sqlite) as node:
            (node.data / "quota").write_text("1")
            self.note("filling", node=node.name)
            await asyncio.sleep(3)
            await self.write_until_full(node, "a quota refuses openly")
            self.expect("a full node is not ready", (await node.http(None, "GET", "/health/ready"))[0], 503, node.name)
            (node.data / "quota").unlink()
            self.note("freed", node=node.name)

    # Disks

    async def lose_store(self) -> None:
        async with self.one_of(self.on_sqlite) as node:
            await node.kill()
            self.destroy(node, "store")
            await self.recover(node)

    async def lose_server(self) -> None:
        async with self.one_of([node for node in self.servers if node in self.on_sqlite]) as node:
            await node.kill()
            self.destroy(node, "everything")
            await self.recover(node)

    async def replace_servers(self) -> None:
        """Each loses its disk in turn, once all nodes are level again."""
        for node in (node for node in self.servers if node in self.on_sqlite):
            await node.kill()
            self.destroy(node, "everything")
            await self.recover(node)
            await self.settle(f"a new {node.name}")
            await asyncio.sleep(15)

    async def strand_room(self) -> None:
        """A cut-off gateway and one phone are each other's second copy. The gateway loses its disk, and is refilled while the phone is away."""
        held = {phone: (await phone.call("GET", EXT + "/status"))[1]["events_held"] for phone in self.walkers}
        gateway, guest, phone = self.gateways[-1], self.guests[-1], min(held, key=lambda each: held[each])
        async with self.apart(gateway, phone):
            await self.open_room(guest, sealed=False)
            await self.open_room(phone, sealed=True)
            await asyncio.sleep(75)  # A phone offers its cargo within a minute.
            await gateway.kill()
            self.destroy(gateway, "everything")
        async with self.apart(phone):
            await self.recover(gateway)

    async def lose_writer(self) -> None:
        """A phone opens a private room beside one other phone. The moment that its first message has left, it is lost with its keys."""
        writer, witness = self.dice.sample(self.walkers[1:], 2)
        async with self.hold(writer, witness):
            async with self.apart(writer, witness):
                room = await self.open_room(writer, sealed=True)

                async def has_left() -> bool:
                    return not room or all(self.marks.get(post["event"]) == "left_this_device" for post in room.posts)
                await self.until(has_left, 20)
                await asyncio.gather(writer.kill(), witness.crash())
                self.destroy(writer, "everything")
            await asyncio.gather(witness.start(), self.recover(writer))

    async def restore_backup(self) -> None:
        file = self.rig.work / f"backup{next(self.ids)}.zip"
        async with self.one_of([node for node in self.servers if node in self.on_sqlite]) as node:
            holdings, before = await Holdings(self, node).take(), await self.lobby_at(node)
            if not await self.command("a backup is made", "backup", node.data, file):
                return
            self.expect("a backup is private", file.stat().st_mode & 0o77, 0)
            await self.refuse_damaged(file)
            await asyncio.sleep(8)
            await node.kill()
            self.destroy(node, "what came after a backup")
            await self.command("a backup is restored", "restore", file, node.data)
            async with self.apart(node):
                self.sabotage(node)
                await node.start()
                if node in self.homes and len(self.homes) > 1:
                    self.expect("a backup is whole", sorted(before - await self.lobby_of_closed(node)), [], node.name)
                else:
                    self.expect("a backup is whole", sorted(before - await self.lobby_at(node)), [], node.name)
                    await holdings.must_outlast("a restore")
            await self.until(lambda: self.is_level(node), 40)

    async def lobby_of_closed(self, home: Node) -> set[str]:
        """One of several that has an old disk must serve no client while it is alone, so only an export can read it."""
        status, _ = await self.persist(home, "GET", f"{V3}/rooms/{self.lobby.id}/messages?dir=b", seconds=12)
        self.expect("an old home server does not serve alone", status, 503, home.name)
        export = self.rig.work / f"export{next(self.ids)}.jsonl"
        await self.command("an export is made", "export", home.data, self.lobby.id, export)
        return {"$" + json.loads(line)["id"].lstrip("$") for line in export.read_text().splitlines()[1:]}

    async def refuse_damaged(self, backup: Path) -> None:
        content, folder = bytearray(backup.read_bytes()), backup.with_suffix(".folder")
        content[len(content) // 3:len(content) // 3 + 512] = self.dice.randbytes(512)
        backup.with_suffix(".bad").write_bytes(content)
        with contextlib.suppress(RuntimeError):
            await asyncio.to_thread(self.rig.cli, "restore", backup.with_suffix(".bad"), folder)
        self.expect("a damaged backup is refused", folder.exists(), False)

    async def merge_backup(self) -> None:
        """A node talks alone, is backed up, and loses its store. The backup goes into another node, which runs."""
        file, (node, heir) = self.rig.work / f"backup{next(self.ids)}.zip", self.dice.sample(self.on_sqlite, 2)
        async with self.hold(node, heir):
            async with self.apart(node):
                await self.burst(node)
                began = self.rig.now()
                if not await self.command("a backup is made", "backup", node.data, file):
                    return
                await node.kill()
                self.destroy(node, "store")
            if await self.command("a backup is restored", "restore", file, heir.data):
                self.note("merged", node=node.name, heir=heir.name, began=began)
            await self.recover(node)

    async def damage_store(self) -> None:
        """One letter of a message changes on a server's disk."""
        async with self.one_of([node for node in self.servers if node in self.on_sqlite]) as node:
            before = await self.lobby_at(node)
            await node.kill(gently=True)
            database = node.data / "store/harbor.db"
            content = database.read_bytes()
            texts = [post["words"].encode() for post in self.lobby.posts if post["event"] in before and "deleted" not in post]
            if not (text := next((text for text in texts if text in content), None)):
                await node.start()
                return
            database.write_bytes(content.replace(text, b"K" + text[1:]))
            self.note("damaged", node=node.name)
            await node.start()

            async def has_stopped() -> bool:
                with contextlib.suppress(NoAnswer):
                    if events := await node.read(self.lobby.id):
                        self.expect("damage changes no answer", any(text.decode() == e["content"].get("body") for e in events), True, node.name)
                return node.process is not None and node.process.poll() == 1
            self.expect("a damaged node stops", await self.until(has_stopped, 40), True, node.name)
            await node.kill()
            aside = node.data / f"store.damaged{next(self.ids)}"
            os.rename(node.data / "store", aside)
            self.note_loss(node, "store")
            await node.start()
            await self.command("a damaged store is salvaged", "restore", aside, node.data)
            shutil.rmtree(aside)
            await self.until(lambda: self.is_level(node), 40)

    # Several home servers

    async def catch_up_with_sibling(self) -> None:
        node, sibling = self.dice.sample(self.homes, 2)
        async with self.hold(node, sibling, *self.pair):
            await node.kill(gently=self.dice.random() < 0.5)
            await asyncio.sleep(6)
            held = await self.lobby_at(sibling)
            await node.start()
            self.expect("a home server catches up first", sorted(held - (await self.lobby_at(node) or held)), [], node.name, sibling.name)
        await asyncio.sleep(15)

    async def leave_one_home(self) -> None:
        phone, gateway = self.phones[-1], self.dice.choice(self.gateways)
        last, *others = self.dice.sample(self.homes, len(self.homes))
        async with self.hold(last, *others, *self.pair, phone, gateway):
            await asyncio.gather(*(home.kill() for home in others))
            post = await self.post(phone, self.lobby)

            async def has_crossed() -> bool:
                return post["id"] in gateway.rooms.get(self.lobby.id, ())
            if post["event"]:
                self.expect("one home server is enough", await self.until(has_crossed, 90), True, last.name, gateway.name, post["id"])
            await self.rig.start_all(others)
        await asyncio.sleep(15)

    # PostgreSQL

    async def fail_over(self) -> None:
        async with self.hold(*self.pair) as home:
            before, how = await self.lobby_at(home), self.dice.choice(["kill", "terminate", "freeze"])
            holder = self.pair[await self.readiness(home) == "CHAT.HARBOR_STANDBY"]
            if how == "freeze":
                holder.pause(True)
            else:
                await holder.kill(gently=how == "terminate")
            self.expect("the standby takes over", (await self.persist(self.guests[0], "GET", EXT + "/status"))[0], 200, how, holder.name)
            self.expect("the standby has everything", sorted(before - await self.lobby_at(home)), [], how, holder.name)
            if how == "freeze":
                holder.pause(False)
            else:
                await holder.start()
        await asyncio.sleep(10)

    async def crash_database(self) -> None:
        assert self.postgres
        async with self.hold(*self.pair) as home:
            before = await self.lobby_at(home)
            await self.postgres.crash()
            await asyncio.sleep(self.dice.uniform(0, 8))
            await self.postgres.start()
            await self.persist(home, "GET", EXT + "/status")
            self.expect("survives a crash of the database", sorted(before - await self.lobby_at(home)), [])
        await asyncio.sleep(10)

    async def restore_dump(self) -> None:
        assert self.postgres
        name = f"dump{next(self.ids)}"
        async with self.hold(*self.pair) as home:
            before = await self.lobby_at(home)
            await self.postgres.dump(name)
            await asyncio.sleep(12)
            await asyncio.gather(*(node.kill(gently=True) for node in self.pair))
            self.note_loss(home, "what came after a dump")
            await self.postgres.restore(name)
            self.name_database(self.postgres.url)
            await self.rig.start_all(self.pair)
            self.expect("a dump is whole", sorted(before - await self.lobby_at(home)), [])
            await self.until(lambda: self.is_level(home), 40)
