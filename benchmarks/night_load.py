"""Measures what a trial costs under a night's load: 400 clients, 60,000 writes/s and a round every 27 s.

Runs one safe semi-sync trial per LAUNCHER, one after the other, checks its counts and prints its figures.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

ROUND_INTERVAL_SECONDS = 27
# Reading a proportional set size walks the process's page tables, so it is done rarely.
SAMPLE_INTERVAL_SECONDS = 5
FLOOR_SECONDS = 10
ROLES_BY_MAIN_CLASS = {
    "WorkerMain": "worker",
    "DatabaseNodeMain": "database",
    "LedgerNodeMain": "ledger",
    "LedgerHostMain": "ledger",
    "AgentMain": "agent",
    "ControllerMain": "controller",
    "FailoverManagerMain": "failover-manager",
    "cli.Main": "command",
}
LEDGER_FAULT_STEPS = {
    "silent": {"action": "signal", "signal": "stop", "target": "ledger-2"},
    "killed": {"action": "signal", "signal": "kill", "target": "ledger-2", "auto_restart": False},
}


@dataclass(frozen=True)
class Sample:
    elapsed_seconds: float
    command_cpu_seconds: float
    pss_bytes_by_role: Counter


def list_process_tree(pid):
    pids = [pid]
    with suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):
                for child in (thread / "children").read_text().split():
                    pids += list_process_tree(int(child))
    return pids


def read_sample(command_pid, elapsed_seconds):
    pss_bytes_by_role = Counter()
    for pid in list_process_tree(command_pid):
        # A process may exit while it is read.
        with suppress(OSError, ValueError):
            command_line = Path(f"/proc/{pid}/cmdline").read_text()
            role = next((role for name, role in ROLES_BY_MAIN_CLASS.items() if f".{name}\0" in command_line), "other")
            words = Path(f"/proc/{pid}/smaps_rollup").read_text().split()
            pss_bytes_by_role[role] += 1024 * int(words[words.index("Pss:") + 1])
    user_ticks, system_ticks = Path(f"/proc/{command_pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return Sample(elapsed_seconds, (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK"), pss_bytes_by_role)


def build_settings(options):
    round_count = options.rounds or max(1, round(options.seconds / ROUND_INTERVAL_SECONDS))
    settings = {
        "seed": options.seed,
        "replication": {"mode": "semi-sync"},
        "load": {
            "clients": options.clients,
            "client_skew": options.client_skew,
            "rate": options.rate,
            "duration": f"{options.seconds}s",
        },
        # A dead node costs nothing, so a single fault comes at the end. Version 0.1.0 has no fault.count.
        "fault": {"type": options.fault}
        | ({"count": round_count} if round_count > 1 else {"at": f"{options.seconds}s"}),
    }
    if options.ledger_fault:
        step = LEDGER_FAULT_STEPS[options.ledger_fault]
        settings["harness_faults"] = [{"at": f"{options.seconds // 4}s", "steps": [step]}]
    return settings


def run_trial(launcher, directory, options):
    """Returns the samples, and the CPU seconds that the kernel counted for the command and all its descendants."""
    settings_file = directory.with_suffix(".yaml")
    settings_file.write_text(json.dumps(build_settings(options)))
    log_file = directory.with_suffix(".log")
    start_times = os.times()
    samples = []
    command = [launcher, "trial", settings_file, "--output", directory, *options.trial_option]
    with log_file.open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
        start_seconds = time.monotonic()
        while process.returncode is None:
            try:
                process.wait(SAMPLE_INTERVAL_SECONDS)
            except subprocess.TimeoutExpired:
                samples.append(read_sample(process.pid, time.monotonic() - start_seconds))
    if not (directory / "metrics.json").exists():
        sys.exit(f"{launcher} exited with code {process.returncode} and wrote no metrics.json; see {log_file}")
    end_times = os.times()
    user_seconds = end_times.children_user - start_times.children_user
    return samples, user_seconds + end_times.children_system - start_times.children_system


def list_count_errors(result, metrics):
    """Compares the result, which comes from the ledger and the database, with the workers' own counters."""
    workers = metrics["workers"].values()
    expected_values = {
        "verdict": "zero_loss",
        "issued": sum(worker["sent"] for worker in workers),
        "acknowledged_present": sum(worker["acknowledged"] for worker in workers),
    }
    values = {"verdict": result["verdict"]} | (result.get("counts") or {})
    return [
        f"{name} is {values.get(name)}, expected {expected}"
        for name, expected in expected_values.items()
        if values.get(name) != expected
    ]


