"""Machines that die, hang, restart or run out of disk space. Each is an agent on loopback."""

import signal
import time

from fixture import Agent, require_scenario, wait_until
from scenarios import (
    KILL_PRIMARY,
    ZERO_LOSS,
    assert_unresolved,
    create_campaign,
    create_rounds,
    run_campaign,
)


def create_machine_fault(fixture, process_name, fail_agent):
    def inject_fault(command):
        attempt = command.await_attempt()
        attempt.await_activity("round 2 of")
        fail_agent(fixture.find_agent(attempt, process_name))

    return inject_fault


def assert_no_round_lost(fixture, fail_agent):
    fixture.start_agents(4)
    fault = create_machine_fault(fixture, "ledger-2", fail_agent)
    run = fixture.run_lossmeter("trial", create_rounds("power-cut", 3), fault)
    assert run.list_round_verdicts() == ["zero_loss"] * 3, run.result["reason_details"]


def assert_replaced_by_rerun(fixture, fail_agent):
    fixture.start_agents(4)
    fault = create_machine_fault(fixture, "database-1", fail_agent)
    run = fixture.run_lossmeter("campaign", create_campaign("kill-9", 3), fault)
    require_scenario(len(run.list_attempts()) > 1, "the attempt survived the machine's failure")
    assert run.exit_code == ZERO_LOSS, run.result["findings"]


def check_dead_ledger_machine(fixture):
    assert_no_round_lost(fixture, Agent.kill_process)


def check_silent_ledger_agent(fixture):
    assert_no_round_lost(fixture, Agent.pause_process)


def check_restarted_trial_agent(fixture):
    assert_replaced_by_rerun(fixture, Agent.restart_process)


def check_full_trial_disk(fixture):
    assert_replaced_by_rerun(fixture, Agent.fill_disk)


def check_slow_agent_without_primary(fixture):
    """A pause of the dead primary's agent does not excuse a cluster that elects nobody."""

    def pause_agent(command):
        attempt = command.await_attempt()
        attempt.await_activity("SEAL")
        agent = fixture.find_agent(attempt, "database-1")
        agent.pause_process()
        time.sleep(14)
        agent.process.send_signal(signal.SIGCONT)

    fixture.start_agents(6)
    settings = {"placement": "spread", "failover.manager": "external", "failover.deadline": "4s"}
    assert_unresolved(run_campaign(fixture, [KILL_PRIMARY], settings, pause_agent, max_reruns=0))


def check_placement_on_two_cores(fixture):
    agents = set()

    def read_placement(command):
        attempt = command.await_attempt()
        for name in ("worker-1", "database-1", "database-2", "database-3"):
            agents.add(wait_until(name, lambda: attempt.find_process(name))["agent"])
        command.process.terminate()

    fixture.start_agents(6, "--cores", 2, "--memory-gib", 8)
    fixture.run_lossmeter("trial", {"load": {"clients": 400, "rate": 60_000, "duration": "60s"}}, read_placement)
    assert len(agents) == 1, f"the workers and database nodes are on {len(agents)} machines"
