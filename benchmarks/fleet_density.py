"""Runs as many full-rate trials as the dry run says fit at once on several agents, and compares the run with it.

The agents divide this process's cores, which nothing else should use. The command takes less than nine minutes.
"""

import argparse
import json
import os
import re
import signal
import socket
import subprocess
import sys
import time
from collections import Counter
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

from campaign_density import parse_estimated_seconds, read_busy_core_seconds

FAULTS = (
    "kill-9 double-failure pause power-cut split-brain cluster-power-cut "
    "one-way-partition crash-restart full-partition disk-stall replica-lag apply-lag"
).split()
ROUND_SECONDS = 27
SAMPLE_INTERVAL_SECONDS = 2
AGENT_START_TIMEOUT_SECONDS = 60
# An interrupted campaign finishes its current rounds.
INTERRUPT_SECONDS = 475


@dataclass(frozen=True)
class Sample:
    elapsed_seconds: float
    busy_core_seconds: float
    loading_count: int


def write_campaign(file: Path, trial_count: int, round_count: int) -> None:
    settings = {
        "load": {"clients": 400, "rate": 60_000, "duration": f"{round_count * ROUND_SECONDS}s"},
        "fault.count": round_count,
        "replication.mode": "semi-sync",
    }
    repeats, remainder = divmod(trial_count, len(FAULTS))
    profiles = {"all": {"faults": FAULTS, "repeats": repeats}, "rest": {"faults": FAULTS[:remainder], "repeats": 1}}
    profiles = {name: profile for name, profile in profiles.items() if profile["faults"] and profile["repeats"]}
    file.write_text(json.dumps({"max_reruns": 0, "settings": settings, "profiles": profiles}))


def start_agents(stack: ExitStack, options: argparse.Namespace) -> list[str | Path]:
    """Returns the campaign's options for the agents, which stop when the stack closes."""
    credentials, inventory = options.output / "credentials", options.output / "inventory.json"
    subprocess.run([options.launcher, "credentials", "--output", credentials], check=True, capture_output=True)
    cores = sorted(os.sched_getaffinity(0))
    ports = []
    for index in range(len(cores) // options.agent_cores):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            ports.append(listener.getsockname()[1])
        core_list = ",".join(map(str, cores[index * options.agent_cores :][: options.agent_cores]))
        command = ["taskset", "-c", core_list, options.launcher, "agent", "--listen", f"127.0.0.1:{ports[-1]}"]
        command += ["--data-directory", options.output / f"agent-{index}", "--credentials", credentials]
        log = stack.enter_context((options.output / f"agent-{index}.log").open("w"))
        # Like a fresh machine, each agent starts without a class data archive.
        environment = {**os.environ, "XDG_CACHE_HOME": str(options.output.resolve() / f"cache-{index}")}
        agent = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log, env=environment))
        stack.callback(agent.terminate)
    for port in ports:
        wait_for_port(port)
    inventory.write_text(json.dumps({"hosts": [f"127.0.0.1:{port}" for port in ports]}))
    return ["--inventory", inventory, "--credentials", credentials]


def wait_for_port(port: int) -> None:
    deadline = time.monotonic() + AGENT_START_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with suppress(ConnectionRefusedError), socket.create_connection(("127.0.0.1", port)):
            return
        time.sleep(0.2)
    sys.exit(f"no agent listens on port {port} after {AGENT_START_TIMEOUT_SECONDS} s")


def run_dry_run(command: list[str | Path]) -> str:
    return subprocess.run([*command, "--dry-run"], check=True, capture_output=True, text=True).stdout


def parse_predicted_count(dry_run: str) -> int:
    match = re.search(r"with up to (\d+) trials? at once", dry_run)
    if match is None:
        sys.exit(f"the dry run gave no number of trials:\n{dry_run}")
    return int(match[1])


def count_loading_attempts(directory: Path) -> int:
    count = 0
    for file in directory.glob("campaign/trials/*/processes.json"):
        with suppress(OSError, ValueError):
            count += json.loads(file.read_text())["phase"] == "load"
    return count


def run_campaign(command: list[str | Path], directory: Path) -> list[Sample]:
    start_seconds = time.monotonic()
    samples = [Sample(0, read_busy_core_seconds(), 0)]
    with (directory / "campaign.log").open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
        while process.returncode is None:
            with suppress(subprocess.TimeoutExpired):
                process.wait(SAMPLE_INTERVAL_SECONDS)
            elapsed_seconds = time.monotonic() - start_seconds
            if samples[-1].elapsed_seconds < INTERRUPT_SECONDS <= elapsed_seconds:
                process.send_signal(signal.SIGTERM)
            samples.append(Sample(elapsed_seconds, read_busy_core_seconds(), count_loading_attempts(directory)))
    return samples


def summarize_campaign(directory: Path, samples: list[Sample], dry_run: str) -> dict[str, object]:
    results = [json.loads(file.read_text()) for file in directory.glob("campaign/trials/*/result.json")]
    rounds = [(number, entry) for result in results for number, entry in enumerate(result.get("rounds", []), 1)]
    peak = max(samples, key=lambda sample: sample.loading_count)
    peak_end = max(reversed(samples), key=lambda sample: sample.loading_count)
    core_count, last = len(os.sched_getaffinity(0)), samples[-1]
    peak_core_seconds = peak_end.busy_core_seconds - peak.busy_core_seconds
    return {
        "predicted_trials": parse_predicted_count(dry_run),
        "peak_loading_trials": peak.loading_count,
        "seconds_until_peak": round(peak.elapsed_seconds),
        "loading_trials_every_20_seconds": [
            sample.loading_count for sample in samples[:: 20 // SAMPLE_INTERVAL_SECONDS]
        ],
        "cores_per_trial": round(core_count / max(1, peak.loading_count), 2),
        "busy_cores_at_peak": round(peak_core_seconds / max(1, peak_end.elapsed_seconds - peak.elapsed_seconds), 1),
        "seconds": round(last.elapsed_seconds),
        "estimated_seconds": parse_estimated_seconds(dry_run),
        "interrupted": last.elapsed_seconds >= INTERRUPT_SECONDS,
        "attempts": dict(Counter(result["verdict"] for result in results)),
        "rounds": dict(Counter(entry["verdict"] for _, entry in rounds)),
        "reasons": dict(
            Counter(f"round {number}: {reason}" for number, entry in rounds for reason in entry.get("reasons", []))
        ),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("launcher")
    parser.add_argument("output", type=Path, help="a new directory, with 1.5 GB of free disk for each trial")
    parser.add_argument("--agent-cores", type=int, default=4)
    parser.add_argument("--rounds", type=int, default=10, help=f"each adds {ROUND_SECONDS} s to a trial")
    options = parser.parse_args()
    options.output.mkdir(parents=True)
    os.environ["XDG_STATE_HOME"] = str(options.output.resolve() / "state")
    campaign_file = options.output / "campaign.yaml"
    with ExitStack() as stack:
        command = [options.launcher, "campaign", campaign_file, "--output", options.output / "campaign"]
        command += start_agents(stack, options)
        write_campaign(campaign_file, 2 * len(os.sched_getaffinity(0)), options.rounds)
        write_campaign(campaign_file, parse_predicted_count(run_dry_run(command)), options.rounds)
        dry_run = run_dry_run(command)
        (options.output / "dry-run.log").write_text(dry_run)
        samples = run_campaign(command, options.output)
    (options.output / "samples.json").write_text(json.dumps([vars(sample) for sample in samples]))
    print(json.dumps(summarize_campaign(options.output, samples, dry_run)))


if __name__ == "__main__":
    main()
