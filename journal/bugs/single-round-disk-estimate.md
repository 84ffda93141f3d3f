# A long round's writes were missing from the disk estimate

**Found by** an independent tester (a model) of the stated limits.

**Symptom.** A trial with one `split-brain` of 40 s and `load.duration: 4s` planned 20,000 writes and 0.3 GB. It used 246,021 writes and 2.07 GB. On a smaller volume it was admitted,
filled the volume, and ended without a verdict.

**Cause.** The load continues until the last round has ended, but `RoundSchedule.coverRounds` returned `load.duration` for a single round. It also ignored `fault.at` before several rounds,
and the `duration` of any step but a `wait`.

**Fix.** One formula covers any number of rounds: the latest time of the first step, plus each round until its failover or the end of its last effect.

**Cost.** A short trial of one round plans up to 10 s more of writes, because its fault may come at 80% of the load.

**Test.** `RoundScheduleTest.writeCountCoversTheRoundsThatOutlastTheLoad`, which replaces the expected failure.
