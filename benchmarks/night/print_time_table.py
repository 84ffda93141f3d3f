"""Prints where a campaign's time went, as Markdown tables."""

import argparse
import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from statistics import median
from typing import Any

Record = dict[str, Any]

# Each phase ends when the named time of extract_attempts.py begins.
PHASE_ENDS = {"Set-up": "load", "Load and rounds": "seal", "Final read": "recording", "Collection": "collected"}
CPU_COLUMNS = {
    "Computing": ("user", "nice"),
    "Kernel: system calls": ("system",),
    "Kernel: packets": ("softirq", "irq"),
    "Waiting for the disk": ("iowait",),
    "Waiting for the host": ("steal",),
    "Idle": ("idle",),
}


def read_records(file: Path) -> list[Record]:
    # The last line of a running sampler may be incomplete.
    return [json.loads(line) for line in file.read_text().split("\n")[:-1]]


def get_quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1]


def get_host(attempt: Record, process: str) -> str:
    return attempt["placement"][process].rpartition(":")[0]


def print_table(header: list[str], rows: Iterable[list[object]]) -> None:
    for row in (header, ["---"] * len(header), *rows):
        print("| " + " | ".join(map(str, row)) + " |")
    print()


def compute_end_times(attempts: list[Record], time_name: str) -> list[float]:
    """Returns, for each machine with workers, when the last of its attempts reached `time_name`."""
    times_by_host = defaultdict(list)
    for attempt in attempts:
        if time_name in attempt["times"]:
            times_by_host[get_host(attempt, "worker-1")].append(attempt["times"][time_name])
    return [max(times) for times in times_by_host.values()]


def print_phases(attempts: list[Record], start_time: float) -> None:
    rows = []
    for phase, time_name in PHASE_ENDS.items():
        times = compute_end_times(attempts, time_name)
        minutes = [(get_quantile(times, share) - start_time) / 60 for share in (0.5, 0.9, 1)]
        rows.append([phase, *(f"{value:.1f}" for value in (*minutes, minutes[2] - minutes[1]))])
    print_table(["Phase, in minutes from the start", "Half of the machines", "90%", "The last", "Tail"], rows)


def print_cpu_shares(attempts: list[Record], samples_directory: Path, start_time: float, end_time: float) -> None:
    trial_hosts = {get_host(attempt, "worker-1") for attempt in attempts}
    ledger_hosts = {get_host(attempt, f"ledger-{number}") for attempt in attempts for number in (1, 2, 3)}
    ticks_by_kind: dict[str, Counter[str]] = defaultdict(Counter)
    machine_counts: Counter[str] = Counter()
    for file in samples_directory.glob("*/machine.jsonl"):
        host = file.parent.name
        kind = "Trials" if host in trial_hosts else "Ledger" if host in ledger_hosts else "Other"
        samples = [sample for sample in read_records(file) if start_time <= sample["time"] <= end_time]
        if samples:
            machine_counts[kind] += 1
            ticks_by_kind[kind] += Counter(samples[-1]["cpu_ticks"]) - Counter(samples[0]["cpu_ticks"])
    rows = [
        [f"{kind} ({machine_counts[kind]})"]
        + [f"{sum(ticks[state] for state in states) / ticks.total():.1%}" for states in CPU_COLUMNS.values()]
        for kind, ticks in sorted(ticks_by_kind.items(), reverse=True)
    ]
    print_table(["Machines, until 90% had finished", *CPU_COLUMNS], rows)


def print_activities(attempts: list[Record]) -> None:
    seconds = sum((Counter(attempt["seconds_by_activity"]) for attempt in attempts), Counter())
    rows = [[activity, f"{value / seconds.total():.1%}"] for activity, value in seconds.most_common()]
    print_table(["The controller's activity during the load", "Share"], rows)


def print_latencies(attempts: list[Record]) -> None:
    rows = []
    for name in ("write_latency", "ack_to_commit"):
        histograms = [worker[name] for attempt in attempts for worker in attempt["workers"] if worker[name]]
        percentiles = [[histogram[key] / 1e3 for histogram in histograms] for key in ("p50_micros", "p99_micros")]
        rows.append([name, *(f"{median(values):,.0f} ({max(values):,.0f})" for values in percentiles)])
    print_table(["Milliseconds: the median worker (the worst)", "p50", "p99"], rows)


def print_faults(attempts: list[Record], tail_start_time: float) -> None:
    attempts_by_fault = defaultdict(list)
    for attempt in attempts:
        attempts_by_fault[attempt["fault"]].append(attempt)
    rows = []
    for fault, group in attempts_by_fault.items():
        times = [attempt["times"] for attempt in group if "seal" in attempt["times"]]
        load_minutes = [(entry["seal"] - entry["load"]) / 60 for entry in times if "load" in entry]
        slots = sum((Counter(worker["slots"]) for attempt in group for worker in attempt["workers"]), Counter())
        tail = [attempt for attempt in group if attempt["times"]["collected"] > tail_start_time]
        rerun_count = sum(attempt["labels"]["attempt"] != "1" for attempt in tail)
        sent_share = f"{slots['sent'] / slots['scheduled']:.1%}"
        rows.append(
            [fault, f"{median(load_minutes):.1f}", f"{max(load_minutes):.1f}", sent_share, len(tail), rerun_count]
        )
    header = [
        "Fault",
        "Median minutes of load",
        "Longest",
        "Scheduled writes sent",
        "Trials in the tail",
        "Of those, reruns",
    ]
    print_table(header, rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("attempts_file", type=Path, help="the output of extract_attempts.py")
    parser.add_argument("samples_directory", type=Path, help="holds HOST/machine.jsonl from sample_machine.py")
    parser.add_argument("--profile", default="safe-semi-sync", help="the profile whose trials are timed")
    arguments = parser.parse_args()
    all_attempts = read_records(arguments.attempts_file)
    start_time = min(attempt["times"]["started"] for attempt in all_attempts)
    last_attempts = {
        attempt["labels"]["trial"]: attempt
        for attempt in sorted(all_attempts, key=lambda attempt: attempt["times"]["started"])
        if attempt["labels"]["profile"] == arguments.profile
    }
    finished_attempts = [attempt for attempt in last_attempts.values() if attempt["verdict"] != "invalid"]
    tail_start_time = get_quantile(compute_end_times(finished_attempts, "collected"), 0.9)
    print(f"{len(finished_attempts)} of {len(last_attempts)} trials finished.\n")
    print_phases(finished_attempts, start_time)
    print_cpu_shares(all_attempts, arguments.samples_directory, start_time, tail_start_time)
    print_activities(finished_attempts)
    print_latencies(finished_attempts)
    print_faults(finished_attempts, tail_start_time)


if __name__ == "__main__":
    main()
