#!/usr/bin/env python3
"""Measures a PostgreSQL failover through PgBouncer, with TLS, transaction pooling and transfers.

PgBouncer keeps the clients' connections open while it moves to the new primary.

Usage: benchmarks/pgbouncer_failover.py   (needs postgres, psql and pgbouncer on PATH)
"""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from commit_rate import build_command, hold_cluster, read_json

TIMEOUT_SECONDS = 60
SETTINGS = {"database.type": "postgresql", "database.tls": "true", "load.clients": 8}


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"a condition was still false after {TIMEOUT_SECONDS} s")
        time.sleep(0.1)
    return result


def is_writable(address, password):
    return (
        subprocess.run(
            ["psql", f"postgresql://lossmeter@{address}/lossmeter", "-XAtc", "SHOW transaction_read_only"],
            env=os.environ | {"PGPASSWORD": password},
            capture_output=True,
            text=True,
            check=False,
        ).stdout
        == "off\n"
    )


def write_pooler_file(directory, port, primary):
    host, primary_port = primary.split(":")
    (directory / "pgbouncer.ini").write_text(f"""[databases]
lossmeter = host={host} port={primary_port}
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = {port}
unix_socket_dir =
logfile = pgbouncer.log
pool_mode = transaction
server_login_retry = 1
auth_type = scram-sha-256
auth_file = users
client_tls_sslmode = require
client_tls_cert_file = database.pem
client_tls_key_file = database.pem
server_tls_sslmode = require
""")


def start_pooler(directory, port, primary, password):
    write_pooler_file(directory, port, primary)
    (directory / "users").write_text(f'"lossmeter" "{password}"\n')
    shutil.copy(directory / "cluster/database.pem", directory)
    command = ["pgbouncer", "--quiet", "pgbouncer.ini"]
    if os.getuid() == 0:
        command += ["--user", "nobody"]
        for path in (directory, directory / "database.pem"):
            shutil.chown(path, "nobody")
    return subprocess.Popen(command, cwd=directory)


def start_trial(directory, nodes, port):
    """The trial's hook creates the file "requested", and returns once the file "applied" exists."""
    cluster = {
        "nodes": nodes,
        "password_file": "cluster/database.token",
        "ca_file": "database.pem",
        "endpoints": {"pooler": f"127.0.0.1:{port}"},
    }
    hook = ["sh", "-c", 'cd "$0" && touch requested && until [ -e applied ]; do sleep 0.1; done', str(directory)]
    (directory / "local.yaml").write_text(json.dumps({"clusters": {"held": cluster}, "hooks": {"fail-over": hook}}))
    settings = SETTINGS | {
        "database.cluster": "held",
        "database.endpoint": "pooler",
        "load.workload": "transfer",
        "load.retries": 3,
        "load.rate": 100,
        "load.duration": "7s",
        "failover.detection_timeout": "3s",
        "fault.at": "6s",
        "fault.steps": "[{name: fault, action: external, hook: fail-over, target: primary}]",
    }
    return subprocess.Popen(build_command(directory / "trial", settings, "--local-config", directory / "local.yaml"))


def main():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    cluster_settings = SETTINGS | {"fault.type": "none", "failover.detection_timeout": "3s"}
    with tempfile.TemporaryDirectory() as name, hold_cluster(Path(name, "cluster"), cluster_settings) as (nodes, _):
        directory = Path(name)
        password = (directory / "cluster/database.token").read_text()
        children = [start_pooler(directory, port, nodes[0], password)]
        try:
            log_file = directory / "pgbouncer.log"
            wait_until(lambda: log_file.exists() and f"listening on 127.0.0.1:{port}" in log_file.read_text())
            children.append(start_trial(directory, nodes, port))
            wait_until((directory / "requested").exists)
            processes = read_json(directory / "cluster/processes.json")["processes"]
            os.kill(next(entry["pid"] for entry in processes if entry["name"] == "database-1"), signal.SIGQUIT)
            primary = wait_until(lambda: next((node for node in nodes[1:] if is_writable(node, password)), None))
            write_pooler_file(directory, port, primary)
            children[0].send_signal(signal.SIGHUP)
            (directory / "applied").touch()
            return children[1].wait()
        finally:
            for child in children:
                child.terminate()
                child.wait()


if __name__ == "__main__":
    sys.exit(main())
