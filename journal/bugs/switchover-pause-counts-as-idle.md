# The write pause of Redis's `FAILOVER` counts as idle time before it

Fixed in 0.4.0 by [admission probes](../admission-probes.md). The rest describes 0.3.0.

**Found by** `oracle/regressions/run`, in `expected_lag_and_promotion`. Open: `switchover-pause-counts-as-idle`.

**Symptom.** A planned switchover by a hook is now and then `insufficient_acks` instead of `zero_loss`: in 1 of 4 runs of the latest builds, and in 2 of 2 on `332d51a2`.

**Cause.** In the failed run, the acks ended with the hook, and the roles changed 1.1 s later. The step is dated by that change, so its window lay within the pause.

**Not tried,** for lack of time: dating the step by the hook's exit. A hook that [stops the load and acts later](overstated-detection-timeout.md) gives
the same observations, unless the adapter also reports `master_failover_state`.

**Test.** `ExternalWindowTest.writePauseOfASwitchoverIsNoIdleTimeBeforeIt` is an expected failure.
