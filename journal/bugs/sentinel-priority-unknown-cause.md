# A loss from `replica-priority 0` had the cause "unknown"

**Found by** an independent tester (a model) of the servers.

**Symptom.** Under `apply-lag`, Sentinel could promote only the replica that was further behind. The report counted 128 lost writes, and gave no cause.

**Cause.** Under another failover tool, `stale_candidate` needed a replica whose link no step had touched. On Redis, that fault delays both links, in one round by 106 ms and 614 ms.

**Fix.** A replica is also ahead if its link was only delayed, and all its delays together were shorter than the lag that one delay had already given the promoted replica.

**Cost.** None. No count depends on it.

**Test.** `DiagnosisTest.findsStaleReplicaThatWasDelayedMoreThanTheOther` failed without the fix.
