# An existing cascade failed after 3 minutes, without being named

**Found by** an independent tester (a model) of existing clusters.

**Symptom.** With a PostgreSQL standby that follows another standby, set-up ended after 3 minutes with "has 1 streaming standbys; expected 2". No data was changed.

**Cause.** Set-up counts the primary's own replicas, and took the shortfall for a replica that is still connecting. Redis and semi-sync MySQL and MariaDB had the same check.

**Fix.** If all replicas are connected, one follows another, and the primary has too few, set-up refuses the cluster at once and names the upstream replica. A MySQL or MariaDB
cascade that passes the count, such as an async one, is not refused. Running the others was rejected, because `replication.*` counts direct replicas.
The semi-sync check [no longer depends on the count](cascade-hidden-by-session-count.md).

**Cost.** A few queries per node during set-up.

**Tests.** `AttachedClusterCheckTest.refusesACascade`, `RedisAttachTest.shouldRefuseACascade` and `AttachedCascadeTest.semiSyncCascadeIsRefused` failed without the fix. The PostgreSQL trial is now refused after 7 s.
