"""Prints, as Markdown, how strongly the losses of one trial's rounds are correlated.

Usage: python3 benchmarks/detection/correlation.py [--mix-networks] FILE.jsonl...

Each line is one trial, as measure.py or CorrelationSimulation writes it. The estimate is the intraclass correlation among
the trials of each fault, pooled over the faults, with its standard error from a bootstrap over the trials. Simulated
trials whose networks have different latencies are different systems, unless --mix-networks pools them.
"""

import itertools
import json
import math
import random
import statistics
import sys
from collections import defaultdict
from pathlib import Path

RESAMPLE_COUNT = 1_000


def compute_disagreements(trials):
    """Returns the chance that two rounds differ if they are from one trial, and if they are from two."""
    rates = [loss_count / round_count for loss_count, round_count in trials]
    within = sum(2 * lost * (count - lost) / (count * (count - 1)) for lost, count in trials) / len(trials)
    between = sum(2 * rate * (1 - other) for rate, other in itertools.permutations(rates, 2)) / math.perm(len(rates), 2)
    return within, between


def estimate_correlation(groups):
    """Returns None if no two trials of a group differ. Each group lists (loss_count, round_count) by trial."""
    disagreements = [compute_disagreements(trials) for trials in groups if len(trials) > 1]
    between = sum(between for _, between in disagreements)
    return 1 - sum(within for within, _ in disagreements) / between if between else None


def format_estimate(groups):
    estimate = estimate_correlation(groups)
    if estimate is None:
        return "-"
    generator = random.Random(1)
    resampled = (
        estimate_correlation([generator.choices(trials, k=len(trials)) for trials in groups])
        for _ in range(RESAMPLE_COUNT)
    )
    deviation = statistics.pstdev(value for value in resampled if value is not None)
    return f"{estimate:.3f} ± {deviation:.3f}"


def read_trials(files, mix_networks=False):
    """Returns (loss_count, round_count) of each trial with several rounds, by system and fault."""
    trials = defaultdict(lambda: defaultdict(list))
    for file in files:
        for record in map(json.loads, file.read_text().splitlines()):
            if len(record["lost"]) > 1:
                system = " ".join([record["bug"], *record["overrides"]])
                if "max_latency_millis" in record and not mix_networks:
                    system += f" max_latency={record['max_latency_millis']}ms"
                trials[system][record["fault"]].append((sum(map(bool, record["lost"])), len(record["lost"])))
    return trials


def main(files, mix_networks=False):
    print("| System | Trials | Rounds with loss | Correlation | Highest of one fault |")
    print("|---|--:|--:|--:|---|")
    for system, trials_by_fault in read_trials(files, mix_networks).items():
        trials = [trial for group in trials_by_fault.values() for trial in group]
        estimates = {fault: estimate_correlation([group]) for fault, group in trials_by_fault.items()}
        highest = max((fault for fault in estimates if estimates[fault] is not None), key=estimates.get, default=None)
        cells = [
            f"`{system}`",
            f"{len(trials):,}",
            f"{sum(loss_count for loss_count, _ in trials):,} of {sum(round_count for _, round_count in trials):,}",
            format_estimate(list(trials_by_fault.values())),
            f"{format_estimate([trials_by_fault[highest]])} (`{highest}`)" if highest else "-",
        ]
        print(f"| {' | '.join(cells)} |")


if __name__ == "__main__":
    paths = [Path(argument) for argument in sys.argv[1:] if argument != "--mix-networks"]
    if not paths:
        sys.exit(__doc__)
    main(paths, "--mix-networks" in sys.argv)
