"""Measures a campaign at the density that lossmeter admits, and compares it with the dry run.

The campaign gets this process's cores, so run it under taskset on cores that nothing else uses. Arguments after -- go to the campaign.
"""

import argparse
import json
import os
import re
import socket
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from night_load import list_process_tree

SAMPLE_INTERVAL_SECONDS = 5
AGENT_START_SECONDS = 3


@dataclass(frozen=True)
class Sample:
    elapsed_seconds: float
    busy_core_seconds: float
    pss_bytes: int
    disk_bytes: int
    attempt_count: int


def read_busy_core_seconds() -> float:
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    # The columns are user, nice, system, idle, iowait, irq and softirq.
    return sum(int(row[index]) for row in rows if row[0] in names for index in (1, 2, 3, 6, 7)) / os.sysconf(
        "SC_CLK_TCK"
    )


def read_sample(directory: Path, elapsed_seconds: float) -> Sample:
    pss_bytes = disk_bytes = 0
    for pid in list_process_tree(os.getpid())[1:]:
        # A process may exit, and a file may be deleted, while it is read.
        with suppress(OSError, ValueError):
            words = Path(f"/proc/{pid}/smaps_rollup").read_text().split()
            pss_bytes += 1024 * int(words[words.index("Pss:") + 1])
    for parent, _, names in os.walk(directory):
        for name in names:
            with suppress(OSError):
                disk_bytes += 512 * os.lstat(os.path.join(parent, name)).st_blocks
    attempt_count = sum(not (path / "result.json").exists() for path in directory.glob("campaign/trials/*"))
    return Sample(elapsed_seconds, read_busy_core_seconds(), pss_bytes, disk_bytes, attempt_count)


@contextmanager
def start_agent(options: argparse.Namespace, local_options: list[str]) -> Iterator[list[str | Path]]:
    """Yields the campaign's options for an agent that offers options.offered_cores, or for the built-in agent."""
    if options.offered_cores is None:
        yield local_options
        return
    credentials, inventory = options.output / "credentials", options.output / "inventory.json"
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    inventory.write_text(json.dumps({"hosts": [address]}))
    subprocess.run([options.launcher, "credentials", "--output", credentials], check=True, capture_output=True)
    command = [options.launcher, "agent", "--listen", address, "--cores", str(options.offered_cores)]
    command += ["--data-directory", options.output / "agent", "--credentials", credentials]
    command += local_options
    with (options.output / "agent.log").open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as agent:
        try:
            time.sleep(AGENT_START_SECONDS)
            if agent.poll() is not None:
                sys.exit(f"the agent exited with code {agent.returncode}; see {log.name}")
            yield ["--inventory", inventory, "--credentials", credentials]
        finally:
            agent.terminate()


def run_campaign(command: list[str | Path], directory: Path) -> list[Sample]:
    start_seconds = time.monotonic()
    samples = [read_sample(directory, 0)]
    with (directory / "campaign.log").open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
        while process.returncode is None:
            with suppress(subprocess.TimeoutExpired):
                process.wait(SAMPLE_INTERVAL_SECONDS)
            samples.append(read_sample(directory, time.monotonic() - start_seconds))
    return samples


def parse_estimated_seconds(dry_run: str) -> int:
    match = re.search(r"Estimated duration.*\((\d+):(\d+):(\d+)\)", dry_run)
    if match is None:
        sys.exit(f"the dry run gave no duration:\n{dry_run}")
    hours, minutes, seconds = map(int, match.groups())
    return 3600 * hours + 60 * minutes + seconds


def summarize_campaign(directory: Path, samples: list[Sample], estimated_seconds: int) -> dict[str, object]:
    results = [json.loads(file.read_text()) for file in directory.glob("campaign/trials/*/result.json")]
    rounds = [entry for result in results for entry in result.get("rounds", [])]
    verdicts = Counter(entry["verdict"] for entry in rounds)
    conclusive_count = verdicts["zero_loss"] + verdicts["loss"]
    core_count, last = len(os.sched_getaffinity(0)), samples[-1]
    busy_core_seconds = last.busy_core_seconds - samples[0].busy_core_seconds
    return {
        "cores": core_count,
        "attempts": dict(Counter(result["verdict"] for result in results)),
        "rounds": dict(verdicts),
        "reasons": dict(Counter(reason for result in results for reason in result.get("reasons", []))),
        "seconds": round(last.elapsed_seconds),
        "estimated_seconds": estimated_seconds,
        "peak_attempts": max(sample.attempt_count for sample in samples),
        "peak_pss_gb": round(max(sample.pss_bytes for sample in samples) / 1e9, 2),
        "peak_disk_gb": round(max(sample.disk_bytes for sample in samples) / 1e9, 2),
        "mean_utilization": round(busy_core_seconds / core_count / last.elapsed_seconds, 2),
        "core_seconds_per_round": round(busy_core_seconds / max(1, len(rounds)), 1),
        "conclusive_rounds_per_core_hour": round(3600 * conclusive_count / core_count / last.elapsed_seconds),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("launcher")
    parser.add_argument("campaign_file")
    parser.add_argument("output", type=Path, help="a new directory")
    parser.add_argument("campaign_options", nargs="*")
    parser.add_argument("--local-config")
    parser.add_argument("--offered-cores", type=int, help="more than the real ones imitate a machine with slower cores")
    options = parser.parse_args()
    options.output.mkdir(parents=True)
    os.environ["XDG_STATE_HOME"] = str(options.output.resolve() / "state")
    local_options = ["--local-config", options.local_config] if options.local_config else []
    with start_agent(options, local_options) as agent_options:
        command = [options.launcher, "campaign", options.campaign_file, "--output", options.output / "campaign"]
        command += agent_options + options.campaign_options
        dry_run = subprocess.run([*command, "--dry-run"], check=True, capture_output=True, text=True).stdout
        (options.output / "dry-run.log").write_text(dry_run)
        estimated_seconds = parse_estimated_seconds(dry_run)
        samples = run_campaign(command, options.output)
    (options.output / "samples.json").write_text(json.dumps([vars(sample) for sample in samples]))
    print(json.dumps(summarize_campaign(options.output, samples, estimated_seconds)))


if __name__ == "__main__":
    main()
