"""Reads what the checker printed, and lays many such verdicts out as one table."""

import math
import re
from collections import defaultdict
from dataclasses import dataclass, field

from sweeps.figures import NUMBER, brief

TITLES = {"p90_s": "p90, s", "p99_s": "p99, s", "caught_up_s": "Catch-up, s", "airtime": "Airtime", "recent_s": "Recent, s", "cpu_s": "CPU, s"}
LOST, UNEQUAL = "nothing is lost", ("the same views", "every member has a final view")


@dataclass
class Verdict:
    scenario: str
    build: str
    seed: int
    figures: dict[str, float] = field(default_factory=dict)
    misses: dict[str, int] = field(default_factory=dict)
    judged: bool = False

    def read(self, printed: str) -> None:
        """Waits are those of the class of path with the most pairs. Of other figures the worst counts."""
        if waits := re.findall(f"p90 {NUMBER} s, p99 {NUMBER} s over (\\d+) pairs", printed):
            self.figures["p90_s"], self.figures["p99_s"], _ = map(float, max(waits, key=lambda wait: int(wait[2])))
        patterns = {"caught_up_s": f"^caught up {NUMBER}", "airtime": f"^airtime in .*?: {NUMBER}x", "recent_s": f"^the newest .* p90 {NUMBER} s"}
        for key, pattern in patterns.items():
            if found := re.findall(pattern, printed, re.M):
                self.figures[key] = max(map(float, found))
        self.misses = {title: int(count) for title, count in re.findall(r"^BROKEN: (.*?) \((\d+)\)", printed, re.M)}
        self.judged = True

    @property
    def lost(self) -> int:
        return self.misses.get(LOST, 0)

    @property
    def has_equal_views(self) -> bool:
        return self.judged and not any(title in self.misses for title in UNEQUAL)


def table(verdicts: list[Verdict]) -> str:
    """One row for each scenario and build, in the order given. It is Markdown, and its columns line up."""
    groups = defaultdict(list)
    for verdict in verdicts:
        groups[verdict.scenario, verdict.build].append(verdict)
    rows = [["Scenario", "Build", *TITLES.values(), "Lost", "Equal views", "Held", "Misses (seeds)"]]
    rows += [[scenario, build, *cells(runs)] for (scenario, build), runs in groups.items()]
    widths = [max(len(row[i]) for row in rows) for i in range(len(rows[0]) - 1)] + [0]
    rows.insert(1, ["-" * max(3, width) for width in widths])
    return "".join(f"| {' | '.join(cell.ljust(width) for cell, width in zip(row, widths))} |\n" for row in rows)


def cells(runs: list[Verdict]) -> list[str]:
    seeds = defaultdict(list)
    for run in runs:
        for title in run.misses:
            seeds[title].append(str(run.seed))
    return [
        *(spread([run.figures[key] for run in runs if key in run.figures]) for key in TITLES),
        str(sum(run.lost for run in runs)),
        f"{sum(run.has_equal_views for run in runs)}/{len(runs)}",
        f"{sum(not run.misses for run in runs)}/{len(runs)}",
        "; ".join(f"{title} ({' '.join(which)})" for title, which in seeds.items()),
    ]


def spread(values: list[float]) -> str:
    """The median, and in brackets the worst. Of an even number, the median is the worse of the middle two."""
    if len(values) < 2:
        return "".join(map(brief, values))
    return f"{brief(sorted(values)[len(values) // 2])} ({brief(max(values))})"


def changes(verdicts: list[Verdict], build: str, other: str) -> str:
    """Each figure's geometric mean ratio, over the runs in which both builds have it and it is neither zero nor endless."""
    theirs = {(run.scenario, run.seed): run.figures for run in verdicts if run.build == other}
    parts = []
    for key, title in TITLES.items():
        pairs = [(run.figures.get(key, 0), theirs[run.scenario, run.seed].get(key, 0)) for run in verdicts if run.build == build]
        if logs := [math.log(ours / old) for ours, old in pairs if 0 < ours < math.inf and 0 < old < math.inf]:
            parts.append(f"{title.removesuffix(', s')} {math.exp(sum(logs) / len(logs)):.2f}")
    return f"{build} ÷ {other}, as a geometric mean: {', '.join(parts)}"
