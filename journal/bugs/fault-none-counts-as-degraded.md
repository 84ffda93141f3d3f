# The fault `none` ran four times with `max_reruns: 0`

**Found by** a review of the code (a model).

**Symptom.** A campaign with `faults: [none]` and `max_reruns: 0` ran four attempts of its one trial.

**Cause.** An inconclusive attempt whose fault had not begun counted as degraded. It was queued again without using a rerun, and
reported its machines as overloaded.

**Fix.** A trial without steps is never degraded before its fault. The same campaign runs one attempt.

**Not a bug.** A profile that lists `none` gets no "yes". That needs a bound for every fault, and a round without a failover is no sample.

**Test.** `TrialQueueTest.attemptOfTheFaultNoneIsNotDegraded`, which failed without the fix.
