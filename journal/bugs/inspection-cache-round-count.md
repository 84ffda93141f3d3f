# Faults with different round counts shared a replication label

Suspected by a developer (a model) from the code, and reproduced with a test on MariaDB.

**Symptom.** With the semi-sync source flag only on the first primary, a fault with two rounds was labelled semi-sync instead of async
if a fault with one round was resolved first.

**Cause.** `SemiSyncRules` covers every node if `fault.count` exceeds 1, but the cache key of `FleetReplicationResolver` omitted that.

**Fix.** The key includes it.

**Cost.** At most one more inspection per profile.

**Test.** `InspectionCacheTest` failed without the fix.
