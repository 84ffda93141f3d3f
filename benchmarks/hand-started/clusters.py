"""Three-node clusters that only the vendors' programs start, from one configuration file.

They need root in private network and PID namespaces. Replicas connect over TCP and clients over
Unix sockets, so a packet filter cuts off only the replicas. Servers run as `nobody`, and each
absolute path in the file is redirected into the node's directory.
"""

import contextlib
import os
import pathlib
import re
import shutil
import signal
import subprocess
import time

import yaml

NODES = (0, 1, 2)
PRIMARY, *REPLICAS = NODES
PRIMARY_PORT = 7000
TIMEOUT_SECONDS = 180
SERVER_ACCOUNT = {"user": "nobody", "group": "nogroup", "extra_groups": []}
ABSOLUTE_PATH = re.compile(r"""(?<=[\s='"])/[\w./-]*""")


class StartError(Exception):
    """A server exited while the cluster was starting."""


class Cluster:
    def __init__(self, file, directory):
        self.text = file.read_text()
        self.directory = directory
        self.processes = []
        shutil.chown(directory, SERVER_ACCOUNT["user"])
        self.run_program("mkdir", *NODES)

    def run_program(self, *command, stdin=""):
        return subprocess.run(
            list(map(str, command)),
            input=stdin,
            cwd=self.directory,
            capture_output=True,
            text=True,
            check=True,
            timeout=TIMEOUT_SECONDS,
            **SERVER_ACCOUNT,
        ).stdout.strip()

    def start_process(self, *command):
        with open(self.directory / "servers.log", "ab") as log:
            self.processes.append(
                subprocess.Popen(
                    list(map(str, command)),
                    cwd=self.directory,
                    stdout=log,
                    stderr=log,
                    **SERVER_ACCOUNT,
                )
            )

    def get_path(self, node, name=""):
        return self.directory / str(node) / name

    def redirect_paths(self, node):
        """Returns the file's text with its absolute paths, except includes, under the node."""

        def redirect_path(match):
            path = self.get_path(node, "root" + os.path.normpath(match[0]))
            self.run_program("mkdir", "-p", path.parent if path.suffix else path)
            return str(path)

        return "".join(
            line if re.match("!?include", line) else ABSOLUTE_PATH.sub(redirect_path, line)
            for line in self.text.splitlines(keepends=True)
        )

    def write_file(self, node, name, *lines):
        self.run_program("tee", self.get_path(node, name), stdin="\n".join(lines) + "\n")
        return self.get_path(node, name)

    def wait_until(self, condition):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            if any(process.poll() is not None for process in self.processes):
                raise StartError((self.directory / "servers.log").read_text()[-1000:])
            with contextlib.suppress(subprocess.CalledProcessError):
                if result := condition():
                    return result
            time.sleep(0.5)
        raise TimeoutError((self.directory / "servers.log").read_text()[-1000:])

    def cut_off_replicas(self):
        subprocess.run(
            ["nft", "-f", "-"],
            text=True,
            check=True,
            input=f"""
            table inet fault {{ chain input {{
                type filter hook input priority 0
                tcp dport {PRIMARY_PORT} drop
                tcp sport {PRIMARY_PORT} drop
            }}; }}""",
        )

    def list_detached_process_ids(self):
        return []

    def kill_primary(self):
        """Stops all of the primary's processes before killing any, so that none reacts."""
        process_ids = [self.processes.pop(0).pid, *self.list_detached_process_ids()]
        for process_id in process_ids:
            with contextlib.suppress(ProcessLookupError, FileNotFoundError):
                os.kill(process_id, signal.SIGSTOP)
                for children in pathlib.Path(f"/proc/{process_id}/task").glob("*/children"):
                    process_ids.extend(map(int, children.read_text().split()))
        for process_id in process_ids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGKILL)

    def read_successor_rows(self):
        """Without a failover tool, the successor is the replica with the most rows."""
        return max(map(self.read_rows, REPLICAS), key=len)


