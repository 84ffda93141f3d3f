# `graceful-shutdown` cost PostgreSQL writes that no real shutdown loses

**Found by** an independent tester (a model) of the clients' record.

**Symptom.** Under async, 5 of 7 rounds lost 1 to 6 writes. With SIGINT to the postmaster, as from `pg_ctl stop`, 3 of 3 lost none.

**Cause.** SIGTERM went to every process of the server, so the WAL senders exited together with the backends.

**Fix.** The postmaster alone gets SIGINT, unless it is still starting or runs under Patroni. SIGTERM to it alone would wait for the load's sessions.
The tester's three trials now lose nothing. Eight varied semi-sync rounds each of `graceful-shutdown` and `rolling-restart` were all `zero_loss`, as before.

**Cost.** None on the write path.

**Test.** `PostgresqlShutdownTest`, which failed without the fix.
