# A capture accepted replicas that could not connect

**Found by** an independent tester (a model) of the real servers.

**Symptom.** After a password rotation, both MariaDB replicas stayed in `Connecting` and the primary fell back to async replication. The capture got `yes`.

**Cause.** Every state but `No` counted as receiving, and the other columns keep their last connection's values.

**Fix.** A replica is refused unless both threads report `Yes`. A primary that has fallen back rules out a `yes`. See [capture facts](../capture-facts.md).

**Cost.** None.

**Test.** The MySQL adapter's `CapturedFactsTest.channelThatStoresNothingIsRefused`.