class FailoverTool:
    def read_successor_rows(self):
        promoted = self.wait_until(lambda: [node for node in REPLICAS if self.is_primary(node)])
        return self.read_rows(promoted[0])


class SqlCluster(Cluster):
    def write_row(self, number):
        self.run_sql(PRIMARY, f"INSERT INTO shop.writes VALUES ({number})")
        return True

    def read_rows(self, node):
        if not self.run_sql(node, "SELECT 1 FROM information_schema.tables WHERE table_schema = 'shop'"):
            return set()
        return set(map(int, self.run_sql(node, "SELECT * FROM shop.writes").split()))

    def create_table(self):
        self.run_sql(PRIMARY, "CREATE SCHEMA shop; CREATE TABLE shop.writes (n int PRIMARY KEY)")


class MysqlCluster(SqlCluster):
    server = "mysqld"
    client = "mysql"
    options = ("--mysqlx=OFF", "--gtid-mode=ON", "--enforce-gtid-consistency=ON")
    replication_sql = f"""CHANGE REPLICATION SOURCE TO SOURCE_HOST='127.0.0.1',
        SOURCE_PORT={PRIMARY_PORT}, SOURCE_USER='replica', SOURCE_AUTO_POSITION=1; START REPLICA"""

    def install_node(self, arguments):
        self.run_program(self.server, *arguments, "--initialize-insecure")

    def run_sql(self, node, sql, *options):
        socket = self.get_path(node, "socket")
        return self.run_program(self.client, "--no-defaults", "-uroot", "-NS", socket, "-e", sql, *options)

    def start_nodes(self):
        for node in NODES:
            self.start_node(node)
        self.run_sql(
            PRIMARY,
            """SET GLOBAL read_only = OFF; SET sql_log_bin = 0;
            CREATE USER replica@'127.0.0.1';
            GRANT REPLICATION SLAVE ON *.* TO replica@'127.0.0.1'""",
        )
        for node in REPLICAS:
            self.run_sql(node, self.replication_sql)
        self.wait_until(lambda: self.run_sql(PRIMARY, "SHOW PROCESSLIST").count("Binlog Dump") == len(REPLICAS))
        self.create_table()

    def start_node(self, node):
        # These describe the installation and its accounts.
        installation_options = r"(?m)^(basedir|plugin.dir|user|log.error|authentication.policy)\s*=.*"
        file = self.write_file(node, "my.cnf", re.sub(installation_options, "", self.redirect_paths(node)))
        directories = [f"--datadir={self.get_path(node, 'data')}", f"--tmpdir={file.parent}"]
        self.install_node(["--no-defaults", *directories])
        self.start_process(
            shutil.which(self.server),
            f"--defaults-file={file}",
            *directories,
            *self.options,
            f"--socket={self.get_path(node, 'socket')}",
            f"--port={PRIMARY_PORT + node}",
            f"--server-id={node + 1}",
            "--log-bin=binlog",
        )
        self.wait_until(lambda: self.run_sql(node, "SELECT 1"))

    def read_rows(self, node):
        """With the source flag on, MySQL's applier waits for a replica of its own."""
        if self.run_sql(node, "SHOW VARIABLES LIKE 'rpl_semi_sync_source_enabled'"):
            self.run_sql(node, "SET GLOBAL rpl_semi_sync_source_enabled = OFF")
        self.wait_until(lambda: self.has_applied_relay_log(node))
        return super().read_rows(node)

    def has_applied_relay_log(self, node):
        status = self.run_sql(node, "SHOW REPLICA STATUS", "--vertical", "--column-names")
        received, applied = re.findall(r"(?:Read|Exec)_(?:Source|Master)_Log_Pos: (\d+)", status)
        return received == applied

    def observe_replication(self):
        status = self.run_sql(PRIMARY, "SHOW GLOBAL STATUS LIKE 'Rpl_semi_sync_%_status'")
        return {"mode": "semi-sync" if re.search(r"(source|master)_status\sON", status) else "async"}


