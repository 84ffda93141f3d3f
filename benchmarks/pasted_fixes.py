#!/usr/bin/env python3
"""Runs a trial on an unsafe file, pastes the suggested fix into that file, and runs the trial again.

The first trial must lose writes, the server must start with the edited file and without lossmeter, and the second
trial must be zero_loss. Run it without root. The cases named *-oldest-* need LOSSMETER_OLDEST_SERVERS, as .ci/run sets it.

Usage: benchmarks/pasted_fixes.py LAUNCHER OUTPUT_DIRECTORY PARALLEL_CASES [CASE...]
"""

import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from plain_servers import start_server

KILL = "{name: fault, action: signal, signal: kill, target: primary}"
WAIT = "{action: wait, duration: 2s}"
STALL = [f"fault.steps=[{{action: link-stall, target: primary, peers: replicas}}, {WAIT}, {KILL}]"]
RESET = [f"fault.steps=[{{action: link-reset, target: primary, peers: replicas}}, {WAIT}, {KILL}]"]
BACKLOG = [
    "fault.steps=[{action: apply-stall, target: replicas}, {action: wait, duration: 1s},"
    " {name: fault, action: signal, signal: kill, target: databases}, {action: restart, target: replicas}]"
]
POWER_CUT = ["fault.type=cluster-power-cut"]
FULL_RESTART = [
    "fault.steps=[{name: fault, action: power-cut, target: databases}, {action: restart, target: databases}]",
    "fault.requires_failover=false",
]
SECOND_PROMOTION = [
    f"fault.steps=[{{action: switchover}}, {WAIT}, {{name: fault, action: link-stall, target: database-2, peers: peers}},"
    f" {WAIT}]",
    "failover.detection_timeout=10s",
]
RETURNED_PRIMARY = [
    f"fault.steps=[{KILL}, {{action: wait, until: promotion}},"
    " {action: link-stall, target: primary, peers: failover-manager},"
    " {action: link-stall, target: odd-workers, peers: replicas},"
    " {action: restart, target: primary}, {action: wait, duration: 12s}, {action: heal}]",
    "load.workers=2",
]
ABORTED_COPY = [
    "fault.steps=[{action: link-reset, target: primary, peers: replicas, duration: 2s},"
    f" {{action: link-limit, target: primary, peers: replicas, bandwidth: 10000}}, {{action: wait, duration: 10s}}, {KILL}]",
    "load.rate=1000",
]
STALE_REPLICA = [f"fault.steps=[{{action: link-stall, target: primary, peers: replica-1}}, {WAIT}, {KILL}]"]
CANCEL = [*STALL, "load.timeout=500ms", "load.on_timeout=cancel"]
PATRONI = ["failover.manager=patroni"]
WITH_WAIT = ["replication.mode=semi-sync"]
COMMON_SETTINGS = [
    "database.configuration=team",
    "load.clients=4",
    "load.workers=1",
    "load.rate=30",
    "load.duration=10s",
    "load.on_timeout=close",
    "fault.at=6s",
    "ledger.quorum_timeout=10s",
]

SEMI_SYNC = """[mysqld]
plugin_load_add = semisync_source.so;semisync_replica.so
rpl_semi_sync_source_enabled = ON
rpl_semi_sync_replica_enabled = ON
"""
SHORT_TIMEOUT = SEMI_SYNC + "rpl_semi_sync_source_timeout = 500\n"
NO_TIMEOUT = SEMI_SYNC + "rpl_semi_sync_source_timeout = 1000000000\n"
# With read_only, a restarted primary accepts no write before the election.
UNSYNCED_COMMIT = "read_only = ON\nsync_binlog = 0\ninnodb_flush_log_at_trx_commit = 2\n"
MARIADB = "[mysqld]\nlog_bin\nrpl_semi_sync_master_enabled = ON\nrpl_semi_sync_slave_enabled = ON\n"
MARIADB_NO_TIMEOUT = MARIADB + "rpl_semi_sync_master_timeout = 1000000000\n"
STANDBY_NAMES = "synchronous_standby_names = 'ANY 1 (*)'\n"
PATRONI_FILE = "scope: shop\nbootstrap:\n  dcs:\n    ttl: 20\n    loop_wait: 3\n    retry_timeout: 5\n"

