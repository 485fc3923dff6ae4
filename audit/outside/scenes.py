"""Stories that need nodes or radios of their own, beside the venue of `terms`."""
import argparse
from pathlib import Path

import keep
import scenes_carrying
import scenes_starts
import scenes_windows
from scenes_venue import Scenes

STORIES = [story for part in (scenes_windows, scenes_carrying, scenes_starts) for story in part.STORIES]


class Play(Scenes):
    stories = STORIES

    def __init__(self, options: argparse.Namespace, out: Path) -> None:
        if unknown := set(options.only) - {name for story in self.stories for name in (story.__name__, story.__module__)}:
            raise SystemExit(f"no such story: {unknown}")
        super().__init__(options, out)

    async def run(self) -> None:
        await self.build()
        for story in self.stories:
            if not self.options.only or {story.__name__, story.__module__}.intersection(self.options.only):
                await self.tell([story])
                await self.dismiss_extras()
                print(f"told at {self.rig.now():.0f} s", story.__name__, flush=True)


async def measure(options: argparse.Namespace, out: Path) -> bool:
    return await keep.run_and_judge(Play(options, out))
