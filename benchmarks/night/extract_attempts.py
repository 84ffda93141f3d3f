"""Prints one JSON line per collected attempt of a campaign: its machines, timeline, verdicts, costs and latencies.

Run it on the coordinator's machine, because an attempt's start and collection are the modification times of its files.
"""

import argparse
import json
import re
from collections import Counter
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import Any

PROGRESS_LINE = re.compile(r"^(\S+) .*AgentProgress - (\w+): (?:round \d+ of \d+: )?(.*)$", re.MULTILINE)
ACTIVITY_PARAMETERS = re.compile(r"(?<=^fault step).*|(?<=^writing).*")
CONCLUSIVE_VERDICTS = ("zero_loss", "loss")


def read_json(file: Path) -> dict[str, Any]:
    return json.loads(file.read_text()) if file.exists() else {}


def read_timeline(controller_logs: list[Path]) -> tuple[dict[str, float], Counter[str]]:
    """Returns the Unix time at which each phase began, and the seconds that each activity of the load took."""
    lines = [line for log in controller_logs for line in PROGRESS_LINE.findall(log.read_text())]
    entries = [(datetime.fromisoformat(time).timestamp(), phase, activity) for time, phase, activity in lines]
    entries.sort(key=lambda entry: entry[0])
    seconds_by_activity: Counter[str] = Counter()
    for (start, phase, activity), (end, _, _) in pairwise(entries):
        if phase == "LOAD":
            seconds_by_activity[ACTIVITY_PARAMETERS.sub("", activity)] += round(end - start, 3)
    return {phase.lower(): time for time, phase, _ in reversed(entries)}, seconds_by_activity


def extract_attempt(directory: Path) -> dict[str, Any]:
    attempt, result, metrics = (read_json(directory / f"{name}.json") for name in ("attempt", "result", "metrics"))
    phase_start_times, seconds_by_activity = read_timeline(list(directory.glob("logs/**/controller/output.log")))
    rounds = result.get("rounds", []) + result.get("kept_rounds", [])
    return {
        "name": directory.name,
        "labels": attempt["labels"],
        "fault": result["fault"],
        "placement": attempt["placement"],
        "times": {
            "started": (directory / "attempt.json").stat().st_mtime,
            **phase_start_times,
            "collected": (directory / "summary.json").stat().st_mtime,
        },
        "seconds_by_activity": seconds_by_activity,
        "verdict": result["verdict"],
        "reason_details": result["reason_details"][:3],
        "round_verdicts": Counter(entry["verdict"] for entry in rounds),
        "inconclusive_rounds": [
            {key: entry.get(key) for key in ("number", "reasons", "reason_details", "loss_bounds")}
            for entry in rounds
            if entry["verdict"] not in CONCLUSIVE_VERDICTS
        ],
        **{key: metrics.get(key) for key in ("issued_writes", "recording_bytes", "total", "roles")},
        "workers": [
            {key: worker.get(key) for key in ("slots", "write_latency", "ack_to_commit")}
            for worker in metrics.get("workers", {}).values()
        ],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign_directory", type=Path)
    for summary_file in sorted(parser.parse_args().campaign_directory.glob("trials/*/summary.json")):
        print(json.dumps(extract_attempt(summary_file.parent), separators=(",", ":")))


if __name__ == "__main__":
    main()
