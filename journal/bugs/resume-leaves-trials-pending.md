# After `--resume`, collected attempts stayed pending, and their machines were called drained

**Found by:** an independent tester (a model) of a whole night.

**Symptoms.**

- With 240 trials finished, `status` said that 297 of 300 had no conclusive attempt.
- An adopted attempt lost a machine and was continued. The operator switched off the machines that the log called drained. The campaign was never
  sealed, and its headline reported "an unknown number" of lost writes.

**Cause.** `--resume` marked every running attempt, and only the campaign's end cleared the marks, by asking the machines again. A machine was
drained as soon as it had no reservation.

**Fix.** Whoever collects an attempt sets or clears its mark. The mark names the agents that have delivered, so no machine is asked for
the same copy twice. The others are not drained until the mark is gone. While other attempts run, a thread retries the marked ones.

**Cost.** A removed machine stays `draining` while a pending attempt needs it, even if it is unreachable.

**Tests.** `FailedCollectionTest.adoptedAttemptNeedsItsMachinesOnlyUntilItIsCollected` and
`uncollectedSegmentPreventsTheSealAndTheDrainingOfItsMachine`.
