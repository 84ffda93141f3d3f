#!/usr/bin/env python3
"""Runs a command beside a Patroni cluster that lossmeter did not start, with the hooks of examples/existing-cluster.

The three hosts are network namespaces inside a private one, and stand-ins for ssh and systemctl reach them.
DIRECTORY gets the cluster's files, and the local.yaml that COMMAND passes to lossmeter. Patroni's ttl is 8 s.

Usage: benchmarks/existing_cluster.py async|strict DIRECTORY COMMAND...   (needs root, Patroni, etcd and nftables)
"""

import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

EXAMPLE = Path(__file__).resolve().parent.parent / "examples/existing-cluster"
HOSTS = ["192.0.2.11", "192.0.2.12", "192.0.2.13"]
PROGRAM_DIRECTORY = "/usr/lib/postgresql/15/bin"
PASSWORD = "existing-cluster-password"
TIMEOUT_SECONDS = 120

SSH = """#!/bin/sh
export HOST_DIRECTORY="{directory}/$1" PATRONICTL_CONFIG_FILE="{directory}/$1/patroni.json"
exec nsenter --net="{directory}/$1/net" sh -c "$2"
"""
# A service is the processes that work in the host's directory.
SYSTEMCTL = """#!/bin/sh
list_processes() { find /proc/[0-9]*/cwd -maxdepth 0 -lname "$HOST_DIRECTORY*" 2>/dev/null | cut -d / -f 3; }
case $1 in
  start) [ -n "$(list_processes)" ] || (cd "$HOST_DIRECTORY" && setsid --fork \\
    setpriv --reuid=nobody --regid=nogroup --clear-groups patroni patroni.json </dev/null >>patroni.log 2>&1) ;;
  kill) list_processes | xargs -r kill -s "${2#--signal=}" 2>/dev/null; true ;;
  stop) kill "$(list_processes | sort -n | head -n 1)"; while [ -n "$(list_processes)" ]; do sleep 0.1; done ;;
esac
"""


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


def describe_node(host, strict):
    parameters = {"shared_buffers": "32MB", "unix_socket_directories": "", "wal_keep_size": "1GB"}
    return {
        "scope": "staging",
        "name": "node" + host.rsplit(".", 1)[1],
        "restapi": {"listen": f"{host}:8008", "connect_address": f"{host}:8008"},
        "etcd3": {"host": f"{host}:2379"},
        "bootstrap": {
            "dcs": {
                "ttl": 8,
                "loop_wait": 1,
                "retry_timeout": 3,
                "maximum_lag_on_failover": 1 << 30,
                "synchronous_mode": strict,
                "synchronous_mode_strict": strict,
                "postgresql": {"use_pg_rewind": True, "parameters": {"max_connections": 200}},
            },
            "initdb": ["data-checksums"],
        },
        "postgresql": {
            "listen": f"{host}:5432",
            "connect_address": f"{host}:5432",
            "data_dir": "data",
            "bin_dir": PROGRAM_DIRECTORY,
            "pgpass": "pgpass",
            "parameters": parameters,
            "pg_hba": ["host all all all md5", "host replication all all md5"],
            "authentication": {
                "superuser": {"username": "lossmeter", "password": PASSWORD},
                "replication": {"username": "standby", "password": PASSWORD},
            },
        },
    }


def start_host(directory, index, strict):
    host = HOSTS[index]
    home = directory / host
    home.mkdir()
    node = describe_node(host, strict)
    node["postgresql"] |= {name: str(home / node["postgresql"][name]) for name in ("data_dir", "pgpass")}
    (home / "patroni.json").write_text(json.dumps(node))
    (home / "net").touch()
    shutil.chown(home, "nobody")
    run_shell(f"unshare --net={home}/net true && ip link add host{index} type veth peer eth0 netns {home}/net")
    run_shell(f"ip link set host{index} master cluster up")
    run_shell(f"ssh {host} 'ip link set lo up && ip address add {host}/24 dev eth0 && ip link set eth0 up'")
    members = ",".join(f"{member}=http://{member}:2380" for member in HOSTS)
    run_shell(
        f"ssh {host} 'etcd --name {host} --data-dir {home}/etcd --initial-cluster {members}"
        f" --listen-peer-urls http://{host}:2380 --initial-advertise-peer-urls http://{host}:2380"
        f" --listen-client-urls http://{host}:2379 --advertise-client-urls http://{host}:2379"
        f" >{home}/etcd.log 2>&1 & systemctl start patroni'"
    )


def query_primary(database, statement):
    """Returns None if the statement fails."""
    address = f"postgresql://lossmeter:{PASSWORD}@{','.join(HOSTS)}/{database}?target_session_attrs=read-write"
    result = subprocess.run(["psql", address, "-XAtc", statement], capture_output=True, text=True, check=False)
    return result.stdout.strip() if result.returncode == 0 else None


def start_cluster(directory, strict):
    (directory / "bin").mkdir(parents=True)
    for name, text in {"ssh": SSH.format(directory=directory), "systemctl": SYSTEMCTL}.items():
        (directory / "bin" / name).write_text(text)
        (directory / "bin" / name).chmod(0o755)
    for name in ("local.yaml", "hook.sh"):
        shutil.copy(EXAMPLE / name, directory)
    (directory / "staging.password").write_text(PASSWORD)
    os.environ["PATH"] = f"{directory}/bin:{PROGRAM_DIRECTORY}:{os.environ['PATH']}"
    run_shell("ip link set lo up && ip link add cluster up type bridge && ip address add 192.0.2.1/24 dev cluster")
    for index in range(len(HOSTS)):
        start_host(directory, index, strict)
    deadline = time.monotonic() + TIMEOUT_SECONDS
    ready = "count(*) = 2" + (" AND bool_or(sync_state = 'sync')" if strict else "")
    while query_primary("postgres", f"SELECT {ready} FROM pg_stat_replication WHERE state = 'streaming'") != "t":
        if time.monotonic() > deadline:
            raise TimeoutError(f"the cluster has no two replicas after {TIMEOUT_SECONDS} s; see {directory}")
        time.sleep(0.5)
    query_primary("postgres", "CREATE DATABASE lossmeter")


def main():
    if len(sys.argv) < 4 or sys.argv[1] not in ("async", "strict"):
        sys.exit(__doc__)
    if "EXISTING_CLUSTER_NAMESPACE" not in os.environ:
        # Every process and interface ends with the shell, which also reaps the orphans.
        isolation = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        command = [*isolation, "sh", "-c", '"$@"; exit', "sh", sys.executable, *sys.argv]
        os.execvpe("unshare", command, os.environ | {"EXISTING_CLUSTER_NAMESPACE": "1"})
    start_cluster(Path(sys.argv[2]).resolve(), sys.argv[1] == "strict")
    sys.exit(subprocess.run(sys.argv[3:], check=False).returncode)


if __name__ == "__main__":
    main()
