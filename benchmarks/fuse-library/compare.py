#!/usr/bin/env python3
"""Times writes on jnr-fuse and on lossmeter's volume, alternately. Needs root and libfuse 2.

Usage: unshare --mount compare.py JNR_FUSE_JAR_DIRECTORY LOSSMETER_LIB_DIRECTORY
"""

import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

JAVA = ["java", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xms16m", "-Xmx256m"]
WRITE_COUNT = 20_000


def start_library(directory):
    class_path = f"{sys.argv[1]}/*:{directory}"
    source = Path(__file__).with_name("LibraryVolume.java")
    subprocess.run(["javac", "-cp", class_path, "-d", directory, source], check=True)
    mount_point = directory / "mount"
    mount_point.mkdir()
    start = time.monotonic()
    arguments = ["-cp", class_path, "LibraryVolume", directory / "files", mount_point]
    process = subprocess.Popen([*JAVA, *arguments])
    while not mount_point.is_mount():
        time.sleep(0.01)
    return process, mount_point, time.monotonic() - start


def start_direct(directory):
    start = time.monotonic()
    files = directory / "files"
    arguments = ["org.lossmeter.volume.VolumeMain", files, directory, directory, "1"]
    process = subprocess.Popen(
        [*JAVA, "-cp", f"{sys.argv[2]}/*", *arguments],
        cwd=files,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    thread_id = process.stdout.readline().split()[1]
    return process, Path(f"/proc/{thread_id}/root{files}"), time.monotonic() - start


def read_cpu_micros(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) * 10_000


def time_writes(process, path, length, wrap_count):
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    durations = []
    for index in range(2 * WRITE_COUNT):
        if index == WRITE_COUNT:
            durations, cpu_before = [], read_cpu_micros(process)
        start = time.perf_counter()
        os.pwrite(descriptor, bytes(length), index % wrap_count * length)
        durations.append(time.perf_counter() - start)
    os.close(descriptor)
    cpu_micros = (read_cpu_micros(process) - cpu_before) / WRITE_COUNT
    return f"{path.name}: median {statistics.median(durations) * 1e6:.0f} us, CPU {cpu_micros:.0f} us"


for start_volume in 3 * [start_library, start_direct]:
    with tempfile.TemporaryDirectory() as name:
        (Path(name) / "files").mkdir()
        server, root, start_seconds = start_volume(Path(name))
        append = time_writes(server, root / "append", 100, 2 * WRITE_COUNT)
        overwrite = time_writes(server, root / "overwrite", 8192, 2048)
        print(f"{start_volume.__name__}: {start_seconds:.2f} s; {append}; {overwrite}", flush=True)
        if start_volume is start_library:
            subprocess.run(["umount", root], check=True)
        server.kill()
        server.wait()