class MariadbCluster(MysqlCluster):
    server = "mariadbd"
    client = "mariadb"
    options = ()
    replication_sql = f"""CHANGE MASTER TO MASTER_HOST='127.0.0.1', MASTER_PORT={PRIMARY_PORT},
        MASTER_USER='replica', MASTER_USE_GTID=slave_pos; START SLAVE"""

    def install_node(self, arguments):
        self.run_program(
            "mariadb-install-db",
            *arguments,
            "--auth-root-authentication-method=normal",
            "--skip-test-db",
        )


class PostgresqlCluster(SqlCluster):
    # The certificates, locales, libraries and commands that a file names are not installed.
    overrides = {
        "ssl": "off",
        "shared_preload_libraries": "",
        "archive_command": "true",
        **dict.fromkeys(("restore_command", "archive_cleanup_command", "recovery_end_command"), ""),
        **dict.fromkeys(("lc_messages", "lc_monetary", "lc_numeric", "lc_time"), "C"),
    }

    def run_sql(self, node, sql):
        return self.run_program(
            "psql", "-XAt", "-h", self.directory, "-p", PRIMARY_PORT + node, "-Upostgres", "-c", sql
        )

    def start_nodes(self):
        for node in NODES:
            self.start_node(node)
            self.wait_until(lambda node=node: self.run_sql(node, "SELECT 1"))
        self.wait_until(self.is_replicating)
        self.create_table()

    def is_replicating(self):
        states = self.run_sql(PRIMARY, "SELECT state FROM pg_stat_replication").split()
        return states == ["streaming"] * len(REPLICAS)

    def start_node(self, node):
        data_directory = self.get_path(node, "data")
        source = f"host=127.0.0.1 port={PRIMARY_PORT} user=postgres"
        overrides = self.overrides | {
            "data_directory": data_directory,
            "hba_file": data_directory / "pg_hba.conf",
            "ident_file": data_directory / "pg_ident.conf",
            "listen_addresses": "127.0.0.1",
            "port": PRIMARY_PORT + node,
            "unix_socket_directories": self.directory,
            "primary_conninfo": source,
        }
        text = re.sub(rf"(?mi)^({'|'.join(overrides)})\b.*", "", self.redirect_paths(node))
        file = self.write_file(node, "postgresql.conf", text)
        if node == PRIMARY:
            self.run_program("initdb", "--no-sync", "-Upostgres", data_directory)
        else:
            self.run_program("pg_basebackup", "-NR", "-cfast", "-d", source, "-D", data_directory)
        self.start_process(
            "postgres",
            f"--config-file={file}",
            *(f"--{name}={value}" for name, value in overrides.items()),
        )

    def observe_replication(self):
        waits = self.run_sql(
            PRIMARY,
            """SELECT 1 FROM pg_stat_replication
            WHERE sync_state IN ('sync', 'quorum')
              AND current_setting('synchronous_commit') NOT IN ('off', 'local')""",
        )
        return {"mode": "semi-sync" if waits else "async"}


