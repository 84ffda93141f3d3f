# The load doubled an existing Redis's key table, which evicted other keys

Found by an independent tester (a model) of the connectors.

**Symptom.** A server had 1,000 keys fewer than 2^21 and 36 MiB free. A load of 12 MB evicted all 20,000 keys that had a TTL.

**Cause.** The [memory budget](redis-load-evicts-other-keys.md) charged only new keys. A table that grows allocates for every existing key at once.

**Fix.** `KeyTableGrowth` predicts the next growth from each node's key count. Set-up reserves it if the planned keys reach it, and a
worker pays for it before a later write can. Measured with up to 1.3 million keys:

| Server | Grows at | If `maxmemory` deferred that | Bytes per existing key |
|---|---|---|---|
| Redis 8.8 | 2^n | 1.618 x 2^n | 16 |
| Valkey 9.1 | 7 x 2^n | 35 x 2^n | 18.3 |

Reserving a table for every load was rejected: it would refuse large servers whose table is far from full.

**Cost.** A load that comes within 1% of such a count needs 19 free bytes per existing key, even if the table has already grown.

**Tests.** `RedisAttachTest.shouldRefuseALoadWhoseKeysDoubleALargeKeyTable` and
`shouldStopWritesBeyondThePlanBeforeTheyDoubleALargeKeyTable` failed without the fix.
