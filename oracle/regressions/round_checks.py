"""Rounds with short-lived primaries, damaged rows, hooks and unplanned events."""

import signal
import time

from fixture import read_json, require_scenario, wait_until
from scenarios import (
    ASYNC,
    ATTACHED_REDIS,
    CASES,
    INCONCLUSIVE,
    KILL_PRIMARY,
    LOSS,
    RESTART_PRIMARY,
    ZERO_LOSS,
    assert_inconclusive,
    create_rounds,
    create_wait,
    run_statement,
    run_steps,
)

MARIADB = {"database.type": "mariadb", "load.rate": 100, "load.on_timeout": "close"}
SECOND_PROMOTION = [create_wait("4s"), KILL_PRIMARY | {"name": "kill"}, {"action": "promote", "target": "replica-1"}]


def assert_upper_bound(run, min_absent_count):
    assert run.result["loss_bounds"]["upper"] >= min_absent_count, f"a primary lacked {min_absent_count} acks or more"


def check_exact_undercount(fixture):
    report = fixture.run_oracle(CASES / "exact-undercount.yaml")
    assert not report["violations"], report["violations"]


def check_stale_primary_killed_at_first_ack(fixture):
    steps = [
        {"action": "link-stall", "target": "primary", "peers": "replica-1"},
        create_wait("2s"),
        {"action": "link-reset", "target": "failover-manager", "peers": "replica-2"},
        KILL_PRIMARY,
        {"action": "wait", "until": "promotion"},
        KILL_PRIMARY | {"name": "second", "target": "current-primary", "trigger": "ack"},
        {"action": "heal"},
    ]
    run = run_steps(fixture, steps, ASYNC | {"failover.require_quorum": False})
    require_scenario(run.count_lost() > 0, "the stale primary acknowledged no write")
    assert_upper_bound(run, 800)


def check_unread_before_fault(fixture):
    assert_upper_bound(fixture.run_lossmeter("trial", CASES / "unread-before-fault.yaml"), 80)


def check_restore_repairs_hole(fixture):
    assert fixture.run_lossmeter("trial", CASES / "restore-repairs-hole.yaml").has_reason("anomaly")


def check_hole_within_one_round(fixture):
    run = fixture.run_lossmeter("trial", CASES / "restore-repairs-hole-control.yaml")
    assert run.exit_code in (LOSS, INCONCLUSIVE)


def check_no_load_at_fault(fixture):
    assert_inconclusive(fixture.run_lossmeter("trial", CASES / "no-load-at-fault.yaml"), "under_load")


def run_with_damaged_replicas(fixture, statement):
    """Before round 2's fault, applies `statement` to 20 old rows of each replica, outside its binary log."""

    def damage_rows(command):
        attempt = command.await_attempt()
        attempt.await_activity("round 2 of")
        for node in ("database-1", "database-2", "database-3"):
            if run_statement(fixture, attempt, node, "SELECT @@read_only").strip() == "1":
                table = run_statement(fixture, attempt, node, "SHOW TABLES LIKE 'lossmeter%'").split()[0]
                change = f"{statement.format(table=table)} ORDER BY SUBSTRING(probe_value, 5, 12) LIMIT 20"
                run_statement(fixture, attempt, node, f"SET sql_log_bin = 0; {change}")

    return fixture.run_lossmeter("trial", create_rounds("kill-9", 3) | MARIADB, damage_rows)


def check_deleted_older_rows(fixture):
    run = run_with_damaged_replicas(fixture, "DELETE FROM {table}")
    assert [entry["loss_bounds"]["upper"] for entry in run.result["rounds"][:2]] == [0, 20], run.list_round_verdicts()


def check_changed_older_rows(fixture):
    run = run_with_damaged_replicas(fixture, "UPDATE {table} SET probe_value = CONCAT(probe_value, 'x')")
    assert run.list_round_verdicts()[1] != "zero_loss", run.list_round_verdicts()


def check_unplanned_pause_in_one_round(fixture):
    def pause_replica(command):
        attempt = command.await_attempt()
        attempt.await_activity("round 3 of 4: fault step fault")
        attempt.send_signal(signal.SIGSTOP, "database-3")
        time.sleep(2.5)
        attempt.send_signal(signal.SIGCONT, "database-3")

    run = fixture.run_lossmeter("trial", create_rounds("full-partition", 4), pause_replica)
    require_scenario(run.has_reason("unplanned_database_fault"), "the agent did not see the pause")
    verdicts = run.list_round_verdicts()
    assert verdicts == ["zero_loss", "zero_loss", "inconclusive", "zero_loss"], verdicts


