# A cause omitted that the former primary went on acknowledging

**Found by** an independent tester (a model) of the servers, under repmgr. A developer (a model) examined it.

**Symptom.** No recording of the tester's trial was at hand. Under repmgr, an async `one-way-partition` and an operator's promotion of a stale standby both named `two_primaries`. A scripted round showed the omission: if the
tool itself promotes a stale standby, and the other one goes on confirming the former primary's commits, the only cause was `stale_candidate`.

**Cause.** Under synchronous replication, the diagnosis assumed that only an operator's promotion leaves the former primary a replica. Otherwise it named two primaries only if no other cause applied.

**Fix.** A tool's stale candidate counts like an operator's, so the report also advises a fence. No count changes.

**Cost.** None.

**Test.** `DiagnosisTest.namesAnUnfencedPrimaryBesideAStaleCandidate` failed without the fix.
