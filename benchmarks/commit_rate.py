#!/usr/bin/env python3
"""Compares lossmeter's commits per second with those of pgbench or mysqlslap.

Both send the same single-row INSERT over 400 connections to the primary of one semi-sync cluster.
lossmeter is offered 25% more than the reference reached.

Usage: benchmarks/commit_rate.py postgresql|mysql|mariadb [--tls] [--pairs N] [--workers N]
"""

import argparse
import contextlib
import json
import os
import re
import subprocess
import tempfile
import time
from pathlib import Path

LAUNCHER = Path(__file__).resolve().parent.parent / "lossmeter"
CONNECTION_COUNT = 400
WARM_UP_SECONDS = 5
MEASURED_SECONDS = 6
KEY_HEX = b"a:12345".hex()
VALUE_HEX = bytes(range(24)).hex()


def build_command(output_directory, settings, *extra_arguments):
    overrides = [part for name, value in settings.items() for part in ("--set", f"{name}={value}")]
    return [LAUNCHER, "trial", "--output", output_directory, *overrides, *extra_arguments]


def read_json(path):
    return json.loads(path.read_text())


@contextlib.contextmanager
def hold_cluster(output_directory, settings):
    """Yields the nodes' addresses, with the primary first, and the name of the probe table."""
    settings = {
        "load.rate": 100,
        "load.duration": "100ms",
        "failover.detection_timeout": "1m",
        "failover.settle_time": "100ms",
    } | settings
    with subprocess.Popen(
        build_command(output_directory, settings, "--hold"), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    ) as process:
        try:
            while not (output_directory / "result.json").exists():
                if process.poll() is not None:
                    raise RuntimeError(f"the cluster's trial exited with code {process.returncode}")
                time.sleep(0.2)
            processes = read_json(output_directory / "processes.json")["processes"]
            yield (
                [entry["address"] for entry in processes if entry["role"] == "database"],
                "lossmeter_" + read_json(output_directory / "result.json")["trial"]["attempt_id"],
            )
        finally:
            process.terminate()


def create_load_account(database: str, primary: str, password: str) -> str:
    """Returns a user for a trial on the held cluster. MySQL's administrator overrides read_only, so it is refused."""
    if database == "postgresql":
        return "lossmeter"
    host, port = primary.split(":")
    privileges = ["Create", "Drop", "Insert", "Select", "Repl_client", "Repl_slave"]
    # The administrator lacks GRANT OPTION.
    script = f"""CREATE USER probe_load IDENTIFIED BY '{password}';
        UPDATE mysql.user SET {", ".join(f"{name}_priv = 'Y'" for name in privileges)} WHERE user = 'probe_load';
        FLUSH PRIVILEGES"""
    command = ["mysql", "--no-defaults", f"--host={host}", f"--port={port}", "--user=lossmeter"]
    subprocess.run(command, input=script, env=os.environ | {"MYSQL_PWD": password}, text=True, check=True)
    return "probe_load"


def run_reference(command, environment, pattern, script=None):
    output = subprocess.run(
        command, input=script, env=os.environ | environment, stdout=subprocess.PIPE, text=True, check=True
    ).stdout
    return float(re.search(pattern, output).group(1))


def measure_pgbench(host, port, password, table, tls):
    return run_reference(
        [
            "pgbench",
            f"--host={host}",
            f"--port={port}",
            "--username=lossmeter",
            "--no-vacuum",
            "--file=-",
            f"--client={CONNECTION_COUNT}",
            "--jobs=8",
            f"--time={MEASURED_SECONDS}",
            "lossmeter",
        ],
        {"PGPASSWORD": password, "PGSSLMODE": "require" if tls else "disable"},
        r"tps = ([\d.]+)",
        f"INSERT INTO {table} (probe_key,probe_value) VALUES ('\\x{KEY_HEX}','\\x{VALUE_HEX}')",
    )


