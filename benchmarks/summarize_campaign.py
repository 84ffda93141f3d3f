"""Prints verdicts by attempt number, each inconclusive attempt, and costs.

Usage: summarize_campaign.py CAMPAIGN_DIRECTORY
"""

import collections
import json
import pathlib
import statistics
import sys

verdicts = collections.Counter()
figures = collections.defaultdict(list)
for file in sorted(pathlib.Path(sys.argv[1]).glob("trials/*/result.json")):
    result = json.loads(file.read_text())
    attempt = json.loads(file.with_name("attempt.json").read_text())
    metrics = json.loads(file.with_name("metrics.json").read_text())
    verdicts["attempt " + attempt["labels"]["attempt"], result["verdict"]] += 1
    if result["verdict"] not in ("loss", "zero_loss"):
        print(file.parent.name, result["reasons"], "; ".join(result["reason_details"])[:260])
        continue
    figures["machines per trial"].append(len(set(attempt["placement"].values())))
    figures["issued writes"].append(metrics["issued_writes"])
    figures["set-up ms"].append(metrics["setup_millis"])
    for role, usage in metrics["roles"].items():
        if role != "agent":
            figures[role + " CPU us/write"].append(usage["cpu_micros_per_write"])
    for role in ("database", "ledger"):
        figures[role + " disk bytes/write"].append(metrics["roles"][role]["disk_bytes_per_write"])
for name, values in figures.items():
    print(f"{name}: min {min(values)}, median {statistics.median(values):.1f}, max {max(values)}")
for key, count in sorted(verdicts.items()):
    print(*key, count)
