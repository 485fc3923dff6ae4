"""The `keep` part in a venue that an earlier release has made and used, and that is upgraded while people talk."""
import argparse
import asyncio
from pathlib import Path

import keep
from holdings import Holdings
from rig import Node

EARLIER_S = 60


class Upgrade(keep.Keep):
    def __init__(self, options: argparse.Namespace, out: Path) -> None:
        self.newer, options.harbor = options.harbor, options.earlier
        super().__init__(options, out)

    async def prelude(self) -> None:
        await asyncio.sleep(EARLIER_S)
        gateway, backup = self.gateways[0], self.rig.work / "earlier.zip"
        backed_up = await Holdings(self, gateway).take()
        await self.command("a backup is made", "backup", gateway.data, backup)
        self.rig.harbor = self.newer
        waiting = self.dice.sample(self.on_sqlite, len(self.on_sqlite))

        async def in_turn() -> None:
            while waiting:
                await self.upgrade(waiting.pop())
        await asyncio.gather(in_turn(), in_turn(), self.upgrade_pair())
        await asyncio.sleep(30)
        await gateway.kill()
        self.destroy(gateway, "what came after a backup")
        await self.command("a backup is restored", "restore", backup, gateway.data)
        async with self.apart(gateway):
            self.sabotage(gateway)
            await gateway.start()
            await backed_up.must_outlast("an earlier release's backup")
        await self.until(lambda: self.is_level(gateway), 40)

    async def upgrade(self, node: Node) -> None:
        """It is alone, so it has talk and files that never left it, and nobody can make good what it loses."""
        async with self.apart(node):
            holdings = Holdings(self, node)
            await asyncio.gather(*(self.post(client, room, with_file) for client in holdings.clients for room in self.rooms if client in room.members
                                   for with_file in (False, True)))
            await holdings.take()
            await (node.crash() if self.dice.random() < 0.5 else node.kill(gently=True))
            self.sabotage(node)
            await node.start()
            await holdings.must_outlast("an upgrade")

    async def upgrade_pair(self) -> None:
        if self.pair:
            holdings = await Holdings(self, self.pair[0]).take()
            for node in reversed(self.pair):
                await node.kill(gently=True)
                await node.start()
            await holdings.must_outlast("an upgrade")


async def measure(options: argparse.Namespace, out: Path) -> bool:
    return await keep.run_and_judge(Upgrade(options, out))
