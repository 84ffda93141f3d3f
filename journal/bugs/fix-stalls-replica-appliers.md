# A fix, applied as printed, stopped the replicas' appliers

**Found by:** an independent tester (a model) who used the release as a MySQL operator.

**Symptom.** The answer card said "On every server, set rpl_semi_sync_source_enabled=ON." With a timeout of 49 days, both replicas then waited for a replica of their own, and applied nothing.

**Cause.** A trial clears that flag on replicas, so "Test the fix" passed. The report listed all settings as one set for every server. Its warning appeared only if the fix changed the timeout, and never on the card.

**Fix.** Each database type words its own fix, for the card and the "Settings" line alike. MySQL and MariaDB have steps: clear the flag on replicas and have the failover tool move it,
set the other variables, restart the replicas' I/O threads, and set the flag on the primary last. In any other order, the primary's commits or the appliers wait for good.

A second tester (a model) found that a fix of `wait_no_replica` alone lacked the first step. Every variable of the source's side now has it, as do the binary log and `log_replica_updates`.

The same mistake was in "On every server, set appendonly yes": Redis ignores its snapshot if it restarts with that line, and is empty. That fix now starts with `CONFIG SET`.

**Test.** `MysqlLossCausesTest` and `RedisFixTest`.
The steps were also applied by hand, once. Three MariaDB servers had every row and confirmed every commit, before and after a failover. Redis kept its key with the steps, and restarted empty without them.
