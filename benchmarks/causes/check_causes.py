"""Compares the causes in campaigns of benchmarks/causes with its model-labelled expected.csv.

Usage: check_causes.py LOSSMETER CAMPAIGN_DIRECTORY... [--jobs N]

The first matching line of expected.csv names the mechanism that a loss must get, and the others
that it may get. Every suggested fix then runs in a shell, exactly as printed, and must end as
zero_loss. Two results are counted apart: a loss that the report said could remain, and no loss with
steps that had no effect in the losing trial either. Run the campaigns from the root of the checkout,
user-files.yaml with --local-config benchmarks/causes/files/local.yaml.
"""

import argparse
import collections
import concurrent.futures
import csv
import fnmatch
import json
import pathlib
import re
import subprocess
import sys
import tempfile

BENCHMARKS_DIRECTORY = pathlib.Path(__file__).resolve().parent.parent
EXPECTED_FILE = BENCHMARKS_DIRECTORY / "causes" / "expected.csv"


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


def find_missed_steps(report):
    return set(re.findall(r"step '([^']*)' had no effect", report))


def grade_fix(report, process):
    """Grades the process that ran the fix in the text `report`."""
    inferences = re.findall(r"Inferred: (.*)", process.stdout)
    reasons = re.findall(r"^  ([a-z_]+): ", process.stdout, re.MULTILINE)
    if process.returncode == 0:
        return "fixed"
    if process.returncode == 3 and len(inferences) == 1 and f"Loss can remain: {inferences[0]}" in report:
        return "announced loss"
    missed_steps = find_missed_steps(process.stdout)
    missed_before = missed_steps and missed_steps <= find_missed_steps(report)
    if process.returncode == 5 and reasons == ["fault_missed"] and missed_before:
        return "step without effect"
    return "not fixed"


def run_fix(launcher, name, report, command):
    with tempfile.TemporaryDirectory() as working_directory:
        pathlib.Path(working_directory, "lossmeter").symlink_to(launcher)
        pathlib.Path(working_directory, "benchmarks").symlink_to(BENCHMARKS_DIRECTORY)
        process = subprocess.run(
            command, shell=True, cwd=working_directory, capture_output=True, text=True, check=False
        )
    grade = grade_fix(report, process)
    print(name, "with the fix:", grade, *process.stdout.splitlines()[1:2], flush=True)
    if grade != "fixed":
        print(command, process.stdout or process.stderr, sep="\n", flush=True)
    return grade


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("launcher", type=lambda path: pathlib.Path(path).resolve())
    parser.add_argument("campaigns", nargs="+", type=pathlib.Path)
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    counts = collections.Counter()
    fixes = []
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
                text = analyze_trial(options.launcher, directory, "text")
                fixes += {(name, text, command) for command in re.findall(r"Rerun with the fix: (.*)", text)}
    with concurrent.futures.ThreadPoolExecutor(options.jobs) as executor:
        counts.update(executor.map(lambda fix: run_fix(options.launcher, *fix), fixes))
    print(dict(counts))
    named = counts["right"] >= 0.9 * max(1, counts["right"] + counts["unknown"])
    return 0 if named and not counts["wrong"] and not counts["not fixed"] else 1


if __name__ == "__main__":
    sys.exit(main())
