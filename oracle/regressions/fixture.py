"""Runs lossmeter, the oracle and the servers of one check, in that check's directory."""

import contextlib
import getpass
import json
import os
import shutil
import signal
import socket
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

ORACLE_DIRECTORY = Path(__file__).resolve().parent.parent
COMMAND_TIMEOUT_SECONDS = 600


class ScenarioError(Exception):
    """The scenario did not happen, so the result says nothing about lossmeter."""


def require_scenario(condition, message):
    if not condition:
        raise ScenarioError(message)


def wait_until(description, condition):
    deadline = time.monotonic() + 120
    while not (value := condition()):
        require_scenario(time.monotonic() < deadline, f"timed out waiting for {description}")
        time.sleep(0.05)
    return value


def read_json(path):
    return json.loads(path.read_text()) if path.exists() else {}


def stop_process(process):
    process.terminate()
    process.send_signal(signal.SIGCONT)
    try:
        process.wait(5)
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()


@dataclass
class Run:
    """A finished command. `result` is its result.json or campaign.json, or empty."""

    exit_code: int
    console_text: str
    output_directory: Path
    result: dict

    def count_lost(self):
        return self.result.get("counts", {}).get("lost", 0)

    def has_reason(self, reason):
        return reason in self.result.get("reasons", [])

    def list_attempts(self):
        return [attempt for trial in self.result.get("trials", []) for attempt in trial["attempts"]]

    def list_round_verdicts(self):
        return [entry["verdict"] for entry in self.result["rounds"]]

    def format_summary(self):
        parts = [f"exit code {self.exit_code}"]
        for result in filter(None, self.list_attempts() or [self.result]):
            bounds = result.get("loss_bounds")
            words = [result["verdict"], bounds and "{lower}..{upper}".format(**bounds), *result.get("reasons", [])]
            parts.append(" ".join(filter(None, words)))
        return ", ".join(parts)


@dataclass
class Attempt:
    """A running attempt."""

    directory: Path

    def list_processes(self):
        return read_json(self.directory / "processes.json")["processes"]

    def find_process(self, name):
        return next((process for process in self.list_processes() if process["name"] == name), None)

    def await_activity(self, text):
        controller = wait_until("the controller", lambda: self.find_process("controller"))
        log_path = Path(controller["data_directory"]).parent.parent / "runtime/controller/output.log"
        wait_until(f"{text!r} in {log_path}", lambda: log_path.exists() and text in log_path.read_text())

    def send_signal(self, signal_number, *names_or_roles):
        for process in self.list_processes():
            if process["running"] and {process["name"], process["role"]} & set(names_or_roles):
                os.kill(process["pid"], signal_number)


@dataclass
class Command:
    """A running trial or campaign."""

    process: subprocess.Popen
    output_directory: Path

    def await_attempt(self, profile=""):
        def find_file():
            patterns = ("processes.json", f"trials/*{profile}-*/processes.json")
            return next((path for pattern in patterns for path in self.output_directory.glob(pattern)), None)

        return Attempt(wait_until("an attempt", find_file).parent)


class Agent:
    """An agent on loopback, which stands for one machine of an inventory."""

    def __init__(self, fixture, options):
        self.fixture = fixture
        self.options = options
        self.address = f"127.0.0.1:{fixture.reserve_port()}"
        self.data_directory = fixture.create_path("agent")
        self.data_directory.mkdir()
        fixture.run_shell(f"mount -t tmpfs -o size=30g tmpfs {self.data_directory}")
        fixture.callback(fixture.run_shell, f"umount --lazy {self.data_directory}")
        self.start_process()

    def start_process(self):
        arguments = ["agent", "--data-directory", self.data_directory, "--listen", self.address, *self.options]
        self.process, log_path = self.fixture.start_process([self.fixture.launcher, *arguments])
        wait_until(f"the address in {log_path}", lambda: self.address in log_path.read_text())

    def kill_process(self):
        self.process.kill()
        self.process.wait()

    def restart_process(self):
        self.kill_process()
        self.start_process()

    def pause_process(self):
        self.process.send_signal(signal.SIGSTOP)

    def fill_disk(self):
        size = shutil.disk_usage(self.data_directory).used + 2**24
        self.fixture.run_shell(f"mount -o remount,size={size} {self.data_directory}")
        self.fixture.run_shell(f"! head -c 1G /dev/zero > {self.data_directory}/filler")


