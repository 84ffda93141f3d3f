# Each write of an application counted as a torn transfer

**Found by** an independent tester (a model) of the connectors.

**Symptom.** With `load.workload: transfer`, 171 writes of an application gave 340 torn accounts on a healthy PostgreSQL cluster.

**Cause.** The expected balances were derived from all rows of the final read, including the application's.

**Fix.** Only the probes count.

**Tests.** `TornTransferTest.applicationsWriteIsNoTransfer`.
