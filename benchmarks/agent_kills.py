#!/usr/bin/env python3
"""Kills the agent of a trial with disk faults at each given offset, and prints what outlives it.

Usage: benchmarks/agent_kills.py LAUNCHER DATABASE_TYPE SECONDS...
"""

import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

EXIT_TIMEOUT_SECONDS = 15
SETTINGS = [
    "load.clients=4",
    "load.workers=1",
    "load.rate=100",
    "fault.at=1s",
    "fault.count=20",
    "fault.steps=[{action: disk-stall, target: databases}, {action: wait, duration: 2s},"
    " {name: fault, action: power-cut, target: databases}, {action: heal}, {action: restart, target: replicas}]",
]


def read_process_file(pid: int, name: str) -> str:
    try:
        return Path(f"/proc/{pid}/{name}").read_text()
    except OSError:
        return ""


def list_descendants(root: int) -> list[int]:
    table = subprocess.check_output(["ps", "-eo", "pid=,ppid="], text=True)
    pairs = [tuple(map(int, line.split())) for line in table.splitlines()]
    found = [root]
    for parent in found:
        found.extend(pid for pid, ppid in pairs if ppid == parent)
    return found[1:]


def is_running(pid: int) -> bool:
    status = read_process_file(pid, "status")
    return bool(status) and not ("State:\tZ" in status and "Threads:\t1\n" in status)


def kill_agent(launcher: str, database_type: str, offset_seconds: float) -> None:
    with tempfile.TemporaryDirectory() as directory:
        command = [launcher, "trial", f"--output={directory}/trial", f"--set=database.type={database_type}"]
        command += [f"--set={setting}" for setting in SETTINGS]
        with open(f"{directory}/log", "w") as log, subprocess.Popen(command, stdout=log, stderr=log) as trial:
            while trial.poll() is None and "setup" not in Path(log.name).read_text():
                time.sleep(0.1)
            time.sleep(offset_seconds)
            agent = next(pid for pid in list_descendants(trial.pid) if "AgentMain" in read_process_file(pid, "cmdline"))
            processes = [agent, *list_descendants(agent)]
            phase = Path(log.name).read_text().splitlines()[-1]
            # A running coordinator would clean up after the agent.
            trial.send_signal(signal.SIGSTOP)
            os.kill(agent, signal.SIGKILL)
            deadline = time.monotonic() + EXIT_TIMEOUT_SECONDS
            while any(map(is_running, processes)) and time.monotonic() < deadline:
                time.sleep(0.1)
            remaining = [read_process_file(pid, "comm").strip() for pid in processes if is_running(pid)]
            is_mounted = directory in Path("/proc/self/mounts").read_text()
            trial.kill()
        print(f"{database_type}: {remaining=} of {len(processes)} processes, {is_mounted=}, in {phase}", flush=True)


if __name__ == "__main__":
    for seconds in sys.argv[3:]:
        kill_agent(sys.argv[1], sys.argv[2], float(seconds))