def assert_first_tenure_is_counted(fixture, later_steps):
    """A stale replica serves clients while the controller cannot reach it, catches up, and is promoted again."""
    steps = [
        {"action": "link-reset", "target": "replica-1", "peers": "controller"},
        {"action": "link-reset", "target": "primary", "peers": "replica-1", "duration": "4s"},
        create_wait("2s"),
        {"name": "fault", "action": "link-reset", "target": "primary", "peers": "clients"},
        {"action": "promote", "target": "replica-1"},
        create_wait("2s"),
        {"action": "repoint", "target": "replica-1", "peers": "primary"},
        *later_steps,
    ]
    run = run_steps(fixture, steps, ASYNC | {"database.type": "redis", "failover.manager": "external"})
    require_scenario(run.count_lost() > 100, "the stale primary acknowledged too few writes")
    assert_upper_bound(run, run.result["lost_by_node"][run.result["rounds"][0]["new_primary"]] + 500)


def check_unobserved_first_tenure(fixture):
    assert_first_tenure_is_counted(fixture, [{"action": "heal"}, *SECOND_PROMOTION])


def check_two_tenures_in_one_silence(fixture):
    assert_first_tenure_is_counted(fixture, [*SECOND_PROMOTION, {"action": "heal"}])


def assert_empty_restart_is_counted(fixture, pause_seconds, last_step, partition_duration):
    """While the controller cannot reach it, the primary restarts without its rows, serves clients and dies."""
    old, new, other = fixture.start_redis_cluster()
    server = f"timeout -s KILL 60 redis-server --bind 127.0.0.1 --port {old.port} --dir {fixture.directory} --save ''"
    last_steps = {
        "promotion": f"{new.client_command} REPLICAOF NO ONE",
        "recovery": f"setsid -f {server} --dbfilename 0.rdb > /dev/null",
    }
    script = f"""
        sleep 0.5
        {new.client_command} CONFIG SET masterauth wrong; {other.client_command} CONFIG SET masterauth wrong
        {old.client_command} SHUTDOWN SAVE; sleep {pause_seconds}
        {server} &
        until {old.client_command} INFO commandstats | grep -q 'rpush:calls=[0-9][0-9]'; do :; done
        {old.client_command} SHUTDOWN NOSAVE; wait
        {last_steps[last_step]}"""
    partition = {"action": "link-stall", "target": "controller", "peers": "primary", "duration": partition_duration}
    step = fixture.add_hook_step("restart", "primary", script, name="fault")
    settings = {"fault.requires_failover": False, "harness_faults": [{"steps": [create_wait("300ms"), partition]}]}
    run = run_steps(fixture, [step], ATTACHED_REDIS | settings)
    fixture.run_shell(f"{old.client_command} SHUTDOWN NOSAVE || true")
    require_scenario(run.count_lost() > 0, "the restarted primary acknowledged no write")
    assert_upper_bound(run, run.count_lost() + 1000)


def check_unobserved_restart(fixture):
    assert_empty_restart_is_counted(fixture, 3, "promotion", "8s")


def check_unobserved_restart_at_once(fixture):
    assert_empty_restart_is_counted(fixture, 0, "promotion", "8s")


def check_unobserved_restart_before_recovery(fixture):
    assert_empty_restart_is_counted(fixture, 0, "recovery", "900ms")


def check_empty_primary_beside_its_successor(fixture):
    """The old primary restarts without its rows, and is for a while the only primary that clients reach."""
    steps = [
        KILL_PRIMARY,
        {"action": "promote", "target": "replica-1"},
        {"action": "repoint", "target": "replica-2", "peers": "replica-1"},
        create_wait("2s"),
        {"action": "link-reset", "target": "replica-1", "peers": "clients"},
        {"action": "wipe", "target": "primary"},
        RESTART_PRIMARY,
        create_wait("2s"),
        KILL_PRIMARY | {"name": "second"},
        {"action": "heal"},
    ]
    run = run_steps(fixture, steps, ASYNC | {"database.type": "redis", "failover.manager": "external"})
    require_scenario(run.count_lost() > 100, "the empty primary acknowledged too few writes")
    own_ack_count = run.result["lost_by_node"]["database-1"]
    assert run.has_reason("unread_primary") or run.has_reason("anomaly"), f"only its {own_ack_count} later acks count"
    assert_upper_bound(run, 2000)


def check_failback_to_silent_primary(fixture):
    """The old primary serves one worker, unseen by the controller, while its successor serves the other."""
    steps = [
        {"name": "fault", "action": "link-reset", "target": "primary", "peers": ["replicas", "controller", "worker-2"]},
        create_wait("1s"),
        {"action": "promote", "target": "replica-1"},
        create_wait("5s"),
        KILL_PRIMARY | {"name": "second", "target": "replica-1"},
        {"action": "heal"},
    ]
    settings = {"database.type": "redis", "failover.manager": "external", "load.workers": 2, "load.client_skew": 0}
    run = run_steps(fixture, steps, ASYNC | settings)
    successor_count = sum(count for node, count in run.result["lost_by_node"].items() if node != "database-1")
    require_scenario(successor_count > 800, "the successor acknowledged too few writes")
    assert_upper_bound(run, successor_count + 1000)


def check_reconnects_before_the_fault(fixture):
    """A reconnect after an ordinary timeout is no sign of a restarted primary."""
    settings = {"database.type": "redis", "conditions.timeout_share": 0.05, "load.timeout": "500ms", "load.clients": 20}
    run = fixture.run_lossmeter("trial", create_rounds("kill-9", 4) | settings | {"replication.mode": "semi-sync"})
    assert not run.has_reason("unread_primary") and len(run.result["rounds"]) == 4


