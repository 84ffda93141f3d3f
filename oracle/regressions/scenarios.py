"""The settings, steps and assertions that the checks share."""

import re

from fixture import ORACLE_DIRECTORY

ZERO_LOSS, USAGE_ERROR, LOSS, INVALID, INCONCLUSIVE = 0, 2, 3, 4, 5
CASES = ORACLE_DIRECTORY / "regressions/cases"
HIDDEN_LOSS_CASES = ORACLE_DIRECTORY / "src/main/resources/hidden-loss"
LIGHT_SETTINGS = {
    "load.clients": 8,
    "load.rate": 500,
    "load.duration": "4s",
    "load.timeout": "1s",
    "failover.detection_timeout": "2s",
    "failover.deadline": "8s",
    "ledger.quorum_timeout": "10s",
}
ASYNC = {"replication.mode": "async"}
ATTACHED = {"database.cluster": "attached", "replication.ack_point": "receive"}
ATTACHED_REDIS = ATTACHED | ASYNC | {"database.type": "redis"}
ATTACHED_MYSQL = ATTACHED | {"database.type": "mysql", "load.rate": 200}
KILL_PRIMARY = {"name": "fault", "action": "signal", "signal": "kill", "target": "primary"}
RESTART_PRIMARY = {"action": "restart", "target": "primary"}
STALL_REPLICATION = {"action": "link-stall", "target": "primary", "peers": "replicas"}


def create_wait(duration):
    return {"action": "wait", "duration": duration}


def run_steps(fixture, steps, settings=None, while_running=None):
    fault = {"seed": 1, "fault.at": "3s", "fault.steps": steps}
    return fixture.run_lossmeter("trial", LIGHT_SETTINGS | fault | (settings or {}), while_running)


def run_campaign(fixture, steps, settings, while_running=None, max_reruns=1):
    fault = {"type": "steps", "at": "3s", "steps": steps}
    campaign = {"seed": 1, "max_reruns": max_reruns, "faults": [fault], "settings": LIGHT_SETTINGS | settings}
    return fixture.run_lossmeter("campaign", campaign | {"accept_unproven": "all"}, while_running)


def list_redis_failover_steps(fixture, servers):
    return [
        fixture.add_hook_step("kill", "primary", f"kill -9 {servers[0].pid}", name="fault"),
        fixture.add_hook_step("promote", "database-2", f"{servers[1].client_command} REPLICAOF NO ONE"),
    ]


def create_rounds(fault_type, round_count):
    return LIGHT_SETTINGS | {"seed": 1, "fault": {"type": fault_type, "count": round_count, "varied": False}}


def create_campaign(fault_type, round_count, settings=None):
    fault = {"type": fault_type, "count": round_count, "varied": False}
    return {"seed": 1, "max_reruns": 1, "faults": [fault], "settings": LIGHT_SETTINGS | (settings or {})}


def run_statement(fixture, attempt, node, statement):
    """Runs `statement` on a MariaDB node that the attempt started."""
    port = attempt.find_process(node)["address"].split(":")[1]
    client = f"mariadb --no-defaults -h 127.0.0.1 -P {port} -u lossmeter -p$(cat {attempt.directory}/database.token)"
    return fixture.run_shell(f'{client} lossmeter -Ne "{statement}"')


def assert_loss(run, min_lost_count=1):
    assert run.exit_code == LOSS and run.count_lost() >= min_lost_count


def assert_inconclusive(run, reason):
    assert run.exit_code == INCONCLUSIVE and run.has_reason(reason)


def assert_campaign_inconclusive(run):
    assert run.exit_code == INCONCLUSIVE
    assert re.search("<error|<failure", (run.output_directory / "junit.xml").read_text())


def assert_refused(run, server_setting):
    assert run.exit_code in (USAGE_ERROR, INVALID) and server_setting in run.console_text


def assert_unresolved(run):
    assert run.result["totals"]["unresolved_attempts"] == 1, "a rerun would replace the attempt"
