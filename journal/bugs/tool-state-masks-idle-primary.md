# The state of a Sentinel or Patroni turned the check for load off

**Found by** a review of the code (a model), and by an independent tester (a model) of the evidence of load.

**Symptom.** An async Redis primary acknowledged nothing for 3 s before its kill, while the controller could not reach the Sentinel. In the tester's
trial it was idle for 7 s, while one of three Sentinels was cut off from it. Both were `zero_loss`. With load, the second lost 661 writes.

**Cause.** An election excused missing acks. A tool counts as electing while it is unreachable, or while any Sentinel suspects the primary.
In virtual time, the same state dated a slow hook's effect too early, and a step on a Sentinel was an excuse too.

**Fix.** Both trials are now `insufficient_acks`.

- Another tool's election excuses nothing while one primary remains and replies. HAProxy follows Patroni's reports, so there only the step `fault` needs load meanwhile.
- A step on a Sentinel explains no idle time.
- Only an election that the tool reports, and that began after the marker, dates an external step.

**Cost.** A round is inconclusive if its primary is idle between a Sentinel's suspicion and the promotion. No idle step was recorded in 35 ordinary
rounds of ten presets under Sentinel and Patroni.

**Tests.** Six cases of `IdlePrimaryTest` failed without the fix, in `toolsStateDoesNotExcuseAnIdlePrimaryAtTheFault`,
`toolsElectionExcusesMissingAcksOnlyBehindARouter` and `stoppedSentinelExplainsNoIdleTime`. So did two of `ExternalWindowTest.toolsStateDoesNotDateASlowKill`.
