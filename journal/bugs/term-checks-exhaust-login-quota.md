# The checks of the term used up an account's hourly logins

**Found by** an independent tester (a model). It was a regression of [stale-origin-reelection](stale-origin-reelection.md), and was never released.

**Symptom.** On an existing MariaDB cluster with `MAX_CONNECTIONS_PER_HOUR 150`, four workers at 12 writes/s locked the account out of two nodes in 20 s. The trial was invalid.

**Cause.** Below four writes a second per worker, every ack ends a gap of 250 ms, and each check was a login.

**Fix.** A check within a minute of the previous one keeps its connection, and later checks use `WriteConnection.queryOriginTerm` on it. If that fails, they log in again.
The worker closes it after a minute without a check, and whenever the load lacks a connection.

Two options were rejected. Fewer checks would leave a re-election undetected for longer. A query on the load's own connections would delay writes, and needs changes to both adapters' commit paths.

**Cost.** One more open connection per worker while gaps recur.

**Rerun.** The same trial is `zero_loss`, and every node still accepts the account.

**Tests.** `StaleOriginTest.recurringChecksShareAConnectionAndDetectAReelection` failed without the fix. `OriginCheck` runs the query across a re-election of real Redis, Valkey, MySQL and MariaDB servers.
