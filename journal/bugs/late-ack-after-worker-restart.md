# After a worker's restart, an application's late ack was ignored

**Found by** an independent tester (a model) of applications and failover tools, by reading the code.

**Symptom.** A program answered `unanswered`, and acknowledged the same write after its worker had restarted. The write stayed unanswered, so its loss
would have been outside the bounds.

**Cause.** A restarted worker has new client IDs, and retracted outcomes only for those.

**Fix.** The worker's stream can also retract a write of an earlier stream's client, and the replay applies that after it has merged the streams.

**Cost.** The ledger's stream has one more form of record. Recordings are unchanged.

**Tests.** `ApplicationLoadTest.ackAfterTheWorkersRestartMakesAnUnansweredWriteUncovered`.
