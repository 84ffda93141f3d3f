# Another client's `BLPOP` counted as a wait for a replica

**Found by:** a reading of the manual's caveats (by a model).

**Symptom.** On a Redis or Valkey with any blocked consumer, each admission probe reported a commit that waits for a replica. A stalled load then counted as load at the fault, which can give a false `zero_loss`.

**Cause.** The probe read only `blocked_clients` of `INFO`.

**Fix.** If that count is not 0, and the server may have other clients than the load, the probe asks `CLIENT LIST` for a blocked `WAIT` or `WAITAOF`. An existing cluster's account already needed that command.

**Cost.** On an existing cluster or beside an application, one more round trip and one `CLIENT LIST` for each probe, only while acks are missing and a client is blocked.

**Test.** `RedisAdmissionProbeTest.shouldNotTakeAnotherClientsBlockingPopForAReplicaWait`.
