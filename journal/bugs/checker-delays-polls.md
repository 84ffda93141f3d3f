# The running checker could delay the polls beyond an agent's lease

**Found by** an independent tester (a model), by reading.

**Symptom.** Not seen in a run. An agent stops an attempt after 60 s without a poll, and the polling thread also judged each new segment. If an older row returns or disappears, the
checker judges all rounds again. That takes 4.6 s of CPU at round 1,000, and has no bound on a busy coordinator.

**Fix.** Another thread judges a snapshot of the segments. The poll that starts it waits up to 5 s, so findings normally appear as early as before. Later polls do not wait.

**Tests.** `SegmentCopierTest.slowCheckerDelaysNoPoll` and `recordingSupersedesASlowChecker`.
