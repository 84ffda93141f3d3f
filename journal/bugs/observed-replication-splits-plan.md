# A loss missed the same MySQL servers under another round count

**Found by** a review of the code (a model).

**Symptom.** Only the first node's `my.cnf` enabled semi-sync as a source. A night of one-round trials was clean, and a night with three
rounds lost 109 writes on the same servers. The pool gave "variant 1: yes" at `--bound 80%`, and "variant 2: no".

**Cause.** The recorded `replication.*` is observed: on the first primary with one round, on the weakest node with several, and on the
current primary of an existing cluster. Pooling took different values for unrelated plans, unless [one night had both](fault-splits-profile.md).

**Fix.** With server files or an existing cluster, plans are compared by the stated `replication.*`, and without `load.writes_per_commit`
and `load.client_skew`, whose defaults follow the observed values. The variants stay separate, but a loss or an unresolved round rules
out a "yes" for each that has, or may have, its servers. Variant 1 now gets "not yet".

**Rejected.** Merging the variants: a killed night's loss on unobserved servers would give "no" to files that replicate differently.

**Cost.** A loss on unobserved servers also blocks files that were repaired to another mode. Omit that night from the report.

**Test.** `CampaignPoolTest.lossCountsAgainstTheSameServersUnderAnotherObservedReplication`, of which four rows failed without the fix.
