"""The venue of the `terms` part. Nothing fails in it but what a story asks for."""
import argparse
import asyncio
import subprocess
from pathlib import Path

import keep
from clients import Browser, Guest
from rig import Node


class Terms(keep.Keep):
    def __init__(self, options: argparse.Namespace, out: Path) -> None:
        options.erase_after = 86_400
        super().__init__(options, out)
        self.home = self.homes[0]

    async def newcomer(self, host: Node, role: str = "attendee") -> Guest:
        [(name, badge)] = await asyncio.to_thread(self.rig.badges, role, [f"newcomer{next(self.ids)}"])
        return Guest(self.rig, name, badge, host)

    async def browser(self, host: Node) -> Browser:
        person = await self.newcomer(host)
        return Browser(self.rig, person.name, person.badge, [host], self.dice)

    async def attempt(self, *words: object) -> tuple[int, str]:
        """A command's exit status, and all that it printed."""
        done = await asyncio.to_thread(subprocess.run, [self.rig.harbor, *map(str, words)], input="", text=True, capture_output=True, timeout=180)
        return done.returncode, done.stdout + done.stderr
