"""Reruns, interruptions and pooling, none of which may hide a finding or invent one."""

import signal
import time

from fixture import require_scenario
from scenarios import (
    ASYNC,
    CASES,
    INCONCLUSIVE,
    KILL_PRIMARY,
    LOSS,
    STALL_REPLICATION,
    USAGE_ERROR,
    ZERO_LOSS,
    assert_unresolved,
    create_campaign,
    create_wait,
    run_campaign,
)


def create_interruption(profile=""):
    def interrupt_command(command):
        command.await_attempt(profile).await_activity("round 2 of")
        command.process.terminate()

    return interrupt_command


def create_majority_loss(activity, delay_seconds=0):
    def kill_ledgers(command):
        attempt = command.await_attempt()
        attempt.await_activity(activity)
        time.sleep(delay_seconds)
        attempt.send_signal(signal.SIGKILL, "ledger")

    return kill_ledgers


def check_unread_rounds(fixture):
    run = fixture.run_lossmeter("campaign", CASES / "unread-rounds.campaign.yaml")
    markers = next(run.output_directory.glob("trials/*/recording/markers.csv")).read_text()
    require_scenario("second" in markers, "no round drew the variant stale")
    assert run.exit_code in (LOSS, INCONCLUSIVE)
    assert fixture.pool_campaigns([run], "--bound 50%")["profiles"][0]["answer"] != "yes"


def check_interrupted_control(fixture):
    file = CASES / "interrupted-control.campaign.yaml"
    run = fixture.run_lossmeter("campaign", file, create_interruption("control"), ["--parallel", 1])
    assert fixture.run_lossmeter("campaign", file, resumed_run=run).exit_code == ZERO_LOSS


def check_interrupted_loss(fixture):
    run = fixture.run_lossmeter("campaign", create_campaign("replica-lag", 6, ASYNC), create_interruption())
    assert run.exit_code == LOSS and run.result["totals"]["failovers_with_loss"] > 0
    directory = run.output_directory / run.list_attempts()[0]["directory"]
    lines = fixture.run_shell(f"{fixture.launcher} writes {directory} --class lost").splitlines()
    assert len(lines) - 1 == run.result["totals"]["loss_bounds"]["lower"]


def check_loss_of_dead_workers_before_majority_loss(fixture):
    def kill_processes(command):
        attempt = command.await_attempt()
        attempt.await_activity("fault step fault")
        time.sleep(1)
        attempt.send_signal(signal.SIGKILL, "worker")
        create_majority_loss("round 2 of")(command)

    campaign = create_campaign("replica-lag", 3, ASYNC) | {"max_reruns": 0}
    assert fixture.run_lossmeter("campaign", campaign, kill_processes).exit_code == LOSS


def assert_resume_finds_loss(fixture, end_attempt):
    """The coordinator is stopped while round 1 loses writes, so only the agents know of the loss."""

    def kill_coordinator(command):
        attempt = command.await_attempt()
        attempt.await_activity("fault step")
        command.process.send_signal(signal.SIGSTOP)
        attempt.await_activity("round 2 of")
        command.process.kill()
        end_attempt(attempt)

    campaign = create_campaign("replica-lag", 2, ASYNC) | {"max_reruns": 0}
    killed_run = fixture.run_lossmeter("campaign", campaign, kill_coordinator)
    run = fixture.run_lossmeter("campaign", campaign, resumed_run=killed_run)
    assert run.list_attempts()[0]["evidence"]["rounds"]["with_loss"] > 0


def check_loss_unknown_to_local_coordinator(fixture):
    assert_resume_finds_loss(fixture, lambda attempt: time.sleep(5))


def check_loss_unknown_until_leases_expired(fixture):
    def kill_machine(attempt):
        fixture.find_agent(attempt, "controller").kill_process()
        time.sleep(80)

    fixture.start_agents(4)
    assert_resume_finds_loss(fixture, kill_machine)


def check_intermediate_loss_before_machine_loss(fixture):
    def kill_machine(command):
        attempt = command.await_attempt()
        attempt.await_activity("fault step last")
        fixture.find_agent(attempt, "controller").kill_process()

    steps = [
        STALL_REPLICATION,
        create_wait("1s"),
        KILL_PRIMARY,
        create_wait("5s") | {"trigger": "promotion"},
        create_wait("20s") | {"name": "last"},
        KILL_PRIMARY | {"name": "second", "target": "current-primary"},
    ]
    fixture.start_agents(4)
    assert run_campaign(fixture, steps, ASYNC, kill_machine, max_reruns=0).exit_code == LOSS


def check_damaged_node_before_majority_loss(fixture):
    settings = {"database.type": "mariadb", "database.settings.innodb_flush_log_at_trx_commit": 0, "load.rate": 100}
    campaign = create_campaign("kill-9", 4, settings) | {"max_reruns": 0}
    assert_unresolved(fixture.run_lossmeter("campaign", campaign, create_majority_loss("round 3 of")))


def run_missed_failover(fixture, while_running):
    settings = {"failover.manager": "external", "failover.deadline": "4s", "load.duration": "60s"}
    return run_campaign(fixture, [KILL_PRIMARY], settings, while_running, max_reruns=0)


def check_missed_failover_before_majority_loss(fixture):
    assert_unresolved(run_missed_failover(fixture, create_majority_loss("fault step fault", 25)))


def check_missed_failover_before_machine_loss(fixture):
    def kill_machine(command):
        attempt = command.await_attempt()
        attempt.await_activity("fault step fault")
        time.sleep(25)
        fixture.find_agent(attempt, "controller").kill_process()

    fixture.start_agents(4)
    assert_unresolved(run_missed_failover(fixture, kill_machine))


def check_pooled_seed(fixture):
    """Three of four draws lose writes. Every campaign states a seed that draws the other."""
    losing = {"steps": [STALL_REPLICATION, create_wait("1s"), KILL_PRIMARY]}
    variants = [losing, losing, {"steps": {"name": "fault", "action": "switchover"}}, losing]
    runs = []
    for _ in range(3):
        runs.append(run_campaign(fixture, [{"one_of": variants}], {"replication.fallback_timeout": "100ms"}))
        require_scenario(runs[-1].exit_code == ZERO_LOSS, "the seed did not draw a clean switchover")
    report = fixture.pool_campaigns(runs, "--bound 70%")
    assert report["profiles"][0]["answer"] != "yes", f"yes, at most {report['rows'][0]['loss_probability_bound']}"


def check_varied_rounds_in_namespaces(fixture):
    run = fixture.run_lossmeter("campaign", CASES / "namespace-rounds.campaign.yaml", options=["--dry-run"])
    assert run.exit_code == 0, run.console_text


def check_two_nodes_without_quorum(fixture):
    campaign = create_campaign("kill-9", 2, {"database.nodes": 2})
    run = fixture.run_lossmeter("campaign", campaign, options=["--dry-run"])
    assert run.exit_code == USAGE_ERROR and "require_quorum" in run.console_text
