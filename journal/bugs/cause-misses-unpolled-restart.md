# A cause blamed an election although a restart had come between

**Found by** a review of the journal (by a model), and reproduced on a synthetic recording.

**Symptom.** The old primary restarted, acknowledged a write and died again between two polls. The report explained its loss by the backlog that the later successor discarded.

**Cause.** The causes recognized an unobserved primary only by a node name that no poll had seen as primary.

**Fix.** They now also take the checker's unobserved primaries, which it finds by the process and term in each ack's origin. Such a round gets only causes on the old primary's side, or none.

**Not changed.** MariaDB's `cancelled_commit` for a commit group remains an inference. No reply tells a client that another's cancel released it. The cause needs an observed cancel or timeout, and no count depends on it.

**Test.** `DiagnosisTest.electionExplainsNoLossOfAPrimaryWhoseRestartNoPollSaw` fails without the fix.
