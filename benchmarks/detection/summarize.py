"""Prints, as Markdown, the failovers and core-seconds until each bug's first loss under each schedule.

Usage: python3 benchmarks/detection/summarize.py OUTPUT_DIRECTORY
"""

import sys
from pathlib import Path
from typing import NamedTuple

from measure import SCHEDULES, read_records


class Cost(NamedTuple):
    caught: bool
    failover_count: int
    core_seconds: float


def compute_detection_cost(records):
    """Returns the cost up to the first round with a loss, or the total cost if there is none.

    The trials of a batch run side by side, as in a night, so round N of each precedes round N + 1 of any.
    A trial's CPU time is divided evenly among its rounds. A trial without counts costs time and adds no failover.
    """
    rounds = sorted(
        (record["batch"], number, record["index"], lost_count, record["core_seconds"] / max(1, len(record["lost"])))
        for record in records
        for number, lost_count in enumerate(record["lost"] or [None])
    )
    failover_count = core_seconds = 0
    for *_, lost_count, round_seconds in rounds:
        failover_count += lost_count is not None
        core_seconds += round_seconds
        if lost_count:
            return Cost(True, failover_count, core_seconds)
    return Cost(False, failover_count, core_seconds)


def format_cells(records):
    cost = compute_detection_cost(records)
    prefix = "" if cost.caught else "> "
    lost_counts = [lost_count for record in records for lost_count in record["lost"]]
    undecided_count = sum(record["verdict"] not in ("loss", "zero_loss") for record in records)
    return [
        f"{prefix}{cost.failover_count:,}",
        f"{prefix}{cost.core_seconds:,.0f}",
        f"{sum(map(bool, lost_counts))} of {len(lost_counts):,}",
        f"{undecided_count} of {len(records)}",
    ]


def main(output_directory):
    records = read_records(output_directory)
    print("| Bug | Schedule | Failovers | Core-seconds | Failovers with loss | Undecided trials |")
    print("|---|---|--:|--:|--:|--:|")
    for bug in sorted({record["bug"] for record in records}):
        for schedule in SCHEDULES:
            selected = [record for record in records if (record["bug"], record["schedule"]) == (bug, schedule)]
            if selected:
                print(f"| `{bug}` | {schedule} | {' | '.join(format_cells(selected))} |")
    print("\n| Bug | Finding that rules out a yes |\n|---|---|")
    for bug in sorted({record["bug"] for record in records}):
        findings = [record["finding"] for record in records if record["bug"] == bug and record["finding"]]
        print(f"| `{bug}` | {findings[0] if findings else 'None'} |")


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(Path(sys.argv[1]))
