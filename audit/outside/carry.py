"""Whether what has "left this device" for a stranger's phone arrives, once its writer is lost. Each errand has a corner of its own."""
import argparse
import asyncio
from collections.abc import Awaitable, Callable
from pathlib import Path

import keep
from clients import EXT, Client, Guest
from conference import HALLS
from life_stage import OFFERED_S, Abandoned, Stage
from rig import HOME_ADDRESS, Node

AT_ONCE, HOUR_S = 5, 3600


class Errand(Stage):
    """The writer and the stranger begin in a hall that is online. The reader is far away."""

    def __init__(self, venue: "Carry", title: str, number: int) -> None:
        self.writer, self.stranger, self.second = venue.rig.add("attendee", [f"{name}{number}" for name in "wst"])
        [self.gateway] = venue.rig.add("gateway", [f"lone{number}"])
        self.reader, self.corner = venue.phones[-1], venue.corners.pop()
        self.nodes: list[Node] = [self.writer, self.stranger, self.second, self.gateway]
        super().__init__(venue, title, [self.writer, self.stranger])

    async def start(self, bridge: str, *nodes: Node) -> None:
        for node in nodes:
            node.plug("lan", bridge)
            node.flags += ["--lan", "lan", "--bluetooth", "off"]
            node.set_clock(0)
        await self.venue.rig.start_all(nodes)

    async def go(self, bridge: str | None, *nodes: Node) -> None:
        for node in nodes:
            await node.move("lan", bridge)

    async def begin(self) -> None:
        """The writer is alone in the corner, and in a room of which the stranger has nothing."""
        await self.open(self.reader)
        await self.start(HALLS[0], self.writer)
        await self.join(self.writer)
        await self.is_marked(self.writer, (await self.say(self.writer))[1], "reached_home")
        await asyncio.sleep(10)
        await self.go(self.corner, self.writer)
        await self.start(HALLS[1], self.stranger)
        await asyncio.sleep(10)

    async def is_marked(self, author: Client, event: str, wanted: str = "left_this_device") -> None:
        await self.comes("a neighbour gives a receipt", self.mark_of(event), wanted, author)

    async def hand_over(self) -> str:
        """One more message. The moment that it has left, the writer is lost, and the stranger's power is cut."""
        words, event = await self.say(self.writer)
        await self.go(self.corner, self.stranger)
        await self.is_marked(self.writer, event)
        await asyncio.gather(self.writer.kill(), self.stranger.crash())
        await self.stranger.start()
        return words

    async def arrives(self, check: str, *words: str, by: Node | None = None) -> None:
        held = (await self.do(self.stranger, "GET", EXT + "/status"))["events_held"]
        self.venue.expect("a phone holds little of the venue", held < self.venue.options.noise / 2, True, held, self.context)
        await self.go(HALLS[1], by or self.stranger)
        await self.comes(check, self.among(*words), list(words), self.reader)

    async def let_a_day_pass(self) -> None:
        for hours in 13, 26:
            self.stranger.set_clock(hours * HOUR_S)
            await asyncio.sleep(20)


async def long_talk(errand: Errand) -> None:
    await errand.begin()
    said = [(await errand.say(errand.writer))[0] for _ in range(150)]
    await errand.arrives("a stranger carries talk out", *said, await errand.hand_over())


async def a_day_later(errand: Errand) -> None:
    await errand.begin()
    said = [(await errand.say(errand.writer))[0] for _ in range(30)] + [await errand.hand_over()]
    await errand.let_a_day_pass()
    await errand.arrives("a pledge outlasts an eviction", *said)


async def after_an_erasure(errand: Errand) -> None:
    await errand.begin()
    _, event = await errand.say(errand.writer)
    said = [(await errand.say(errand.writer))[0] for _ in range(30)]
    await errand.say(errand.writer, verb="redact", target=event)
    await asyncio.sleep(errand.venue.options.erase_after + 20)
    await errand.arrives("a stranger carries talk out", *said, await errand.hand_over())


