#!/usr/bin/env python3
"""Compares the CPU time per commit of lossmeter's workers with that of pgbench or sysbench, and the servers' under each.

Both send single-row INSERTs over 400 connections to one semi-sync cluster. The reference runs as fast as it can, and then
paced at --share of that rate. lossmeter runs at the same paced rate, and must find every acknowledged write.

Usage: benchmarks/commit_cpu.py postgresql|mysql [--share FRACTION] [--launcher FILE]...
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from itertools import takewhile
from pathlib import Path

from commit_rate import CONNECTION_COUNT, LAUNCHER, build_command, create_load_account, hold_cluster, read_json

WARM_UP_SECONDS = {"reference": 4, "lossmeter": 15}
MEASURED_SECONDS = 10
PGBENCH_SCRIPT = """\\set identity random(1, 1000000000000000)
INSERT INTO {table} (probe_key,probe_value) VALUES ('a:12345',':identity-payload')
"""
SYSBENCH_SCRIPT = """
function thread_init() connection = sysbench.sql.driver():connect() end
function event()
  connection:query("INSERT INTO {table} (probe_key,probe_value) VALUES ('a:12345','"
    .. sysbench.rand.string(string.rep("#", 24)) .. "')")
end
"""


@dataclass
class Cluster:
    database: str
    directory: Path
    host: str
    port: str
    table: str

    def read_password(self) -> str:
        return (self.directory / "database.token").read_text()

    def count_inserts(self) -> int:
        """Reads a counter, because counting the rows would cost the server CPU time."""
        if self.database == "postgresql":
            command = ["psql", "-h", self.host, "-p", self.port, "-U", "lossmeter", "-Atc"]
            query = "SELECT pg_snapshot_xmax(pg_current_snapshot())"
        else:
            command = ["mysql", "--no-defaults", "-h", self.host, "-P", self.port, "-u", "lossmeter", "-Ne"]
            query = "SHOW GLOBAL STATUS LIKE 'Com_insert'"
        output = subprocess.check_output([*command, query], env=self.create_environment(), text=True)
        return int(output.split()[-1])

    def create_environment(self) -> dict[str, str]:
        return os.environ | {"PGPASSWORD": self.read_password(), "MYSQL_PWD": self.read_password()}


def list_pids(trial_directory: Path, role: str) -> list[int]:
    processes = read_json(trial_directory / "processes.json")["processes"]
    return [process["pid"] for process in processes if process["role"] == role]


def read_cpu_seconds(pids: list[int]) -> float:
    """Includes the processes' descendants."""
    seconds = 0.0
    for pid in pids:
        try:
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        except OSError:
            continue
        seconds += sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK") + read_cpu_seconds(list(map(int, children)))
    return seconds


def measure_window(name: str, cluster: Cluster, client_pids: list[int]) -> float:
    """Prints the figures of the next MEASURED_SECONDS, and returns their rate."""
    counters: list[Callable[[], float]] = [
        cluster.count_inserts,
        time.monotonic,
        lambda: read_cpu_seconds(client_pids),
        lambda: read_cpu_seconds(list_pids(cluster.directory, "database")),
    ]
    starts = [read() for read in counters]
    time.sleep(MEASURED_SECONDS)
    commits, seconds, client, servers = (read() - start for read, start in zip(counters, starts, strict=True))
    print(
        f"{cluster.database} {name}: {commits / seconds:.0f}/s, client {1e6 * client / commits:.1f} us,"
        f" servers {1e6 * servers / commits:.0f} us",
        flush=True,
    )
    return commits / seconds


def measure_reference(cluster: Cluster, rate: int) -> float:
    """A rate of 0 means no limit."""
    seconds = WARM_UP_SECONDS["reference"] + MEASURED_SECONDS + 3
    script = cluster.directory.parent / "script.lua"
    if cluster.database == "postgresql":
        script.write_text(PGBENCH_SCRIPT.format(table=cluster.table))
        command = ["pgbench", "-h", cluster.host, "-p", cluster.port, "-U", "lossmeter", "--no-vacuum", "--jobs=2"]
        command += [f"--client={CONNECTION_COUNT}", f"--time={seconds}", f"--file={script}", "lossmeter"]
        command += [f"--rate={rate}"] if rate else []
    else:
        script.write_text(SYSBENCH_SCRIPT.format(table=cluster.table))
        command = ["sysbench", str(script), f"--mysql-host={cluster.host}", f"--mysql-port={cluster.port}"]
        command += ["--mysql-user=lossmeter", f"--mysql-password={cluster.read_password()}", "--mysql-db=lossmeter"]
        command += [f"--threads={CONNECTION_COUNT}", f"--time={seconds}", f"--rate={rate}", "run"]
    with subprocess.Popen(command, env=cluster.create_environment(), stdout=subprocess.DEVNULL) as reference:
        time.sleep(WARM_UP_SECONDS["reference"])
        return measure_window(f"{command[0]} {'paced' if rate else 'unpaced'}", cluster, [reference.pid])


def measure_lossmeter(cluster: Cluster, launcher: Path, output_directory: Path, settings: dict[str, object]) -> None:
    local_file = cluster.directory.parent / "local.yaml"
    command = [launcher, *build_command(output_directory, settings, "--local-config", local_file)[1:]]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as trial:
        output = "".join(takewhile(lambda line: not line.startswith("load "), trial.stdout or []))
        if trial.poll() is None and (output_directory / "processes.json").exists():
            time.sleep(WARM_UP_SECONDS["lossmeter"])
            measure_window(str(launcher), cluster, list_pids(output_directory, "worker"))
        output += trial.communicate()[0]
    result_file = output_directory / "result.json"
    if not result_file.exists() or read_json(result_file).get("loss_bounds") != {"lower": 0, "upper": 0}:
        raise RuntimeError("not every ack was found:\n" + output)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("database", choices=["postgresql", "mysql"])
    parser.add_argument("--share", type=float, default=0.7)
    parser.add_argument("--launcher", type=Path, action="append", help="repeat it to compare versions")
    options = parser.parse_args()
    settings: dict[str, object] = {
        "database.type": options.database,
        "replication.ack_point": "fsync" if options.database == "postgresql" else "receive",
        "conditions.link_latency": "0s",
        "load.clients": CONNECTION_COUNT,
        "load.timeout": "1m",
        "fault.type": "none",
    }
    with tempfile.TemporaryDirectory() as name, hold_cluster(Path(name, "cluster"), settings) as (nodes, table):
        host, port = nodes[0].split(":")
        cluster = Cluster(options.database, Path(name, "cluster"), host, port, table)
        user = create_load_account(options.database, nodes[0], cluster.read_password())
        held = {"nodes": nodes, "user": user, "password_file": "cluster/database.token"}
        Path(name, "local.yaml").write_text(json.dumps({"clusters": {"held": held}}))
        rate = int(options.share * measure_reference(cluster, 0))
        measure_reference(cluster, rate)
        settings |= {
            "database.cluster": "held",
            "load.rate": rate,
            "load.duration": f"{WARM_UP_SECONDS['lossmeter'] + MEASURED_SECONDS + 3}s",
            "failover.settle_time": "100ms",
        }
        for index, launcher in enumerate(options.launcher or [LAUNCHER]):
            measure_lossmeter(cluster, launcher, Path(name, f"trial-{index}"), settings)


if __name__ == "__main__":
    main()
