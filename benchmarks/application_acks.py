#!/usr/bin/env python3
"""Compares an example application's own list of acks with what lossmeter reports, in one trial.

The application's loss is the acks on its list that this script does not find on the final primary. It must equal
`lossmeter writes`, or lie within the bounds if any write is uncovered. --kill kills the program at each fault.

Usage: benchmarks/application_acks.py OUTPUT [--kill] [--local-config FILE] [--launcher FILE] KEY=VALUE...
"""

import argparse
import csv
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

from commit_rate import LAUNCHER, read_json

EXAMPLE = Path(__file__).resolve().parent.parent / "examples/application"


def write_local_configuration(output, base_file):
    """The applications keep their lists in `output`. The file is beside `base_file`, whose paths are relative."""
    text = re.sub(r"(payments\.p[yl])]", rf"{EXAMPLE}/\1, {output}]", (EXAMPLE / "local.yaml").read_text())
    file = (base_file.parent if base_file else output) / f"{output.name}.yaml"
    file.write_text(text + (base_file.read_text() if base_file else ""))
    return file


def kill_application(trial):
    """Kills the program, which is the only grandchild of worker-1, and so leaves its answers in flight unsent."""
    processes = read_json(trial / "processes.json")["processes"]
    pid = next(entry["pid"] for entry in processes if entry["name"] == "worker-1")
    for _ in range(2):
        pid = int("".join(file.read_text() for file in Path(f"/proc/{pid}/task").glob("*/children")).split()[0])
    os.kill(pid, signal.SIGKILL)


def query_rows(trial, result, local_file):
    node = result["rounds"][-1]["new_primary"]
    if "cluster" in result["trial"]["settings"]["database"]:
        address = re.search(r"nodes: \[(.*)]", local_file.read_text())[1].split(", ")[int(node[-1]) - 1]
        password = (local_file.parent / "staging.password").read_text()
    else:
        processes = read_json(trial / "processes.json")["processes"]
        address = next(entry["address"] for entry in processes if entry["name"] == node)
        password = (trial / "database.token").read_text().strip()
    host, port = address.split(":")
    query = f"SELECT client_id, sequence FROM payments WHERE attempt = '{result['trial']['attempt_id']}'"
    if result["trial"]["settings"]["database"]["type"] == "postgresql":
        command = ["psql", f"postgresql://lossmeter@{address}/lossmeter", "-XAt", "-F", " ", "-c", query]
    else:
        command = ["mariadb", "--no-defaults", "-h", host, "-P", port, "-u", "lossmeter", "lossmeter", "-Ne", query]
    environment = os.environ | {"PGPASSWORD": password, "MYSQL_PWD": password[:32]}
    return parse_writes(subprocess.check_output(command, env=environment, text=True))


def parse_writes(text):
    return {tuple(map(int, line.split())) for line in text.splitlines()}


def compare_writes(arguments, trial, local_file):
    result = read_json(trial / "result.json")
    if "counts" not in result:
        sys.exit(f"the trial is invalid: {result['reason_details']}")
    application, counts = result["application"], result["application"]["counts"]
    acks = parse_writes((trial.parent / f"{result['trial']['attempt_id']}.acks").read_text())
    own_loss = acks - query_rows(trial, result, local_file)
    listing = subprocess.check_output([arguments.launcher, "writes", trial, "--class", "lost"], text=True)
    lost = {(int(row["client_id"]), int(row["sequence"])) for row in csv.DictReader(listing.splitlines())}
    lost = {write for write in lost if write[0] in application["client_ids"]}
    # A failback returns writes that an earlier primary lacked. They stay lost, but the final primary has them.
    for anomaly in result["anomalies"]:
        for entry in anomaly["identities"] if anomaly["kind"] == "reappeared" else []:
            sequences = range(entry["first_sequence"], entry["last_sequence"] + 1)
            own_loss |= acks & {(entry["client_id"], sequence) for sequence in sequences}
    upper_bound = len(lost) + counts["uncovered_absent"]
    agrees = lost <= own_loss and len(own_loss) <= upper_bound
    print(
        f"{'PASS' if agrees else 'FAIL'}: of {len(acks)} acks, the application lacks {len(own_loss)}, and lossmeter"
        f" reports {len(lost)} to {upper_bound}; rounds {[entry['verdict'] for entry in result['rounds']]},"
        f" reasons {result['reasons']}, problems {application['problems']}"
    )
    return agrees


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=lambda text: Path(text).resolve())
    parser.add_argument("--kill", action="store_true")
    parser.add_argument("--local-config", type=Path)
    parser.add_argument("--launcher", default=LAUNCHER)
    parser.add_argument("settings", nargs="*")
    arguments = parser.parse_intermixed_args()
    arguments.output.mkdir(parents=True)
    trial, log_file = arguments.output / "trial", arguments.output / "console.log"
    local_file = write_local_configuration(arguments.output, arguments.local_config)
    command = [arguments.launcher, "trial", "--hold", "--output", trial, "--local-config", local_file]
    command += [f"--set={setting}" for setting in arguments.settings]
    with log_file.open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
        try:
            killed_rounds = set()
            while not (trial / "result.json").exists():
                if process.poll() is not None:
                    sys.exit(f"lossmeter exited with code {process.returncode}; see {log_file}")
                rounds = set(re.findall(r"(?:round (\d+) of \d+: )?fault step fault", log_file.read_text()))
                if arguments.kill and rounds != killed_rounds:
                    killed_rounds = rounds
                    kill_application(trial)
                time.sleep(0.02)
            sys.exit(0 if compare_writes(arguments, trial, local_file) else 1)
        finally:
            process.terminate()


if __name__ == "__main__":
    main()
