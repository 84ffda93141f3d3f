"""Compares the causes in campaigns of benchmarks/causes with its model-labelled expected.csv.

Usage: check_causes.py LOSSMETER CAMPAIGN_DIRECTORY... [--fix PROFILE/FAULT]...

The first matching line of expected.csv names the mechanism that a loss must get, and the others
that it may get. For each --fix, the suggested command runs and must end as zero_loss.
"""

import argparse
import collections
import csv
import fnmatch
import json
import pathlib
import re
import shlex
import subprocess
import sys
import tempfile

EXPECTED_FILE = pathlib.Path(__file__).parent.parent / "causes" / "expected.csv"


def analyze_trial(launcher, directory, output_format):
    command = [launcher, "analyze", directory, "--format", output_format]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False).stdout


def grade_mechanisms(trial, mechanisms):
    if not mechanisms:
        return "unknown"
    for row in csv.DictReader(EXPECTED_FILE.read_text().splitlines()):
        if all(fnmatch.fnmatch(trial[key], row[key]) for key in ("profile", "fault")):
            allowed = {row["required"], *row["allowed"].split()}
            return "right" if row["required"] in mechanisms and mechanisms <= allowed else "wrong"
    return "wrong"


def run_fix(launcher, directory):
    text = analyze_trial(launcher, directory, "text")
    arguments = shlex.split(re.search(r"Test the fix: \S+ (.*)", text).group(1))
    with tempfile.TemporaryDirectory() as working_directory:
        process = subprocess.run(
            [launcher, *arguments], cwd=working_directory, capture_output=True, text=True, check=False
        )
    print("  with the fix:", " ".join(process.stdout.splitlines()[:6]) or process.stderr, flush=True)
    return "fixed" if process.returncode == 0 else "not fixed"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("launcher", type=lambda path: pathlib.Path(path).resolve())
    parser.add_argument("campaigns", nargs="+", type=pathlib.Path)
    parser.add_argument("--fix", action="append", default=[])
    options = parser.parse_args()
    counts = collections.Counter()
    for campaign in options.campaigns:
        for trial in json.loads((campaign / "campaign.json").read_text())["trials"]:
            name = trial["profile"] + "/" + trial["fault"]
            for attempt in trial["attempts"]:
                if not attempt.get("loss_bounds", {}).get("upper"):
                    print(name, attempt["verdict"], *attempt["reasons"])
                    continue
                directory = campaign / attempt["directory"]
                result = json.loads(analyze_trial(options.launcher, directory, "json"))
                for explanation in result["diagnosis"]["explanations"]:
                    mechanisms = [cause["mechanism"] for cause in explanation["causes"]]
                    grade = grade_mechanisms(trial, set(mechanisms))
                    counts[grade] += 1
                    print(name, explanation["missing_acks"], grade, *mechanisms, flush=True)
                if name in options.fix:
                    counts[run_fix(options.launcher, directory)] += 1
    print(dict(counts))
    named = counts["right"] >= 0.9 * max(1, counts["right"] + counts["unknown"])
    return 0 if named and not counts["wrong"] and counts["fixed"] >= len(options.fix) else 1


if __name__ == "__main__":
    sys.exit(main())
