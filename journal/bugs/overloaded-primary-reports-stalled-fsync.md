# An overloaded primary was failed over as `fsync_stalled`

Found by an independent tester (a model) of the limits.

**Symptom.** From 300,000 writes/s, the manager replaced a cold built-in primary whose disk was healthy.

**Cause.** An overloaded node's pass over its clients' sockets takes seconds. It answers probes within that pass, but the completion of an fsync waited in
the event loop's queue until the pass had ended. So the probes showed a growing log and a constant synced position.

**Fix.** The node runs the completions of finished fsyncs and flushes before it answers probes, at most 100 ms apart.

**Cost.** None measured.

**Test.** `ServerLoopTest.shouldCompleteAnFsyncDuringOneLongPassOverTheSockets` failed without the fix. At 600,000 offered writes/s on two cores, both trials before the fix
recorded `fsync_stalled`, and neither after it. The finder's one failover that was not flagged as unplanned was not investigated.
