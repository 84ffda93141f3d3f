# The stall of `apply-lag` could end before the election

- **Found by** `VerdictTest.faultExposesUnsafeSetting`, which failed in three runs at load averages above 150.
- **Symptom.** `zero_loss` under `apply_backlog: false` or `promotion: most-applied`, which this fault exists to expose.
- **Cause.** The stall lasted 7 s from the first step, and the election began 5 s after it plus the time of three steps. In the
  failed run the kill came 4 s after the stall's start, so the replica had applied its backlog before the election.
- **Fix.** The stall ends at the promotion, or once the detection timeout and its margin have passed since the kill. It cannot wait for the promotion alone,
  because a real server's promotion waits for its applier. Varied rounds still draw the stall's duration.
- **Test.** `ApplyLagTest` delays each step's reply.
