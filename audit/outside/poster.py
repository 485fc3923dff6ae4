"""Whether the poster gives a number twice, in a venue of `venue make` whose servers fail and forget while people enter."""
import argparse
import asyncio
import contextlib
import shutil
from collections import defaultdict
from pathlib import Path

import keep
from clients import EXT, V3, Guest, NoAnswer, number_of
from life_stage import Abandoned, Stage
from rig import HOME_ADDRESS, Node, ash, sh
from signing import Key, raw, text

WORD, ENTRIES_PER_S, READY_S, FORGOTTEN_S = "lantern", 8, 150, 50
SETTINGS = f"name = Fest\naddress = http://10.76.0.2:8008\nhome = {HOME_ADDRESS}\ngateways = g0, g1, g2\nposter = {WORD}\nposter-cap = 20000\n[room Foyer]\n"
PASSING = ["power_cut_at_the_door", "terminate", "freeze", "cut_line", "cut_off"]
FORGETTING = ["empty_all", "restore_all", "lose_one_disk", "start_twice", "lose_two_disks"]
TWIN_NUMBER = 240  # Only for its address.


def number_on(badge: bytes) -> int:
    """The varint after the venue's key."""
    number = 0
    for shift, byte in enumerate(badge[32:]):
        number |= (byte & 127) << 7 * shift
        if byte < 128:
            break
    return number


