# Two waiting runs both started on one existing cluster

- **Symptom.** Two runs on one machine waited for the same cluster. Both could start, and one attempt was then invalid with `harness_failed`.
- **Cause.** `assignCluster` only probed the cluster's lock, which the attempt took after its ports had been reserved.
- **Fix.** The coordinator's last check is `reserveCluster`, which takes the lock. The attempt inherits it. An unused reservation ends
  with the next assignment, with its agent, or after 60 s.
- **Rejected.** Keeping the lock in `assignCluster`: a former owner on the same machine needs it for a pending clean-up, for which the
  coordinator waits, so both would wait forever.
- **Test.** `ClusterOwnerTest.onlyOneOfTwoWaitingRunsMayStart` and `ClusterOwnersTest.reservationOfAnotherRunDelaysTheNextAttempt`.
