"""Compares lossmeter with a hand-started cluster for each configuration file in a directory.

Usage: compare.py LOSSMETER FILES_DIRECTORY OUTPUT_DIRECTORY [--jobs N] [--pattern GLOB]

A file's name starts with mysql-, mariadb-, postgresql-, patroni-, redis- or sentinel-. In both
runs the replicas are cut off, and then the primary is killed. The verdicts and the observed
replication must agree, and lossmeter must refuse exactly the files with which a server does not
start or no write reaches a replica.
Needs root, nftables, PyYAML and the servers on PATH.
"""

import argparse
import concurrent.futures
import itertools
import json
import pathlib
import subprocess
import sys
import tempfile
import time

import clusters

OUTAGE_SECONDS = 3
USAGE_ERROR_CODE = 2
REFUSAL = {"verdict": "refused"}
TRIAL_FILE = pathlib.Path(__file__).with_name("trial.yaml")
# By a file name's prefix: the cluster, database.type and failover.manager.
STACKS = {
    "mysql": (clusters.MysqlCluster, "mysql", "builtin"),
    "mariadb": (clusters.MariadbCluster, "mariadb", "builtin"),
    "postgresql": (clusters.PostgresqlCluster, "postgresql", "builtin"),
    "patroni": (clusters.PatroniCluster, "postgresql", "patroni"),
    "redis": (clusters.RedisCluster, "redis", "builtin"),
    "sentinel": (clusters.SentinelCluster, "redis", "sentinel-quorum"),
}


def get_stack(file):
    return STACKS[file.name.split("-")[0]]


def write_until_failure(cluster, acknowledged):
    try:
        for number in itertools.takewhile(cluster.write_row, itertools.count()):
            acknowledged.add(number)
            time.sleep(0.05)
    except subprocess.CalledProcessError as error:
        print(error.stderr, file=sys.stderr)


def measure_cluster(file, directory):
    """Prints the hand-started cluster's result as JSON. Runs inside the namespaces."""
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    file = pathlib.Path(file)
    cluster = get_stack(file)[0](file, pathlib.Path(directory))
    try:
        cluster.start_nodes()
    except clusters.StartError as error:
        print(error, file=sys.stderr)
        print(json.dumps(REFUSAL))
        return
    replication = cluster.observe_replication()
    acknowledged = set()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        writer = executor.submit(write_until_failure, cluster, acknowledged)
        try:
            cluster.wait_until(lambda: len(acknowledged) >= 10)
            cluster.cut_off_replicas()
            time.sleep(OUTAGE_SECONDS)
        finally:
            cluster.kill_primary()
        writer.result()
    lost_count = len(acknowledged - cluster.read_successor_rows())
    print(f"{lost_count} lost of {len(acknowledged)} acknowledged", file=sys.stderr)
    result = {"verdict": "loss" if lost_count else "zero_loss", **replication}
    print(json.dumps(REFUSAL if lost_count == len(acknowledged) else result))


def run_hand_started(file, output_directory):
    with (
        tempfile.TemporaryDirectory(dir=output_directory.parent) as directory,
        open(output_directory / "hand-started.log", "wb") as log,
    ):
        process = subprocess.run(
            [
                "unshare",
                "--net",
                "--ipc",
                "--pid",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                "-Bc",
                "import compare, sys; compare.measure_cluster(*sys.argv[1:])",
                file,
                directory,
            ],
            cwd=TRIAL_FILE.parent,
            stdout=subprocess.PIPE,
            stderr=log,
            check=False,
        )
    return json.loads(process.stdout) if process.returncode == 0 else {"verdict": "check_failed"}


def run_lossmeter(launcher, file, output_directory):
    _, database_type, manager = get_stack(file)
    file_role = "server" if manager == "builtin" else "failover_tool"
    local_file = output_directory / "local.yaml"
    local_file.write_text(json.dumps({"configurations": {"compared": {file_role: str(file), "schema": "shop"}}}))
    with open(output_directory / "lossmeter.log", "wb") as log:
        exit_code = subprocess.call(
            [
                launcher,
                "trial",
                TRIAL_FILE,
                "--local-config",
                local_file,
                "--data-budget",
                "0",
                "--set",
                f"database.type={database_type}",
                "--set",
                f"failover.manager={manager}",
                # The hand-started Redis clients send WAIT.
                *(["--set", "replication.mode=semi-sync"] if database_type == "redis" else []),
                "--output",
                output_directory / "trial",
            ],
            stdout=log,
            stderr=log,
        )
    result_file = output_directory / "trial" / "result.json"
    if not result_file.exists():
        return {"verdict": "refused" if exit_code == USAGE_ERROR_CODE else f"exit {exit_code}"}
    result = json.loads(result_file.read_text())
    return {"verdict": result["verdict"], **result["trial"]["settings"]["replication"]}


def compare_file(launcher, file, output_directory):
    output_directory.mkdir(parents=True)
    expected = run_hand_started(file, output_directory)
    reported = run_lossmeter(launcher, file, output_directory)
    actual = {key: reported.get(key) for key in expected}
    outcome = "agrees" if actual == expected else f"DIFFERS: {actual}"
    print(f"{file.name}: hand-started {expected}; lossmeter {outcome}", flush=True)
    return actual == expected


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("launcher")
    parser.add_argument("files_directory", type=pathlib.Path)
    parser.add_argument("output_directory", type=pathlib.Path)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--pattern", default="*")
    options = parser.parse_args()
    files = sorted(options.files_directory.resolve().glob(options.pattern))
    with concurrent.futures.ThreadPoolExecutor(options.jobs) as executor:
        agreements = list(
            executor.map(
                lambda file: compare_file(options.launcher, file, options.output_directory.resolve() / file.stem),
                files,
            )
        )
    print(f"{sum(agreements)} of {len(files)} files agree")
    return 0 if files and all(agreements) else 1


if __name__ == "__main__":
    sys.exit(main())