# Each case has the user's file and further settings. Its name starts with the server.
CASES = {
    "mysql-async": ("[mysqld]\n", STALL),
    "mysql-myisam": ("[mysqld]\ndefault_storage_engine = MyISAM\nlog_replica_updates = OFF\n", STALL),
    "mysql-fallback": (SHORT_TIMEOUT + "rpl_semi_sync_source_wait_point = AFTER_COMMIT\n", STALL),
    "mysql-fallback-at-promotion": (SHORT_TIMEOUT, SECOND_PROMOTION),
    "mysql-no-wait": (NO_TIMEOUT + "rpl_semi_sync_source_wait_no_replica = OFF\n", RESET),
    "mysql-relay-log-recovery": (NO_TIMEOUT + "relay_log_recovery = ON\n", BACKLOG),
    "mysql-unsynced-relay-log": (NO_TIMEOUT, POWER_CUT),
    "mysql-unsynced-commit": (NO_TIMEOUT + UNSYNCED_COMMIT, FULL_RESTART),
    "mysql-writable-restart": ("[mysqld]\n", RETURNED_PRIMARY),
    "mysql-duplicate-key": (
        NO_TIMEOUT + "rpl_semi_sync_source_wait_point = AFTER_COMMIT\n",
        [*STALL, "load.timeout=500ms", "load.retries=2"],
    ),
    "mysql-discarded-backlog": (NO_TIMEOUT, ["fault.type=apply-lag", "failover.apply_backlog=false"]),
    "mysql-oldest-async": ("[mysqld]\n", STALL),
    "mysql-oldest-fallback": (SHORT_TIMEOUT.replace("source", "master").replace("replica", "slave"), STALL),
    "mariadb-async": ("[mysqld]\nlog_bin\n", STALL),
    "mariadb-fallback": (MARIADB + "rpl_semi_sync_master_timeout = 500\n", STALL),
    "mariadb-no-wait": (MARIADB_NO_TIMEOUT + "rpl_semi_sync_master_wait_no_slave = OFF\n", RESET),
    "mariadb-unsynced-commit": (MARIADB_NO_TIMEOUT + UNSYNCED_COMMIT, FULL_RESTART),
    "mariadb-cancel": (MARIADB_NO_TIMEOUT, CANCEL),
    "postgresql-async": ("synchronous_commit = off\n", STALL),
    "postgresql-local": (STANDBY_NAMES + "synchronous_commit = local\n", STALL),
    "postgresql-unsynced-commit": ("synchronous_commit = off\n", FULL_RESTART),
    "postgresql-remote-write": (STANDBY_NAMES + "synchronous_commit = remote_write\n", POWER_CUT),
    "postgresql-no-fsync": (STANDBY_NAMES + "fsync = off\n", POWER_CUT),
    "postgresql-cancel": (STANDBY_NAMES, CANCEL),
    "postgresql-stale-candidate": (STANDBY_NAMES, [*STALE_REPLICA, "failover.promotion=first-reachable"]),
    "postgresql-no-quorum": (STANDBY_NAMES, ["fault.type=double-failure", "failover.require_quorum=false"]),
    "postgresql-writable-restart": ("", [*RETURNED_PRIMARY, "failover.restart_as_primary=true"]),
    "postgresql-oldest-async": ("synchronous_commit = off\n", STALL),
    "patroni-async": (PATRONI_FILE, STALL + PATRONI),
    "patroni-not-strict": (PATRONI_FILE + "    synchronous_mode: true\n", CANCEL + PATRONI),
    "patroni-local": (
        PATRONI_FILE + "    postgresql:\n      parameters:\n        synchronous_commit: local\n",
        STALL + PATRONI,
    ),
    "redis-async": ("appendonly yes\n", STALL),
    "redis-snapshots": ("appendonly no\n", POWER_CUT + WITH_WAIT),
    "redis-everysec": ("appendonly yes\nno-appendfsync-on-rewrite yes\n", POWER_CUT + WITH_WAIT),
    "redis-oldest-async": ("appendonly yes\n", STALL),
    "redis-oldest-snapshots": ("appendonly no\n", POWER_CUT + WITH_WAIT),
    "valkey-snapshots": ("appendonly no\n", POWER_CUT + WITH_WAIT),
    "valkey-aborted-copy": ("repl-diskless-load flush-before-load\nrepl-backlog-size 16384\n", ABORTED_COPY),
}


