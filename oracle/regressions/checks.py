"""Inputs on which version 0.1.0 miscounted, hid a loss or reported a false zero_loss."""

import json
import re
import signal
import sys
import time

from fixture import COMMAND_TIMEOUT_SECONDS, ORACLE_DIRECTORY, require_scenario
from scenarios import (
    ASYNC,
    ATTACHED_MYSQL,
    ATTACHED_REDIS,
    CASES,
    HIDDEN_LOSS_CASES,
    INCONCLUSIVE,
    INVALID,
    KILL_PRIMARY,
    LOSS,
    RESTART_PRIMARY,
    STALL_REPLICATION,
    USAGE_ERROR,
    ZERO_LOSS,
    assert_campaign_inconclusive,
    assert_inconclusive,
    assert_loss,
    assert_refused,
    create_wait,
    list_redis_failover_steps,
    run_campaign,
    run_steps,
)


def run_mysql_switchover(fixture, settings, *server_options):
    """Moves the primary's role without losing a commit."""
    old, new, other = fixture.start_mysql_cluster(*server_options)
    script = f"""
        position=$({old.client_command} 'SET GLOBAL read_only = 1; SELECT @@gtid_executed')
        stop="SET autocommit = 1; SELECT WAIT_FOR_EXECUTED_GTID_SET('$position'); STOP REPLICA"
        {new.client_command} "$stop; RESET REPLICA ALL"
        {other.client_command} "$stop; CHANGE REPLICATION SOURCE TO SOURCE_PORT = {new.port}; START REPLICA"
        {new.client_command} 'SET GLOBAL read_only = 0'"""
    step = fixture.add_hook_step("switch", "primary", script, name="fault")
    return run_steps(fixture, [step], ATTACHED_MYSQL | settings)


def check_sole_survivor(fixture):
    assert_loss(fixture.run_lossmeter("trial", CASES / "sole-survivor.yaml"), 4000)


def check_autocommit_off(fixture):
    assert run_mysql_switchover(fixture, ASYNC, "--autocommit=0").exit_code == ZERO_LOSS


def check_autocommit_off_by_init_connect(fixture):
    assert run_mysql_switchover(fixture, ASYNC, "--init-connect=SET autocommit=0").exit_code == ZERO_LOSS


def check_returning_leader(fixture):
    """The paused primary takes its role back, in the first attempt only."""
    old, new, _ = fixture.start_redis_cluster()
    script = f"""
        if mkdir {fixture.directory}/returned; then
          {new.client_command} REPLICAOF 127.0.0.1 {old.port}; kill -CONT {old.pid}
        else kill -9 {old.pid}; fi"""
    steps = [
        fixture.add_hook_step("pause", "primary", f"kill -STOP {old.pid}", name="fault"),
        create_wait("2s"),
        fixture.add_hook_step("promote", "database-2", f"{new.client_command} REPLICAOF NO ONE"),
        create_wait("5s"),
        fixture.add_hook_step("resume", "primary", script),
    ]
    run = run_campaign(fixture, steps, ATTACHED_REDIS)
    assert run.exit_code == LOSS and run.list_attempts()[0]["counts"]["lost"] >= 1000


def check_leader_returning_within_one_hook(fixture):
    old, new, _ = fixture.start_redis_cluster()
    script = f"""
        kill -STOP {old.pid}; {new.client_command} REPLICAOF NO ONE; sleep 4
        kill -CONT {old.pid}; {new.client_command} REPLICAOF 127.0.0.1 {old.port}"""
    run = run_steps(fixture, [fixture.add_hook_step("flap", "primary", script, name="fault")], ATTACHED_REDIS)
    assert run.exit_code == LOSS or run.has_reason("unread_primary")


def check_unread_replies(fixture):
    """The workers are stopped while they close connections on which late acks arrive."""
    capture = [sys.executable, ORACLE_DIRECTORY / "regressions/capture_acks.py", 400]
    for pause_millis in (5000, 5050, 5100, 4900):
        pause = KILL_PRIMARY | {"signal": "stop", "duration": f"{pause_millis}ms"}
        steps = "fault.steps=" + json.dumps([pause, create_wait("6s")])
        arguments = [fixture.launcher, CASES / "unread-replies.yaml", "--set", steps]
        process, log_path = fixture.start_process(capture + arguments)
        process.wait(COMMAND_TIMEOUT_SECONDS)
        match = re.search(r"missing_count=(-?\d+) .* stopped_count=2 dropped_count=0", log_path.read_text())
        require_scenario(match, log_path.read_text())
        fixture.summaries.append(f"{match[1]} unrecorded acks")
        assert match[1] == "0"


