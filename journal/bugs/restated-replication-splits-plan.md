# A loss under a restated replication missed the same servers under another round count

**Found by** a review of the code (a model).

**Symptom.** Only the first MariaDB node's `my.cnf` enabled semi-sync as a source. A night with three rounds stated `replication.mode: async` and lost
201 writes. A night of one-round trials stated nothing, observed semi-sync and was clean. The pool gave "no" and "yes" at `--bound 80%`.

**Cause.** [Plans matched](observed-sizes-split-plan.md) by their requested or their observed replication, and these nights differed in both.

**Fix.** With server files or an existing cluster, plans are compared without `ack_point` and `fallback_timeout`, which can only repeat what the servers do.
Repaired servers report other settings, and can still get a "yes".

**What remains.** A restated `mode` or `wait_count`, as in the symptom: the known issue `restated-mode-splits-plan`. A Redis client decides the mode itself,
so omitting it for every type would block an ordinary repair from async to semi-sync.

**Failed attempt.** Omitting the mode for a list of database types gave "no" and "not yet" for these nights, but only adapters may name a database
(`ArchitectureTest`). A complete fix needs each adapter to tell whether its servers or its clients decide the wait.

**Cost.** A loss on unobserved servers now also blocks the same files or cluster under other stated values of these two. Omit that night from the report.

**Tests.** Four rows of `CampaignPoolTest.lossUnderARestatedValueCountsAgainstAnotherObservedReplication` failed without the fix. One row of
`lossCountsAgainstTheSameServersUnderAnotherObservedReplication` expected the false "yes", and is now the expected failure
`lossUnderARestatedModeCountsAgainstAnotherObservedMode`.

**Closed** by [one fingerprint](../pooling-fingerprint.md). That case is now a row of the first test.