class PatroniCluster(FailoverTool, PostgresqlCluster):
    def start_node(self, node):
        content = yaml.safe_load(self.redirect_paths(node))
        parameters = content.get("postgresql", {}).get("parameters", {})
        server_address = f"127.0.0.1:{PRIMARY_PORT + node}"
        api_address = f"127.0.0.1:{8008 + node}"
        self.start_process(
            "patroni",
            self.write_file(
                node,
                "patroni.yml",
                yaml.safe_dump(
                    {
                        "scope": "shop",
                        "name": f"node{node}",
                        "etcd3": {"host": "127.0.0.1:2379"},
                        "restapi": {"listen": api_address, "connect_address": api_address},
                        "bootstrap": {"dcs": content["bootstrap"]["dcs"]},
                        "tags": content.get("tags", {}),
                        "watchdog": {"mode": "off"},
                        "postgresql": {
                            "listen": server_address,
                            "connect_address": server_address,
                            "data_dir": str(self.get_path(node, "data")),
                            "pgpass": str(self.get_path(node, "pgpass")),
                            "use_unix_socket": True,
                            "authentication": {
                                "superuser": {"username": "postgres"},
                                "replication": {"username": "replica"},
                            },
                            "parameters": parameters
                            | self.overrides
                            | {"unix_socket_directories": str(self.directory)},
                        },
                    }
                ),
            ),
        )
        if node == PRIMARY:
            self.start_process("etcd")

    def is_replicating(self):
        """Patroni chooses a synchronous standby in a later cycle than the one that starts it."""

        def run_patronictl(command):
            return self.run_program("patronictl", "-c", self.get_path(PRIMARY, "patroni.yml"), command)

        return super().is_replicating() and (
            not yaml.safe_load(run_patronictl("show-config")).get("synchronous_mode")
            or "Sync Standby" in run_patronictl("list")
        )

    def list_detached_process_ids(self):
        """Patroni detaches the postmaster, so it is no descendant."""
        return [int(self.get_path(PRIMARY, "data/postmaster.pid").read_text().split()[0])]

    def is_primary(self, node):
        return self.run_sql(node, "SELECT pg_is_in_recovery()") == "f"


class RedisCluster(Cluster):
    def run_commands(self, node, *commands):
        socket = self.get_path(node, "socket")
        return self.run_program("redis-cli", "-s", socket, stdin="\n".join(commands)).split()

    def read_server_text(self, node):
        return self.redirect_paths(node)

    def start_server(self, node, name, text, *arguments):
        self.start_process(
            "redis-server",
            self.write_file(node, name, text),
            *arguments,
            "--dir",
            self.get_path(node),
            "--daemonize",
            "no",
            "--logfile",
            "",
        )

    def start_nodes(self):
        for node in NODES:
            self.start_server(
                node,
                "redis.conf",
                self.read_server_text(node),
                "--port",
                PRIMARY_PORT + node,
                "--unixsocket",
                self.get_path(node, "socket"),
                "--requirepass",
                "",
                "--masterauth",
                "",
                "--aclfile",
                "",
                *(("--replicaof", "127.0.0.1", PRIMARY_PORT) if node in REPLICAS else ()),
            )
        self.wait_until(lambda: self.run_commands(PRIMARY, "SET ready 1", "WAIT 2 500") == ["OK", "2"])

    def write_row(self, number):
        replies = self.run_commands(PRIMARY, f"SADD writes {number}", "WAIT 1 0")
        return replies in (["1", "1"], ["1", "2"])

    def read_rows(self, node):
        return set(map(int, self.run_commands(node, "SMEMBERS writes")))

    def observe_replication(self):
        values = self.run_commands(
            PRIMARY,
            "CONFIG GET appendonly",
            "CONFIG GET appendfsync",
            "CONFIG GET no-appendfsync-on-rewrite",
        )[1::2]
        return {"ack_point": "fsync" if values == ["yes", "always", "no"] else "receive"}


class SentinelCluster(FailoverTool, RedisCluster):
    sentinel_ports = (26379, 26380, 26381)

    def read_server_text(self, node):
        return "appendonly yes\nappendfsync always"

    def start_nodes(self):
        super().start_nodes()
        for node, port in zip(NODES, self.sentinel_ports):
            text = re.sub(
                r"(sentinel monitor \S+) \S+ \d+",
                rf"\1 127.0.0.1 {PRIMARY_PORT}",
                self.redirect_paths(node),
            )
            self.start_server(node, "sentinel.conf", re.sub("sentinel myid.*", "", text), "--port", port, "--sentinel")
        self.wait_until(
            lambda: all(
                "slaves=2,sentinels=3" in self.run_program("redis-cli", "-p", port, "INFO")
                for port in self.sentinel_ports
            )
        )

    def is_primary(self, node):
        return self.run_commands(node, "ROLE")[0] == "master"