def check_log_only(fixture):
    report = fixture.run_oracle(CASES / "log-only.yaml")
    require_scenario(report["figures"]["true_loss"] > 0, "the table lacks no acknowledged row")
    assert not report["violations"], report["violations"]


def check_idle_primary(fixture):
    assert fixture.run_lossmeter("trial", HIDDEN_LOSS_CASES / "idle-primary.yaml").exit_code == INCONCLUSIVE


def check_second_promotion(fixture):
    assert_loss(fixture.run_lossmeter("trial", HIDDEN_LOSS_CASES / "second-promotion.yaml"))


def check_restart_then_promotion(fixture):
    run = fixture.run_lossmeter("trial", HIDDEN_LOSS_CASES / "restart-then-promotion.yaml")
    assert run.exit_code == LOSS or run.has_reason("multiple_primaries")


def check_plain_restart(fixture):
    settings = {"database.type": "redis", "failover.manager": "sentinel", "failover.detection_timeout": "5s"}
    assert_inconclusive(run_steps(fixture, [KILL_PRIMARY, RESTART_PRIMARY], ASYNC | settings), "no_failover")


def check_clean_rerun(fixture):
    """In the first attempt only, the primary and the workers die with unreplicated, unrecorded acks."""

    def kill_processes(command):
        attempt = command.await_attempt()
        attempt.await_activity("fault step fault")
        time.sleep(2.5)
        attempt.send_signal(signal.SIGKILL, "database-1", "worker")

    delay = {"name": "fault", "action": "link-delay", "direction": "outbound", "delay": "500ms", "duration": "4s"}
    steps = [
        STALL_REPLICATION | delay,
        create_wait("5s"),
        {"action": "link-reset", "target": "clients", "peers": "primary"},
        create_wait("1s"),
        KILL_PRIMARY | {"name": "kill"},
    ]
    ledger_stall = {"action": "link-stall", "target": "clients", "peers": "ledgers", "duration": "3500ms"}
    settings = {"ledger.reservation": "10s", "harness_faults": [{"steps": [create_wait("500ms"), ledger_stall]}]}
    run = run_campaign(fixture, steps, ASYNC | settings, kill_processes)
    attempts = run.list_attempts()
    require_scenario(
        [attempt["verdict"] for attempt in attempts] == ["inconclusive", "zero_loss"]
        and attempts[0]["loss_bounds"]["upper"] > 0,
        "expected absent uncovered writes and then a clean rerun",
    )
    assert_campaign_inconclusive(run)
    assert run.result["rows"][0]["loss_bounds"] == attempts[0]["loss_bounds"]


def check_controls_only(fixture):
    assert_campaign_inconclusive(fixture.run_lossmeter("campaign", CASES / "controls-only.campaign.yaml"))


def check_calibration_only(fixture):
    assert_campaign_inconclusive(run_campaign(fixture, [KILL_PRIMARY], {"database.calibration_loss": 0.02}))


def check_stall_ends_early(fixture):
    assert_loss(fixture.run_lossmeter("trial", CASES / "stall-ends-early.yaml"), 2000)


def check_slow_detection(fixture):
    assert_loss(fixture.run_lossmeter("trial", CASES / "slow-detection.yaml"))


def check_detection_after_deadline(fixture):
    run = run_steps(fixture, [KILL_PRIMARY], {"failover.detection_timeout": "3s", "failover.deadline": "2s"})
    assert run.exit_code == USAGE_ERROR and "failover.deadline" in run.console_text


def check_unfenced_primary(fixture):
    script = f"""PGPASSWORD=$(cat {fixture.directory}/*-trial/database.token) \\
        psql "postgresql://lossmeter@$LOSSMETER_ADDRESSES/lossmeter" -c 'SELECT pg_promote()'"""
    steps = [KILL_PRIMARY, fixture.add_hook_step("promote", "database-2", script), RESTART_PRIMARY, create_wait("4s")]
    run = run_steps(fixture, steps, ASYNC | {"database.type": "postgresql", "failover.manager": "external"})
    assert run.exit_code == INVALID and run.has_reason("multiple_primaries")


def check_restarted_primary(fixture):
    run = fixture.run_lossmeter("trial", CASES / "restarted-primary.yaml")
    assert run.count_lost() >= 2000 or run.has_reason("multiple_primaries")