async def slow_clock(errand: Errand) -> None:
    await errand.begin()
    errand.writer.set_clock(-1000 * HOUR_S)
    await asyncio.sleep(3)
    await errand.arrives("a stranger carries talk out", (await errand.say(errand.writer))[0], await errand.hand_over())


async def second_stranger(errand: Errand) -> None:
    await errand.begin()
    await errand.start(HALLS[1], errand.second)
    said = [(await errand.say(errand.writer))[0], await errand.hand_over()]
    await errand.go(errand.corner, errand.second)
    await asyncio.sleep(120 + OFFERED_S)  # Phones count as cut off after two minutes.
    await errand.arrives("talk goes on through a second stranger", *said, by=errand.second)


async def new_chat(errand: Errand) -> None:
    await errand.begin()
    await errand.open(errand.writer, errand.reader)
    await chat_arrives(errand, await errand.hand_over())


async def chat_arrives(errand: Errand, words: str) -> None:
    await errand.go(HALLS[1], errand.stranger)
    await errand.accept(errand.reader)
    await errand.arrives("a stranger carries private talk out", words)


async def chat_begun_at_a_lost_gateway(errand: Errand) -> None:
    await errand.begin()
    await errand.start(errand.corner, errand.gateway)
    await errand.open(errand.writer, errand.reader)
    await errand.is_marked(errand.writer, (await errand.say(errand.writer))[1])
    await asyncio.sleep(10)
    await errand.gateway.kill()
    await chat_arrives(errand, await errand.hand_over())


async def guests_chat(errand: Errand) -> None:
    rig, gateway = errand.venue.rig, errand.gateway
    [(name, badge)] = await asyncio.to_thread(rig.badges, "attendee", [f"guest of {gateway.name}"])
    guest = Guest(rig, name, badge, gateway)
    gateway.plug("net", "internet")
    gateway.flags += ["--home", f"{HOME_ADDRESS}:8428"]
    await errand.start(errand.corner, gateway)
    await errand.venue.until(lambda: errand.venue.is_level(gateway), 120)
    await errand.start(errand.corner, errand.stranger)
    await asyncio.sleep(10)
    await gateway.move("net", None)
    await errand.open(guest, errand.reader)
    words, event = await errand.say(guest)
    await errand.is_marked(guest, event)
    await asyncio.sleep(OFFERED_S)
    await gateway.kill()
    await errand.let_a_day_pass()
    await chat_arrives(errand, words)


async def report(errand: Errand) -> None:
    async def has_reason(reader: Client) -> object:
        return any(reason in text for text in await errand.talk(reader))
    await errand.begin()
    reason = errand.word()
    errand.room = (await errand.do(errand.writer, "POST", errand.path("report"), {"reason": reason}))["chat.harbor.room_id"]
    await errand.hand_over()
    await errand.go(HALLS[1], errand.stranger)
    await errand.accept(errand.venue.organiser)
    await errand.comes("a stranger carries a report out", has_reason, True, errand.venue.organiser)


PLOTS = [after_an_erasure, chat_begun_at_a_lost_gateway, second_stranger, guests_chat, a_day_later, long_talk, slow_clock, new_chat, report]


class Carry(keep.Keep):
    async def run(self) -> None:
        errands = {plot: Errand(self, plot.__name__, i) for i, plot in enumerate(PLOTS) if plot.__name__ not in self.options.without}
        await self.build()
        turn = asyncio.Semaphore(AT_ONCE)
        for plot, errand in errands.items():
            self.spawn(self.play(plot, errand, turn))
        await self.finish_tasks()

    async def play(self, plot: Callable[[Errand], Awaitable[None]], errand: Errand, turn: asyncio.Semaphore) -> None:
        async with turn:
            try:
                await plot(errand)
                print(f"done at {self.rig.now():.0f} s", errand.context, flush=True)
            except Abandoned as cause:
                print(f"abandoned at {self.rig.now():.0f} s", errand.context, cause, flush=True)
            await asyncio.gather(*(node.kill() for node in errand.nodes if node.process))


async def measure(options: argparse.Namespace, out: Path) -> bool:
    return await keep.run_and_judge(Carry(options, out))
