"""Runs each build from build.py under both schedules, until a trial rules out "yes" or the cap is reached.

A batch is one trial of each preset, in an order drawn from the seed. The batch with the first catch is completed.
A run continues from the *.jsonl files in the output directory, which may come from several machines.
"""

import argparse
import json
import math
import os
import random
import shutil
import subprocess
import time
from pathlib import Path
from typing import NamedTuple

PRESETS = (
    "kill-9 power-cut pause one-way-partition full-partition split-brain replica-lag apply-lag disk-stall "
    "crash-restart double-failure cluster-power-cut"
).split()
COMMON_SETTINGS = {
    "replication.mode": "semi-sync",
    "load.clients": 10,
    "load.workers": 2,
    "load.rate": 1000,
    "ledger.batch_interval": "100ms",
    "failover.detection_timeout": "1500ms",
    "failover.deadline": "15s",
}
# The light load never fills a memtable. This payload fills one every 9 s; the night's load takes 2 s.
CHECKPOINT_SETTINGS = {"load.payload_bytes": 1896}
BUG_SETTINGS = dict.fromkeys(["ack-before-fsync-at-checkpoint", "checkpoint-records-log-end"], CHECKPOINT_SETTINGS)
# The JVMs of trials that start together overload the machine.
STARTUP_CORE_SECONDS = 16


class Schedule(NamedTuple):
    round_count: int
    load_duration: str
    cores_per_trial: float


SCHEDULES = {"rounds": Schedule(10, "10s", 0.85), "single": Schedule(1, "8s", 1.4)}


class Trial(NamedTuple):
    bug: str
    schedule: str
    batch: int
    index: int
    fault: str
    seed: int

    def format_name(self):
        return f"{self.bug}.{self.schedule}.{self.batch}.{self.index}.{self.fault}"


def read_records(directory):
    """Returns one record per trial, also if two machines ran it."""
    records = {}
    for file in sorted(directory.glob("*.jsonl")):
        for record in map(json.loads, file.read_text().splitlines()):
            records.setdefault((record["bug"], record["schedule"], record["batch"], record["index"]), record)
    return list(records.values())


def plan_trials(bugs, failover_caps, seed):
    """Yields the trials in start order. Every bug gets the same presets and seeds."""
    for schedule, failover_cap in failover_caps.items():
        for batch in range(math.ceil(failover_cap / len(PRESETS) / SCHEDULES[schedule].round_count)):
            generator = random.Random(f"{seed}/{batch}")
            draws = [(fault, generator.getrandbits(31)) for fault in generator.sample(PRESETS, len(PRESETS))]
            for index, draw in enumerate(draws):
                yield from (Trial(bug, schedule, batch, index, *draw) for bug in bugs)


def is_needed(trial, records):
    """Returns False if records hold this trial, or a catch in an earlier batch of its bug and schedule."""
    return not any(
        (record["batch"], record["index"]) == (trial.batch, trial.index)
        or (record["batch"] < trial.batch and record["finding"])
        for record in records
        if (record["bug"], record["schedule"]) == (trial.bug, trial.schedule)
    )


def start_trial(trial, arguments):
    schedule = SCHEDULES[trial.schedule]
    settings = COMMON_SETTINGS | {
        **BUG_SETTINGS.get(trial.bug, {}),
        "fault.count": schedule.round_count,
        "load.duration": schedule.load_duration,
    }
    settings |= dict(assignment.split("=", 1) for assignment in arguments.set)
    directory = arguments.output_directory / trial.format_name()
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    campaign_file = directory / "campaign.yaml"
    campaign = {"seed": trial.seed, "faults": [trial.fault], "max_reruns": 0, "settings": settings}
    campaign_file.write_text(json.dumps(campaign))
    launcher = arguments.builds_directory / trial.bug / "bin/lossmeter"
    command = [launcher, "campaign", campaign_file, "--data-budget=0", f"--output={directory}/campaign"]
    with open(directory / "console.log", "w") as log:
        return subprocess.Popen(command, stdout=log, stderr=log)


def collect_record(trial, core_seconds, arguments):
    """Summarizes a finished trial, and deletes its files if its verdict is zero_loss."""
    directory = arguments.output_directory / trial.format_name()
    campaign = json.loads((directory / "campaign/campaign.json").read_text())
    attempt_directory = directory / "campaign" / campaign["trials"][0]["attempts"][-1]["directory"]
    result = json.loads((attempt_directory / "result.json").read_text())
    rounds = [entry for entry in result.get("rounds", []) if "counts" in entry]
    rules_out_yes = campaign["profiles"][0]["answer"] == "no" or campaign["totals"]["unresolved_attempts"] > 0
    if result["verdict"] == "zero_loss":
        shutil.rmtree(directory)
    return trial._asdict() | {
        "overrides": arguments.set,
        "core_seconds": round(core_seconds, 1),
        "verdict": result["verdict"],
        "reasons": result["reasons"],
        "finding": campaign["findings"][0]["message"] if rules_out_yes else None,
        "lost": [entry["counts"]["lost"] for entry in rounds],
    }


def run_trials(trials, records, arguments, record_file):
    running = {}

    def await_trial():
        # The usage includes every descendant, because each process of a trial waits for its children.
        process_id, status, usage = os.wait4(-1, 0)
        finished, process = running.pop(process_id)
        process.returncode = os.waitstatus_to_exitcode(status)
        records.append(collect_record(finished, usage.ru_utime + usage.ru_stime, arguments))
        print(json.dumps(records[-1], separators=(",", ":")), file=record_file, flush=True)
        print(finished.format_name(), records[-1]["verdict"], flush=True)

    for trial in trials:
        while sum(SCHEDULES[other.schedule].cores_per_trial for other, _ in running.values()) >= arguments.cores:
            await_trial()
        if is_needed(trial, records):
            process = start_trial(trial, arguments)
            running[process.pid] = (trial, process)
            time.sleep(STARTUP_CORE_SECONDS / arguments.cores)
    while running:
        await_trial()


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("builds_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--bugs", nargs="+", help="names in builds_directory (default: all)")
    parser.add_argument("--rounds-cap", type=int, default=36_000, help="failovers per bug in trials with rounds")
    parser.add_argument("--single-cap", type=int, default=3_600, help="failovers per bug in single-fault trials")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--fault", choices=PRESETS, help="replaces the preset of every trial")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="overrides a trial setting")
    parser.add_argument("--cores", type=float, default=os.cpu_count())
    parser.add_argument("--shard", type=int, nargs=2, default=[0, 1], metavar=("INDEX", "COUNT"))
    return parser.parse_args()


def main(arguments):
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    bugs = arguments.bugs or sorted(build.name for build in arguments.builds_directory.iterdir())
    records = read_records(arguments.output_directory)
    planned = list(plan_trials(bugs, {"rounds": arguments.rounds_cap, "single": arguments.single_cap}, arguments.seed))
    planned = [trial._replace(fault=arguments.fault or trial.fault) for trial in planned]
    shard_index, shard_count = arguments.shard
    # The sum spreads each bug's batch, and each preset, evenly over the shards.
    trials = [
        trial
        for trial in planned
        if (bugs.index(trial.bug) + trial.batch * len(PRESETS) + trial.index) % shard_count == shard_index
    ]
    with open(arguments.output_directory / f"shard-{shard_index}.jsonl", "a") as record_file:
        run_trials(trials, records, arguments, record_file)


if __name__ == "__main__":
    main(parse_arguments())
