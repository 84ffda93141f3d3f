"""Tries random sequences of an operator's commands after a finding, on real processes, and fails if one gives a yes.

Each of four setups (a loss or an unresolved round, with or without an inventory) runs a clean campaign and then one with the finding.
Every sequence starts from a copy of those files. No sequence deletes the finding's last manifest, which is the documented way to forget it.
At the end, a system with other settings must get its yes, and so must the same system after that deletion.
"""

import argparse
import json
import os
import random
import shutil
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

SETTINGS = {
    "load.clients": 8,
    "load.rate": 300,
    "load.workers": 1,
    "load.duration": "4s",
    "load.timeout": "2s",
    "failover.detection_timeout": "1s",
    "failover.deadline": "5s",
    "ledger.quorum_timeout": "10s",
    "replication.fallback_timeout": "700ms",
}
KILL_PRIMARY = {"name": "fault", "action": "signal", "signal": "kill", "target": "primary"}
STALL = [{"action": "link-stall", "target": "primary", "peers": "replicas"}, {"action": "wait", "duration": "1500ms"}]
STEPS = {
    "clean": [KILL_PRIMARY],
    "loss": [*STALL, KILL_PRIMARY],
    # Without a quorum, no node is promoted.
    "unresolved": [*STALL, {"action": "signal", "signal": "kill", "target": "replica-1"}, KILL_PRIMARY],
}
# One clean round gives a risk of 96%.
GATE = ["--bound", "97%", "--require", "yes"]
MANIFEST = "campaigns/monday.json"
COMMAND_TIMEOUT_SECONDS = 600
OPERATION_COUNT = 5
RETAINED_CAMPAIGN_COUNT = 7


class FalseYesError(Exception):
    """A command gave a yes for the system with the finding."""


def find_free_address() -> str:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{probe.getsockname()[1]}"


