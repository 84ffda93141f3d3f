"""Compares a trial's acknowledged count with the acks that the clients' kernel accepted.

Usage: python3 capture_acks.py STOP_MILLIS LOSSMETER [TRIAL ARGUMENTS...]

Runs a trial of the built-in database in a new network namespace and captures that namespace's
loopback traffic, so it needs root. A reply has reached a client's socket if a TCP acknowledgement
number of that client covers it. With STOP_MILLIS above 0, the workers are stopped for that long as
soon as the first of them closes a connection. Exits with 1 unless the counts are equal.
"""

import csv
import os
import re
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path

ETH_P_IP = 0x0800
ETHERNET_HEADER_BYTES = 14
SO_RCVBUFFORCE = 33
SOL_PACKET = 263
PACKET_STATISTICS = 6
FIN, SYN, RST, ACK = 0x01, 0x02, 0x04, 0x10
NAMESPACE_ARGUMENT = "--in-namespace"


@dataclass
class Connection:
    first_sequence: int
    replies: bytearray = field(default_factory=bytearray)
    accepted_byte_count: int = 0
    carries_writes: bool = False

    def compute_offset(self, sequence):
        return (sequence - self.first_sequence) % 2**32

    def count_acks(self):
        return len(re.findall(rb"(?m)^:\d+\r\n", self.replies[: self.accepted_byte_count]))


def list_worker_pids():
    namespace = os.readlink("/proc/self/ns/net")
    pids = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if os.readlink(process / "ns/net") == namespace:
                if b"WorkerMain" in (process / "cmdline").read_bytes():
                    pids.append(int(process.name))
        except OSError:
            continue
    return pids


def stop_workers(pids, millis):
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(millis / 1000)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def read_segments(capture, trial):
    while True:
        try:
            packet = capture.recv(1 << 17)[ETHERNET_HEADER_BYTES:]
        except socket.timeout:
            if trial.poll() is not None:
                return
            continue
        if packet[9] == socket.IPPROTO_TCP:
            segment = packet[(packet[0] & 15) * 4 :]
            yield *struct.unpack_from("!HHIIxB", segment), segment[(segment[12] >> 4) * 4 :]


def count_accepted_acks(segments, stop_millis):
    """Returns that count and the number of workers that were stopped."""
    by_ports, load_connections, worker_pids, stopped_count = {}, [], [], 0
    for source, destination, sequence, acknowledgement, flags, payload in segments:
        if flags & SYN:
            if flags & ACK:
                by_ports[destination, source] = Connection(sequence + 1)
        elif connection := by_ports.get((source, destination)):
            if not connection.carries_writes and payload.startswith(b"*3\r\n$5\r\nRPUSH"):
                connection.carries_writes = True
                connection.first_sequence = acknowledgement
                # The final read's barrier write has a key without the load's prefix.
                if re.match(rb"\$\d+\r\na:", payload[15:]):
                    load_connections.append(connection)
                worker_pids = worker_pids or list_worker_pids()
            if connection.carries_writes and flags & ACK:
                connection.accepted_byte_count = max(
                    connection.accepted_byte_count, connection.compute_offset(acknowledgement)
                )
                if flags & (FIN | RST) and stop_millis and not stopped_count:
                    stopped_count = len(worker_pids)
                    threading.Thread(target=stop_workers, args=(worker_pids, stop_millis)).start()
        elif (connection := by_ports.get((destination, source))) and connection.carries_writes:
            offset = connection.compute_offset(sequence)
            if payload and offset < 2**31:
                connection.replies.extend(bytes(max(0, offset - len(connection.replies))))
                connection.replies[offset : offset + len(payload)] = payload
    return sum(connection.count_acks() for connection in load_connections), stopped_count


def count_outcomes(output_directory):
    counts = dict.fromkeys(["acknowledged", "uncovered", "unanswered", "rejected"], 0)
    with open(output_directory / "recording/outcomes.csv") as file:
        for row in csv.DictReader(file):
            counts[row["outcome"]] += int(row["last_sequence"]) - int(row["first_sequence"]) + 1
    return counts


def run_check(stop_millis, lossmeter, *trial_arguments):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    capture = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_IP))
    capture.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 29)
    capture.settimeout(0.5)
    with tempfile.TemporaryDirectory() as directory:
        command = [lossmeter, "trial", "--output", directory, *trial_arguments]
        trial = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        segments = read_segments(capture, trial)
        accepted_count, stopped_count = count_accepted_acks(segments, int(stop_millis))
        counts = count_outcomes(Path(directory))
    _, dropped_count = struct.unpack("II", capture.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8))
    missing_count = accepted_count - counts["acknowledged"]
    print(f"{missing_count=} {accepted_count=} {counts} {stopped_count=} {dropped_count=}")
    return 1 if missing_count or dropped_count else 0


if __name__ == "__main__":
    if sys.argv[1] != NAMESPACE_ARGUMENT:
        script = [sys.executable, __file__, NAMESPACE_ARGUMENT]
        os.execvp("unshare", ["unshare", "--net", *script, *sys.argv[1:]])
    sys.exit(run_check(*sys.argv[2:]))
