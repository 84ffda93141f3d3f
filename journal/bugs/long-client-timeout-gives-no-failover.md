# A client timeout beyond the deadline gave no_failover

**Found by:** an independent tester (a model) of the core.

**Symptom.** With `load.timeout: 60s`, a correct failover after a power cut was `no_failover`.

**Cause.** The round waited only `failover.deadline` for the new primary's first ack, while the clients still awaited the dead one.

**Fix.** It also waits until `load.timeout` and 2 s have passed since the effects ended.

**Cost.** Such a round takes that long, and the estimate of a campaign's length does not include it.

**Test.** `HarnessStallTest.roundAwaitsClientsWhoseTimeoutExceedsTheDeadline`.
