"""Checks --until-answer and the nightly gate on real trials of the built-in database.

until-answer: a campaign with a safe and an unsafe profile, whose coordinator is killed once.
gate: identical short nights, and three that must fail. Prints what compare names for each.
"""

import argparse
import json
import math
import os
import subprocess
import sys
import time
from pathlib import Path

CORRELATION = 0.2
ALPHA_WITHOUT_EVENTS = 0.04
ROUND_COUNT = 3
SHARED_SETTINGS = {
    "load": {"clients": 16, "rate": 500, "duration": "12s"},
    "fault": {"count": ROUND_COUNT, "varied": False},
    "failover.detection_timeout": "2s",
    "conditions.link_latency": "2ms",
}
CONTROL = {"expect": "loss", "repeats": 1, "settings": {"replication.mode": "async"}}
WEAKER_SETTINGS = {"replication.fallback_timeout": "100ms"}


def count_fewest_trials(bound: float) -> int:
    """Returns the clean trials that the rule needs, computed without the checker."""
    hazards = (bound * (1 - CORRELATION) / (1 - CORRELATION + index * CORRELATION) for index in range(ROUND_COUNT))
    return math.ceil(math.log(ALPHA_WITHOUT_EVENTS) / sum(math.log1p(-hazard) for hazard in hazards))


def start_campaign(launcher: str, name: str, profiles: dict, *options: str) -> subprocess.Popen:
    campaign = {"faults": ["replica-lag"], "settings": SHARED_SETTINGS, "profiles": profiles | {"control": CONTROL}}
    Path(f"{name}.yaml").write_text(json.dumps(campaign))
    with Path(f"{name}.log").open("a") as log:
        command = [launcher, "campaign", f"{name}.yaml", "--output", name, "--resume", *options]
        return subprocess.Popen(command, stdout=log, stderr=log)


def read_json(path: str) -> dict:
    return json.loads(Path(path).read_text()) if Path(path).exists() else {}


def check_until_answer(launcher: str, bound: float) -> bool:
    profiles = {"safe": {}, "unsafe": {"settings": WEAKER_SETTINGS}}
    options = ["--until-answer", f"--bound={100 * bound:g}%"]
    fewest_count = count_fewest_trials(bound)
    killed = start_campaign(launcher, "until-answer", profiles, *options)
    while read_json("until-answer/progress.json").get("finished_trials", 0) < fewest_count // 2:
        if killed.poll() is not None:
            sys.exit("The campaign ended before its coordinator could be killed; see until-answer.log.")
        time.sleep(1)
    time.sleep(15)
    killed.kill()
    killed.wait()
    time.sleep(5)
    exit_code = start_campaign(launcher, "until-answer", profiles, *options).wait()
    result = read_json("until-answer/campaign.json")
    answers = {profile["name"]: profile["answer"] for profile in result["profiles"]}
    rows = {row["profile"]: row for row in result["rows"]}
    print(f"exit code {exit_code}, answers {answers}; the rule allows {fewest_count} trials")
    for name, row in rows.items():
        print(f"{name}: {row['planned_trials']} trials, {row['attempts']} attempts, {row['failovers']} failovers")
    return answers == {"safe": "yes", "unsafe": "no"} and rows["safe"]["planned_trials"] <= 1.1 * fewest_count


def check_gate(launcher: str, bound: float, night_count: int) -> bool:
    def run_night(name: str, settings: dict, *options: str) -> int:
        profiles = {"production": {"settings": settings}}
        return start_campaign(launcher, name, profiles, f"--bound={100 * bound:g}%", "--require=yes", *options).wait()

    def read_latency_micros(name: str) -> int:
        return read_json(f"{name}/campaign.json")["profiles"][0]["timings"]["steady_latency_p50_micros"]["p50"]

    if run_night("baseline", {}, "--until-answer") != 0:
        sys.exit("The baseline got no yes; see baseline.log.")
    baseline_micros = read_latency_micros("baseline")
    threshold = f"--threshold=latency_p50={round(1.25 * baseline_micros)}us,downtime_max=30s"
    print(f"baseline: {baseline_micros} us; {threshold}", flush=True)
    # A commit crosses the link twice.
    slower_settings = {"conditions.link_latency": f"{2000 + baseline_micros // 4}us"}
    nights = [
        ("weaker", WEAKER_SETTINGS, ["--until-answer"], 3, "replication.fallback_timeout"),
        ("slower", slower_settings, ["--until-answer"], 5, "conditions.link_latency"),
        ("too-short", {}, [], 5, "repeats"),
        *((f"night-{index + 1}", {}, ["--until-answer"], 0, None) for index in range(night_count)),
    ]
    passed = True
    for name, settings, options, expected_code, expected_change in nights:
        exit_code = run_night(name, settings, threshold, *options)
        output = subprocess.check_output([launcher, "compare", "baseline:production", name, "--format=json"])
        changes = [change["name"] for change in json.loads(output)["profiles"][0]["changes"]]
        print(f"{name}: exit code {exit_code}, {read_latency_micros(name)} us, changes {changes}", flush=True)
        passed &= exit_code == expected_code and expected_change in [*changes, None]
    return passed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("launcher", type=Path)
    parser.add_argument("check", choices=["until-answer", "gate"])
    parser.add_argument(
        "--output", type=Path, required=True, help="a directory, best on a quiet disk; gate continues in it"
    )
    parser.add_argument("--bound", type=float, default=0.6, help="as a probability")
    parser.add_argument("--nights", type=int, default=10)
    arguments = parser.parse_args()
    launcher = str(arguments.launcher.resolve())
    arguments.output.mkdir(parents=True, exist_ok=True)
    os.chdir(arguments.output)
    os.environ["XDG_STATE_HOME"] = str(Path("state").resolve())
    if arguments.check == "gate":
        passed = check_gate(launcher, arguments.bound, arguments.nights)
    else:
        passed = check_until_answer(launcher, arguments.bound)
    print("passed" if passed else "FAILED")
    sys.exit(0 if passed else 1)


if __name__ == "__main__":
    main()
