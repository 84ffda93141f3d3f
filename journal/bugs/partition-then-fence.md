# An external partition was inconclusive if the tool fenced first

**Found by** an independent tester (a model).

**How it showed.** A hook separated an existing synchronous PostgreSQL primary from its standbys. The tool stopped it 5 s later and then promoted. The round was `insufficient_acks`, also in 0.2.0.

**Cause.** The first change of the step's target counted as the step's effect, so the wait that the partition caused looked like idle time.

**Fix.** If commits waited for the replicas until 500 ms before that change, the effect is the start of the wait.

**Cost.** None beyond [the query](overstated-detection-timeout.md).

**Test.** `ExternalWindowTest.fencingOfAPartitionedPrimaryIsNotTheEffect`, seen to fail without the fix.
