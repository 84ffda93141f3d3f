#!/usr/bin/env python3
"""Runs a trial on an unsafe file, pastes the suggested fix into that file, and runs the trial again.

The first trial must lose writes, and the second none.

Usage: benchmarks/pasted_fixes.py LAUNCHER OUTPUT_DIRECTORY [CASE...]
"""

import json
import re
import subprocess
import sys
from pathlib import Path

KILL = "{name: fault, action: signal, signal: kill, target: primary}"
STALL = [
    f"fault.steps=[{{action: link-stall, target: primary, peers: replicas}}, {{action: wait, duration: 2s}}, {KILL}]"
]
RESET = [
    f"fault.steps=[{{action: link-reset, target: primary, peers: replicas}}, {{action: wait, duration: 2s}}, {KILL}]"
]
BACKLOG = [
    "fault.steps=[{action: apply-stall, target: replicas}, {action: wait, duration: 1s},"
    " {name: fault, action: signal, signal: kill, target: databases}, {action: restart, target: replicas}]"
]
POWER_CUT = ["fault.type=cluster-power-cut"]
COMMON_SETTINGS = [
    "database.configuration=team",
    "load.clients=4",
    "load.workers=1",
    "load.rate=30",
    "load.duration=10s",
    "load.on_timeout=close",
    "fault.at=6s",
]
SEMI_SYNC = """[mysqld]
plugin_load_add = semisync_source.so;semisync_replica.so
rpl_semi_sync_source_enabled = ON
rpl_semi_sync_replica_enabled = ON
"""
NO_TIMEOUT = SEMI_SYNC + "rpl_semi_sync_source_timeout = 1000000000\n"

# Each case has a database.type, the user's file and further settings.
CASES = {
    "mysql-async": ("mysql", "[mysqld]\n", STALL),
    "mysql-fallback": ("mysql", SEMI_SYNC + "rpl_semi_sync_source_timeout = 500\n", STALL),
    "mysql-no-wait": ("mysql", NO_TIMEOUT + "rpl_semi_sync_source_wait_no_replica = OFF\n", RESET),
    "mysql-relay-log-recovery": ("mysql", NO_TIMEOUT + "relay_log_recovery = ON\n", BACKLOG),
    "mysql-unsynced-relay-log": ("mysql", NO_TIMEOUT, POWER_CUT),
    "mariadb-async": ("mariadb", "[mysqld]\nlog_bin\n", STALL),
    "postgresql-async": ("postgresql", "synchronous_commit = off\n", STALL),
    "postgresql-remote-write": (
        "postgresql",
        "synchronous_commit = remote_write\nsynchronous_standby_names = 'ANY 1 (*)'\n",
        POWER_CUT,
    ),
    "patroni-async": (
        "postgresql",
        "scope: shop\nbootstrap:\n  dcs:\n    ttl: 20\n    loop_wait: 3\n    retry_timeout: 5\n",
        [*STALL, "failover.manager=patroni"],
    ),
    "redis-snapshots": ("redis", "appendonly no\n", [*POWER_CUT, "replication.mode=semi-sync"]),
}


def run_trial(launcher: str, directory: Path, name: str, settings: list[str]) -> str:
    """Prints the trial's verdict, and returns its output."""
    command = [launcher, "trial", f"--local-config={directory / 'local.yaml'}", f"--output={directory / name}"]
    command += [f"--set={setting}" for setting in COMMON_SETTINGS + settings]
    output = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False).stdout
    (directory / f"{name}.log").write_text(output)
    result_file = directory / name / "result.json"
    result = json.loads(result_file.read_text()) if result_file.exists() else {}
    print(directory.name, name, *map(result.get, ["verdict", "reasons", "loss_bounds"]), flush=True)
    return output


def parse_fix(prefix: str, output: str) -> list[str]:
    """Returns the items of the sentences that start with `prefix`."""
    sentences = re.findall(rf"{prefix}, set (.*?)\.(?: |$)", output, re.MULTILINE)
    return list(dict.fromkeys(item for sentence in sentences for item in sentence.split(", ")))


def run_case(launcher: str, directory: Path) -> None:
    database_type, content, settings = CASES[directory.name]
    is_patroni = directory.name.startswith("patroni")
    file = directory / ("patroni.yml" if is_patroni else "server.conf")
    directory.mkdir(parents=True)
    file.write_text(content)
    (directory / "local.yaml").write_text(
        json.dumps({"configurations": {"team": {"failover_tool" if is_patroni else "server": file.name}}})
    )
    settings = [f"database.type={database_type}", *settings]
    output = run_trial(launcher, directory, "before", settings)
    lines = parse_fix("On every server", output)
    trial_settings = parse_fix("In lossmeter", output)
    print(directory.name, "fix", lines, trial_settings, flush=True)
    # Patroni's file ends inside bootstrap.dcs, where the fix belongs.
    file.write_text(content + "".join(f"{'    ' if is_patroni else ''}{line}\n" for line in lines))
    run_trial(launcher, directory, "after", settings + trial_settings)


if __name__ == "__main__":
    for case in sys.argv[3:] or CASES:
        run_case(sys.argv[1], Path(sys.argv[2]) / case)
