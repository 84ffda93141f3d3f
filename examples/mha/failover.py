#!/usr/bin/python3
"""Fails over a GTID-replicated MySQL or MariaDB cluster in the steps that MHA takes.

It checks the primary every second. After three failed checks, it stops every replica's receiver,
promotes the replica that has received most once that has applied its relay log, and points the
others at it. It cannot copy a dead primary's binary log, as MHA does if SSH still works.
Like MHA's shutdown_script, it kills a deposed primary, but only once it can reach that.

Usage: failover.py monitor on the manager's machine, and failover.py fence on each node.
"""

import logging
import os
import re
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import pymysql

CHECK_INTERVAL_SECONDS = 1
FAILED_CHECK_COUNT = 3
APPLY_TIMEOUT_SECONDS = 60
FENCE_PORT = 9623
USER = os.environ["LOSSMETER_USER"]
PASSWORD = Path(os.environ["LOSSMETER_PASSWORD_FILE"]).read_text()

# The file survives a restart of this program.
PRIMARY_FILE = Path("primary")

Row = dict[str, Any]


@dataclass(frozen=True)
class Server:
    host: str
    port: int

    def connect(self, timeout_seconds: int) -> pymysql.Connection:
        return pymysql.connect(
            host=self.host,
            port=self.port,
            user=USER,
            password=PASSWORD,
            autocommit=True,
            cursorclass=pymysql.cursors.DictCursor,
            connect_timeout=1,
            read_timeout=timeout_seconds,
        )

    def query_rows(self, sql: str, *values: Any, timeout_seconds: int = 1) -> list[Row]:
        """Runs `sql`, which has MySQL's current names, and returns rows with those names."""
        with self.connect(timeout_seconds) as connection, connection.cursor() as cursor:
            if "MariaDB" in connection.get_server_info():
                sql = re.sub("(REPLICATION )?SOURCE", "MASTER", sql)
                sql = sql.replace("MASTER_AUTO_POSITION = 1", "MASTER_USE_GTID = slave_pos")
                sql = sql.replace(", GET_MASTER_PUBLIC_KEY = 1", "")
            cursor.execute(sql, values or None)
            return [
                {name.replace("Master", "Source").replace("Slave", "Replica"): value for name, value in row.items()}
                for row in cursor.fetchall()
            ]

    def execute_statement(self, sql: str, *values: Any) -> None:
        self.query_rows(sql, *values, timeout_seconds=10)

    def query_channel(self) -> Row | None:
        return next(iter(self.query_rows("SHOW REPLICA STATUS")), None)

    def query_variables(self, pattern: str) -> dict[str, str]:
        rows = self.query_rows("SHOW GLOBAL VARIABLES LIKE %s", pattern)
        return {row["Variable_name"]: row["Value"] for row in rows}

    def is_writable(self) -> bool:
        return self.query_variables("read_only")["read_only"] == "OFF"

    def count_transactions(self) -> tuple[int, int]:
        """Returns how many transactions the server has received, and how many it has applied."""
        channel = self.query_channel() or {}
        received_gtids = channel.get("Retrieved_Gtid_Set", "")
        variables = self.query_variables("gtid%")
        if "gtid_current_pos" in variables:
            applied = count_gtids(variables["gtid_current_pos"])
            return max(applied, count_gtids(channel.get("Gtid_IO_Pos", ""))), applied
        row = self.query_rows(
            "SELECT @@GLOBAL.gtid_executed AS applied, GTID_SUBTRACT(%s, @@GLOBAL.gtid_executed) AS backlog",
            received_gtids,
        )[0]
        applied = count_gtids(row["applied"])
        return applied + count_gtids(row["backlog"]), applied

    def enable_source_flag(self) -> None:
        """Makes commits wait for a replica, unless the cluster is asynchronous."""
        flags = self.query_variables("rpl_semi_sync_%_enabled")
        is_semi_sync = any(value == "ON" for name, value in flags.items() if re.search("slave|replica", name))
        for name in flags:
            if re.search("master|source", name):
                self.execute_statement(f"SET GLOBAL {name} = %s", int(is_semi_sync))


def count_gtids(gtids: str) -> int:
    """Counts the transactions of MySQL's `uuid:1-5:7` or MariaDB's `domain-server-sequence`."""
    if ":" not in gtids:
        return sum(int(gtid.split("-")[2]) for gtid in gtids.split(",") if gtid)
    intervals = re.findall(r":(\d+)(?:-(\d+))?", gtids)
    return sum(int(last or first) - int(first) + 1 for first, last in intervals)


def call_servers(servers: list[Server], function: Callable[[Server], Any]) -> dict[Server, Any]:
    """Calls `function` for all `servers` at once, and returns the results of those that replied."""
    with ThreadPoolExecutor() as executor:
        futures = {server: executor.submit(function, server) for server in servers}
    results = {}
    for server, future in futures.items():
        with suppress(pymysql.Error):
            results[server] = future.result()
    return results


