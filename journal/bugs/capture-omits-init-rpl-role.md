# A MariaDB capture omitted `init-rpl-role`

**Found by** an independent tester (a model) of the real servers.

**Symptom.** With `init-rpl-role = SLAVE`, crash recovery rolled back an acknowledged commit. `crash-restart` on the capture gave `zero_loss`.

**Cause.** The option is no variable.

**Fix.** The capture derives it from the status `Rpl_status`, and `debug-no-sync` from `Syncs`. Trials run both.

**Cost.** None.

**Test.** The MySQL adapter's `CapturedFactsTest.optionsWithoutAnOriginAreCaptured`.

One round does not always show the loss, with the option from a file or from a capture: it depends on where the kill falls. Trials of one round on the capture lost writes in 4 of 8 runs.
