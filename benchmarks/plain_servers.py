"""Starts a database server on a configuration file, with only its own programs."""

import socket
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

START_TIMEOUT_SECONDS = 120
READY_TEXTS = {
    "mysql": "mysqld: ready for connections",
    "mariadb": "ready for connections",
    "postgresql": "ready to accept connections",
    "patroni": "the leader with the lock",
    "redis": "eady to accept connections",
    "valkey": "eady to accept connections",
}


def find_free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def list_patroni_commands(file: Path, directory: str) -> list[list[str]]:
    """Returns the commands of an etcd and of a Patroni node that uses it."""
    etcd, peer, api, database = (find_free_address() for _ in range(4))
    variables = {
        "NAME": "plain",
        "ETCD3_HOST": etcd,
        "RESTAPI_LISTEN": api,
        "RESTAPI_CONNECT_ADDRESS": api,
        "POSTGRESQL_LISTEN": database,
        "POSTGRESQL_CONNECT_ADDRESS": database,
        "POSTGRESQL_DATA_DIR": f"{directory}/data",
        "POSTGRESQL_PGPASS": f"{directory}/pgpass",
        "SUPERUSER_USERNAME": "postgres",
        "REPLICATION_USERNAME": "replicator",
    }
    return [
        [
            "etcd",
            f"--data-dir={directory}/etcd",
            f"--listen-client-urls=http://{etcd}",
            f"--advertise-client-urls=http://{etcd}",
            f"--listen-peer-urls=http://{peer}",
        ],
        ["env", *(f"PATRONI_{name}={value}" for name, value in variables.items()), "patroni", str(file)],
    ]


def list_commands(server: str, file: Path, directory: str) -> tuple[list[str], list[list[str]]]:
    """Returns the command that creates the data directory, if any, and the commands that keep running."""
    data = f"{directory}/data"
    options = [f"--defaults-file={file}", f"--datadir={data}", f"--socket={directory}/socket", "--skip-networking"]
    match server:
        case "mysql":
            initialize = ["mysqld", "--no-defaults", "--initialize-insecure", f"--datadir={data}"]
            return initialize, [["mysqld", *options, "--mysqlx=OFF"]]
        case "mariadb":
            return ["mariadb-install-db", "--no-defaults", f"--datadir={data}"], [["mariadbd", *options]]
        case "postgresql":
            start = ["postgres", "-D", data, "-k", directory, "--listen_addresses=", f"--config_file={file}"]
            return ["initdb", "--no-sync", data], [start]
        case "patroni":
            return [], list_patroni_commands(file, directory)
        case _:
            return [], [[f"{server}-server", str(file), "--port", "0", "--unixsocket", f"{directory}/socket"]]


def start_server(server: str, file: Path, environment: dict[str, str]) -> bool:
    """Returns whether `server` became ready with `file`, and stops it. Its output is in plain.log beside `file`."""
    log_file = file.with_name("plain.log")
    with tempfile.TemporaryDirectory() as directory, open(log_file, "w") as log, ExitStack() as stack:
        initialize, commands = list_commands(server, file, directory)
        if initialize:
            subprocess.run(initialize, env=environment, capture_output=True, check=True)
        for command in commands:
            process = stack.enter_context(
                subprocess.Popen(command, env=environment, cwd=directory, stdout=log, stderr=log)
            )
            stack.callback(process.terminate)
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while process.poll() is None and time.monotonic() < deadline:
            if READY_TEXTS[server] in log_file.read_text():
                return True
            time.sleep(0.2)
        return False
