"""Stories of the `hall` part about what follows a person or a server: her own state, her stream, and talk on a thin line."""
import asyncio
import contextlib
import json
from collections.abc import Iterator

from clients import EXT, V3, Client, Guest, NoAnswer
from conference import HALLS
from life_stage import Stage
from rig import Node, ash
from scenes_venue import Scenes

CURSOR, ROOM, ROW = 1, 2, 128
LINE = "tbf rate 64kbit burst 3kb latency 2s"


async def choices_across_a_split(venue: Scenes, stage: Stage) -> None:
    async def choices(reader: Client) -> object:
        return (await reader.call("GET", path))[1]
    near, far = venue.gateways
    ana = await venue.newcomer(near)
    devices = [ana, *(Guest(venue.rig, f"{ana.name}at{host.name}", ana.badge, host) for host in (far, venue.home))]
    path = f"{V3}/user/{ana.user}/account_data/chat.harbor.choices"
    for device in devices:
        await device.join(venue.lobby.id)
    first = {"block @u900:harbor": [1_800_000_000_000, True], "notify": [1_800_000_009_000, "mentions"]}
    second = {"block @u900:harbor": [1_800_000_005_000, False], "star 5be1c0a9d2f3": [1_800_000_001_000, True], "notify": [1_800_000_002_000, "all"]}
    merged = first | second | {"notify": first["notify"]}
    async with venue.apart(far):
        await stage.do(devices[1], "PUT", path, second)
        await stage.do(ana, "PUT", path, first)
        await far.crash()
        await far.start()
        await stage.comes("a choice outlasts a power cut", choices, second, devices[1])
    await stage.comes("choices merge on every device", choices, merged, *devices)
    for host in near, venue.home:
        await venue.empty_store(host)
        await stage.comes("choices outlast a lost store", choices, merged, *devices)
    venue.expect("nobody else reads her choices", (await venue.persist(venue.guests[-1], "GET", path))[0], 403)


def items_of(data: bytes) -> Iterator[tuple[int, bytes]]:
    """The whole lines and items of a compact stream that may be cut anywhere. A line's tag is its first byte."""
    while data:
        if data[0] == ord("{"):
            line, is_whole, data = data.partition(b"\n")
            if is_whole:
                yield ord("{"), line
            continue
        at = next((at for at in range(1, len(data)) if data[at] < 128), len(data)) + 1
        end = at + sum((byte & 127) << 7 * shift for shift, byte in enumerate(data[1:at]))
        if end > len(data):
            return
        yield data[0], data[at:end]
        data = data[end:]


class CompactReader:
    """It follows one room by docs/compact-stream.md, and reads it anew when a line says that it is limited."""

    def __init__(self, guest: Guest, room: str) -> None:
        self.guest, self.room, self.cursor, self.rows = guest, room, "", 0
        self.events: list[str] = []
        self.reread: set[str] = set()

    async def listen(self, seconds: float, cut: int) -> None:
        """Hangs up after that time, and loses the last bytes."""
        data, host = b"", self.guest.host
        reader, writer = await host.connect()
        since = "&since=" + self.cursor if self.cursor else ""
        writer.write(f"GET {EXT}/sync?compact=1&heartbeat=1000{since} HTTP/1.1\r\nHost: localhost\r\n"
                     f"Authorization: Bearer {self.guest.tokens[host]}\r\n\r\n".encode())
        with contextlib.closing(writer), contextlib.suppress(TimeoutError, OSError):
            async with asyncio.timeout(seconds):
                while piece := await reader.read(65_536):
                    data += piece
        head, _, body = data.partition(b"\r\n\r\n")
        if head.startswith(b"HTTP/1.1 200"):
            await self.take(body[:max(0, len(body) - cut)])

    async def take(self, body: bytes) -> None:
        held: list[str] = []
        room, is_limited = "", False
        for tag, item in items_of(body):
            counts = tag == CURSOR
            if tag == CURSOR:
                cursor = self.cursor.split("_")[0] + "_" + item.hex().rstrip("f").replace("a", ".n")
            elif tag == ROOM:
                room = item[:20].hex()
            elif tag >= ROW:
                held += ["$" + item[:20].hex()] * (room in self.room)
                self.rows += 1
            else:
                line = json.loads(item)
                timeline = line.get("rooms", {}).get("join", {}).get(self.room, {}).get("timeline", {})
                held += [event["event_id"] for event in timeline.get("events", [])]
                is_limited |= bool(timeline.get("limited"))
                counts, cursor = "next_batch" in line, line.get("next_batch", "")
            if counts:
                if is_limited:
                    if (events := await self.guest.read(self.room)) is None:
                        return
                    self.reread, self.events = {event["event_id"] for event in events}, []
                self.events += held
                self.cursor, held, is_limited = cursor, [], False