class Poster(keep.Keep):
    def __init__(self, options: argparse.Namespace, out: Path) -> None:
        super().__init__(options, out)
        self.doors = list(self.servers)
        self.given: defaultdict[int, list[tuple[str, float]]] = defaultdict(list)
        self.unused: list[Guest] = []
        self.foyer = ""

    def add_servers(self) -> tuple[list[Node], list[Node]]:
        rig = self.rig
        (rig.work / "venue.conf").write_text(SETTINGS)
        (rig.work / "tickets.csv").write_text("name,email,role\nOlga,olga@a.example,organiser\n")
        shutil.rmtree(rig.venue)
        rig.cli("venue", "make", rig.venue, rig.work / "venue.conf", rig.work / "tickets.csv")
        for name in "home", "g0", "g1", "g2":
            badge = self.setup_of(name) / "badge"
            number = number_on(raw(badge.read_text().split("harbor:badge/1/")[1].split("?")[0].strip()))
            rig.nodes.append(Node(rig, name, "home" if name == "home" else "gateway", shutil.copy(badge, rig.work / f"u{number}.badge")))
        return rig.nodes[:1], rig.nodes[1:]

    def setup_of(self, name: str) -> Path:
        return self.rig.venue / "setup" / (name if name == "home" else "gateway-" + name)

    def wire_up(self) -> None:
        super().wire_up()
        for server in self.servers:
            sh(f"cp {self.setup_of(server.name)}/poster {server.disk} && sync -f {server.disk}")
            server.flags += ["--poster", server.disk / "poster"] + ["--import", self.rig.venue / "venue.events"] * (server in self.gateways)

    async def run(self) -> None:
        await self.build()
        self.spawn(self.crowd())
        await self.all_admit("the start")
        self.spawn(self.one_after_another(PASSING))
        for name in self.dice.sample(FORGETTING, len(FORGETTING)):
            if name not in self.options.without:
                await self.inflict(name)
                await self.all_admit(name)
                print(f"at {self.rig.now():.0f} s, after {name}: {len(self.given)} numbers", flush=True)
        self.over = True
        await self.finish_tasks()
        for number, places in self.given.items():
            self.expect("no number is given twice", len(places), 1, number, places)
        with contextlib.suppress(Abandoned):
            await self.guests_talk_until_it_is_shut(Stage(self, "the poster", []))
        await self.forget_everything()

    # People

    async def enter(self, door: Node, word: str = WORD) -> str:
        """Gives the error code, or nothing."""
        seed, name = self.dice.randbytes(32), f"visitor{next(self.ids)}"
        status, answer = await door.http(None, "POST", EXT + "/poster/badge", {"word": word, "name": name, "key": text(Key(b"", seed).public)})
        if status == 200:
            head, self.foyer = raw(answer["badge"]), answer["room_id"]
            self.given[number := number_on(head)].append((door.name, self.note("admitted", node=door.name, number=number)["t"]))
            (badge := self.rig.work / f"u{number}.badge").write_text("harbor:badge/1/" + text(head + seed))
            self.unused.append(Guest(self.rig, name, badge, self.dice.choice(self.servers)))
        return answer.get("errcode", "")

    async def crowd(self) -> None:
        async def one(door: Node) -> None:
            with contextlib.suppress(NoAnswer):
                await self.enter(door)
                if self.unused and self.dice.random() < 0.1:
                    await self.unused.pop().call("POST", f"{V3}/rooms/{self.foyer}/join", {})
        while not self.over:
            await asyncio.sleep(self.dice.expovariate(ENTRIES_PER_S))
            self.spawn(one(self.dice.choice(self.doors)))

    async def all_admit(self, after: str) -> None:
        async def one(door: Node) -> None:
            async def admits() -> bool:
                return not await self.enter(door)
            self.expect("each server admits again", await self.until(admits, READY_S), True, door.name, after)
        await asyncio.gather(*map(one, self.servers))
        await asyncio.sleep(8)

    async def guests_talk_until_it_is_shut(self, stage: Stage) -> None:
        async def refusal(door: Node) -> object:
            return await self.enter(door)
        visitors, stage.room = self.dice.sample(self.unused, 12), self.foyer
        await stage.join(*visitors)
        said = [(await stage.say(visitor))[0] for visitor in visitors]
        for visitor in visitors:
            await stage.comes("a guest is marked", stage.state("m.room.member/" + visitor.user, "chat.harbor.visitor"), True, visitor)
        await stage.comes("a poster's badge is good at any server", stage.among(*said), said, *visitors[:4])
        for door in self.servers:
            self.expect("a wrong word admits nobody", await self.enter(door, "other"), "CHAT.HARBOR_WRONG_WORD", door.name)
        rooms = (await stage.do(self.organiser, "GET", V3 + "/joined_rooms"))["joined_rooms"]
        for stage.room in rooms:
            if await stage.state("chat.harbor.setting/poster.word", "value")(self.organiser):
                await stage.put_setting(self.organiser, "poster.shut", "true")
        await stage.comes("a shut poster admits nobody", refusal, "CHAT.HARBOR_POSTER_SHUT", *self.servers)
        for door in self.servers:
            await door.crash()
            await door.start()
            self.expect("a shut poster admits nobody", await refusal(door), "CHAT.HARBOR_POSTER_SHUT", door.name)

    # Faults

    async def power_cut_at_the_door(self) -> None:
        async with self.one_of(self.servers) as server:
            await server.crash()
            await server.start()

    async def cut_off(self) -> None:
        async with self.one_of(self.servers) as server, self.apart(server):
            await asyncio.sleep(self.dice.uniform(5, 20))

    async def empty_all(self) -> None:
        """Only the ledgers remember, and the power fails first."""
        async with self.hold(*self.rig.nodes):
            await asyncio.gather(*(node.crash() for node in self.rig.nodes))
            for node in self.rig.nodes:
                self.destroy(node, "everything")
            await self.rig.start_all(self.rig.nodes)

    async def restore_all(self) -> None:
        async with self.hold(*self.rig.nodes):
            await asyncio.gather(*(node.kill(gently=True) for node in self.rig.nodes))
            for node in self.rig.nodes:
                shutil.copytree(node.data, self.rig.work / f"{node.name}.old")
            await self.rig.start_all(self.rig.nodes)
            await self.all_admit("a backup")
            await asyncio.gather(*(node.crash() for node in self.rig.nodes))
            for node in self.rig.nodes:
                shutil.rmtree(node.data)
                await ash(f"mv {self.rig.work}/{node.name}.old {node.data} && sync -f {node.disk}")
                self.note_loss(node, "what came after a backup")
            await self.rig.start_all(self.rig.nodes)

    async def lose_disks(self, *servers: Node) -> None:
        """With their ledgers."""
        async with self.hold(*self.servers):
            await asyncio.gather(*(server.kill() for server in servers))
            for server in servers:
                self.destroy(server, "everything")
                (server.disk / "poster-ledger").unlink(missing_ok=True)
            await self.rig.start_all(servers)
            await self.all_admit("a lost disk")

    async def lose_one_disk(self) -> None:
        await self.lose_disks(self.dice.choice(self.servers))

    async def lose_two_disks(self) -> None:
        """The other two servers are in reach."""
        await self.lose_disks(*self.dice.sample(self.servers, 2))

    async def forget_everything(self) -> None:
        """No disk is left, but guests of every lot come back before anyone else asks to enter."""
        async def answers_of(door: Node) -> None:
            answers = set()
            for _ in range(FORGOTTEN_S):
                answers.add(await self.enter(door))
                await asyncio.sleep(1)
            self.expect("a forgotten lot admits nobody", sorted(answers), ["CHAT.HARBOR_POSTER_WAITS"], door.name)
        await asyncio.gather(*(node.kill() for node in self.rig.nodes))
        for server in self.servers:
            self.destroy(server, "everything")
            (server.disk / "poster-ledger").unlink()
        await self.rig.start_all(self.servers)
        for guest in {number_of(guest.badge) // 64: guest for guest in self.unused}.values():
            await self.persist(guest, "GET", V3 + "/account/whoami")
        await asyncio.gather(*map(answers_of, self.servers))

    async def start_twice(self) -> None:
        """A copy of a gateway's whole disk runs in the other hall."""
        async with self.one_of(self.gateways) as gateway:
            twin = Node(self.rig, "twin", "gateway", gateway.badge)
            twin.number = TWIN_NUMBER
            twin.plug("lan", next(hall for hall in self.halls if hall != gateway.ports["lan"]))
            twin.plug("net", "internet")
            twin.flags = [twin.disk / "poster" if flag == gateway.disk / "poster" else flag for flag in gateway.flags]
            await gateway.kill(gently=True)
            shutil.copytree(gateway.disk, twin.disk, dirs_exist_ok=True)
            await self.rig.start_all([gateway, twin])
            self.doors.append(twin)
            await asyncio.sleep(60)
            self.doors.remove(twin)
            await twin.kill()


async def measure(options: argparse.Namespace, out: Path) -> bool:
    return await keep.run_and_judge(Poster(options, out))
