# Abandoned lock waiters filled PostgreSQL's max_connections

**Found by** an independent tester (a model) of the connectors.

**Symptom.** An existing PostgreSQL with `max_connections=100` and 40 clients stopped replicating for 20 s. With transfers among 100 accounts, it refused
237 logins of another application, and with `load.retries` 333. The safe trial was `under_load`.

**Cause.** [The reserve](bug-abandoned-commits-exhaust-connections.md) counted only commits that wait for a standby. A statement that waits for such a
commit's lock also keeps its backend after the client has closed.

**Fix.** With a stalled commit, a lock waiter and at most 10 free connections, a load session closes itself. That rules out `zero_loss`, as the server's
refusal did. The throttle's admission no longer counts lock waiters as free.

**Failed attempt.** Throttling on the number of lock waiters made both safe trials `zero_loss` with no refusal. But when a hook cancelled the waiting commits
after 12.5 s, both were still `zero_loss`, where the unchanged code found `loss` (3 and 40 writes).

**Reruns.** No login was refused. With the cancels, retries gave `loss` (40 writes), and transfers were inconclusive.

**Cost.** `under_load` starts up to 10 connections earlier.

**Still open.** The safe trial remains `under_load` (`lock-waiters-under-load`). Untried: `client_connection_check_interval`, which should end abandoned lock waiters.

**Test.** `PostgresqlDialectTest.abandonedLockWaitersLeaveTheReserveFreeAndRuleOutZeroLoss` failed without the fix.
