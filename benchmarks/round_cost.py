"""Measures the CPU time that a round adds at the night's rate and round interval.

Usage: python3 benchmarks/round_cost.py LAUNCHER OUTPUT_DIRECTORY ROUND_COUNT FAULT...

Runs one trial with ROUND_COUNT rounds for each FAULT, beside a trial with one round of the first.
"""

import json
import subprocess
import sys
from pathlib import Path

RATE = 60_000
ROUND_INTERVAL_SECONDS = 27


def start_trial(launcher, directory, write_count, fault, round_count):
    settings = {
        "seed": 1,
        "replication.mode": "semi-sync",
        "load.clients": 400,
        "load.workers": 2,
        "load.rate": RATE,
        "load.writes": write_count,
        "fault.type": fault,
        "fault.count": round_count,
    }
    options = [f"--set={name}={value}" for name, value in settings.items()]
    with open(f"{directory}.log", "w") as log:
        return subprocess.Popen([launcher, "trial", *options, "--output", directory], stdout=log, stderr=log)


def read_json(directory, name):
    return json.loads((directory / name).read_text())


def print_costs(directory, baseline):
    metrics = read_json(directory, "metrics.json")
    result = read_json(directory, "result.json")
    rounds = result["trial"]["observations"]["rounds"]
    scale = metrics["issued_writes"] / baseline["issued_writes"]
    added_seconds = {
        role: (usage["cpu_nanos"] - scale * baseline["roles"][role]["cpu_nanos"]) / 1e9 / max(1, len(rounds) - 1)
        for role, usage in metrics["roles"].items()
    }
    conclusive_count = sum(entry["verdict"] in ("zero_loss", "loss") for entry in result["rounds"])
    read_millis = [entry["read"]["end_millis"] - entry["read"]["start_millis"] for entry in rounds[:-1]]
    print(
        f"{directory.name}: {sum(added_seconds.values()):.1f} core-seconds per added round",
        "(" + ", ".join(f"{role} {seconds:.1f}" for role, seconds in added_seconds.items()) + ");",
        f"{conclusive_count} of {len(rounds)} conclusive;",
        f"load {metrics['phase_millis']['load'] / 1000:.0f} s; reads {read_millis} ms",
    )


def main(launcher, output_directory, round_count, *faults):
    output = Path(output_directory)
    output.mkdir(parents=True)
    write_count = RATE * ROUND_INTERVAL_SECONDS * int(round_count)
    trials = [start_trial(launcher, output / "baseline", write_count, faults[0], 1)]
    trials += [start_trial(launcher, output / fault, write_count, fault, round_count) for fault in faults]
    for trial in trials:
        trial.wait()
    baseline = read_json(output / "baseline", "metrics.json")
    print(f"baseline: {baseline['total']['cpu_nanos'] / 1e9:.0f} core-seconds for {write_count:,} writes")
    for fault in faults:
        print_costs(output / fault, baseline)


if __name__ == "__main__":
    if len(sys.argv) < 5:
        sys.exit(__doc__)
    main(*sys.argv[1:])