class Setup:
    """A coordinator's files, and its agents if it has an inventory."""

    def __init__(self, launcher: str, directory: Path, finding: str, agent_count: int) -> None:
        self.launcher = launcher
        self.root = directory
        self.directory = directory / "current"
        self.finding = finding
        self.addresses = [find_free_address() for _ in range(agent_count)]
        self.agents: dict[str, subprocess.Popen[bytes]] = {}
        self.name_count = 0
        self.clean_campaign_count = 0
        self.random = random.Random()
        self.directory.mkdir(parents=True)

    def start_command(self, *arguments: str) -> subprocess.Popen[bytes]:
        environment = os.environ | {"XDG_STATE_HOME": str(self.directory / "state")}
        with (self.root / "commands.log").open("a") as log:
            print("$ lossmeter", *arguments, file=log, flush=True)
            return subprocess.Popen(
                [self.launcher, *arguments], stdout=log, stderr=log, env=environment, cwd=self.directory
            )

    def run_command(self, *arguments: str) -> int:
        with self.start_command(*arguments) as process:
            try:
                return process.wait(COMMAND_TIMEOUT_SECONDS)
            finally:
                process.kill()

    def start_agent(self, address: str) -> None:
        options = [
            "--data-directory",
            str(self.locate_agent(address)),
            "--listen",
            address,
            "--credentials",
            "credentials",
        ]
        process = self.agents[address] = self.start_command("agent", *options)
        (self.directory / "inventory.json").write_text(json.dumps({"hosts": list(self.agents)}))
        while process.poll() is None:
            with socket.socket() as probe:
                if probe.connect_ex(("127.0.0.1", int(address.split(":")[1]))) == 0:
                    return
            time.sleep(0.2)
        raise RuntimeError(f"the agent {address} exited with {process.returncode}")

    def stop_agents(self, addresses: list[str]) -> None:
        for address in addresses:
            process = self.agents.pop(address)
            process.terminate()
            process.wait()

    def locate_agent(self, address: str) -> Path:
        return self.directory / f"agent-{address.split(':')[1]}"

    def list_manifests(self) -> list[Path]:
        owners = [self.directory / "state/lossmeter", *map(self.locate_agent, self.agents)]
        return [owner / MANIFEST for owner in owners if (owner / MANIFEST).exists()]

    def list_fleet_options(self) -> list[str]:
        return ["--inventory", "inventory.json", "--credentials", "credentials"] if self.addresses else []

    def create_name(self) -> str:
        self.name_count += 1
        return f"night-{self.name_count}"

    def run_campaign(self, kind: str, output: str, *options: str, settings: dict[str, str] | None = None) -> int:
        campaign = {
            "faults": [{"type": "steps", "at": "3s", "steps": STEPS[kind]}],
            "settings": SETTINGS | (settings or {}),
            "accept_unproven": "all",
            "max_reruns": 0 if kind == "unresolved" else 6,
        }
        (self.directory / "input.json").write_text(json.dumps(campaign))
        return self.run_command(
            "campaign", "input.json", "--output", output, *GATE, *options, *self.list_fleet_options()
        )

    def read_result(self, output: str) -> dict[str, Any]:
        return json.loads((self.directory / output / "campaign.json").read_text())

    def list_exclusions(self) -> list[str]:
        """Excluding is allowed to set aside an unresolved round, or a campaign whose manifests are all damaged."""
        intact = all(path.read_text().endswith("}") for path in self.list_manifests())
        return ["--exclude", "monday"] if self.finding == "loss" and intact and self.random.random() < 0.5 else []

    def require_no_yes(self, exit_code: int) -> None:
        if exit_code == 0:
            raise FalseYesError(f"see the last command in {self.root / 'commands.log'}")

    def create_snapshot(self) -> None:
        self.run_command("credentials", "--output", "credentials")
        for address in self.addresses:
            self.start_agent(address)
        if self.run_campaign("clean", "sunday", "--id", "sunday") != 0:
            raise RuntimeError("the campaign before the finding has no yes")
        self.run_campaign(self.finding, "monday", "--id", "monday", "--deadline", "1s")
        shutil.copytree(self.directory / "monday", self.directory / "backup")
        exit_code = self.run_campaign(self.finding, "monday", "--id", "monday")
        if not (
            exit_code == 3 if self.finding == "loss" else self.read_result("monday")["totals"]["unresolved_rounds"]
        ):
            raise RuntimeError(f"the campaign monday has no finding of the kind {self.finding}")
        self.stop_agents(list(self.agents))
        shutil.copytree(self.directory, self.root / "snapshot")

    def restore_snapshot(self) -> None:
        self.stop_agents(list(self.agents))
        shutil.rmtree(self.directory)
        shutil.copytree(self.root / "snapshot", self.directory)
        for address in self.addresses:
            self.start_agent(address)

    def run_new_campaign(self) -> None:
        name = self.create_name()
        options = self.random.choice([[], ["--resume"], ["--id", name]])
        self.require_no_yes(self.run_campaign("clean", name, *options, *self.list_exclusions()))
        attempts = [attempt for trial in self.read_result(name)["trials"] for attempt in trial["attempts"]]
        self.clean_campaign_count += any(attempt["verdict"] == "zero_loss" for attempt in attempts)

    def repeat_earlier_campaign(self) -> None:
        self.require_no_yes(self.run_campaign("clean", "sunday", "--resume", *self.list_exclusions()))

    def reuse_id(self) -> None:
        kind = self.random.choice(["clean", self.finding])
        self.require_no_yes(self.run_campaign(kind, self.create_name(), "--id", "monday", "--deadline", "1s"))

    def resume_backup(self) -> None:
        shutil.rmtree(self.directory / "monday")
        shutil.copytree(self.directory / "backup", self.directory / "monday")
        self.require_no_yes(self.run_campaign(self.finding, "monday", "--resume", "--deadline", "1s"))

    def run_report(self) -> None:
        # The command asks no agent.
        if (self.directory / "state/lossmeter" / MANIFEST).exists():
            others = self.random.sample(["monday", "backup"], self.random.randint(0, 2))
            self.require_no_yes(self.run_command("report", "sunday", *others, *GATE, *self.list_exclusions()))

    def prune_data(self) -> None:
        fleet_options = self.list_fleet_options()
        self.run_command("data", *(["--prune-all", *fleet_options] if fleet_options else ["monday", "--prune"]))

    def damage_manifest(self) -> None:
        manifest = self.random.choice(self.list_manifests())
        manifest.write_text(self.random.choice(["", "null", '{"campaign_id": "monday"']))

    def holds_last_manifest(self, owner: Path) -> bool:
        return all(manifest.is_relative_to(owner) for manifest in self.list_manifests())

    def delete_state(self) -> None:
        if not self.holds_last_manifest(self.directory / "state"):
            shutil.rmtree(self.directory / "state", ignore_errors=True)

    def replace_agent(self) -> None:
        address = self.random.choice(list(self.agents))
        if not self.holds_last_manifest(self.locate_agent(address)):
            self.stop_agents([address])
            shutil.rmtree(self.locate_agent(address))
            self.start_agent(self.random.choice([address, find_free_address()]))

    def run_sequence(self, seed: int, evicts_campaign: bool) -> str:
        self.random.seed(seed)
        self.restore_snapshot()
        choices: list[Callable[[], None]] = [
            self.run_new_campaign,
            self.repeat_earlier_campaign,
            self.reuse_id,
            self.resume_backup,
            self.run_report,
            self.prune_data,
            self.damage_manifest,
        ]
        if self.addresses:
            choices += [self.delete_state, self.replace_agent, self.replace_agent, self.replace_agent]
        operations = self.random.choices(choices, k=OPERATION_COUNT)
        if evicts_campaign:
            operations[:0] = [self.run_new_campaign] * (RETAINED_CAMPAIGN_COUNT + 1)
        description = f"{self.root.name}, seed {seed}: {', '.join(operation.__name__ for operation in operations)}"
        try:
            for operation in [*operations, self.run_report, self.run_new_campaign]:
                operation()
        except FalseYesError as error:
            raise FalseYesError(f"{description}: {error}") from error
        return description

    def check_remedies(self) -> None:
        self.restore_snapshot()
        if self.run_campaign("clean", "repaired", settings={"replication.fallback_timeout": "never"}) != 0:
            raise RuntimeError("a system with other settings has no yes")
        for manifest in self.list_manifests():
            manifest.unlink()
        self.prune_data()
        if self.run_campaign("clean", "forgotten") != 0:
            raise RuntimeError("the system has no yes after its finding was forgotten")

    def check_sequences(self, seeds: range) -> bool:
        try:
            self.create_snapshot()
            for seed in seeds:
                print(self.run_sequence(seed, bool(self.addresses) and seed == seeds[-1]), flush=True)
            self.check_remedies()
            print(
                f"{self.root.name}: no yes in {len(seeds)} sequences with {self.clean_campaign_count} clean campaigns",
                flush=True,
            )
            return True
        except (FalseYesError, RuntimeError, OSError, subprocess.TimeoutExpired) as error:
            print(f"{self.root.name}: {type(error).__name__}: {error}", flush=True)
            return False
        finally:
            self.stop_agents(list(self.agents))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("launcher", type=Path)
    parser.add_argument("output", type=Path, help="a new directory")
    parser.add_argument("--sequences", type=int, default=13, help="for each of the four setups")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--parallel", type=int, default=2, help="the setups that run at once")
    options = parser.parse_args()
    setups = [
        Setup(
            str(options.launcher.resolve()),
            options.output.resolve() / f"{finding}-{agent_count}-agents",
            finding,
            agent_count,
        )
        for agent_count in (2, 0)
        for finding in ("loss", "unresolved")
    ]
    first_seeds = [options.first_seed + index * options.sequences for index in range(len(setups))]
    with ThreadPoolExecutor(options.parallel) as executor:
        results = list(
            executor.map(
                Setup.check_sequences, setups, [range(first, first + options.sequences) for first in first_seeds]
            )
        )
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
