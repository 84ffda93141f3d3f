# Abandoned commits left a MySQL cluster deadlocked

Found by an independent tester (a model) of existing clusters.

**Symptom.** A replica was repointed 12 s after a promotion. The new primary had 149 load sessions under `max_connections=151`, so
neither the replica, the application nor the read could connect, even after lossmeter's exit.

**Cause.** MySQL keeps the session of a commit that waits for a replica, and each client reconnected after every `load.timeout`.
Started servers had only a higher limit.

**Fix.** `ConnectionReserve` applies to started and existing servers while semi-sync is active, a commit waits, and the load already
has a session per connection. Near the server's or the account's limit, it admits one session per `load.timeout`, so that a client
still observes the acks that disabling semi-sync releases. It admits none into the last 20 connections. The writes that this withholds
count as dropped by the harness, so they cannot support `zero_loss`.

**Cost.** One more query per connection, and up to four while a commit waits. A throttled load has fewer commits in flight to lose.
Clients must connect to be refused, so the limit can still be reached for a moment.

**Test.** `ConnectionReserveTest` failed without the fix.

## Two regressions of that fix

Found by an independent tester (a model), with 8 clients and an account limit of 24 to 30.

**Symptoms.** An unsafe demotion 5.5 s after a partition gave a false `zero_loss`. A safe failover was `under_load`, and the reason named no limit.

**Causes.** The reserve of 20 also applied to the account's limit, so every reconnect was refused. A refusal only counted slots as late, of
which the rules tolerate 1 s, so the claim above was wrong: a demotion acknowledges all waiting commits at one instant.

**Fix.** The account's reserve is half of its connections beyond the clients', and at most 20. A refusal is a `ConnectionLimitException`;
`harness.limit_refusal_count` records those during the fault, and one rules out `zero_loss` with a reason that names the limits. Only the
holder of the interval's lock is refused, after up to 500 ms, so that the sessions of a simultaneous reconnect can close first.

**Cost.** A fault that outlasts the spare connections, at one per `load.timeout`, is inconclusive even if it is safe. Earlier recordings lack the count.

**Tests.** `ConnectionReserveTest.smallAccountLimitAdmitsAClientThatObservesTheDemotion` and
`EvidenceRulesTest.oneRefusalAtTheConnectionLimitIsUnderLoad` failed without the fix. The two trials now give `loss` (1 write) and `zero_loss`.

## The server's own refusals

Suspected and reproduced by a developer (a model).

**Symptom.** An application's waiting commits filled `max_connections=50` during a partition. No client could reconnect before an unsafe demotion, and the trial was `zero_loss`.

**Cause.** Errors 1040, 1203 and 1226 counted as an unreachable database.

**Fix.** `LimitRefusalTracker` reports them, and PostgreSQL's 53300, like the reserve's refusals. The node must last have been a primary, and the refusals
must last 500 ms or until its role ends, because a simultaneous reconnect can reach the limit for a moment. The trial is now `under_load`.

**Cost.** A safe failover is inconclusive too if the old primary was full.

**Tests.** `primaryAtItsOwnLimitRulesOutZeroLoss` of `ConnectionReserveTest` and `PostgresqlDialectTest` failed without the fix. See also `LimitRefusalTrackerTest`.

## Gaps between throttled sessions

Found by an independent tester (a model).

**Symptom.** With 80 clients at 50 writes/s, a demotion at a chosen instant gave a false `zero_loss`.

**Cause.** An admitted session waits only from its first scheduled write, and its predecessor could time out before that.

**Fix.** A throttled reconnect is a `ConnectionThrottleException`. Until 10 s after the latest one, the worker does not time out its last
connection with a write in flight. That takes no further session.

**Cost.** That one write can outlast `load.timeout`. A worker with a single connection still has no write in flight from its timeout until it is
admitted and its next write is due, so it relies on the other workers.

**Test.** `ThrottledReconnectTest` failed without the fix.

**Rerun.** At 20 writes/s, a hook demoted the primary as soon as no waiting commit had a client. Before the fix, that happened after 33 s, and no ack
was observed, although a later refusal made that trial `under_load`. After it, no such instant came in 42 s, and the demotion then gave `loss` (4 writes).
Without a demotion, a trial at 50 writes/s stayed `zero_loss`.
