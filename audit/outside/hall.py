"""Stories of what a hall does during a talk, in the venue of `scenes` with an announcements room."""
import argparse
from pathlib import Path

import hall_following
import hall_limits
import hall_stage
import hall_urgent
import keep
import scenes


class Play(scenes.Play):
    stories = [story for part in (hall_limits, hall_urgent, hall_stage, hall_following) for story in part.STORIES]

    def __init__(self, options: argparse.Namespace, out: Path) -> None:
        super().__init__(options, out)
        self.announcements = self.rig.room("Announcements", "--kind", "announcements")


async def measure(options: argparse.Namespace, out: Path) -> bool:
    return await keep.run_and_judge(Play(options, out))
