"""Checks `lossmeter reproduce` on seeded bugs and on two unsafe settings of real servers.

find: runs varied trials of each case until one loses a write.
reduce: reduces that loss, and prints the steps, the share of losing rounds and the time.
fix: tests the real fix, which must be accepted, and an irrelevant change, which must be rejected.
The real fix of a seeded bug is the build without it.
"""

import argparse
import json
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

CONTROL_BUILD = "control"
IRRELEVANT_CHANGE = "load.keys=50000"
LOSS_EXIT_CODE = 3
MAX_SEED = 20
BUILTIN_SETTINGS = (
    "load={clients: 10, workers: 2, rate: 1000, duration: 10s}",
    "ledger.batch_interval=100ms",
    "failover={detection_timeout: 1500ms, deadline: 15s}",
)
SQL_SETTINGS = (
    "load={clients: 4, workers: 1, rate: 50, duration: 10s, timeout: 1s}",
    "failover={detection_timeout: 2s, deadline: 20s}",
)


class Case(NamedTuple):
    fault: str
    settings: tuple[str, ...] = BUILTIN_SETTINGS
    fix: str | None = None


CASES = {
    "ack-confirms-sent-offset": Case("kill-9"),
    "ack-from-earlier-term": Case("one-way-partition"),
    "commit-before-first-replica": Case("kill-9"),
    "election-ranks-by-applied": Case("apply-lag"),
    "failed-primary-counts-as-fenced": Case("double-failure"),
    "implicit-fallback-timeout": Case("split-brain"),
    "promotion-discards-backlog": Case("apply-lag"),
    "recovery-drops-last-batch": Case("cluster-power-cut"),
    "relay-log-recovery": Case(
        "cluster-power-cut",
        (*SQL_SETTINGS, "database.type=mysql", "database.settings.relay_log_recovery=ON"),
        "database.settings.relay_log_recovery=OFF",
    ),
    "cancelled-commits": Case("kill-9", (*SQL_SETTINGS, "database.type=postgresql"), "load.on_timeout=close"),
}


def run_lossmeter(builds: Path, build: str, output: Path, arguments: list[str]) -> int:
    shutil.rmtree(output, ignore_errors=True)
    output.parent.mkdir(parents=True, exist_ok=True)
    with output.with_suffix(".log").open("w") as log:
        command = [str(builds / build / "bin/lossmeter"), *arguments, f"--output={output}"]
        return subprocess.run(command, stdout=log, stderr=log, check=False).returncode


def select_build(name: str) -> str:
    return CONTROL_BUILD if CASES[name].fix else name


def find_loss(builds: Path, directory: Path) -> None:
    case = CASES[directory.name]
    for seed in range(1, MAX_SEED + 1):
        output = directory / f"seed-{seed}"
        if (directory / "source").exists() or (output / "result.json").exists():
            continue
        settings = [*case.settings, f"fault.type={case.fault}", "fault.count=10", f"seed={seed}"]
        arguments = ["trial", "--data-budget=0", *(f"--set={setting}" for setting in settings)]
        if run_lossmeter(builds, select_build(directory.name), output, arguments) == LOSS_EXIT_CODE:
            output.rename(directory / "source")
            print(f"{directory.name}: seed {seed} loses", flush=True)


def describe_sample(sample: dict) -> str:
    return f"{len(sample['steps'])} steps lose in {sample['rounds_with_loss']} of {sample['rounds']} rounds"


def reduce_loss(builds: Path, directory: Path) -> None:
    start_seconds = time.monotonic()
    arguments = ["reproduce", str(directory / "source"), "--deadline=10m"]
    run_lossmeter(builds, select_build(directory.name), directory / "reduced", arguments)
    result = json.loads((directory / "reduced/reproduction.json").read_text())
    samples = f"{describe_sample(result['original'])}; then {describe_sample(result['reduced'])}"
    print(f"{directory.name}: {samples}; {time.monotonic() - start_seconds:.0f} s", flush=True)


def check_fixes(builds: Path, directory: Path) -> None:
    fix = CASES[directory.name].fix
    reproduce = ["reproduce", str(directory / "reduced")]
    arguments = [*reproduce, f"--set={fix}"] if fix else ["trial", str(directory / "reduced/trial.yaml")]
    fix_code = run_lossmeter(builds, CONTROL_BUILD, directory / "fix", arguments)
    arguments = [*reproduce, f"--set={IRRELEVANT_CHANGE}"]
    irrelevant_code = run_lossmeter(builds, select_build(directory.name), directory / "irrelevant", arguments)
    print(f"{directory.name}: exit code {fix_code} with the fix, {irrelevant_code} with the other change", flush=True)


def main() -> None:
    stages = {"find": find_loss, "reduce": reduce_loss, "fix": check_fixes}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("builds", type=Path, help="the output of detection/build.py")
    parser.add_argument("output", type=Path)
    parser.add_argument("stage", choices=stages)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--jobs", type=int, default=1, help="cases at once; only find leaves cores idle")
    arguments = parser.parse_args()
    with ThreadPoolExecutor(arguments.jobs) as executor:
        directories = [arguments.output / name for name in arguments.cases]
        list(executor.map(lambda directory: stages[arguments.stage](arguments.builds, directory), directories))


if __name__ == "__main__":
    main()