def check_clients_delayed_by_harness_fault(fixture):
    """No write reaches the primary in the 1.5 s before its power cut."""
    delay = {"action": "link-delay", "target": "clients", "peers": "primary", "delay": "20s", "duration": "8s"}
    steps = [
        {"action": "link-delay", "target": "primary", "peers": "replicas", "delay": "300ms"},
        create_wait("3s"),
        {"name": "fault", "action": "power-cut", "target": "primary"},
    ]
    settings = {"load.timeout": "5s", "load.duration": "8s", "harness_faults": [{"at": "4500ms", "steps": [delay]}]}
    assert_inconclusive(run_steps(fixture, steps, ASYNC | settings), "under_load")


def check_idle_before_operator_partition(fixture):
    old, new, _ = fixture.start_redis_cluster()

    def apply_fault(command):
        directory = command.await_attempt().directory
        wait_until("the prompt", lambda: read_json(directory / "processes.json").get("awaited_external_step"))
        fixture.run_shell(f"""
            {old.client_command} CONFIG SET min-replicas-to-write 9; sleep 3
            {fixture.launcher} confirm {directory}; {new.client_command} REPLICAOF NO ONE; sleep 1
            {old.client_command} REPLICAOF 127.0.0.1 {new.port}
            {old.client_command} CONFIG SET min-replicas-to-write 0""")

    settings = {"failover.detection_timeout": "15s", "failover.deadline": "30s", "failover.settle_time": "3s"}
    step = {"name": "fault", "action": "external", "target": "primary"}
    assert_inconclusive(run_steps(fixture, [step], ATTACHED_REDIS | settings, apply_fault), "insufficient_acks")


def run_lag_and_switchover(fixture, lag_script):
    old, new, other = fixture.start_redis_cluster()
    switchover = f"{old.client_command} FAILOVER TO 127.0.0.1 {new.port}"
    steps = [
        fixture.add_hook_step("lag", "database-3", lag_script.format(client=other.client_command), expect="lag"),
        create_wait("1s"),
        fixture.add_hook_step("switch", "primary", switchover, name="fault", expect="promotion"),
    ]
    return run_steps(fixture, steps, ATTACHED_REDIS)


def check_expected_lag_and_promotion(fixture):
    run = run_lag_and_switchover(fixture, "{client} CONFIG SET masterauth wrong; {client} CLIENT KILL TYPE master")
    assert run.exit_code == ZERO_LOSS, run.result.get("reason_details")


def check_expected_lag_without_effect(fixture):
    assert_inconclusive(run_lag_and_switchover(fixture, "true"), "fault_missed")


def check_expected_promotion_without_effect(fixture):
    steps = [KILL_PRIMARY, fixture.add_hook_step("nothing", "replicas", "sleep 4", expect="promotion")]
    assert_inconclusive(run_steps(fixture, steps), "fault_missed")


def check_hook_without_effect_beside_failover_tool(fixture):
    old, new, _ = fixture.start_redis_cluster()

    def promote_after_detection(command):
        command.await_attempt().await_activity("fault step fault")
        fixture.run_shell(f"sleep 3; {new.client_command} REPLICAOF NO ONE")

    steps = [
        fixture.add_hook_step("kill", "primary", f"{old.client_command} SHUTDOWN NOSAVE", name="fault"),
        fixture.add_hook_step("nothing", "database-2", "sleep 5"),
    ]
    assert_inconclusive(run_steps(fixture, steps, ATTACHED_REDIS, promote_after_detection), "fault_missed")


def check_two_outages(fixture):
    steps = [
        KILL_PRIMARY,
        RESTART_PRIMARY | {"trigger": "promotion"},
        create_wait("3s") | {"trigger": "caught-up"},
        KILL_PRIMARY | {"name": "second", "target": "current-primary"},
    ]
    diagnosis = run_steps(fixture, steps).result["diagnosis"]
    (longest_millis,) = diagnosis["write_downtime_millis"]
    (total_millis,) = diagnosis.get("total_downtime_millis", [longest_millis])
    assert total_millis >= longest_millis + 1500, f"downtime {total_millis} ms, longest gap {longest_millis} ms"


def check_sent_count_after_kills(fixture):
    def kill_processes(command):
        attempt = command.await_attempt()
        attempt.await_activity("round 2 of")
        attempt.send_signal(signal.SIGKILL, "controller", "worker")

    result = fixture.run_lossmeter("trial", create_rounds("kill-9", 2), kill_processes).result
    sent_count = result["trial"]["observations"]["total_load"]["sent"]
    assert sent_count >= result["counts"]["present"], f"sent {sent_count}, present {result['counts']['present']}"


def check_many_clients(fixture):
    fixture.timeout_seconds = 3600
    assert len(fixture.run_lossmeter("trial", CASES / "many-clients.yaml").result["rounds"]) == 120
