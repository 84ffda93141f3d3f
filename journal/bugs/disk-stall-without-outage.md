# A real server's varied disk stalls could not expose a fallback

**Found by** a reading of the history (by a model).

**Symptom.** aae84004 removed the replication outage before a real server's `disk-stall`. MariaDB with a fallback timeout of 2 s
then got `zero_loss` in five varied rounds, and lost 240 writes with the removed steps written out.

**Cause.** The removal was right only without a fallback: the same steps then gave `no_failover`, because waiting commits sync nothing.

**Fix.** With a fallback timeout, the variant `after-fallback` stalls the disk after an outage that outlasts it. The same
trial now loses writes in four of five rounds.

**Test.** `MysqlSettingsTest.variedDiskStallFollowsAnOutageIfAcksResume`.
