#!/usr/bin/env python3
"""Prints the commits per second of saturated semi-sync clusters whose trial has a power cut.

Each trial is interrupted before its fault. Alternate two builds to compare their disks.

Usage: benchmarks/disk_throughput.py LAUNCHER
"""

import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

WARM_UP_SECONDS = 4
END_SECONDS = 15
PROGRESS = re.compile(r"load 0:00:(\d+): .* sent, ([\d,]+) acknowledged")
COMMON_SETTINGS = [
    "fault.type=power-cut",
    "fault.at=55s",
    "replication.mode=semi-sync",
    "load.rate=60000",
    "load.duration=60s",
    "load.timeout=10s",
    "failover.detection_timeout=20s",
]
CLUSTERS = [
    ["database.type=postgresql", "replication.ack_point=fsync", "load.clients=32"],
    ["database.type=postgresql", "replication.ack_point=fsync", "load.clients=400"],
    ["database.type=mysql", "replication.ack_point=receive", "load.clients=32"],
    ["database.type=mysql", "replication.ack_point=receive", "load.clients=400"],
    ["database.type=redis", "replication.ack_point=fsync", "load.clients=32"],
]


def measure_rate(launcher, settings):
    """Returns the rate between two progress lines, or None if the load did not get that far."""
    samples = []
    with tempfile.TemporaryDirectory() as directory:
        command = [launcher, "trial", "--output", Path(directory) / "trial"]
        command += [f"--set={setting}" for setting in COMMON_SETTINGS + settings]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as trial:
            for line in trial.stdout:
                progress = PROGRESS.match(line)
                if progress and int(progress[1]) >= WARM_UP_SECONDS:
                    samples.append((time.monotonic(), int(progress[2].replace(",", ""))))
                    if int(progress[1]) >= END_SECONDS:
                        break
            trial.terminate()
            trial.communicate()
    if len(samples) < 2:
        return None
    return round((samples[-1][1] - samples[0][1]) / (samples[-1][0] - samples[0][0]))


if __name__ == "__main__":
    for cluster in CLUSTERS:
        print(*cluster, measure_rate(sys.argv[1], cluster), flush=True)
