"""Prints one JSON line per collected attempt of a campaign: its machines, timeline, verdicts, costs and latencies.

Run it on the coordinator's machine, because an attempt's start and collection are the times of its files there. The
other times count back from the collection by monotonic durations, so the agents' clocks do not affect them.
"""

import argparse
import json
import re
import subprocess
from collections import Counter
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import Any

PROGRESS_LINE = re.compile(r"^(\S+) .*AgentProgress - (\w+): (?:round \d+ of \d+: )?(.*)$", re.MULTILINE)
ACTIVITY_PARAMETERS = re.compile(r"(?<=^fault step).*|(?<=^writing).*")
# A longer time between two progress lines is a jump of the agent's clock.
MAX_ACTIVITY_SECONDS = 600
CONCLUSIVE_VERDICTS = ("zero_loss", "loss")


def read_json(file: Path) -> dict[str, Any]:
    return json.loads(file.read_text()) if file.exists() else {}


def sum_activities(controller_logs: list[Path]) -> Counter[str]:
    """Returns the seconds that each activity of the load took."""
    seconds_by_activity: Counter[str] = Counter()
    for log in controller_logs:
        for (start, phase, activity), (end, _, _) in pairwise(PROGRESS_LINE.findall(log.read_text())):
            seconds = (datetime.fromisoformat(end) - datetime.fromisoformat(start)).total_seconds()
            if phase == "LOAD" and 0 <= seconds <= MAX_ACTIVITY_SECONDS:
                seconds_by_activity[ACTIVITY_PARAMETERS.sub("", activity)] += round(seconds, 3)
    return seconds_by_activity


def read_start_time(directory: Path) -> float:
    """A resumed campaign writes attempt.json again, so that file serves only where directories have no birth time."""
    birth_text = subprocess.check_output(["stat", "--format=%W", directory], text=True)
    return int(birth_text) or (directory / "attempt.json").stat().st_mtime


def compute_times(directory: Path, result: dict[str, Any], metrics: dict[str, Any]) -> dict[str, float]:
    """Returns the Unix time at which each phase began, as far as the attempt's controller finished it."""
    last_file = directory / ("metrics.json" if metrics else "summary.json")
    collected_time = last_file.stat().st_mtime - (metrics.get("teardown_millis") or 0) / 1e3
    times = {"started": read_start_time(directory), "collected": collected_time}
    phase_millis = metrics.get("phase_millis", {})
    total_load = (result["trial"].get("observations") or {}).get("total_load")
    if total_load and "recording" in phase_millis:
        read_millis = phase_millis.get("seal", 0) + phase_millis.get("final_read", 0)
        # A coordinator that was resumed after the load did not see its end.
        end_millis = metrics.get("load_end_to_verdict_millis") or read_millis + phase_millis["recording"]
        times["seal"] = collected_time - end_millis / 1e3
        times["load"] = times["seal"] - total_load["millis"] / 1e3
        times["recording"] = min(collected_time, times["seal"] + read_millis / 1e3)
    return times


def extract_attempt(directory: Path) -> dict[str, Any]:
    attempt, result, metrics = (read_json(directory / f"{name}.json") for name in ("attempt", "result", "metrics"))
    rounds = result.get("rounds", []) + result.get("kept_rounds", [])
    return {
        "name": directory.name,
        "labels": attempt["labels"],
        "fault": result["fault"],
        "placement": attempt["placement"],
        "times": compute_times(directory, result, metrics),
        "seconds_by_activity": sum_activities(list(directory.glob("logs/**/controller/output.log"))),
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
