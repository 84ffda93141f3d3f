"""Makes the system under test misbehave. Each function returns once the harness has recorded that."""

import socket
import struct
from collections.abc import Callable
from dataclasses import dataclass, field
from signal import SIGKILL, SIGSTOP
from typing import Any

from fleet import Attempt, ScenarioError, read_json, send_signal, wait_until

ROUND_COUNT = 3
KILL_PRIMARY = {"name": "fault", "action": "signal", "signal": "kill", "target": "primary"}
SETTINGS = {
    "load.clients": 8,
    "load.rate": 200,
    "load.duration": "27s",
    "load.timeout": "2s",
    "failover.detection_timeout": "1500ms",
    "failover.deadline": "10s",
    "ledger.quorum_timeout": "10s",
}


@dataclass(frozen=True)
class Finding:
    """`tally_field` must count a round of the first attempt, for one of `reasons` if there are any.

    The failure of the harness follows within `max_delay_seconds`.
    """

    cause: Callable[[Attempt], None]
    tally_field: str | None
    max_delay_seconds: float
    reasons: tuple[str, ...] = ()
    settings: dict[str, Any] = field(default_factory=dict)
    fault: dict[str, Any] = field(default_factory=dict)

    def create_campaign(self) -> dict[str, Any]:
        fault = {"type": "steps", "at": "3s", "count": ROUND_COUNT, "varied": False, "steps": [KILL_PRIMARY]}
        return {
            "faults": [fault | self.fault],
            "accept_unproven": "all",
            "max_reruns": 0 if self.tally_field else 2,
            "settings": SETTINGS | self.settings,
        }


def crash_restored_node(attempt: Attempt) -> None:
    attempt.await_round(2)

    def find_restored_node() -> int | None:
        nodes = [entry for entry in attempt.list_processes().values() if entry["role"] == "database"]
        return next((node["pid"] for node in nodes if node["incarnation"] > 1), None)

    send_signal([wait_until("the restored node", find_restored_node)], SIGKILL)
    attempt.await_segment("000002-open")


def hang_failover_manager(attempt: Attempt) -> None:
    attempt.await_round(2)
    send_signal([attempt.list_processes()["failover-manager"]["pid"]], SIGSTOP)
    attempt.await_segment("000002-open")


def compute_crc32c(data: bytes) -> int:
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (0x82F63B78 if checksum & 1 else 0)
    return checksum ^ 0xFFFFFFFF


def insert_unexpected_row(attempt: Attempt) -> None:
    """Stores a valid probe value that no client has sent; see docs/formats.md."""
    attempt_id = read_json(attempt.directory / "attempt.json")["attempt_id"].encode()
    key, identity, payload = b"unexpected", struct.pack(">iq", 1, 1_000_000), bytes(8)
    value = identity + struct.pack(">I", compute_crc32c(attempt_id + identity + key + payload)) + payload
    host, port = attempt.list_processes()["database-1"]["address"].split(":")
    token = (attempt.directory / "database.token").read_bytes().strip()
    with socket.create_connection((host, int(port)), timeout=10) as connection, connection.makefile("rb") as replies:
        for command in ([b"AUTH", token], [b"RPUSH", key, value]):
            fields = b"".join(b"$%d\r\n%s\r\n" % (len(part), part) for part in command)
            connection.sendall(b"*%d\r\n%s" % (len(command), fields))
            if (reply := replies.readline())[:1] not in (b"+", b":"):
                raise ScenarioError(f"{command[0]!r} failed: {reply!r}")
    attempt.await_segment("000001-closed")


STALL_REPLICAS = [
    {"action": "link-stall", "target": "primary", "peers": "replicas"},
    {"action": "wait", "duration": "1s"},
]

FINDINGS = {
    "clean": Finding(lambda attempt: attempt.await_round(2), None, 18),
    "loss": Finding(
        lambda attempt: attempt.await_segment("000001-closed"),
        "with_loss",
        9,
        settings={"replication.mode": "async"},
        fault={"steps": [*STALL_REPLICAS, KILL_PRIMARY]},
    ),
    "failed-restore": Finding(crash_restored_node, "unresolved", 1.5, ("restore_failed",)),
    "missed-failover": Finding(
        hang_failover_manager, "unresolved", 3, ("no_primary",), fault={"requires_failover": False}
    ),
    "anomaly": Finding(insert_unexpected_row, "unresolved", 9, ("anomaly",)),
}