def fence_primary(server: Server) -> None:
    """Kills the server, because a demotion through SQL can acknowledge its waiting commits."""
    logging.info("Fencing %s", server)
    with suppress(OSError):
        socket.create_connection((server.host, FENCE_PORT), timeout=1).close()


def serve_fence_requests() -> None:
    """Stands for a power switch. Only the trial's own processes can reach its port."""
    with socket.create_server((os.environ["LOSSMETER_HOST"], FENCE_PORT)) as listener:
        while True:
            listener.accept()[0].close()
            subprocess.run(["lossmeter-server", "stop", "KILL"], check=False)


def stop_receiver(server: Server) -> int:
    """Returns the number of transactions that `server` has received."""
    channel = server.query_channel()
    if channel:
        if channel["Replica_SQL_Running"] == "No":
            server.execute_statement("START REPLICA SQL_THREAD")
        server.execute_statement("STOP REPLICA IO_THREAD")
    return server.count_transactions()[0]


def apply_relay_log(server: Server) -> None:
    deadline = time.monotonic() + APPLY_TIMEOUT_SECONDS
    while channel := server.query_channel():
        received_count, applied_count = server.count_transactions()
        if applied_count >= received_count:
            return
        # Like MHA, it promotes no node then, because that would delete the relay log.
        if channel["Replica_SQL_Running"] == "No":
            raise pymysql.OperationalError(f"the applier of {server} has stopped with a backlog")
        if time.monotonic() > deadline:
            raise pymysql.OperationalError(f"{server} has not applied its relay log")
        time.sleep(0.2)


def repoint_replica(server: Server, primary: Server) -> None:
    logging.info("Pointing %s at %s", server, primary)
    server.execute_statement("STOP REPLICA")
    if server.query_variables("gtid_slave_pos"):
        server.execute_statement("SET GLOBAL gtid_slave_pos = @@gtid_current_pos")
    server.execute_statement(
        "CHANGE REPLICATION SOURCE TO SOURCE_HOST = %s, SOURCE_PORT = %s, SOURCE_USER = %s,"
        " SOURCE_PASSWORD = %s, SOURCE_AUTO_POSITION = 1, GET_SOURCE_PUBLIC_KEY = 1",
        primary.host,
        primary.port,
        USER,
        PASSWORD,
    )
    server.execute_statement("START REPLICA")


def fail_over(servers: list[Server], old_primary: Server) -> Server:
    """Returns the new primary. Like MHA, it promotes none while another replica is unreachable."""
    replicas = [server for server in servers if server != old_primary]
    if len(call_servers(replicas, Server.is_writable)) < len(replicas):
        raise pymysql.OperationalError("a replica is unreachable")
    with ThreadPoolExecutor() as executor:
        received_counts = dict(zip(replicas, executor.map(stop_receiver, replicas), strict=True))
    primary = max(replicas, key=received_counts.__getitem__)
    logging.info("Promoting %s; received transactions: %s", primary, received_counts)
    apply_relay_log(primary)
    primary.execute_statement("STOP REPLICA")
    primary.execute_statement("RESET REPLICA ALL")
    primary.enable_source_flag()
    primary.execute_statement("SET GLOBAL read_only = OFF")
    return primary


def align_server(server: Server, primary: Server) -> None:
    """Fences `server` if it is writable, and repoints it if it follows a former primary."""
    if server.is_writable():
        fence_primary(server)
        return
    channel = server.query_channel()
    if channel and Server(channel["Source_Host"], channel["Source_Port"]) != primary:
        repoint_replica(server, primary)


def monitor_primary() -> None:
    addresses = [address.split(":") for address in os.environ["LOSSMETER_ADDRESSES"].split(",")]
    servers = [Server(host, int(port)) for host, port in addresses]
    primary = servers[int(PRIMARY_FILE.read_text()) if PRIMARY_FILE.exists() else 0]
    failed_count = 0
    while True:
        if call_servers([primary], Server.is_writable).get(primary):
            failed_count = 0
        else:
            failed_count += 1
        if failed_count >= FAILED_CHECK_COUNT:
            try:
                primary = fail_over(servers, primary)
                PRIMARY_FILE.write_text(str(servers.index(primary)))
                failed_count = 0
            except pymysql.Error as error:
                logging.warning("The failover must be repeated: %s", error)
        if failed_count == 0:
            others = [server for server in servers if server != primary]
            call_servers(others, partial(align_server, primary=primary))
        time.sleep(CHECK_INTERVAL_SECONDS)


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    {"monitor": monitor_primary, "fence": serve_fence_requests}[sys.argv[1]]()
