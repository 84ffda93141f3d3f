#!/usr/bin/env python3
"""Times each round of one long trial of Valkey or PostgreSQL, and deletes 20 old rows on one of its primaries.

The last timed round may take at most twice as long as the fifth, and the deleted rows must be found in their round.
One further fault follows, so that every timed round has a read and a restore.

Usage: benchmarks/server_rounds.py valkey|postgresql --output DIR [--writes N] [--rounds N] [--rate N]
"""

import argparse
import json
import os
import re
import subprocess
import sys
from pathlib import Path
from typing import Any

LAUNCHER = Path(__file__).resolve().parent.parent / "lossmeter"
DELETED_ROW_COUNT = 20
REFERENCE_ROUND = 5
MAX_RATIO = 2
# The clients send nothing during each failover.
OUTAGE_SECONDS = 4
DEFAULT_RATES = {"valkey": 60_000, "postgresql": 35_000}
POSTGRESQL_SETTINGS = {"load.writes_per_commit": 100, "load.clients_per_connection": 20, "load.client_skew": 0.8}
ROUND_START = re.compile(r"load (\d+):(\d+):(\d+): .*round (\d+) of \d+: writing to (\S+)\)")


def read_json(path: Path) -> Any:
    return json.loads(path.read_text())


def run_client(command: list[str], environment: dict[str, str]) -> None:
    subprocess.run(command, env=os.environ | environment, stdout=subprocess.DEVNULL, check=True)


def delete_old_rows(database: str, output_directory: Path, primary: str) -> None:
    processes = read_json(output_directory / "processes.json")["processes"]
    node = next(process for process in processes if process["name"] == primary)
    host, port = node["address"].split(":")
    attempt_id = Path(node["data_directory"]).parent.parent.name
    password = (output_directory / "database.token").read_text()
    if database == "valkey":
        command = ["LPOP", f"lossmeter-{attempt_id}:a:1", str(DELETED_ROW_COUNT)]
        run_client(["valkey-cli", "-h", host, "-p", port, *command], {"REDISCLI_AUTH": password})
        return
    psql = ["psql", f"--host={host}", f"--port={port}", "--dbname=lossmeter", "--no-align", "--tuples-only"]
    # The trial's account cannot delete, so this primary admits its superuser for one statement.
    rules_file = Path(node["data_directory"], "server/pg_hba.conf")
    rules = rules_file.read_text()
    rules_file.write_text(f"host lossmeter postgres {host}/32 trust\n{rules}")
    reload = [*psql, "--username=lossmeter", "--command=SELECT pg_reload_conf(), pg_sleep(0.5)"]
    run_client(reload, {"PGPASSWORD": password})
    table = f"public.lossmeter_{attempt_id}"
    delete = f"DELETE FROM {table} WHERE ctid = ANY (ARRAY(SELECT ctid FROM {table} LIMIT {DELETED_ROW_COUNT}))"
    run_client([*psql, "--username=postgres", "--command=SET synchronize_seqscans = off", f"--command={delete}"], {})
    rules_file.write_text(rules)
    run_client(reload, {"PGPASSWORD": password})


def run_trial(options: argparse.Namespace, deletion_round: int) -> dict[int, int]:
    """Returns the second of the load at which the restore before each round had ended."""
    rate = options.rate or DEFAULT_RATES[options.database]
    round_seconds = options.writes / options.rounds / rate + OUTAGE_SECONDS
    settings = {
        "database.type": options.database,
        "load.rate": rate,
        "load.clients": 400,
        "load.duration": f"{round(round_seconds * (options.rounds + 1))}s",
        "fault.count": options.rounds + 1,
        "fault.varied": "false",
    } | (POSTGRESQL_SETTINGS if options.database == "postgresql" else {})
    overrides = [part for name, value in settings.items() for part in ("--set", f"{name}={value}")]
    command = [options.launcher, "trial", "--output", options.output, "--data-budget", "0", *overrides]
    start_seconds: dict[int, int] = {}
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as trial:
        for line in trial.stdout or []:
            print(line, end="", file=sys.stderr, flush=True)
            match = ROUND_START.match(line)
            if match and int(match[4]) not in start_seconds:
                start_seconds[int(match[4])] = 3600 * int(match[1]) + 60 * int(match[2]) + int(match[3])
                if int(match[4]) == deletion_round:
                    delete_old_rows(options.database, options.output, match[5])
    return start_seconds


def print_rounds(result: Any, start_seconds: dict[int, int]) -> list[float]:
    """Returns the seconds from each round's fault to the next."""
    rounds = [entry for entry in result["trial"]["observations"]["rounds"] if entry.get("fault_start")]
    lengths = []
    print("round  writes_million  length_s  read_s  restore_s  reduced_rate  verdict")
    for number, (current, following) in enumerate(zip(rounds, rounds[1:], strict=False), start=1):
        lengths.append((following["fault_start"]["millis"] - current["fault_start"]["millis"]) / 1000)
        read_end = current["read"]["end_millis"] / 1000
        print(
            f"{number:5}  {following['fault_start']['sent'] / 1e6:14.1f}  {lengths[-1]:8.1f}"
            f"  {read_end - current['end']['millis'] / 1000:6.1f}"
            f"  {start_seconds.get(number + 1, float('nan')) - read_end:9.0f}"
            f"  {number in result['diagnosis'].get('reduced_rate_rounds', [])!s:12}"
            f"  {result['rounds'][number - 1]['verdict']}"
        )
    return lengths


def count_disappeared_rows(result: Any, round_number: int) -> int:
    """Such rows count as lost in the first round that lacks them."""
    count = sum(anomaly["count"] for anomaly in result["anomalies"] if anomaly["kind"] == "disappeared")
    return min(count, result["rounds"][round_number - 1]["counts"]["lost"])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("database", choices=sorted(DEFAULT_RATES))
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--writes", type=int, default=50_000_000)
    parser.add_argument("--rounds", type=int, default=30)
    parser.add_argument("--rate", type=int)
    parser.add_argument("--launcher", type=Path, default=LAUNCHER)
    options = parser.parse_args()
    if options.rounds < REFERENCE_ROUND:
        parser.error(f"--rounds must be at least {REFERENCE_ROUND}")
    deletion_round = options.rounds * 2 // 3
    start_seconds = run_trial(options, deletion_round)
    result = read_json(options.output / "result.json")
    lengths = print_rounds(result, start_seconds)
    if len(lengths) < options.rounds:
        print(f"only {len(lengths)} of {options.rounds} rounds ended")
        return 1
    ratio = lengths[-1] / lengths[REFERENCE_ROUND - 1]
    found_count = count_disappeared_rows(result, deletion_round)
    print(f"last round / round {REFERENCE_ROUND}: {ratio:.2f}")
    print(f"found {found_count} of {DELETED_ROW_COUNT} deleted rows in round {deletion_round}")
    return 0 if ratio <= MAX_RATIO and found_count == DELETED_ROW_COUNT else 1


if __name__ == "__main__":
    sys.exit(main())