def measure_mysqlslap(host, port, password, table, tls):
    def measure_queries(query_count):
        query_count -= query_count % CONNECTION_COUNT
        return query_count / run_reference(
            [
                "mysqlslap",
                "--no-defaults",
                f"--host={host}",
                f"--port={port}",
                "--user=lossmeter",
                "--get-server-public-key",
                "--ssl-mode=" + ("REQUIRED" if tls else "DISABLED"),
                "--create-schema=lossmeter",
                "--no-drop",
                f"--concurrency={CONNECTION_COUNT}",
                f"--number-of-queries={query_count}",
                f"--query=INSERT INTO {table} (probe_key,probe_value) VALUES (x'{KEY_HEX}',x'{VALUE_HEX}')",
            ],
            {"MYSQL_PWD": password},
            r"Average number of seconds to run all queries: ([\d.]+)",
        )

    # mysqlslap has no time limit, so a warm-up run sizes the measured one.
    return measure_queries(CONNECTION_COUNT + int(MEASURED_SECONDS * measure_queries(40 * CONNECTION_COUNT)))


def measure_lossmeter(output_directory, settings, configuration_file):
    trial = subprocess.run(
        build_command(output_directory, settings, "--local-config", configuration_file),
        capture_output=True,
        text=True,
        check=False,
    )
    result_file = output_directory / "result.json"
    if not result_file.exists() or read_json(result_file).get("loss_bounds") != {"lower": 0, "upper": 0}:
        raise RuntimeError("not every ack was found:\n" + trial.stdout + trial.stderr)
    samples = [
        sample
        for sample in read_json(output_directory / "metrics.json")["samples"]
        if 0 <= sample["elapsed_millis"] / 1000 - WARM_UP_SECONDS <= MEASURED_SECONDS
    ]
    first, last = samples[0], samples[-1]
    return 1000 * (last["acknowledged"] - first["acknowledged"]) / (last["elapsed_millis"] - first["elapsed_millis"])


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("database", choices=["postgresql", "mysql", "mariadb"])
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--pairs", type=int, default=3)
    parser.add_argument("--workers", type=int, help="load.workers; by default lossmeter's own choice")
    options = parser.parse_args()
    postgresql = options.database == "postgresql"
    settings = {
        "database.type": options.database,
        "database.tls": str(options.tls).lower(),
        "replication.ack_point": "fsync" if postgresql else "receive",
        "conditions.link_latency": "0s",
        "load.clients": CONNECTION_COUNT,
        "load.timeout": "1m",
        "fault.type": "none",
    }
    if options.workers:
        settings["load.workers"] = options.workers
    with tempfile.TemporaryDirectory() as name, hold_cluster(Path(name, "cluster"), settings) as (nodes, table):
        directory = Path(name)
        password_file = directory / "cluster/database.token"
        user = create_load_account(options.database, nodes[0], password_file.read_text())
        cluster = {"nodes": nodes, "user": user, "password_file": str(password_file)}
        if options.tls:
            cluster["ca_file"] = "cluster/database.pem"
        configuration_file = directory / "local.yaml"
        configuration_file.write_text(json.dumps({"clusters": {"held": cluster}}))
        for index in range(options.pairs):
            measure_reference = measure_pgbench if postgresql else measure_mysqlslap
            reference_rate = measure_reference(*nodes[0].split(":"), password_file.read_text(), table, options.tls)
            rate = measure_lossmeter(
                directory / f"trial-{index}",
                settings
                | {
                    "database.cluster": "held",
                    "load.rate": int(1.25 * reference_rate),
                    "load.duration": f"{WARM_UP_SECONDS + MEASURED_SECONDS}s",
                    "failover.settle_time": "100ms",
                },
                configuration_file,
            )
            print(
                f"{options.database} tls={options.tls} reference={reference_rate:.0f}/s lossmeter={rate:.0f}/s "
                f"ratio={rate / reference_rate:.2f}",
                flush=True,
            )


if __name__ == "__main__":
    main()