def compute_cpu_figures(metrics, load_samples, tree_cpu_seconds):
    write_count = metrics["issued_writes"]
    micros = {role: usage["load_cpu_nanos"] / 1e3 / write_count for role, usage in sorted(metrics["roles"].items())}
    first, last = load_samples[0], load_samples[-1]
    command_cores = (last.command_cpu_seconds - first.command_cpu_seconds) / (
        last.elapsed_seconds - first.elapsed_seconds
    )
    micros["command"] = command_cores * metrics["phase_millis"]["load"] * 1e3 / write_count
    total = sum(micros.values())
    return {
        "CPU, total (µs/write)": total,
        "CPU, outside workers and database (µs/write)": total - micros["worker"] - micros["database"],
        **{f"CPU, {role} (µs/write)": value for role, value in micros.items()},
        "CPU, with set-up and verdict (µs/write)": tree_cpu_seconds * 1e6 / write_count,
    }


def compute_load_figures(result, metrics):
    """Each latency is that of the slower worker."""
    workers = metrics["workers"].values()
    sent_count = sum(worker["sent"] for worker in workers)
    rounds = result.get("rounds") or [result]
    return {
        **{
            f"{name.replace('_', ' ')}, {label} (ms)": max(worker[name][f"{field}_micros"] for worker in workers) / 1e3
            for name in ("write_latency", "ack_to_commit")
            for label, field in (("p50", "p50"), ("p99", "p99"), ("p99.9", "p999"))
        },
        "client stall (ms)": sum(worker["ledger_stall_millis"] for worker in workers),
        "offered rate (writes/s)": sum(1e3 * worker["offered_slots"] / worker["elapsed_millis"] for worker in workers),
        "sent rate, outages included (writes/s)": 1e3
        * sent_count
        / max(worker["elapsed_millis"] for worker in workers),
        "rounds": len(rounds),
        "rounds with zero_loss": sum(entry["verdict"] == "zero_loss" for entry in rounds),
        "end of load to verdict (s)": metrics["load_end_to_verdict_millis"] / 1e3,
    }