async def a_stream_that_breaks(venue: Scenes, stage: Stage) -> None:
    async def listen() -> None:
        while True:
            try:
                await stream.guest.call("GET", EXT + "/status")
                await stream.listen(venue.dice.uniform(0.3, 3), venue.dice.randrange(80))
            except (NoAnswer, OSError):
                await asyncio.sleep(0.3)

    async def lacks(_: Client) -> object:
        return [event for event in said if event not in stream.reread and event not in stream.events]

    async def talk() -> None:
        for _ in range(60):
            said.append((await stage.say(venue.dice.choice(writers)))[1])
            await asyncio.sleep(0.15)
        await stage.comes("a compact stream skips nothing", lacks, [], stream.guest)
        venue.expect("a compact stream repeats nothing", len(stream.events), len(set(stream.events)))
    gateway, writers, said = venue.gateways[0], [venue.guests[0], venue.guests[-1], venue.phones[2]], []
    await stage.open(writers[0])
    stream = CompactReader(await venue.newcomer(gateway), stage.room)
    for client in *writers[1:], stream.guest:
        await client.join(stage.room)
    listener = asyncio.create_task(listen())
    try:
        await talk()
        async with venue.apart(gateway):
            said += [(await stage.say(writers[0]))[1] for _ in range(20)]
        await talk()
        await gateway.crash()
        await asyncio.gather(gateway.start(), talk())
        stream.guest.host = venue.gateways[1]
        await talk()
    finally:
        listener.cancel()
    venue.expect("a compact stream has rows", stream.rows > 0, True, stream.rows)


async def carriers_that_fail(venue: Scenes, stage: Stage) -> None:
    """Three gateways in one hall, each with 64 kbit/s both ways. Each fails in turn, and so whichever carries does."""
    async def talk(client: Client) -> None:
        while not is_over:
            words = stage.word()
            if (await venue.persist(client, "PUT", stage.path("send/m.room.message/" + words), {"msgtype": "m.text", "body": words}, 120))[0] == 200:
                said.append(words)
            await asyncio.sleep(0.7)

    async def lacks(reader: Client) -> object:
        return sorted(set(said).difference(await stage.talk(reader)))

    async def shape(gateway: Node, verb: str, rule: str = "") -> None:
        await ash(f"tc qdisc {verb} dev net-{gateway.name} root {rule} && ip netns exec {gateway.name} tc qdisc {verb} dev net root {rule}")
    gateways = [venue.gateways[0], await venue.level_gateway(HALLS[0]), await venue.level_gateway(HALLS[0])]
    writers, said, is_over = [await venue.newcomer(host) for host in (venue.home, *gateways)], [], False
    await stage.open(writers[0])
    for writer in writers[1:]:
        await writer.join(stage.room)
    for gateway in gateways:
        await shape(gateway, "add", LINE)
    talkers = asyncio.gather(*map(talk, writers))
    for gateway in gateways:
        await asyncio.sleep(5)
        gateway.pause(True)
        await asyncio.sleep(6)
        await gateway.crash()
        await gateway.start()
        await gateway.move("net", None)
        await asyncio.sleep(6)
        await gateway.move("net", "internet")
    is_over = True
    await talkers
    await stage.comes("a failing carrier loses nothing", lacks, [], venue.home, *writers[1:])
    await gateways[1].kill()
    venue.destroy(gateways[1], "store")
    await gateways[1].start()
    await stage.comes("all settle", venue.is_level, True, gateways[1])
    venue.expect("a server that is level has all talk", await lacks(writers[2]), [], len(said))
    await shape(gateways[0], "del")


# An emptied home server waits 15 minutes for the gateways that other stories have dismissed, so that story comes last.
STORIES = [a_stream_that_breaks, carriers_that_fail, choices_across_a_split]
