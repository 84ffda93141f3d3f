"""Prints this machine's cumulative kernel counters as one JSON line per interval, until it is killed."""

import argparse
import json
import os
import shutil
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
PROC = Path("/proc")
# Later jumps of the wall clock do not change the samples' times.
BOOT_TIME = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)


def read_rows(name: str) -> list[list[str]]:
    return [line.split() for line in (PROC / name).read_text().splitlines()]


def read_pressure_micros() -> dict[str, int]:
    """Returns the time in which some task waited for each resource, if the kernel tracks that."""
    with suppress(OSError):
        return {name: int(read_rows(f"pressure/{name}")[0][-1].removeprefix("total=")) for name in ("cpu", "io")}
    return {}


def read_foreign_cpu_ticks() -> dict[str, int]:
    """Returns the CPU time of the running programs other than Java that have used at least one second."""
    ticks_by_program: Counter[str] = Counter()
    for file in PROC.glob("[0-9]*/stat"):
        # A process may exit while it is read.
        with suppress(OSError):
            head, _, tail = file.read_text().rpartition(")")
            fields = tail.split()
            ticks_by_program[head.partition("(")[2]] += int(fields[11]) + int(fields[12])
    minimum_ticks = os.sysconf("SC_CLK_TCK")
    return {name: ticks for name, ticks in ticks_by_program.items() if name != "java" and ticks >= minimum_ticks}


def read_sample(data_directory: Path) -> dict[str, object]:
    memory_kib = {row[0]: int(row[1]) for row in read_rows("meminfo")}
    disks = [row for row in read_rows("diskstats") if Path("/sys/block", row[2], "device").exists()]
    interfaces = read_rows("net/dev")[2:]
    return {
        "time": round(BOOT_TIME + time.clock_gettime(time.CLOCK_BOOTTIME), 1),
        "cores": os.cpu_count(),
        "cpu_ticks": dict(zip(CPU_STATES, map(int, read_rows("stat")[0][1:]))),
        "foreign_cpu_ticks": read_foreign_cpu_ticks(),
        "pressure_micros": read_pressure_micros(),
        "disk_written_bytes": sum(int(row[9]) * 512 for row in disks),
        "disk_used_bytes": shutil.disk_usage(data_directory).used,
        "memory_used_bytes": (memory_kib["MemTotal:"] - memory_kib["MemAvailable:"]) * 1024,
        "sent_packets": {row[0].rstrip(":"): int(row[10]) for row in interfaces if row[10] != "0"},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="a directory on the agent's file system")
    parser.add_argument("--interval-seconds", type=float, default=5)
    arguments = parser.parse_args()
    while True:
        print(json.dumps(read_sample(arguments.data_directory), separators=(",", ":")), flush=True)
        time.sleep(arguments.interval_seconds)


if __name__ == "__main__":
    main()
