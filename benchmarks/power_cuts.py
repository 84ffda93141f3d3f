#!/usr/bin/env python3
"""Runs rounds of power cuts and disk faults on real servers, and prints how many rounds lost writes.

A safe case must lose nothing, and an unsafe one must lose writes in most rounds. Needs no root.

Usage: benchmarks/power_cuts.py LAUNCHER OUTPUT_DIRECTORY PARALLEL_TRIALS CASE:ROUNDS...
"""

import json
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

COMMON_SETTINGS = [
    "load.clients=8",
    "load.rate=100",
    "load.workers=1",
    "ledger.batch_interval=50ms",
    "load.duration=5s",
    "load.on_timeout=close",
    "fault.at=3s",
    "fault.varied=false",
    "ledger.quorum_timeout=10s",
    "replication.mode=semi-sync",
]
TORN_CUT = "{name: fault, action: power-cut, target: databases, torn_writes: true, trigger: ack, offset: 0..5ms}"
CLUSTER_CUT = [f"fault.steps=[{TORN_CUT}, {{action: restart, target: replicas}}]"]
FULL_RESTART = [
    "fault.steps=[{name: fault, action: power-cut, target: databases}, {action: restart, target: databases}]",
    "fault.requires_failover=false",
]
STALLED_CUT = [
    "fault.steps=[{action: disk-stall, target: databases}, {action: wait, duration: 1500ms},"
    f" {TORN_CUT}, {{action: heal}}, {{action: restart, target: replicas}}]",
    "failover.detection_timeout=3s",
]
SURVIVOR_STEPS = "{name: fault, action: power-cut, targets: [primary, replica-1]}, {action: restart, target: replica-1}"
SURVIVOR_CUT = [f"fault.steps=[{SURVIVOR_STEPS}]", "load.rate=200"]
# The control of SURVIVOR_CUT: it shows what a delay of the survivor's link loses.
DELAYED_SURVIVOR_CUT = [
    "fault.steps=[{action: link-delay, target: primary, peers: replica-2, direction: outbound, delay: 40ms},"
    f" {{action: wait, duration: 500ms}}, {SURVIVOR_STEPS}, {{action: heal}}]",
    "load.rate=200",
]
POSTGRESQL = ["database.type=postgresql"]
PATRONI = [*POSTGRESQL, "failover.manager=patroni"]
MYSQL = ["database.type=mysql", "load.rate=40"]
REDIS = ["database.type=redis"]
SAFE_REDIS = [*REDIS, "load.wait_for_fsync=true"]
RECEIVE = ["replication.ack_point=receive"]

CASES = {
    "safe-postgresql": POSTGRESQL + CLUSTER_CUT,
    "safe-postgresql-preset": [*POSTGRESQL, "fault.type=cluster-power-cut"],
    "safe-patroni": [*PATRONI, "fault.type=power-cut"],
    "safe-patroni-cluster": [*PATRONI, "fault.type=cluster-power-cut"],
    "safe-mysql": MYSQL + CLUSTER_CUT,
    "safe-mysql-no-fsync": [*MYSQL, *CLUSTER_CUT, "database.settings.innodb_flush_method=O_DIRECT_NO_FSYNC"],
    "safe-mysql-preset": [*MYSQL, "fault.type=cluster-power-cut"],
    "safe-redis-preset": [*SAFE_REDIS, "fault.type=cluster-power-cut"],
    "safe-redis": SAFE_REDIS + CLUSTER_CUT,
    "remote-write": [*POSTGRESQL, *RECEIVE, "fault.type=cluster-power-cut"],
    "remote-write-slow": [*POSTGRESQL, *RECEIVE, "fault.type=cluster-power-cut", "load.rate=6"],
    "sync-binlog-0": [*MYSQL, *RECEIVE, *FULL_RESTART, "database.settings.sync_binlog=0"],
    "everysec": [*REDIS, *RECEIVE, "fault.type=cluster-power-cut"],
    "everysec-stall": REDIS + RECEIVE + STALLED_CUT,
    "survivor-postgresql": POSTGRESQL + RECEIVE + SURVIVOR_CUT,
    "survivor-mysql": MYSQL + RECEIVE + SURVIVOR_CUT,
    "survivor-redis": REDIS + RECEIVE + SURVIVOR_CUT,
    "delayed-survivor-mysql": MYSQL + RECEIVE + DELAYED_SURVIVOR_CUT,
    "delayed-survivor-redis": REDIS + RECEIVE + DELAYED_SURVIVOR_CUT,
    **{
        f"{action}-{name}": [
            *settings,
            f"fault.steps=[{{name: fault, action: {action}, target: primary}}]",
            "fault.requires_failover=false",
        ]
        for action in ["disk-error", "disk-full"]
        for name, settings in [
            ("postgresql", POSTGRESQL),
            ("patroni", PATRONI),
            ("mysql", MYSQL),
            ("redis", SAFE_REDIS),
        ]
    },
}


def run_case(launcher: str, directory: Path, case: str, round_count: str) -> None:
    """Runs one trial, and prints its rounds' verdicts and lost writes."""
    command = [launcher, "trial", "--data-budget=0", "--output", str(directory)]
    command += [f"--set={setting}" for setting in [*COMMON_SETTINGS, *CASES[case], f"fault.count={round_count}"]]
    with open(f"{directory}.log", "w") as log:
        exit_code = subprocess.run(command, stdout=log, stderr=subprocess.STDOUT, check=False).returncode
    if not (directory / "result.json").exists():
        print(directory.name, "has no result; exit code", exit_code, flush=True)
        return
    result = json.loads((directory / "result.json").read_text())
    rounds = result.get("rounds") or result.get("round_findings") or [result]
    verdicts = Counter(entry.get("verdict", "invalid") for entry in rounds)
    lost_counts = [(entry.get("loss_bounds") or {}).get("lower") for entry in rounds]
    print(directory.name, result["verdict"], result["reasons"], dict(verdicts), "lost:", *lost_counts, flush=True)


if __name__ == "__main__":
    output_directory = Path(sys.argv[2])
    output_directory.mkdir(parents=True)
    with ThreadPoolExecutor(int(sys.argv[3])) as executor:
        trials = [
            executor.submit(
                run_case, sys.argv[1], output_directory / f"{index}-{argument.replace(':', '-')}", *argument.split(":")
            )
            for index, argument in enumerate(sys.argv[4:], 1)
        ]
    for trial in trials:
        trial.result()
