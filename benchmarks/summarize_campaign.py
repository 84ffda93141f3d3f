"""Prints the verdicts of attempts and rounds, each inconclusive attempt, and costs, by profile.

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
    profile = attempt["labels"]["profile"]
    verdicts[profile, "attempt " + attempt["labels"]["attempt"], result["verdict"]] += 1
    verdicts.update((profile, "rounds", entry["verdict"]) for entry in result.get("rounds", []))
    if result["verdict"] not in ("loss", "zero_loss"):
        print(file.parent.name, result["reasons"], "; ".join(result["reason_details"])[:260])
    if result["verdict"] == "invalid":
        continue
    costs = {
        "machines": len(set(attempt["placement"].values())),
        "issued writes": metrics["issued_writes"],
        "load minutes": metrics["phase_millis"]["load"] / 60e3,
        "set-up s": metrics["setup_millis"] / 1e3,
        "end of load to verdict s": metrics["load_end_to_verdict_millis"] / 1e3,
        "disk GB": metrics["total"]["disk_bytes"] / 1e9,
        "recording MB": metrics["recording_bytes"] / 1e6,
        "CPU us/write": metrics["total"]["cpu_micros_per_write"],
    } | {f"{role} CPU us/write": usage["cpu_micros_per_write"] for role, usage in metrics["roles"].items()}
    for name, value in costs.items():
        figures[f"{profile} {name}"].append(round(value, 1))
for name, values in figures.items():
    print(f"{name}: min {min(values)}, median {statistics.median(values):.1f}, max {max(values)}")
for key, count in sorted(verdicts.items()):
    print(*key, count)