@dataclass
class Server:
    pid: int
    port: int
    client_command: str
    """A shell command to which a statement is appended."""


class Fixture(contextlib.ExitStack):
    """Stops every process that it started when it exits."""

    def __init__(self, launcher, directory):
        super().__init__()
        self.launcher = launcher
        self.directory = directory
        self.local_configuration = {}
        self.agents = {}
        self.timeout_seconds = COMMAND_TIMEOUT_SECONDS
        self.summaries = []
        self.path_count = 0
        directory.mkdir()

    def create_path(self, name):
        self.path_count += 1
        return self.directory / f"{self.path_count}-{name}"

    def write_json(self, name, value):
        path = self.create_path(name)
        path.write_text(json.dumps(value, indent=2))
        return path

    def start_process(self, command):
        log_path = self.create_path(Path(command[0]).name + ".log")
        # One check's losses must not count against other checks or the account's own campaigns.
        environment = os.environ | {"XDG_STATE_HOME": str(self.directory.resolve() / "state")}
        with log_path.open("w") as log:
            process = subprocess.Popen(
                list(map(str, command)), stdout=log, stderr=log, cwd=self.directory, env=environment
            )
        self.callback(stop_process, process)
        return process, log_path

    def run_lossmeter(self, command, settings, while_running=None, options=(), resumed_run=None):
        """Runs a trial or a campaign. `settings` is a file or its content."""
        output_directory = resumed_run.output_directory if resumed_run else self.create_path(command)
        settings_file = settings if isinstance(settings, Path) else self.write_json("settings.json", settings)
        arguments = [command, settings_file, "--output", output_directory, "--data-budget", 0, *options]
        if resumed_run:
            arguments.append("--resume")
        if self.agents:
            arguments += ["--inventory", self.write_json("inventory.json", {"hosts": list(self.agents)})]
        if self.local_configuration:
            arguments += ["--local-config", self.write_json("local.json", self.local_configuration)]
        process, log_path = self.start_process([self.launcher, *arguments])
        if while_running:
            while_running(Command(process, output_directory))
        exit_code = process.wait(self.timeout_seconds)
        result = read_json(output_directory / ("result.json" if command == "trial" else "campaign.json"))
        run = Run(exit_code, log_path.read_text(), output_directory, result)
        self.summaries.append(run.format_summary())
        return run

    def pool_campaigns(self, runs, options=""):
        """Returns the JSON report on all of `runs`."""
        directories = " ".join(str(run.output_directory) for run in runs)
        return json.loads(self.run_shell(f"{self.launcher} report --format json {options} {directories} || true"))

    def start_agents(self, agent_count, *options):
        """Later commands run on these agents."""
        agents = [Agent(self, options) for _ in range(agent_count)]
        self.agents = {agent.address: agent for agent in agents}

    def find_agent(self, attempt, process_name):
        return self.agents[attempt.find_process(process_name)["agent"]]

    def run_oracle(self, settings_file):
        """Returns the trial's check.json."""
        output_directory = self.create_path("oracle")
        command = [ORACLE_DIRECTORY / "run", "trial", "--file", settings_file, "--output", output_directory]
        self.start_process([*command, self.launcher])[0].wait(COMMAND_TIMEOUT_SECONDS)
        report = read_json(output_directory / "check.json")
        require_scenario("true_loss" in report["figures"], f"the oracle has no count: {report}")
        bounds = read_json(output_directory / "trial/result.json")["loss_bounds"]
        summary = "{verdict} {lower}..{upper}, oracle {true_loss} with {misclassified} misclassified"
        self.summaries.append(summary.format_map(report | report["figures"] | bounds))
        return report

    def add_hook_step(self, hook, target, script, **fields):
        self.local_configuration.setdefault("hooks", {})[hook] = ["sh", "-ec", script]
        return {"action": "external", "hook": hook, "target": target, **fields}

    def run_shell(self, script):
        process = subprocess.run(["sh", "-ec", script], cwd=self.directory, capture_output=True, text=True)
        require_scenario(process.returncode == 0, f"{script}: {process.stdout} {process.stderr}")
        return process.stdout

    def reserve_port(self):
        """A bound socket that does not listen reserves the port, and a server can still bind it."""
        reservation = self.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        return reservation.getsockname()[1]

    def start_server(self, command, ready_text):
        """Returns the PID and the port, once the server has logged that it listens."""
        port = self.reserve_port()
        process, log_path = self.start_process([*command, "--port", port])
        self.callback(process.kill)
        wait_until(f"{ready_text!r} in {log_path}", lambda: ready_text in log_path.read_text())
        return process.pid, port

    def attach_cluster(self, servers, **fields):
        nodes = [f"127.0.0.1:{server.port}" for server in servers]
        self.local_configuration["clusters"] = {"attached": {"nodes": nodes, **fields}}

    def start_redis_cluster(self):
        """Starts the cluster "attached", without append-only files. The first server is the primary."""
        servers = []
        for index in range(3):
            command = f"redis-server --bind 127.0.0.1 --repl-diskless-sync-delay 0 --dbfilename {index}.rdb"
            command += f" --replicaof 127.0.0.1 {servers[0].port}" if servers else ""
            pid, port = self.start_server(command.split(), "Ready to accept")
            servers.append(Server(pid, port, f"redis-cli -e -p {port}"))
        self.attach_cluster(servers)
        return servers

    def start_mysql_cluster(self, *options):
        """Starts the cluster "attached". The first server is the primary."""
        program = f"mysqld --no-defaults --user={getpass.getuser()} --innodb-redo-log-capacity=8M"
        self.run_shell(f"{program} --initialize-insecure --datadir={self.directory}/node1")
        self.run_shell("rm node1/auto.cnf; cp -R node1 node2; cp -R node1 node3")
        servers = []
        for server_id in (1, 2, 3):
            data_directory = self.directory / f"node{server_id}"
            self.callback(shutil.rmtree, data_directory)
            command = f"""{program} --datadir={data_directory} --socket={data_directory}/socket --mysqlx=0
                --bind-address=127.0.0.1 --skip-name-resolve --server-id={server_id} --gtid-mode=ON
                --enforce-gtid-consistency --read-only={int(server_id > 1)}
                --plugin-load=semisync_source.so;semisync_replica.so"""
            pid, port = self.start_server([*command.split(), *options], "ready for connections")
            servers.append(Server(pid, port, f"mysql --no-defaults -u root -S {data_directory}/socket -Ne"))
            statements = """SET autocommit = 1, sql_log_bin = 0; CREATE DATABASE lossmeter;
                CREATE USER probe@'127.0.0.1' IDENTIFIED BY 'password';
                GRANT CREATE, INSERT, SELECT ON lossmeter.* TO probe@'127.0.0.1';
                GRANT SELECT ON performance_schema.replication_applier_configuration TO probe@'127.0.0.1';
                GRANT REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO probe@'127.0.0.1';"""
            if server_id > 1:
                statements += f"""CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1',
                    SOURCE_PORT = {servers[0].port}, SOURCE_USER = 'probe', SOURCE_PASSWORD = 'password',
                    SOURCE_AUTO_POSITION = 1, GET_SOURCE_PUBLIC_KEY = 1; START REPLICA;"""
            self.run_shell(f'{servers[-1].client_command} "{statements}"')
        (self.directory / "password").write_text("password")
        self.attach_cluster(servers, user="probe", password_file="password")
        return servers
