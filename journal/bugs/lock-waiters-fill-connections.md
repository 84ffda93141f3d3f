# Abandoned lock waiters filled PostgreSQL's max_connections

**Found by** an independent tester (a model) of the connectors.

**Symptom.** An existing PostgreSQL with `max_connections=100` and 40 clients stopped replicating for 20 s. With transfers among 100 accounts, it refused
237 logins of another application, and with `load.retries` 333. The safe trial was `under_load`.

**Cause.** [The reserve](abandoned-commits-exhaust-connections.md) counted only commits that wait for a standby. A statement that waits for such a
commit's lock also keeps its backend after the client has closed.

**Fix.** With a stalled commit, a lock waiter and at most 10 free connections, a load session closes itself. That rules out `zero_loss`, as the server's
refusal did. The throttle's admission no longer counts lock waiters as free.

**Failed attempt.** Throttling on the number of lock waiters made both safe trials `zero_loss` with no refusal. But when a hook cancelled the waiting commits
after 12.5 s, both were still `zero_loss`, where the unchanged code found `loss` (3 and 40 writes).

**Reruns.** No login was refused. With the cancels, retries gave `loss` (40 writes), and transfers were inconclusive.

**Cost.** `under_load` starts up to 10 connections earlier.

**Test.** `PostgresqlDialectTest.abandonedLockWaitersLeaveTheReserveFreeAndRuleOutZeroLoss` failed without the fix.

## The safe trial stayed under_load

**Fix.** With transfers, retries or `load.sql`, a load session sets `client_connection_check_interval` to 100 ms. An abandoned lock waiter then rolls back and
exits. The wait for a standby ignores that check, so no commit becomes visible. A session that finds at most 10 free connections waits 500 ms for those exits,
and still rules out `zero_loss` if a waiting commit ends meanwhile.

Transfers can now reach the throttle with most accounts locked, where its one session would wait for a lock and observe no ack of a demotion. So the throttle
admits further sessions until one waits in its commit or for its retry's key.

**Rejected.** Cancelling the lock waiters races with their commits, and `lock_timeout` also fails the statements of connected clients.

**Reruns.** On PostgreSQL 18, both safe trials were `zero_loss`, with at most 83 connections and no refusal. With the cancels, retries lost 40 writes and transfers 3.

**Cost.** One round trip per connection with those workloads. With `log_lock_waits`, the server logs each check: 4,500 messages instead of about 100 in those trials.
A server on Windows lacks the check, and behaves as before.

**Tests.** `abandonedLockWaitersDoNotRuleOutZeroLoss` and `throttleAdmitsClientsUntilOneAwaitsAnAck` in `PostgresqlDialectTest` failed without the fix.
