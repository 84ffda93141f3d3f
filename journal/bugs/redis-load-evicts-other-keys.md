# The load evicted an existing Redis cluster's keys

Found by an independent tester (a model) of the connectors.

**Symptom.** With `maxmemory 32mb` and `volatile-lru`, a trial that wrote 15 MB deleted 7,637 of 20,000 application keys and
ended with `zero_loss`.

**Cause.** Set-up refused only the policies that evict lossmeter's own keys, and never compared the load with the free memory.

**Fix.** The inspection and each attempt's set-up compare the planned load with the free memory of every node, under every
policy, because a full `noeviction` server rejects the application's writes. Without `maxmemory`, the limit is the machine's
memory. The estimate includes the read's 8 MiB of replies and the replication backlog. The load runs on until a fault has
settled, so each worker also stops at its share of the memory that was free at its start. Set-up also sends the read's commands
to every node, and reads its first write back from every replica.

**Cost.** The estimate is up to a third too high, so a load that would only just fit is refused. Memory that another
application takes during the trial [was not seen](redis-foreign-memory-eviction.md).

**A gap in the first fix.** A second independent tester (a model) evicted about 1,100 keys with 4,096-byte values and a load that
ran into its budget. A factor of 1.25 covered the worst size class exactly, but not the list's node. The factor is now 1.35, also for
the read's replies.

**A second gap.** A third tester (a model) evicted 14,321 keys with `load.keys: 10000000` and a long `failover.settle_time`. Memory was
reserved only for the keys of the planned writes. Each later write now also pays for a key, until `load.keys` are paid for.

**Test.** `RedisAttachTest`.
