#!/usr/bin/env python3
"""Gives each promise a verdict, from what runs have printed: verdicts.py PROMISES.md REPORT..."""
import re
import sys
from collections import Counter
from pathlib import Path

COUNT = re.compile(r"^(?:ok|BROKEN) +(.+): (\d+) of (\d+)$", re.MULTILINE)
PROMISE = re.compile(r"^\| ([BDEFG]\d+) \|", re.MULTILINE)


def coverage() -> dict[str, tuple[list[str], str]]:
    """For each promise, the checks that bear on it, and what they leave out."""
    rows = (line.split("|") for line in Path(__file__).with_name("coverage.txt").read_text().splitlines())
    return {promise: (checks.strip().split("; "), limit.strip()) for promises, checks, limit in rows for promise in promises.split()}


def main(promises: Path, *reports: Path) -> None:
    broken: Counter[str] = Counter()
    cases: Counter[str] = Counter()
    for check, failures, count in COUNT.findall("\n".join(report.read_text() for report in reports)):
        broken[check] += int(failures)
        cases[check] += int(count)
    covered = coverage()
    print("| Id | Verdict | Checks, and their cases | Limits |\n| --- | --- | --- | --- |")
    for promise in PROMISE.findall(promises.read_text()):
        checks, limit = covered.get(promise, ([], ""))
        ran = [check for check in checks if cases[check]]
        verdict = "**broken**" if any(broken[check] for check in ran) else "held" if ran else "not checked by the record"
        counts = "; ".join(f"**{check}: {broken[check]:,} of {cases[check]:,}**" if broken[check] else f"{check}: {cases[check]:,}" for check in ran)
        print(f"| {promise} | {verdict} | {counts} | {limit if ran else ''} |")


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
