"""Failures of the harness. A lasting one ends before its machine counts as lost, unless `is_long` is set."""

import signal
import time
from collections.abc import Callable

from fleet import Attempt, kill_process_tree, list_process_tree, send_signal

SHORT_SECONDS = 15
LONG_SECONDS = 75


def sleep_during_failure(is_long: bool) -> None:
    time.sleep(LONG_SECONDS if is_long else SHORT_SECONDS)


def destroy_machine(attempt: Attempt, is_long: bool) -> None:
    """A machine that is gone refuses no connection, so a long failure also cuts its link."""
    attempt.machine.set_connected(not is_long)
    kill_process_tree(attempt.machine.agent)


def reboot_machine(attempt: Attempt, is_long: bool) -> None:
    kill_process_tree(attempt.machine.agent)
    time.sleep(SHORT_SECONDS if is_long else 0)
    attempt.machine.start_agent()


def partition_machine(attempt: Attempt, is_long: bool) -> None:
    attempt.machine.set_connected(False)
    sleep_during_failure(is_long)
    attempt.machine.set_connected(True)


def pause_machine(attempt: Attempt, is_long: bool) -> None:
    """Leaves a process stopped that was stopped before."""
    pids = [pid for pid in list_process_tree(attempt.machine.agent.pid) if not is_stopped(pid)]
    send_signal(pids, signal.SIGSTOP)
    sleep_during_failure(is_long)
    send_signal(pids, signal.SIGCONT)


def is_stopped(pid: int) -> bool:
    try:
        with open(f"/proc/{pid}/stat") as status:
            return status.read().rpartition(") ")[2].startswith("T")
    except OSError:
        return False


def fill_disk(attempt: Attempt, is_long: bool) -> None:
    attempt.machine.fill_disk()
    sleep_during_failure(is_long)
    attempt.machine.free_disk()


def kill_worker(attempt: Attempt, _is_long: bool) -> None:
    pid = attempt.list_processes()["worker-1"].get("pid")
    send_signal([child for child in list_process_tree(attempt.machine.agent.pid) if child == pid], signal.SIGKILL)


def kill_coordinator(attempt: Attempt, is_long: bool) -> None:
    kill_process_tree(attempt.fleet.coordinator)
    sleep_during_failure(is_long)
    attempt.fleet.start_coordinator()


def interrupt_coordinator(attempt: Attempt, _is_long: bool) -> None:
    attempt.fleet.coordinator.send_signal(signal.SIGINT)
    attempt.fleet.coordinator.wait(300)
    attempt.fleet.start_coordinator()


FAILURES: dict[str, Callable[[Attempt, bool], None]] = {
    "reboot": reboot_machine,
    "destroyed-machine": destroy_machine,
    "partition": partition_machine,
    "pause": pause_machine,
    "full-disk": fill_disk,
    "killed-worker": kill_worker,
    "killed-coordinator": kill_coordinator,
    "sigint": interrupt_coordinator,
}
