"""The venue of the `scenes` part. A story adds the nodes that it needs, and they end with it."""
import argparse
import asyncio
from pathlib import Path
from typing import Any

from clients import EXT, Client
from life_stage import Probe
from radios import Air, Radio
from rig import HOME_ADDRESS, Node
from terms import Stories

BLUETOOTH_BYTES_PER_S, QUEUE_S, BLUETOOTH_LOSS = 12_500, 1, 0.1
HOUR_S = 3600


class ThinAir(Air):
    """The brief's links: each radio receives 100 kbit/s, a second late, and loses a tenth."""

    def __init__(self, dice: Any) -> None:
        super().__init__("broadcast", BLUETOOTH_LOSS, dice)
        self.busy_until: dict[int, float] = {}

    def launch(self, radio: Radio, delay_s: float, head: bytes, frame: bytearray) -> None:
        loop = asyncio.get_running_loop()
        sent = max(loop.time(), self.busy_until.get(radio.peer, 0)) + len(frame) / BLUETOOTH_BYTES_PER_S
        if sent < loop.time() + QUEUE_S:
            self.busy_until[radio.peer] = sent
            loop.call_at(sent, super().launch, radio, delay_s, head, frame)


def status(key: str) -> Probe:
    async def probe(reader: Client) -> object:
        return (await reader.call("GET", EXT + "/status"))[1].get(key)
    return probe


class Scenes(Stories):
    announcements = ""  # Only `hall` has that room.

    def __init__(self, options: argparse.Namespace, out: Path) -> None:
        super().__init__(options, out)
        self.extras: list[Node] = []

    async def extra(self, bridge: str | None, role: str = "attendee", online: bool = False, air: Air | None = None) -> Node:
        """It is not started yet."""
        name = f"x{next(self.ids)}"
        [(_, badge)] = await asyncio.to_thread(self.rig.badges, role, [name])
        node = Node(self.rig, name, role, badge)
        self.rig.nodes.append(node)
        self.extras.append(node)
        if air:
            node.ports["lan"], node.flags = bridge, air.flags_for(node)
        elif bridge:
            node.plug("lan", bridge)
            node.flags = ["--lan", "lan", "--bluetooth", "off"]
        else:
            node.flags = ["--no-lan"]
        if online:
            node.plug("net", "internet")
            node.flags += ["--home", f"{HOME_ADDRESS}:8428"]
        return node

    async def level_gateway(self, bridge: str, air: Air | None = None) -> Node:
        gateway = await self.extra(bridge, "gateway", online=True, air=air)
        held = await status("events_held")(self.home)

        async def has_everything() -> bool:
            return await status("events_held")(gateway) >= held and await self.is_level(gateway)
        await gateway.start()
        self.expect("all settle", await self.until(has_everything, 120), True, gateway.name)
        return gateway

    async def empty_store(self, node: Node) -> None:
        await node.kill()
        self.destroy(node, "store")
        await node.start()

    async def let_a_day_pass(self, node: Node) -> None:
        for hours in 13, 26:
            node.set_clock(hours * HOUR_S)
            await asyncio.sleep(20)

    async def dismiss_extras(self) -> None:
        await asyncio.gather(*(node.kill() for node in self.extras if node.process))
        self.extras.clear()