def check_wiped_primary(fixture):
    steps = [KILL_PRIMARY, {"action": "wipe", "target": "primary"}, RESTART_PRIMARY]
    settings = {"failover.restart_as_primary": True, "failover.detection_timeout": "7s"}
    assert_loss(run_steps(fixture, steps, settings), 1000)


def check_cancelled_wait(fixture):
    assert_loss(fixture.run_lossmeter("trial", HIDDEN_LOSS_CASES / "cancelled-wait.yaml"))


def check_fallback_without_replicas(fixture):
    options = ("source-enabled=1", "replica-enabled=1", "source-timeout=100000000", "source-wait-no-replica=0")
    stated = {"replication.mode": "semi-sync", "replication.fallback_timeout": "never"}
    run = run_mysql_switchover(fixture, stated, *(f"--rpl-semi-sync-{option}" for option in options))
    assert_refused(run, "wait_no_replica")


def check_fsync_without_append_only_file(fixture):
    steps = list_redis_failover_steps(fixture, fixture.start_redis_cluster())
    assert_refused(run_steps(fixture, steps, ATTACHED_REDIS | {"replication.ack_point": "fsync"}), "appendonly")


def check_server_change_between_campaigns(fixture):
    runs = []
    for replica_count in (1, 0):
        servers = fixture.start_redis_cluster()
        for server in servers:
            fixture.run_shell(f"{server.client_command} CONFIG SET min-replicas-to-write {replica_count}")
        script = f"""kill -9 {servers[0].pid}; {servers[1].client_command} REPLICAOF NO ONE
            {servers[2].client_command} REPLICAOF 127.0.0.1 {servers[1].port}"""
        step = fixture.add_hook_step("failover", "primary", script, name="fault")
        run = run_campaign(fixture, [step], ATTACHED_REDIS)
        require_scenario(run.exit_code in (ZERO_LOSS, LOSS), "the campaign is inconclusive")
        runs.append(run)
    report = fixture.pool_campaigns(runs)
    fixture.summaries.append(f"pooled rows: {len(report['rows'])}")
    assert len(report["rows"]) == 2
    assert "external" in report["headline"] and "most-received" not in report["headline"], report["headline"]


def check_link_step_with_dead_peer(fixture):
    steps = [
        {"action": "signal", "signal": "kill", "target": "replica-1"},
        create_wait("1s"),
        STALL_REPLICATION | {"action": "link-delay", "delay": "50ms", "duration": "1s"},
        create_wait("2s"),
        {"action": "restart", "target": "replica-1"},
        create_wait("4s"),
        KILL_PRIMARY,
    ]
    assert_inconclusive(run_steps(fixture, steps), "fault_missed")


def check_hook_without_effect(fixture):
    steps = [fixture.add_hook_step("nothing", "replica-1", "true"), create_wait("1s"), KILL_PRIMARY]
    assert_inconclusive(run_steps(fixture, steps), "fault_missed")


def check_hook_without_effect_during_election(fixture):
    steps = [KILL_PRIMARY, fixture.add_hook_step("nothing", "replicas", "true")]
    assert_inconclusive(run_steps(fixture, steps), "fault_missed")


def check_failback(fixture):
    run = fixture.run_lossmeter("trial", CASES / "failback.yaml")
    assert run.count_lost() >= 300 or run.has_reason("unread_primary")


def check_dropped_slots(fixture):
    pause = {"action": "signal", "signal": "stop", "target": "clients", "duration": "3s"}
    settings = {"load.duration": "12s", "fault.at": "12s", "harness_faults": [{"at": "1s", "steps": [pause]}]}
    match = re.search(r"([\d,]+)\s+dropped", run_steps(fixture, [KILL_PRIMARY], settings).console_text)
    assert match, "the summary does not mention the dropped slots"
    fixture.summaries.append(match[0])
    assert int(match[1].replace(",", "")) >= 1000


def check_controller_killed_during_fault(fixture):
    kill = [create_wait("1s"), {"action": "signal", "signal": "kill", "target": "controller"}]
    steps = [STALL_REPLICATION, create_wait("1s"), KILL_PRIMARY, create_wait("5s")]
    run = run_steps(fixture, steps, ASYNC | {"harness_faults": [{"at": "fault", "steps": kill}]})
    assert_loss(run)
    assert "no fault step was injected" not in json.dumps(run.result), run.result["reason_details"]


def check_slow_shutdown(fixture):
    run = fixture.run_lossmeter("trial", CASES / "slow-shutdown.yaml")
    assert run.exit_code in (ZERO_LOSS, LOSS) and not run.has_reason("fault_missed")
