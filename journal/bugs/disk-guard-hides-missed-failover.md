# The disk guard cut a hanging failover, and the campaign answered "yes"

**Found by** an independent tester (a model) of resource limits, on real processes.

**Symptom.** With 150 MB free and `failover.deadline: 5m`, a round without a promotion made its attempt overdue. The disk guard cancelled the attempt, and aborted it 3 minutes later, before the deadline.
The round left no `no_primary`, the next attempt was clean, and 4 of 4 such campaigns answered "yes". A fault that always hangs was started again despite `max_reruns: 0`.

**Cause.** Every cancellation had a grace period. A timeout on a round selects exactly the rounds that hang, and since [the guard covers overdue attempts](disk-exceeds-reservation.md), the hang itself triggered it.
An interrupted attempt uses no rerun, and nothing else bounded their number.

By the code, the older guard for staggered starts had both faults, because it made the same call. There another attempt's overrun had to coincide with the hang. The cancellations for a slow machine,
a profile's first loss and a local I/O error had the same grace period. None of these was reproduced. A drain cancels no attempt.

**Fix.**

- All four use `Cancellation.cancelAfterRound`, which has no grace period. The round ends by the controller's deadlines or the attempt's time limit, and keeps its findings. A later signal or deadline still sets a grace period.
- Such a cancellation aborts an attempt only if the controller's agent has just replied that no fault has begun. An awaited external step no longer ends the round.
- `TrialQueue.mayInterruptTrial` exempts a trial from the disk guard and from moves after three interrupted attempts that were not continued. A continued attempt has finished a round, so the planned rounds bound those.

Counting the guard's interruptions against `max_reruns` was rejected: a valid recording does not say who asked for the stop, and a signal must use no rerun.
The guard still assumes the mean rate of growth. A needless stop now costs only a continuation.

**Tests.** `DiskGuardTest` runs a real coordinator, and fails if the guard has its grace period again. Also `CancellationTest`, `TrialQueueTest.limitsInterruptionsThatKeepNoRound` and `limitsOnlyInterruptionsThatAreNotContinued`. These three test new methods, so they were not run without the fix.

With the fix, the tester's two campaigns (one run each) kept `no_primary`, ran one attempt and answered "not yet", although the guard fired.

**Cost.** A disk can fill during a hanging round. The attempt then ends as `harness_failed`, and uses a rerun unless it is continued.

**Unchanged.** A signal and `--deadline` keep their 2 to 3 minutes. With a longer `failover.deadline`, they can still cut a hanging round, which counts among the `uncounted_faults`.