def compute_memory_figures(samples, load_samples):
    """The end of the load is the largest sample of its last round interval, because a fault removes a node."""
    last_samples = load_samples[-(ROUND_INTERVAL_SECONDS // SAMPLE_INTERVAL_SECONDS + 1) :]
    end_bytes = max((sample.pss_bytes_by_role for sample in last_samples), key=Counter.total)
    return {
        "PSS, end of load (MB)": end_bytes.total() / 1e6,
        **{f"PSS, {role} (MB)": byte_count / 1e6 for role, byte_count in sorted(end_bytes.items())},
        "PSS, largest sample (MB)": max(sample.pss_bytes_by_role.total() for sample in samples) / 1e6,
    }


def measure_trial(launcher, directory, options):
    """Returns the figures by name, and the errors in the counts."""
    samples, tree_cpu_seconds = run_trial(launcher, directory, options)
    result, metrics = (json.loads((directory / name).read_text()) for name in ("result.json", "metrics.json"))
    errors = [f"{directory}: {error}" for error in list_count_errors(result, metrics)]
    if not metrics["issued_writes"]:
        return {}, errors
    load_start_seconds = metrics["setup_millis"] / 1e3
    load_end_seconds = load_start_seconds + metrics["phase_millis"]["load"] / 1e3
    load_samples = [sample for sample in samples if load_start_seconds <= sample.elapsed_seconds <= load_end_seconds]
    figures = compute_cpu_figures(metrics, load_samples, tree_cpu_seconds)
    return figures | compute_load_figures(result, metrics) | compute_memory_figures(samples, load_samples), errors


def create_class_archive(launcher, directory):
    """A build's first trial lists its classes, and the second dumps the archive that all later ones use."""
    for name in ("list", "dump"):
        settings = ["--set=load.duration=8s", "--set=load.rate=1000"]
        subprocess.run([launcher, "trial", *settings, "--output", directory / name], capture_output=True, check=False)


def measure_floor(options):
    """Returns the CPU microseconds per write of tcp_floor.c."""
    program = options.output / "tcp_floor"
    subprocess.run(["cc", "-O2", "-pthread", "-o", program, Path(__file__).with_name("tcp_floor.c"), "-lm"], check=True)
    arguments = (options.clients, options.client_skew, options.rate, FLOOR_SECONDS)
    return float(subprocess.check_output([program.absolute(), *map(str, arguments)]))


def format_values(values):
    if not values:
        return ""
    decimal_count = 0 if min(values) >= 100 or all(isinstance(value, int) for value in values) else 2
    median, low, high = (
        f"{value:.{decimal_count}f}" for value in (statistics.median(values), min(values), max(values))
    )
    return median if low == high else f"{median} ({low} to {high})"


def print_table(runs_by_launcher):
    print("| Figure |", " | ".join(runs_by_launcher), "|")
    print("|---" * (len(runs_by_launcher) + 1) + "|")
    for name in dict.fromkeys(name for runs in runs_by_launcher.values() for run in runs for name in run):
        cells = [format_values([run[name] for run in runs if name in run]) for runs in runs_by_launcher.values()]
        print("|", name, "|", " | ".join(cells), "|")


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("launchers", metavar="LAUNCHER", nargs="+", help="bin/lossmeter of a distribution")
    parser.add_argument("--output", type=Path, required=True, help="a new directory for the trials and figures.json")
    parser.add_argument("--seconds", type=int, default=480, help="load.duration, at least 15")
    parser.add_argument("--rounds", type=int, help="fault.count instead of a round every 27 s; version 0.1.0 needs 1")
    parser.add_argument("--fault", default="power-cut", help="fault.type")
    parser.add_argument("--seed", type=int, default=1, help="the trial's seed")
    parser.add_argument("--clients", type=int, default=400, help="load.clients")
    parser.add_argument("--client-skew", type=float, default=0.8, help="load.client_skew")
    parser.add_argument("--rate", type=int, default=60_000, help="load.rate")
    parser.add_argument(
        "--ledger-fault", choices=LEDGER_FAULT_STEPS, help="one ledger node, after a quarter of the load"
    )
    parser.add_argument(
        "--floor", action="store_true", help="measure the TCP floor before and after each trial; needs cc"
    )
    parser.add_argument("--repeats", type=int, default=1, help="trials per launcher; the launchers alternate")
    parser.add_argument("--trial-option", action="append", default=[], help="such as --trial-option=--set=KEY=VALUE")
    options = parser.parse_args()
    if options.seconds < 3 * SAMPLE_INTERVAL_SECONDS:
        parser.error(f"--seconds must be at least {3 * SAMPLE_INTERVAL_SECONDS}")
    return options


def main():
    options = parse_options()
    options.output.mkdir(parents=True)
    runs_by_launcher = {launcher: [] for launcher in options.launchers}
    for index, launcher in enumerate(options.launchers):
        create_class_archive(launcher, options.output / f"warm-up-{index + 1}")
    errors = []
    for index, launcher in enumerate(options.launchers * options.repeats):
        floor_before = measure_floor(options) if options.floor else None
        figures, trial_errors = measure_trial(launcher, options.output / f"trial-{index + 1}", options)
        if options.floor and figures:
            floor = statistics.mean([floor_before, measure_floor(options)])
            figures |= {
                "TCP floor (µs/write)": floor,
                "CPU, total / TCP floor": figures["CPU, total (µs/write)"] / floor,
            }
        errors += trial_errors
        runs_by_launcher[launcher].append(figures)
        (options.output / "figures.json").write_text(json.dumps({"runs": runs_by_launcher, "errors": errors}, indent=2))
    print_table(runs_by_launcher)
    if errors:
        sys.exit("\n".join(errors))


if __name__ == "__main__":
    main()
