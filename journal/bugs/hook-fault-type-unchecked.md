# A hook that left the server running counted as a kill

**Found by** a review of the manual's caveats (by a model).

**Symptom.** An existing cluster's hook for `kill` or `power-cut` only paused its target, or blocked its port. The rounds counted towards a `yes` for a fault that never ran.

**Cause.** A silent target was all the evidence that such a step needed.

**Fix.** The step's properties record `requires_exit`. It has missed if the target's first reply from 1.5 s after the hook's return has the process identity from before the step.
That reply usually follows the restore, so the rule reads beyond the round's end. `term` is exempt, because a server may reply while it shuts down.

**Limit.** [A kill cannot be told from a power cut](hook-applied-trusted.md). The target of a trial's last round does not return, and a failover tool may restart a resumed server before a poll reaches it.

**Cost.** One optional field. Recordings without it keep their results.

**Tests.** `HookRulesTest.hookedKillMissesIfTheSameProcessReturns` and `ClusterStepsTest.onlyAKillOrPowerCutMustEndTheProcess`.
