# The downtime included lossmeter's own outage before the fault

- **Found by** an independent tester (a model) who followed the manual as a user.
- **Symptom.** A safe MySQL cluster failed the nightly job's `downtime_p99=30s` with 31.1 s. A variation had cut the replication for 18 s before the
  step `fault`, and semi-sync correctly stopped the acks.
- **Cause.** Downtime summed every gap from a round's first step, so the gate depended on the seed.
- **Fix.** Gaps count from the step `fault`. Earlier steps count from one that kills or pauses the primary, and all count if they led to a promotion,
  because such an outage ends only when the cluster recovers. The clients' timeout after the fault still counts: an application waits as long.
- **Cost.** Such rounds of stored recordings get a shorter downtime when they are analyzed again.
- **Test.** `DiagnosisTest.outageThatOnlyPreparesTheFaultIsNoDowntime`.
