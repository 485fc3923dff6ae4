"""Short stories for the promises that no load reaches by chance: limits, refusals, restoring, revocations and the organiser's tools."""
import argparse
from collections.abc import Awaitable, Callable
from pathlib import Path

import keep
import terms_files
import terms_requests
import terms_splits
import terms_tools
from life_stage import Abandoned, Stage
from terms_venue import Terms

Story = Callable[[Terms, Stage], Awaitable[None]]


class Stories(Terms):
    async def run(self) -> None:
        await self.build()
        self.spawn(self.tell(terms_tools.STORIES))
        await self.tell(terms_requests.STORIES + terms_files.STORIES + terms_splits.STORIES)
        await self.finish_tasks()

    async def tell(self, stories: list[Story]) -> None:
        async def one(story: Story) -> None:
            try:
                await story(self, Stage(self, story.__name__, []))
            except Abandoned as cause:
                print(f"abandoned at {self.rig.now():.0f} s", story.__name__, cause, flush=True)
            self.note("fault", name=story.__name__)
        for story in (story for story in stories if story.__name__ not in self.options.without):
            self.spawn(one(story))
            await self.tasks[-1]


async def measure(options: argparse.Namespace, out: Path) -> bool:
    return await keep.run_and_judge(Stories(options, out))
