# A semi-sync cascade was accepted if the primary counted enough sessions

**Found by** CI, once `AttachedCascadeTest` no longer repeated the attach until it was refused.

**Symptom.** Set-up accepted an existing MySQL cluster whose third node had just been pointed at the second.

**Cause.** Set-up looked for a cascade only if the primary had too few semi-sync sessions. That count includes any session, such as that of a server outside the cluster.
In CI it was presumably the session that the moved replica had left; the servers' state was not kept.

**Fix.** Set-up reads the source's server ID on every confirming replica, whatever the count is.

**Cost.** About three more queries per confirming replica for each check of an existing cluster's replication.

**Tests.** `AttachedCascadeTest.semiSyncCascadeIsRefused` now also makes the count match, and failed for MySQL and MariaDB without the fix.
The other tests that lost their retries were read for races. `AttachedSetupTest` waited for an applier's error instead of for the end of its thread, and now waits for the latter. That race was never seen.

**Not changed.** The checks of PostgreSQL and Redis also start from the primary's count, so by their code a log receiver or a further replica hides a cascade. The manual promises the refusal only where lossmeter can detect one.
