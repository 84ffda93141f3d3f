# A loading Redis master was recorded as a replica

Found by an independent tester (a model) of the fixes for deposed primaries.

**Symptom.** A deposed master restarted beside its successor and was read as the new primary, so 3,062 writes that the successor
held were reported lost.

**Cause.** While it loaded its append-only file, its status said "not primary". The end of the loading then looked like a promotion.

**Fix.** A loading master has no status, like a server that does not answer yet.

**Test.** `RedisReplicationTest.shouldNotReportALoadingMasterAsAReplica`.