def run_trial(launcher: str, directory: Path, settings: list[str], environment: dict[str, str]) -> tuple[str, str]:
    """Prints and returns the trial's verdict, and also returns its output."""
    command = [launcher, "trial", f"--local-config={directory.with_name('local.yaml')}", f"--output={directory}"]
    command += ["--data-budget=0"]
    command += [f"--set={setting}" for setting in COMMON_SETTINGS + settings]
    output = subprocess.run(
        command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False
    ).stdout
    directory.with_suffix(".log").write_text(output)
    result_file = directory / "result.json"
    result = json.loads(result_file.read_text()) if result_file.exists() else {}
    print(directory.parent.name, directory.name, *map(result.get, ["verdict", "reasons", "loss_bounds"]), flush=True)
    return result.get("verdict", ""), output


def parse_fix(prefix: str, output: str) -> list[str]:
    """Returns the items of the sentences that start with `prefix`."""
    sentences = re.findall(rf"{prefix}, set (.*?)\.(?: |$)", output, re.MULTILINE)
    return list(dict.fromkeys(item for sentence in sentences for item in sentence.split(", ")))


def format_line(server: str, line: str) -> str:
    """Indents `line` for the end of the file. Patroni's ends inside bootstrap.dcs, which holds its own keys."""
    if server != "patroni":
        return f"{line}\n"
    if "=" not in line:
        return f"    {line}\n"
    return "    postgresql:\n      parameters:\n        {}: '{}'\n".format(*line.split("=", 1))


def run_case(launcher: str, directory: Path) -> bool:
    """Returns whether the fix started the plain server and removed the loss."""
    content, settings = CASES[directory.name]
    server = directory.name.split("-")[0]
    is_patroni = server == "patroni"
    environment = dict(os.environ)
    if "-oldest-" in directory.name:
        environment["PATH"] = f"{environment['LOSSMETER_OLDEST_SERVERS']}/{server}/bin:{environment['PATH']}"
    file = directory / ("patroni.yml" if is_patroni else "server.conf")
    directory.mkdir(parents=True)
    file.write_text(content)
    (directory / "local.yaml").write_text(
        json.dumps({"configurations": {"team": {"failover_tool" if is_patroni else "server": file.name}}})
    )
    settings = [f"database.type={'postgresql' if is_patroni else server}", *settings]
    verdict, output = run_trial(launcher, directory / "before", settings, environment)
    # The trial keeps the source flag off on replicas, as the fix requires of a failover tool.
    lines = parse_fix("(?:On every server|on the primary only|Where the binary log is off)", output)
    lines += re.findall(r"Add (\S+ = \S+) to the server files", output)[:1]
    trial_settings = parse_fix("In lossmeter", output)
    print(directory.name, "fix", lines, trial_settings, flush=True)
    if verdict != "loss":
        return False
    file.write_text(content + "".join(format_line(server, line) for line in lines))
    has_started = start_server(server, file, environment)
    print(directory.name, "plain server", "started" if has_started else "did not start", flush=True)
    verdict, _ = run_trial(launcher, directory / "after", settings + trial_settings, environment)
    return has_started and verdict == "zero_loss"


if __name__ == "__main__":
    cases = sys.argv[4:] or list(CASES)
    with ThreadPoolExecutor(int(sys.argv[3])) as executor:
        results = list(executor.map(lambda case: run_case(sys.argv[1], Path(sys.argv[2]).resolve() / case), cases))
    failed_cases = [case for case, has_passed in zip(cases, results, strict=True) if not has_passed]
    print(f"{len(cases) - len(failed_cases)} of {len(cases)} cases passed.", *failed_cases)
    sys.exit(1 if failed_cases else 0)
